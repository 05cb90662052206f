# A stall denied a sale that its guard showed to be lost

**Found by** an independent test of the core.

**How it showed.** After a day cut off, a stall accepted 90.00 for her batch, and was then restored with her guard kept. She was shown her balance without that sale, and a look-up of it got 404.

**Cause.** The guard had only the hash of the batch's last send. That made later losers count against her limit, and began no wait.

**Fix.** The guard has the id of every send in the batch. A folder that lacks them waits as it does for a receive that has come back without its send: no balance until each is claimed or rejected, or she overrules, and 503 for a look-up.

**Cost.** Each sale of a batch rewrites that list, which is 68 bytes a sale and at most 70 KB. A send that comes back is `maybe-claimed`, so her balance waits until it is final, unless she overrules.

**Tests.** `a_stall_whose_guard_names_a_lost_batch…`, for both roles, and the case `guard_lets_a_stall_deny_a_batched_sale`.
