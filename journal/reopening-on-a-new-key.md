# Reopening a device on a new ledger key

**The problem.** A review counted 47 files of `light`, `device` and `wallet` that mention a new ledger key or an equivocation, and 17 bugs that came from repairing a cache by hand. It proposed to rebuild the device by its ordinary start, and delete those repairs.

**Four designs were built, and none was kept.** The first three ran against the 104 tests of `device` whose names mention a key, a handover or void blocks. The last ran against all of `device` but the month of trade, and 1,000 seeds of the simulation.

| Design | Result |
|---|---|
| Open the role and the owner again from the disk | 12 tests fail. An owner forgets a later block that came with the key, and could sign over it. Victims of a forgery do not claim within two minutes. |
| The same, for light wallets only | 7 of those fail. |
| Open the role again, and keep what the owner knows of her chain | 3 fail, all of which drive a merge from outside the device. The ledger, and a device with a full disk, still need every repair. So nothing can be deleted. |
| Open only the `LightWallet` again, from its log and its unwritten records | The tests pass. It adds about 45 lines, to delete about 15. Seeds 768 and 715630 then exceed the room for proofs. By reading, a start charges all kept proofs afresh, which the checker allows only a new process. |

The last two are in the history, each with its revert.

**The wrong guess.** A start does not avoid the repairs. The log holds what the old key signed, so a start replays the handover through the same code: `switch_ledger_key`, and the lattice's void blocks.
Most of the other mentions are lasting rules, such as that a replaced key's leaf may be a thief's. Only a few lines reset memory.

**What would work** is to log evidence alone and derive every verdict, so that a new key changes only the view's input. That was not built.

**Kept.** Two tests: a restart just as the key arrives, and a light wallet that follows a key on a full disk.
