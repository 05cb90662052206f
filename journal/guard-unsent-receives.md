# A wallet waited for good for a receive that had never left it

**Found by** an independent recorded run (seed 7617481). A wallet signed a receive by itself, was put back on an old disk before that block left, and waited at `own_blocks` to the end, with the ledger in reach.

**Cause.** The guard named a block that no device had. Its owner had never heard of that block, so she could not judge an overrule.

**Fix.** A receive is determined by its parent and its send. The guard keeps the sends of the unanchored receives at the end of the chain, and the wallet signs the same blocks again.
It does so only after comparing its chain, and only from its present head, since the key may have gone on from that parent on another phone.

**Cost.** Up to 18 KB are written for each flush that signs a receive, at a stall that has long been cut off. There is no further sync.

**What remains.** The owner must still overrule if a *send* never left, since signing that again would make a payment that she may have given up. So she must after over 256 receives that never left.

**Tests.** `receives_that_never_left_are_signed_again_from_the_guard`, and `receives_are_not_signed_again_if_her_key_has_gone_on_without_them`.
