# An old payment was shown to a light stall as a new one

**How it showed.** The stall had forgotten a payment, by a lost disk or by dust. Its payer showed it again, and then her own old receive. She was told "final: hand it over", and no money came.

**Cause.** The check said `maybe-claimed` only while the entry had no claim, and an entry adopted any receive of hers that it was shown. Any claimed payment passed. So did one that came
back with her chain after an old disk, or that was listed anew when a new ledger key had her read her chain again.

**Fix.** The invariant: a claimed payment is accepted only if this disk listed it first, and she then signed her claim. A claim that comes in any other way raises the entry's `turn` to its own
sequence number, and an entry whose claim is not after its `turn` is `maybe-claimed` for good. On either kind of device, an unclaimed payment is also `wait` whenever its owner may not sign,
since the blocks that she lacks may claim it.

**Tests.** `shown_again` in `device/tests/light_beliefs.rs`, and `device/tests/light/old_payments.rs`. The deterministic simulation checks the invariant on every page (planted bug `old-payment-looks-new`).

**Cost.** After a restore, the payments that she had claimed are marked as possibly old, which they are. No format has changed.

**What remains.** An old disk that is shown the payment without her receive, and meets nobody who has that, cannot tell it from a new one.
No cure is possible: her disk and every message are the same as in a run in which the payment is new, and refusing that would end offline trade.
`an_old_disk_does_not_accept_a_payment_whose_claim_nobody_in_reach_has` is expected to fail.
