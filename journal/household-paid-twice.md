# A household was paid twice after a fork or lost books
**Found by** an independent test of the agency's tools, and a review of what the journal admitted.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A lost grant is signed again after its heir was paid. | `next_lost` looked at one payee. | It counts the winners since the fork over the whole succession, with ordered closings and the register's duplicates. | `a_loser_is_not_signed_again_if…`, `grant_signed_again_after_a_fork…` |
| The books are lost, and the register's file or one kiosk's list is paid again. | Nothing knew the duplicate any more. | A programme that has paid accounts which the books lack holds back its other rows. | `lost_books_pay_a_households_second_account` |
| A programme from before the upgrade is created as new, and a spreadsheet has dropped its references' zeros. | The old keys are hashes of the reference. | Every padding is tried, and the dry run warns of a repeat. | `an_old_programme_that_is_created_as_new…` |
| Two rounds run at once. | Each was planned before either signed. | Rounds and compensation take turns. | `rounds_at_once_pay_an_account_and_its_heir` |

**Cost.** A dry run looks up each of the programme's payees in the register. If records of the agency's own desk are lost, that programme's further rows must be confirmed.

**What remains.** With wholly new references, a hash cannot show which programme an old payment was for. Holding back every equal sum would hold back the next month's round.
A lost grant is signed again even if its payee has since been excluded, or stalls are owed the money, since the payee may have spent it.
