# B3: an owner signed over a block that only the ledger's second process held

**How it showed.** The deterministic simulation found it, with seed 1839414501475 at 7ae947d4. A payer and her witness, the gateway, had both lost her payment. It had reached one of two ledger processes,
which restarted before it anchored it. The other process answered her head query without that block, and she signed over it.

**Cause.** The process that held the block was [checking its tip](b05-old-folder.md), and so told the gateway nothing. The gateway was behind when it linked, and got the last checkpoint from the other process
a moment later. That should have ended the check, but only the first `Tip` on a link counted. So the check took its whole 6 s, which is as long as an owner listens.

**Fix.** A later `Tip` that names the process's last checkpoint, or one after it that the process holds, ends the check as a first one does. The gateway then fetches the block, and closes her query.

**Test.** `a_process_ends_its_check_once_the_other…` in `device/tests/light/tip_check.rs`, with a certified and an uncertified gateway, and payers of both roles.

**Cost.** None. A gateway that linked a moment later could already end the check with the same message.

## What remains
The two processes share only the database, which has no block before it is anchored. A full gateway carries such a block from one to the other, and a light gateway does not.
So if only light gateways are linked to both, the process that lacks the block can still answer for the ledger. It takes three faults: her disk, her witness's disk, and a restart between the block's arrival and the next checkpoint.
`a_block_that_only_the_second_process_holds…` is expected to fail.

A fix was not tried. A process that does not sign could announce its unanchored accounts as [waiting blocks](b03-batched-witness.md). With one process the announcement would come back to it,
and hold up each such owner for 120 s after a start, whenever the ledger listens.
