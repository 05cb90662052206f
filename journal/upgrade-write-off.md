# Holes in the write-off at the upgrade

A tester upgraded meshes of 4dd88e3a in awkward orders (`regressions/upgrade.py`), and found losses that were paid twice or never.
Three patches cured three cases and left three open. One rule has since [replaced them all](#one-write-off-signed-by-the-agency).

## The patches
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

## What the patches left
| What happened | Cause |
|---|---|
| A phone started on an empty folder before any write-off was in reach, and repaid an old loss. | Only an old folder or a peer's seal showed that the network is older than debts. |
| The ledger was restored from an old backup, the agency started empty, and old losses were repaid. | The upgrade was marked in the data folder. A backup holds only the database, which has no losers. |
| The agency had paid for a claim that the ledger lacked, and a wallet with only the ledger's write-off paid it again. | Wallets acted on half of the knowledge. |

## One write-off, signed by the agency
Each question now has one answer.

| Question | Chosen | Rejected |
|---|---|---|
| Is the network older than debts? | `network.json` says so, by lacking `founded_with_debts`. Every device has that file before it has anything else. | Every ledger signs a write-off, an empty one on a new network, and all wait for it. A new phone in a cut-off village might then never repay. |
| What is written off? | A list of sends, 8 bytes each. It is made from the claims, and an anchored claim names its loser, so a backup is enough. | A place and a minute for each account, with a list of exceptions. That needs the losers. The last old checkpoint and a minute need no list, but a cheat chooses his minute, and a light wallet cannot tell what a checkpoint had anchored. |
| Who signs? | The agency's node, once it has the ledger's list. Its key is never replaced. | The ledger alone misses what only the agency saw. Two signers that wallets both wait for leave a stolen ledger key able to forgive debts, and a new key unable to tell which list to repeat. |
| When is the list made? | By the agency when it opens its old folder, and by the ledger just before its first new checkpoint. | When the agency has caught up. A stall that was cut off races that moment, and her loss is then written off unpaid. |
| What if lost disks make a second? | The one from the earlier checkpoint wins. | Merging them, as before, forgives every debt since the upgrade. |

That deleted the seals, the two signers, the ledger's copy of the agency's list, the bound of four for each signer, and the tracking of forks and minutes in both kinds of wallet.
A network that began with debts now refuses any write-off, so a stolen ledger key can forgive nothing anywhere.

All five cases of `regressions/upgrade.py` pass. **The cost** is that nobody repays in an upgraded network until the ledger and the agency's node have met once.
One message holds about 520,000 sends. A loss is still paid twice if its claim was not anchored at the upgrade *and* the agency's old folder is gone: nobody then knows that it was paid.

## The agency's own list was a mistake
That last sentence was wrong, and so was the third row of what the patches left. Both assumed that 4dd88e3a paid any loss whose claim it held. Its source pays only a claim that is final.
On the fixture, with that binary: the stall `q` came in reach of the agency while the ledger was off, and the agency's export had no row for her. Twenty seconds after the ledger started, it had.

So the agency's list added only losses that nobody could have paid, and wrote them off unpaid. It is deleted, with the merging of two lists. The ledger's list is the write-off, and the agency only signs it.
No folder matters any more. What remains is a loss that somebody paid by an ordinary grant before it was final. No rule can find that: its blocks are those of a grant that had nothing to do with the loss.

## Cash-outs from before the upgrade
Payments to the agency were held for a decision until its first named block, which is the first sign of the upgrade on its chain. A stall that cashed out before that had old and new payments in one row,
and paying the row paid the settled ones again. An automatic mint of a cent would mark the chain, but changes the money issued, and a cut-off agency would still claim new payments before it.
The write-off already marks the upgrade for every device, so it now also has the agency's anchored height, and the few anchored payments that were not claimed by then. A row has only payments that are held for one reason.

## An earlier export that leaves a loss out
The audit only warned, because the old tracing left out some rejected sends on purpose. Keeping that tracing (27 KB) to audit old files was rejected. The audit now works out a lower bound for each victim
(`agency/src/earlier_losses.rs`), and fails below it. The bound is zero where the old answer depended on a forfeit, a missing send or a block that is not final. There the audit still only warns.

## A loss that was set aside
A tester found one more hole, with 4dd88e3a's own binary. A cheat paid a victim 30.00, and the victim paid a stall 20.00, of which 1.00 moved. The stall stayed cut off.
The old export paid the victim 11.00, and set 19.00 aside until the stall's claim came. The write-off covers both sends in full, so after the upgrade nobody owes the stall, and `compensate` pays nothing.

Leaving the unclaimed short send out of the list is no cure. The loser that excuses it is written off, so the victim would owe the 19.00 from their own money.
Leaving the loser out too pays the victim's 11.00 again. The write-off must keep 19.00 of each as a debt, so its entries need amounts.

| Option | Verdict |
|---|---|
| The agency pays every unclaimed short send directly. | Anybody can sign an unfunded send to a friend, so it needs the trail anyway, and a second kind of payment and of cap. |
| Only the victim's send stays a debt, and it is excused for ever. | Nothing ever makes it due. |
| **Each entry says how many cents stay a debt.** | Chosen. Wallets read "what a send lacks" through the write-off, and no other arithmetic changes. The model and `bench/rule.py` have no write-off. |

The ledger finds the amounts by following each loss as the old export did, and then going back from the unclaimed sends (`debts/set_aside.rs`). Reading the old source showed four more cases.

| Before the upgrade | Afterwards |
|---|---|
| The shortfall came from a forfeit, which was paid to the last payee even with no claim. | It is written off. |
| A send was forced, and its money had not come. | What it forfeits later is paid out. The first write-off lost that money too. |
| The victim's send reached the ledger late, so the export had listed the whole loss. | What the agency sent the victim in between counts as compensation, and the victim owes the stall from that. |
| The victim had tapped "Pay the missing". | A later send of exactly the missing cents to that payee counts as that. The victim is repaid, and owes nothing. |

The last two are guesses, since old sends name no purpose. An ordinary grant in that interval is taken for compensation, and a second purchase for just the missing amount is taken for a top-up. Both err towards not paying twice.
A tester made both go wrong with everyday events: a food round of 50.00, and a second purchase at one price. A grant that is larger than the victim's losses now counts as none of their compensation, which cures the first. A smaller grant and the second purchase remain, as expected failures.
An entry now takes 10 bytes, so one message holds about 415,000 sends.

**What remains.** If a claim is anchored while its send is missing, the ledger cannot tell that from a loser which its backup lacks. It stays a debt if its payee has spent none of it, and has had nothing from the agency since. Otherwise, if it comes after the upgrade and loses, only what was set aside is paid.

## A loss after the last export
A second tester let the cut-off stall come in reach after the last export had been paid, while the old ledger still ran. Its loss became final, was in no paid file, and was written off. Any loss in that interval has the same fate.

| Option | Verdict |
|---|---|
| Spare whatever the agency has not sent to the victim since the loss. | The ledger makes the list at its start, perhaps before the agency's last payments have reached it. Those losses would be paid twice, and so would any that were settled in cash. Losses that the agency had refused under a cap would come back as debts. |
| The agency corrects the list before it signs. | Its folder may be old or empty, which is why its own list was deleted above. |
| **Stop the old ledger before the last export.** | Chosen. The export and the write-off then end at one checkpoint. It is an upgrade step and no guard: an operator who skips it still loses the interval's losses. |

None of the rejected options was built.

## Whole upgrades
The tester's case ran with 4dd88e3a's binary, upgrading the ledger first and then last. Each time the cheat's wallet repaid 19.00, the victim kept 11.00, the stall had its 20.00, `compensate` paid nothing, and all four audits passed.

A programme was also made by 4dd88e3a, and another by 30086d5, with a compensated double spend, provisional payments, killed phones, a locked key and a backup. Each was upgraded once.
In both, 23 of 29 checks passed, among them all those of balances, histories, postings, keys, backups, audits and paying twice. The other six lose nothing, and were left as they are.

| What failed | Why it stays |
|---|---|
| A phone that is not updated does not link. | No code is kept for old peers. Its payment became final once it was updated. |
| The ledger waits for a kiosk that drowned, until it is overruled. | It has no notaries. |
| An old and a new `losses.csv` cannot be paid as grants. | They would pay twice. |
| `restore` needs `--gateway` or `--no-new-gateways`, with a backup or without. | 4dd88e3a demands that too. |
