# Two purchases at one price in one minute can be one block

**Found by** an independent test of the core. It was [fixed later](what-a-lost-disk-took.md#the-orders-tag).

**Seen.** One key was on two phones that were apart, or its disk went back. Both paid one stall the same amount, after one head and in one calendar minute.
Both orders were `saved` with the same id, and the stall was paid once. There was no fork, and so no debt.
By reading, her till counts that payment for one sale only, so the second gets no "Hand it over". Her history shows one payment.

**Cause.** A send has only its previous block, payee, amount and minute.

**Why it is open.** Neither phone can know of the other's block. An order's id in every send would tell them apart, and [adds minutes to a merge](../docs/debts.md#retries).

**Test.** `a_purchase_at_the_same_price_in_the_same_minute_is_paid_after_a_restore` is expected to fail.
