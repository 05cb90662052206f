# The guard missed finality under a root that the backup held

**Found by** an independent test of the core.

**How it showed.** A walker brought a light wallet a new state root, and it was backed up. It then saw its payment final at a cut-off kiosk, and was restored with its guard kept. The payment was provisional again.

**Cause.** The guard compared numbers of checkpoints. But a light wallet learns what a root settles one leaf at a time, so the backup already had the guard's number.

**Fix.** The light log counts its writes that show finality, and the guard keeps that count. A lower one proves the folder old, and begins the usual wait.

**Cost.** A few bytes with each such write, and one more sync of the guard before a client is told of it. The wait is for the newest root, so a kiosk that is behind that does not end it, and she may have to overrule.
A full node's stand-in has no such count, since its log begins afresh each time.

**Tests.** `finality_under_a_root_that_the_backup_already_held_is_guarded`, and the case `guard_misses_finality_that_follows_a_walkers_root`.
