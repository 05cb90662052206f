# Waivers, refunds and heirs were matched by guessing

**Found by** independent tests of the core, of the wallet's API, of a strict record and of the pages, all on real processes.

**Cause.** Waivers and refunds were added after debts, and each reader had its own idea of them. A waiver was a flag beside the paid orders,
and a guess by price stood in for the rest. Now `PaidOrders::state` says how the order of a lost send stands, and a waiver is one of the ways to pay an order.
Both kinds of wallet, the payer's question, contests and compensation read it. The guess and its bound are deleted. No format has changed.

| How it showed | Fix | Test |
|---|---|---|
| A waived debt was still collected, since its repayment had bounced. | Nothing is owed for a retry or a repayment of a waived order. | `waived_debt_is_still_collected…` |
| The payer's question left a waived purchase out, so a true "Yes" paid twice. | A waived loser is a paid order. | `waived_purchase_is_left_out_of_the_question` |
| The agency "proved" a true discharge false. | A contest counts a waiver as the payment of its own request. | `waived_purchase_proves_a_contest…` |
| A waiver took the excuse from a purchase a week later. It could also take another loser's retry, which compensation then paid again. | No winner is guessed to be a waived loser's retry. | `waiver_takes_the_excuse…`, `a_waived_loser_takes_no_retry…` |
| An order that had lost on two branches was repaid after one of them was waived. We found this by reading. | A discharge can name a waived loser. | `a_waiver_pays_an_order_that_has_lost_twice` |
| A second heir repaid from her own money. Reimbursements and returns had the same mistake. | A debt is due only as far as each closed account on the way has forwarded its money. | `second_heir_repays_a_debt_from_her_own_money` |
| A refund that had moved nothing was excused, and the takings counted it. | A refund is never excused, and the takings count what has reached the customer. | `short_refund_is_counted_as_paid…` |
| A served sale was "Hand it over" again when its retry won. | A retry has the record of a served loser, if its note names that request or its seal has shown it. | `retry_of_a_served_sale…` |
| A key that had paid no request passed for one. | It gets 422, unless the send's note names that request. | `key_of_a_plain_payment_passes_for_a_request` |
| The first sale after a restore lost its request in the wallet log, so that only its note kept it from being paid again. The stricter check of keys showed that. | The sale's entry waits for its own send. | `the_first_sale_after_a_restore_keeps_its_request` |
| The payer's wallet counted a refunded part, and her page said "Already paid". | Her wallet knows the refunds to her too. | `wallet_counts_a_refunded_part…`, `browser/paid-once.test.js` |
| A rejected refund had advice. | It has none. | `a_refund_that_bounces…` |
| The till offered an inheritance as a customer's payment. | It answers no request. | `what_an_heir_inherits_is_no_sale` |
| A stall paid a provisional sale back by hand, and later refunded it too. | The page says when a refund is possible, and points out payments to that customer. | `browser/paid-once.test.js` |
| A till that had not caught up took the last customer's payment for this one's. | A payment that came before, and names another request, is called another sale's. | the same |
| A repayment that had lost, with nothing owed, looked like a second sale. | The page leaves it out. The API still lists it. | the same |
| A repaid sale counted as none, and a sale in parts as several. | The takings count orders, and the page says when it refunds a part. | the same |

## Choices
**A waiver does not say why.** The stall may have had cash, or may only have seen the retry arrive. The blocks are the same, and the first report's cure, to count it as paid, underpays her in the second case.
So tags decide if there are any, a contest goes by the notes' requests, and otherwise the question says how many waivers it has counted. The payer knows whether she paid cash.

**A waiver has no place in the payer's chain.** Putting it after all winners would make it a rival of every later loser at that price, and give a cheat a free discharge on each new branch for ever.
It takes its loser's sequence number. A discharge names it by that, but it counts only from its loser's fork: see [the second reading](#a-second-reading).

**The guess also shrank the payee's deficit** when the retry came. We first meant to keep it for that alone. But no device shows both a loser and a winner since its fork as applied,
so any such winner may shrink the deficit, once, whatever it was for. That needs no match at all.

**A short refund** could have been prevented by refunding only from final money. A cut-off stall has little of that, and would refuse most refunds. It is due instead.

**Six tests had used the reused key** to make an honest wallet sign a new note for an old send. Their cheat now pays for the later request from the start, and deletes that note or lets it come with the send. The stall sees the same blocks and notes as before.

## The sweep
`orders.py` puts one payer and one stall through random lost disks, bad money, waivers, refunds and closings, and judges them by the true orders. The Rust must agree with it.
We first added those events to the large random economies. In 60 of them no refund bounced, and none of four planted mistakes showed. In 40 runs of `orders.py` they show 1, 4, 5 and 9 times.
`crates/device/tests/paid_once.rs` tries every pair of fates for two purchases, on real light wallets and full nodes, with and without tags.

## Cost
- No byte on the wire or on disk, and no wait.
- A stall whose refund bounces is in arrears until it has money, though it is a cheat's victim.
- A cheat who has paid cash for one loser can name a later purchase that bounces as its retry, and owe nothing for that. Any false discharge gains as much, and the payee can contest this one too.

## What remains
A stall takes cash and waives a loser whose retry has bounced, before the payer has discharged it. The retry is then still owed, and her page shows that. Nothing tells her wallet that the two are one order. 
The sweep found a second form, which depends on the order of two hashes. With no tags an order loses on two branches, one loser's repayment bounces, and she waives the other. The bounced one is topped up, so she is paid twice.
`a_waiver_ends_an_order_whose_retry_is_not_yet_known` and `a_waiver_ends_an_order_whose_other_loser_has_a_bounced_repayment` have their cases, and are expected to fail. No cure was tried. The payer's wallet could hold such a top-up until her question is answered.

## A second reading
An independent test of these fixes, on real processes, found two regressions and two gaps.

### Waiving the rest of a debt cancelled a repayment that bounced later
A stall was shown 20.00 owed of 30.00, took that in cash, and waived it. The 10.00 had been repaid from provisional money, which then lost, and she never got it.
**Cause.** A waiver ends the whole order, with the substitutes that counted as paid when she signed.
**Fix.** Her wallet refuses the waiver (`repayment-not-final`) while something is repaid, and a payment to her that may be a repayment or the retry is provisional.
A waiver that says its cents would be better, but is a new format. Sparing the substitutes that she had claimed before the waiver is wrong: if one has bounced by then, she takes cash for all, and is paid twice.
**Tests.** `the_rest_of_a_debt_is_waived_only_once_its_repaid_part_is_final`, and `waiver_of_the_rest…` in `regressions/waivers.py`. As reported, those two needed the waiver to be signed at once.
Now the stall takes cash only if it is, must have 30.00 in all either way, and in the control must be able to waive once the part is final.
**Cost.** A cut-off stall must come back to waive such a debt. If she has taken the cash already, the payer's wallet may repay the rest meanwhile, as it could before a waiver was final.
**Left, by reading.** A light stall goes by the payments that she holds. If only a node's statement has told her of the repayment, nothing is refused.

### Last week's waiver counted as paid since a later purchase
With no tags, a solvent payer was asked about a new loser, where her wallet should have repaid it. Her "No" left the stall with nothing.
**Cause.** A waiver was dated by its loser's sequence number, which on a dead branch can be beyond a later fork.
**Fix.** It is a rival only of losers that fork no later than its own. A branch that knew of the loss has the winner at that fork, so it forks later. The number in a discharge is unchanged.
**Tests.** `last_weeks_waiver…` in `regressions/waivers.py`, and the model's `a_waiver_pays_no_order_of_a_later_fork`, on which the Rust must agree.
**Cost.** An order that loses again on a later fork is repaid though its first send is waived, even with tags. That was so for a fork after the waived send, and is now so for any after that send's fork, as before waivers counted as payments.

### A restarted full wallet called a refunded request paid
**Cause.** A full node knows refunds only once it has listed its history, and an order did not wait for that.
**Fix.** An order that is refused for a request's earlier payments reviews the history, and is tried once more. Other orders cost what they did.
**Test.** `restarted_full_wallet_calls_a_refunded_request_paid`.

### A retry that its payer had discharged was "Hand it over" again
A served payment names no request, and loses to its retry. 
**Cause.** The stall knew a retry only by its note or by her own discharge, and sought no seal once the payer had discharged the loser.
**Fix.** She goes on seeking the seal while a served loser has an unserved winner at its price. The seal proves the order, so a second purchase is never taken for a retry.
The payer's discharge names the retry too, but a light stall would need that in her statement, and stored statements would need a migration. That was not built.
**Tests.** `retry_that_its_payer_has_discharged_is_handed_over_again` and `discharged_retry_is_handed_over_again_by_a_full_stall`.
**Left.** She must have witnessed the loser, and the retry's witness must be within three links. A screen that opens the retry in the 45 s before she asks is still told "Hand it over".

### Two tests had become weaker
One expected failure had both forms of [what remains](#what-remains), and stopped at its first panic, so the form that pays twice never ran. Each form now has a test, which runs all its cases and allows only its own symptom.
`batches.rs` no longer checked that the first send after a start is exact when the day is offered. That has a test of its own now.
