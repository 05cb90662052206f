# The upgrade took a copy of a bank's file for the first file
**Found by** an independent test of the fixes. An earlier build left a voided 150.00 out of a file, the stall repaid it, the books were lost, and an officer took a copy. After the upgrade nothing was listed as owed or held.

**Cause.** The migration counted every batch with fixed rows as one whose first file these books had made. A copy from lost books fixes its rows in the same way.

**Fix.** The books cannot tell the two apart, so the migration counts none. A voided sum of any batch from before the upgrade is [held for a person](withheld-sum-after-lost-books.md), who asks the bank.

**Test.** `the_upgrade_takes_no_copy_for_a_first_file`.

**Cost.** That question is also asked about an earlier build's file that paid in full before a new ledger key voided the sum. Books that the first migration has already changed stay as they are. No release had it.
