# Lost books paid a duplicate, and spent a stall's cash
**Found by** an independent test of the fixes. The cases are in `regressions/after_recovery.py`.

| Seen | Cause | Fix | Case |
|---|---|---|---|
| After lost books, an office's own file paid a household's second account. | The check for lost records ignored paid accounts that were in the file, and an empty register. | It counts them all. A bit in a grant's name says that its round relied on the register, so an empty one is then known to be lost. | `same_file_pays_a_duplicate_after_lost_books` |
| Grants spent what was owed to a stall. | The reserve left out a payer whom the agency had enrolled and the register lacked. | It covers every payer. | `grants_spend_a_stalls_cash_after_lost_books` |
| A refused call fixed the accounts of the bank's file. | The file was made before the refusal. | The refusal comes first. | `refused_bank_file_freezes_a_wrong_account` |
| "Sudanese pounds" were paid from books in SSP. | Any part of a currency's name passed for it. | Only the closest names count. | `sudanese_pounds_are_paid_as_south_sudanese` |
| A node that was behind called a period voided. | Whatever it could not confirm was void. | A period records the latest handover, and only a later one voids it. Until the node knows, its files get 503. | `node_that_is_behind_calls_a_period_voided` |

**Cost.** Money that anybody sends back to the agency is owed, and no grant spends it. An agency that does not cash out must mint that much again.
A programme whose file has accounts outside the register needs its unpaid rows confirmed, if the books have also lost that round.

**What remains.** Books that are lost with no backup take people's decisions with them. An excluded household that is like no other is paid once its kiosk's list is read again.
