# A kill in mid-payment left the guard behind, and a saved payment was then lost

**Found by** an independent test of the core. A wallet was killed between the syncs of its wallet log and its guard. Its retry was saved, its data folder was then lost, and it forked with no wait.

**Cause.** A start took the wallet log's last block for the one in the guard, so nothing was written until the next block. A failed write was forgotten in the same way.

**Fix.** A start writes the log's block if the guard's is an earlier one, and each flush repeats a failed write. A light wallet's finality had the same gap, and now starts from its newest leaf.
The same test's reading found three more ways to have a stale guard or none:
- Only one default folder was read. A start now merges any other that no running node holds, once, so that it cannot undo a later overrule.
- The library's hosts had no guard. The choice of folder has moved to `crates/phone`, and `start` opens `DATA.guard` if the host has named none.
- A `--guard` with `..` after a missing folder could lie in the data folder. The folder is now made first, and its canonical path is compared.

**Cost.** One more sync at each start. A guard that cannot be written still stops no trade.

**Tests.** `kill_in_mid_payment_leaves_the_guard_behind`, `device/tests/light/guard_waits.rs` and `phone/tests/guard_folder.rs`.
