# A programme paid a household's other account
**Found by** an independent test of the operator's tools.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A recall of the heir waited for the quota. | A line of heirs that ended at the agency counted as no line at all. | It ends just before the agency. | `so_it_stays_though_the_heir…`, `waiting_recall_lets_a_programme_pay_an_heir_again` |
| Version 0.1 had paid the duplicate. | Unnamed payments counted for heirs, and not for twins. | They count for both. | `so_is_its_twin` |
| A bit of an ID number had flipped on the disk. | Only backups and exports checked the books. | Paying a round checks the register first. | `round_pays_a_duplicate_from_books_that_the_backup_calls_damaged` |

**Cost.** Paying a round reads the whole register once more, as a backup does. For 100,000 households that took 1.7 to 2.1 s in three runs of a test build, on a busy machine. A dry run does not, and so can still show a plan from damaged books.
The last case's finder expected the round to be paid. It now restores the books if the round is refused, and requires exactly one grant.
