# A reinstated loss could go on counting after it was repaid

**Found by** CI, where `reinstated_loss_counts_after_it_is_repaid` failed once under load. A light stall was repaid in full, and `lost` stayed at 30.00.

**Cause.** A light wallet hears in two steps that a written-off loss is owed again: the amended write-off, and then its gateway's statement. Only the first made the history review its final payments.
A review between the two still found nothing owed, and stopped following that payment. The repayment then changed nothing until a restart.

**Fix.** The history follows every payment in which she has a loss, whether or not anything is owed for it. The separate sum of closed losses is gone.

**Cost.** Each review also looks at her written-off losses, as it does at those that are owed.

**Test.** `a_reinstated_loss_ends_with_its_repayment_though_the_statement_comes_late`.
