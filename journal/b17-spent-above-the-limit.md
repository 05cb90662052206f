# B17: spending a payment above the limit turned it into "Hand it over"

**How it showed.** A tester set a stall's limit to 0. A provisional 500.00 was Risky. Once she had paid all her money to a supplier, the same payment was `accept`, though it could still flip.

**Cause.** The money at risk is at most her balance, and the advice compared only that with the limit.

**Fix.** A provisional payment counts for at least its own amount. A second tester noticed, by reading, that the payment's page then had a green gauge and no reason, so the gauge counts it too. No test covers that.

**Test.** `a_payment_above_the_limit_stays_risky_when_she_has_spent_it` in `device/tests/light/advice.rs`.

**Cost.** None. As [before](../docs/wallet.md#the-limit), provisional money that she has spent does not count against later payments.
