# Two races with the tags of a retry

**Found by** CI, in two older cases on real processes.

| How it showed | Cause | Fix | Tests |
|---|---|---|---|
| A client that answered "No, one purchase" got 409 for good, if the tags came first. | To refuse a [late "Yes"](spare-payments.md), a proved retry ceased to be a question, which refused a "No" too. | A "No" is taken for any loser that is known to be retried. | `a_no_that_the_tags_have_overtaken…`, `debt_is_booked_on_a_loser…` |
| A stall showed nothing lost, yet her honest customer's next cent was Risky, for arrears. | [Seals](retry-without-its-payer.md) ended the loss before his discharges were final, and only those clear him. | She seeks no seal while the payer is her neighbour, and asks a link only once it is 45 seconds old. | `a_stall_leaves_a_retry_to_a_payer…`, `retried_payments_beyond_32…` |

**Cost.** If the payer stays away, the loss counts against her limit for up to 45 seconds more. If he is her neighbour and leaves a question unanswered, it counts until he answers or goes.

**What remains.** A stall that already holds the seal, or whose payer is back elsewhere, can still see the loss end before he is cleared.
