# A refused approval barred restoring the books
**Found by** an independent test of the fixes to the books. On an old disk, two people approved a round, which was refused and paid nothing. The newer backup then got 422 `not-with-staff`, so an exclusion stayed lost.

**Cause.** `are_behind` counted each `approved` line of the log, which is written before the call runs.

**Fix.** It counts only proposals that have been used up. That costs nothing.

**Tests.** `only_an_approval_that_was_carried_out_bars_a_restore`, and `refused_approval_bars_the_restore` on real processes.
