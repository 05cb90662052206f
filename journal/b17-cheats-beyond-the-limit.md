# A light wallet that knew of 65,536 cheats took the next one's money for clean

**How it showed.** The limits of a light wallet were tested from beyond them, at their shipped sizes. A stall with a full list of cheats was shown the proof against one more, and later traced his payment as clean.

**Cause.** A full list dropped the proof and said nothing, so "not in my list" was taken for "no known cheat".

**Fix.** While the list is full, no provisional money is clean. It is untraced, so the owner is not told to hand anything over, and claims it once it is final.

**Test.** `the_money_of_a_cheat_is_not_clean…` in `device/tests/light/beyond_limits.rs`. It failed before.

**Cost.** Such a wallet trades only at the ledger's pace, and for good. That takes 65,536 enrolled keys that have cheated. A list with no limit would have let the same keys fill its memory. No format has changed.

## The other limits
These gave no wrong answer, except for the two of [B16](b16-final-payments-on-light-wallets.md).

| Limit | Test in `beyond_limits.rs` |
|---|---|
| Witnessed chains; carried blocks of one account | `a_witness_delivers_all…` |
| Evidence from one neighbour | `a_neighbour_that_has_brought_over_8_mb…` |
| A neighbour's own blocks | `a_neighbour_that_brings_over_32768…` |
| Queries that a full node keeps open | `queries_that_name_over_131072…` |
| Payments that bring nothing | `payments_that_wait_beyond…`. Those that were not listed got 404, and now get 503. |
| The items of her leaf that a report shows | `a_restored_wallet_tells_each_loss…` |
| Settled payments in the history; look-ups | `a_payment_is_found_after_9000…`, in `history.rs` |
| Payments offered at a time | `a_flood_of_payments…`, in `offers.rs` |
