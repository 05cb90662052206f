# B8: nobody noticed a missing send that arrived after its grant
**Found by** [the review of wrong answers](wrong-answers-accounted-for.md#a-missing-send), and now reproduced on real processes. A cut-off kiosk held a payment of 20.00, the agency made it good, and the kiosk came back. The payee had both, and later rounds and batches paid in full without a word.

**Cause.** A grant was refused if its send had arrived, but nothing looked again after the grant.

**Fix.** The rows of the rounds already have each grant's reference. Once such a send has arrived, the payee's and its heirs' rows and cash are held as `overpaid`, with the grant's amount. A person lowers and confirms the row, or decides about the cash, and that ends the hold.
Confirming a row that was held for another reason does not end it.

Taking the sum off automatically was rejected. The audit fails a retirement that differs from its payment, a round must pay the sums in its file, and a late send that is rejected may never be repaid.

**Tests.** `late_send_and_its_grant_go_unnoticed_in_a_round`, and `…_in_a_batch`.

**Costs, and what remains.** The books have one more table and an index. The payee waits for one decision, and the books keep no balance after it.
The payee can still spend both sums, and keeps them if no grant or cash follows, so `a_missing_send_that_comes_after…` is still expected to fail. Books that have lost the round hold nothing.
Cash that is held for another reason does not end the hold either, even if a person settles it for this one, so the next round asks again (`settled_overpayment_still_holds_a_row`, expected to fail).
Building the index reads every round, which [at first stopped books with a damaged one](upgrade-of-damaged-books.md).
