# Recalls wait for the last day of cashing out

## A recall closed an account that was in use
**Found by** [an earlier test](recall-of-unheard-use.md), and filed as a limit. A review of the limits pointed out that the proof assumed that a recall must close the account now.

| Option | Outcome |
|---|---|
| Write the grant back in the books, and honour a late claim from the reserve. | The chain still has the money outside the reserve, so the books and the audit would disagree. |
| Close nothing until the notice's last day for cashing out is over. | Chosen. By then every valley has had to be in touch anyway. |

The ledger checks the rule too: a recall holds only if it was given after the end of cashing out in the ledger's copy of the notice, and the ledger's own calendar has passed that.
That needs no new field. It cancels the recalls that an earlier release has left waiting, even if the ledger starts before the agency, and a notice that extends the programme cancels them as well.
Closing an unused account to the agency by hand follows the same rule, unless its phone is reported lost.

**Cost.** Uncollected grants stay out of the reserve until the programme ends. **Tests.** `recall_closes_an_account_that_is_used_out_of_reach`, `waiting_recall_outlasts_a_longer_programme` and `upgraded_books.py`.

## Recalls used up the closings that stop a thief
**Found by** an independent test of the pages. After 200 recalls a stolen phone waited a day, and its thief spent 2,000.00. Recalls came last only among the orders that waited together.
Now a recall is carried out only while under half of the day's quota is used. Counting recalls apart would have needed a new field in the ledger's entries, and gains only on days with many thefts.
**Cost.** 100 recalls a day, and none with a quota of 1. **Tests.** `recalls_leave_no_closing_for_a_stolen_phone`, the model in `ledger/tests/closing/latest_order.rs`, and `browser/taking-back.test.js`.

## A recall took the grant of a replaced phone
**Found by** the same test. A recall skipped accounts with an order to close, and not those with only a report. It now reads the same stopped phones as every payment, in the turn that signs, and the page names the accounts.
An enrolment at the agency's own desk also reached the device only with the next round, and now does at once. **Tests.** `recall_takes_the_grant_of_a_replaced_phone` and `browser/taking-back.test.js`.

## Three sums were wrong after a recall
**Found by** independent tests of the agency's money and of a whole programme. The cases are in `regressions/taken_back.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A rejected cash-out of 40.00 reached nobody. | A return deducted every rejected payment, and compensation pays none to the agency. | Both ask one function who can be paid. |
| 90.00 went out for a balance of 50.00, at no cost to the budget. | Compensation counted money that had been given back as inherited. | It deducts returns. |
| A grant that came back through an heir counted as paid. | Only the first heir was looked at. | The grant is followed through each forwarding send that no phone has claimed. |
