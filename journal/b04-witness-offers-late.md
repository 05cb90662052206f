# A light witness with no route did not offer its block

**How it showed.** In seed 35538 a payee who was the only witness restarted, and offered every block but that payment on each new link. Nobody could carry it out until she had a route herself.

**Cause.** An account's first offer was booked when its tip was first watched. A start reviews the payments first, and watches any whose entry changes, so that tip then passed for an old one.
Reading found a second way. When compaction dropped the carried block after a witnessed one, the witnessed one was offered only if there was no route at that moment, and otherwise up to an hour after the route had gone.

**Fix.** The invariant: an account with an unconfirmed tip always has an offer booked. Every start, compaction and new ledger key now restores that. A block that compaction has uncovered is remembered until there is no route.

**Tests.** The seed, and in `device/tests/light/offers.rs` `a_payee_who_is_the_only_witness…` and `a_witness_that_drops_the_block_after…`. Each failed before.

**Cost.** Only those offers. No format has changed.
