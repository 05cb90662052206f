# B13: the history said saved, and a retry said not

**How it showed.** A tester's [check of the promises](promise-check-4.md) found it (P19). While a payer's disk was full, her history called a payment saved, and a retry of the order then got 202.

**Cause.** There were two sources. The history went by the payee's claim, and the retry by the wallet log, which had no room for the receipt. A power cut could have taken the claim back too.

**Fix.** The history goes by the wallet log for every payment that the log has. A claim or a checkpoint speaks only for one that was made on a disk since lost.

**Test.** `nor_does_the_history_call_it_saved_before_that` in `device/tests/witness_disks.rs`, on both roles.

**Cost.** A payment that its payee has claimed stays *sending* until a receipt or a checkpoint has been recorded.
