# The upgrade wrote losses off by a guess

**Found by** independent tests of the upgrade and of the operator's tools. [The earlier attempts](upgrade-write-off.md) had left these.

| How it showed | Test |
|---|---|
| A ledger lost its folder before it had met the agency, and wrote off a debt from after the upgrade. | `lost_disk_of_a_mirrored_ledger_writes_off_a_new_debt` |
| The first upgrade step said to export from a stopped ledger, which no release can do. | `first_upgrade_step_cannot_be_followed` |
| A loss after the last export was never paid. Nor was one whose victim had a small grant, or bought twice at one price. | `crates/agency/tests/compensation/written_off.rs` |
| A loss that was paid by hand before it was final was paid again. | `a_loss_that_was_paid_by_hand…` |

**Causes.** The list was a file beside the database. And the blocks cannot show why an earlier version sent money, yet the list was final and nobody saw it.

## Fix
- The first entry after the upgrade has the list, and later entries name that one. A new ledger key inherits it. A ledger of a973a480 records the list that its folder has.
- Whatever may have been paid is written off, so nothing is paid twice unasked. That now includes a rejection that is not final, if a grant that could be for it has followed.
- `kestrel write-off` shows the list, and a person can make any part a debt again. The agency signs the amended list, which replaces the earlier one on every device. Its format is the same.
- The upgrade therefore needs no step with the earlier release. Two cases run the changelog's commands on stored networks of 4dd88e3a and a973a480.

The agency could instead have paid each held sum directly. That would spare a solvent cheat, pass the caps, and need one more kind of payment.

## Costs, and what remains
- A victim who had a small grant before the upgrade waits for a person. Nothing reminds the agency but the changelog and the Compensation page, and a loss that was paid stays listed.
- Each decision sends the whole list, at 10 bytes a loss, over every link. Each entry of an upgraded network has about four more bytes.
- An agency on an old disk may decide before it has heard its own later list. One of the two decisions is then dropped, and its loss is listed again.
- The upgrade still clears an account whose double spends are all written off. An honest restored phone has the same blocks, and a flag for a debt that cannot be repaid would never end. The list names each payer, so the agency can close the account or reinstate the loss.

## An earlier export that leaves a loss out
The audit's lower bound was zero for any victim with an open claim. The earlier version's source shows that it ignored a send that waits, and charged a forced one at most its shortfall.
The bound now does the same (two `an_earlier_versions_losses_must_list_a_victim…`). It is zero only while one of the victim's rejected sends is not final, when that version listed nothing either.
