# After a new ledger key, a saved payment whose payer had gone never got out with a walker

**How it showed.** A tester found it on real processes. A payer in a cut-off hamlet paid a stall, and her phone was lost for good. The agency then replaced the ledger key. A walker came and went, and the ledger never got the payment.

**Cause.** The witness's copy of the chain rested on a leaf of the old key, which the walker does not believe. She needed a new leaf of the payer's, and only the payer ever listed that errand.

**Fix.** A wallet that is cut off lists every account whose unsettled blocks it holds on a leaf of a replaced key, and every witnessed chain that has lost its leaf (`errand_lists.rs`).
The first leaf of a new key now goes back along the lists, whatever it shows.

**Tests.** `a_saved_payment_whose_payer_has_gone_gets_out…` in `device/tests/light/errands.rs` has a leaf that stands and one that is void, a walker who never meets the witness, and restarts.
`so_does_the_source_of_its_money` has blocks that the wallet has not witnessed.

**Cost.** The payment takes two trips, since the first only fetches the leaf. After a new key the lists are longer, and each listed account's leaf crosses the hamlet once. No format changes.

**What remains.** If the new key voids a leaf, a wallet still drops the blocks on it that it has neither signed nor witnessed. They must then come from their payer or their witness.
