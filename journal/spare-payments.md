# A true answer and late tags paid a purchase twice

**Found by** an independent test of the fixes, on real processes.

**How it showed.** Rice and oil cost 30.00 each, both payments lost, and the rice was retried. With no tags the owner was asked, and truthfully said that she had made two purchases.
That repaid the rice. The tags then came, and the wallet repaid the oil unasked. `kestrel debts` also offered both repayments under one condition.

**Cause.** The question asks for a count, its answer names one loser, and the tags were judged loser by loser. The model's owner and the simulation's knew which send was which, as no person does, so neither showed it.

**Fix.** `wallet/src/owner/tally.rs` judges all losers at one price together. It bounds the payments less the orders that count as paid. A repayment that repeats an order is spare, and the next loser is
discharged for it. While that is only possible, the owner is asked. The same count decides whether a note overrides a discharge.

- Each question's `paid_alike` includes the debts that come first. Listing one question at a time would have hidden debts from clients.
- A "Yes" that arrives after the tags have proved the retry gets 409. The page and `kestrel repay --more-than` also send the count that was shown.

**Tests.** `true_answers_and_late_tags…` tries 126 orders of retries, answers and tags, and `a_yes_that_the_tags_have_overtaken…` the late answer. `regressions/late_tags.py` has the three first cases, and `answer_to_an_outdated_count…`.
The model's owner now answers by counting, and tags come back in part. 2,500 seeds of `restores` from 2000 held, with 12,498 questions and 20 spare payments. The old rule, planted as `no-spares`, fails 3 of 200.

**Cost.** A loser whose own tag is known now waits for an answer if an earlier repayment's tag is not. No format changes.

**What remains.** A client that sends no count can still answer an outdated question, unless the tags have settled it. The deterministic simulation's owner still knows which send is which.
