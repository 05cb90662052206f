# Duplicates were paid, and recalls closed accounts in use
**Found by** an independent test of the earlier fixes. The cases are in `regressions/decisions.py`, `closing_orders.py` and `staff_disks.py`.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A recall from before the upgrade took 70.00 from an account in use. | Earlier orders have no condition. | The ledger drops those that close to the agency, whose node gives them again as recalls. | `an_earlier_versions_order_to_close_to_the_agency…`, `an_order_of_format_4_that_may_be_a_recall…` |
| So did one that was listed as `in-use`, after a short outage. | It had waited in the link, and came ahead of the blocks. | The ledger asks for each recall again before it takes it. | `recall_listed_as_in_use_is_carried_out_after_a_short_outage` |
| An excluded household was paid through its closed account. | Only its latest account was held back. | All are, and all know their twins. | `excluded_household_is_paid_through_its_closed_account` |
| Two duplicates with a neighbour's number were never compared. | Each key had one holder. | It has four, and a number with a name is a key too. | `duplicates_who_share_a_neighbours_number_are_never_compared` |
| A closing merged two households against a decision. | Only the last decision, about two addresses, was read. | Any decision about either household's phones counts. | `closing_to_a_replaced_phone_merges_two_households`, `second_decision_lets…` |
| With staff, an old disk could not get its books back. | Only damaged books could be restored. | An approver may restore a backup that has more. | `old_disk_with_staff_takes_no_backup_back` |
| With staff, nothing could end the guard's wait. | The command has no session, and the console had no button. | It has one. | `with staff, the console ends the agency's wait`, in a browser |
| After the upgrade, the daily backup failed. | Version 4 had corrected a bank account in place. | Only who has reported one is compared. | `a_bank_account_that_version_4_corrected_in_place…` |
| A loss that was made a debt again, and repaid, still counted against the stall's limit. | Her history had stopped following it. | A new write-off reopens it. | `reinstated_loss_counts_after_it_is_repaid`, in `upgrade.py` |

`after_true_decisions_each_household_is_paid_once_whatever_is_closed` checks the register's rule on random enrolments, true answers and closings.

**Costs.** A recall takes one more round trip. A household that gives a shared number needs up to four decisions, where it needed one, and some that were cleared are doubtful again.

**What remains.** Duplicates whose only likeness is a number that four earlier households share are not compared. A link can still fail during a recall's confirmation.
