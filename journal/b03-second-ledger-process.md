# B3: an owner signed over a block that only the ledger's second process held

**How it showed.** The deterministic simulation found it, with seed 1839414501475 at 7ae947d4. A payer and her witness, the gateway, had both lost her payment. It had reached one of two ledger processes,
which restarted before it anchored it. The other process answered her head query without that block, and she signed over it.

**Cause.** The process that held the block was [checking its tip](b05-old-folder.md), and so told the gateway nothing. The gateway was behind when it linked, and got the last checkpoint from the other process
a moment later. That should have ended the check, but only the first `Tip` on a link counted. So the check took its whole 6 s, which is as long as an owner listens.

**Fix.** A later `Tip` that names the process's last checkpoint, or one after it that the process holds, ends the check as a first one does. The gateway then fetches the block, and closes her query.

**Test.** `a_process_ends_its_check_once_the_other…` in `device/tests/light/tip_check.rs`, with a certified and an uncertified gateway, and payers of both roles.

**Cost.** None. A gateway that linked a moment later could already end the check with the same message.

## Behind light gateways
The two processes share only the database, which has no block before it is anchored. A full gateway carries such a block from one to the other, and a light gateway did not.
So the process that lacked the block could still answer for the ledger.

| Option | Why not |
|---|---|
| A note in the database for each unanchored head | The other process could name the block and not supply it, and a process that drowned would leave its notes for good. |
| The gateway sends each head query to both | A process that checks its tip answers after 6 s, which is just too late. |

**Fix** (`device/src/gateways/second_process.rs`). A light gateway with two uplinks tells each process so. Each then sends it the chains that it has not anchored: at once, even while it checks its tip,
and later those that stay unanchored for 2 to 4 s. The gateway passes them to the other, unread. The test is `a_block_that_only_the_second_process_holds…`.

**Cost.** Nothing while both sign, or with one uplink. A process with a backlog of over 4,096 blocks sends none, and at most 32 KB at a time.
