# B16: a light payee kept payments on a dead branch as applied

**How it showed.** [The fifth check of the promises](promise-check-5.md) saw it once on real processes (finding 3, equivocation seed 964074365). After an equivocation and a new key, a light wallet showed two payments
of a cheat's as provisional and applied, which every full node called `lost` and final. The seed failed again when it was repeated, and the wallet's folder still showed them after a restart beside the gateway.

**Cause.** She held the cheat's branch with its signature, so her own evidence applied both payments. The gateway held that branch with no signature, since a void checkpoint had anchored it.
A node says that it lacks a block which it cannot prove, and does not add a signature to one that it holds. So she delivered the branch again and again, and asked for nothing, since she had a verdict and the node had none.
[The reading of dead branches](b16-dead-branch-beyond-the-head.md) was made for this answer, but began only for a payment that was `waiting`.

**Fix.** It begins for any payment to her that is not final (`is_undecided_income` in `light/src/wallet/dead_branches.rs`). Its first query brings the payer's leaf.

**Test.** `payments_that_she_holds_as_applied_are_lost…` in `device/tests/light/losses.rs` has payments beyond the cheat's anchored head and below it, claims that are anchored or not, and a restart.

**Cost.** A wallet may now read the branch of a provisional payment, if the node twice says that it lacks the payment and that its payer is a cheat, or twice calls it dead with no proof. No format has changed.
