# B15: a control passed on a node that told no balance

**Seen.** A review of `old_disk_denies_a_claimed_payment`. During the cut it took no answer for a right one, in its control too.

**Cause.** That allowance is [needed only on the old disk](b15-answers-before-catching-up.md), which lacks the send. A node that withheld its balance after every restart would have passed.

**Fix and test.** The control, which restarts on its own disk, must now tell a balance while the payer is cut off, and the right one. The case is otherwise unchanged, and runs in `regressions/run`.

**Cost.** None.
