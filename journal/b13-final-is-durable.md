# A power cut took back "final"

**Seen.** A page showed a payment as final. After a power cut it was provisional, and a rival that came first made it rejected.

**Cause.** Checkpoints were written without a sync, as relayed data. The page synced only when a verdict changed, and the API never did.

**Fix.** `Device::keep_final` syncs the log if anything has become final since the last sync. The node calls it before it answers any call, and so does
the review of the owner's history.

**Tests.** `a_payment_that_the_page_has_called_final_is_not_rejected_after_a_power_cut`. Neither checker excuses a crash any more: the deterministic
simulation requires at each start of a full node all that was final when its page was last shown, and `kestrel sim` excuses only a lost disk.

**Cost.** Up to one more sync for each checkpoint on a node that is being asked, and none on one that is not.

**What remains.** If the disk is full, the checkpoint that could not be written is still reported, and a crash before there is room takes it back.
