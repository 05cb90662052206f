# A restored data folder forked its account under default settings

**Found by** an independent recorded run (seed 185528848: three saved payments lost, and final ones shown as provisional), and an independent test of ordinary faults
(the agency's node forked, and an accepted grant ended `lost`). B2, B3 and B15 had listed it as impossible to cure.

**Cause.** An old data folder looks like any restart. The guard could tell them apart, but was off unless a folder was named, and knew only the last signed block.

**Fix.** Every node keeps a guard. It also records the last checkpoint that a client may have been told of: a full node's last counted one, or the newest state root
when a light wallet last logged anything final. A folder that is behind that number starts the wait that an old disk already had, so no new wait or timer was added.

| Place | Verdict |
|---|---|
| Beside the data folder | Second choice. A lost disk takes it too, and a restore to another path does not find it. |
| Beside the key | First choice. The PIN and the limit's copy are there already. It can be read-only, or be in use by a second node on the same key file. |
| Refusing to start with neither | Rejected: a container with one writable volume would stop trading. It logs a warning, and stays unguarded. |

[The earlier argument](debts.md#the-guard) against a default still holds as a cost: if the last block reached no other device and the folder is lost, the wallet signs nothing until its owner overrules.
A wait is better than a rejected payment.

**Other costs.** One more sync for each flush that signs, and at most one for each checkpoint while a client is asking.

**A wrong first version** chose the folder, let go of its lock, and opened it later. Of two nodes that started together on one key file, one then exited. The node now keeps the first folder that opens.

**What remains.** A guard that goes back with the disk shows nothing. A light wallet whose backup already had the state root, and lacked only the proof under it, is not noticed either.

**Tests.** `default_guard_keeps_a_wiped_wallets_saved_payment`, `default_guard_keeps_an_old_full_phones_saved_payment`, `restored_agency_loses_no_grant`, and `device/tests/guard.rs`.
A guard would hide every other defence against an old disk, so the rigs delete it whenever the data folder was touched while the node was down, unless a case sets `keeps_guard`.
At first they deleted it at every start, which hid [four](guard-behind-the-wallet-log.md) [bugs](guard-overrules.md). `bench/history.py --keep-guard` keeps it through every fault, and so do the deterministic simulation's `GUARD_SEEDS`.
