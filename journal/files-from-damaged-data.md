# Damaged data was given out as files
**Found by** an independent test of the operator's tools, which flipped one bit for each. The cases are in `regressions/agency_disks.py`.

| Seen | Cause | Fix | Case |
|---|---|---|---|
| The register's file had 60.00 for 20.00, and was paid after the books had been restored. | Only paying checked the register. | Making the file checks it too. | `registers_file_is_made_from_rotten_books` |
| A period's `payments.csv` had 70.00 for 50.00. | It had no checksum. | The period's summary has its hash. A damaged one gets 507, and is exported again. | `rotten_period_is_served` |

`round_pays_a_duplicate_from_books_that_the_backup_calls_damaged` now takes its file before the bit flips, and still offers it to the damaged books.

**Cost, and what remains.** Each file of grants reads the whole register once more, and each download of a period reads its payments twice. A period that an earlier version exported has no hash, and a period's other files are checked only by the audit.
