# A retried payment was a loss while its payer stayed away

**Found by** a review of [discharges](discharges.md), which caused it.

**How it showed.** A payment lost to its own retry, and the payer did not come back. The stall had her money, and the price still counted against her limit.

**Cause.** Only the payer could check a tag, or sign a discharge.

| Cure | Assessment |
|---|---|
| The stall compares the two notes | She gets the retry's note only from the payer, whose wallet then discharges anyway. |
| She compares the tags' hashes unchecked | Anybody can fetch the first tag and forge the second, and so hide a true loss. |
| Signed tags | A signature and 96 bytes more for each payment and witness. |
| **A secret for the payee, and a seal for other witnesses** | Chosen. It takes three hashes. |

**Fix.** See [the manual](../docs/debts.md#retries). The secret covers the idempotency key and the request. A winner counts for one loser, and not if her till has counted it for another request.
Once the payer has settled any loser at that price, only the blocks count, since her answers go by [number](spare-payments.md). A cheat can seal two sales alike. That gains him no more than a false discharge, and he stays flagged.

**Test.** `a_retry_is_no_loss_though_its_payer_never_comes_back`, with two purchases as its control. It was expected to fail, and now gives the stall five seconds after her first look, since that starts the search.

**Costs.** About 17 bytes more to a payment's witness, or 25 if that is the payee. The tag book holds 8,192 entries where it held 4,096, for the same number of payments. A stall in this state sends one search on each new link, over two relays.

**What remains.** No block says it, so other nodes and `GET /v1/payments` still call the loser owed, and her excuse stays. She is not helped if another phone witnessed the loser, or the retry's witness is further away.
