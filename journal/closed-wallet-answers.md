# A closed wallet went on answering from what it last knew

**Found by** an independent test of the core.

**How it showed.** A phone knew that its account was closed. With the ledger in reach it said "Hand it over" for a payment that nobody had checked. `GET /v1/wallet` said `may_sign: true`, and the status `false`.

**Cause.** A closed key's queries are dropped, so its checks end as in a village that is cut off. The wallet's summary read only the wait after a start.

**Fix.** A closed wallet accepts only a final payment, and says Wait where it would have accepted any other. Both calls take `may_sign` from the device.

**Cost.** That Wait does not end. The heir's phone shows the money once it is final.

**Tests.** `closed_wallet_accepts_a_payment_that_it_cannot_check` and `closed_wallet_does_not_say_that_it_may_sign`.

## What remains
Its provisional payments stay provisional, even a send that the closing has rejected. `closed_wallet_does_not_show_a_rejected_send_as_applied` is expected to fail.
To answer 503 for those would hide the owner's history for good, and to answer its queries would undo [the remedy for keys that flood](b27-two-keys.md).
