# Holes in the write-off at the upgrade

A tester upgraded meshes of 4dd88e3a in awkward orders (`regressions/upgrade.py`), and found losses that were paid twice or never.
Three causes are removed. Two remain, and their cures below are designs: none has been built or measured.

## Fixed
**The agency's write-off ended a wallet's wait.** An agency that upgraded on a folder without the loser signed a write-off that did not
cover it, and the payer repaid 30.00 that the agency had made good. A wallet now waits for the ledger's. A ledger that has no old folder
signs a copy of the agency's, or else the wait would never end. The cost is that nobody repays until the ledger is upgraded.
If the ledger is the one whose folder is behind, and its write-off comes before the agency's, the loss is still paid twice.
Waiting for both would cure that, but would stop all repayments while the agency's node is off.

**A device kept only the first write-off of each signer.** A ledger that was put back on a snapshot from before the upgrade signed a
second, smaller one, and refused its own first. It then found arrears that the owner's wallet did not, so she could never pay them.
Devices now keep four of each signer and merge them, and the ledger reviews standings again when more is written off.
The bound limits what a stolen key can make devices store. The cost is that a stolen ledger key can now write debts off on an upgraded
network, as it already could on one that began with debts. A new phone that gets only the smaller write-off can still repay an old loss.

**Every loser that the ledger held was written off,** but the old `losses.csv` paid only those whose claim was held too. So a stall that was cut off
at the upgrade was never paid. Narrower bounds cannot cure that, since her send may come before a claimed one on the same branch. A write-off
therefore lists the unclaimed losers, which stay debts. In a merge, a send stays on that list only if every write-off that names its account has it.
If the agency saw a claim that the ledger did not, and paid it, a wallet that has only the ledger's write-off pays it again.

## Open
| What happens | Cause | Cure |
|---|---|---|
| A phone starts on an empty folder before any write-off is in reach, its owner overrules the wait, and it repays an old loss. | Only an old folder or a seal shows that the network is older than debts. The upgraded kiosk beside it knows, and has no message to say so. | Wait by default: every ledger signs a write-off, an empty one on a new network, and no wallet repays without it. |
| The ledger is moved by `kestrel restore` of an old backup, the agency starts empty, and old losses are repaid. | The upgrade is marked in the data folder, and a backup holds only the database. Nobody signs a write-off. | Note the upgrade in the database when an older format is opened or restored, and keep the signed write-off there. Bound it by the last old checkpoint and the minute of the upgrade, so that it needs no list of losers. |

Until then, upgrade the ledger first and on its own folder.
