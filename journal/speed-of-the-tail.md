# The last phone of a merge: where the time goes

**The question for a larger machine:** how long does the merge take at full size, with all 3,000 wallets taking part, before and after the work on its tail?
It needs 32 cores for over half an hour, and on a machine that also runs builds it would measure the scheduler.
