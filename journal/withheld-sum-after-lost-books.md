# Lost books counted a withheld sum as paid
**Found by** the developer of [the running account](voided-cash-outs.md), and now reproduced on real processes. A new ledger key voided a retired 30.00, and the bank's file left it out. The stall repaid it, the books were lost, and nothing was listed as owed.

**Cause.** Only the books record what a file has left out, and having no such record was taken to mean that the file had paid in full.

**Fix.** The books record each batch that they have signed and made the first file of. A voided sum of any other batch is held as `voided`, as far as the stall has made it good, and stays in the reserve. A person asks the bank, and the answer is stored as that batch's withheld sum.
A copy from books that lack the batch decides nothing, since they cannot reproduce what was left out. Signing each withheld sum into the agency's chain was rejected: it needs a new kind of block, and no block can show whether the file then went to the bank.

**Tests.** `lost_books_count_a_withheld_sum_as_paid` on real processes, `a_voided_sum_is_held_as_far_as…`, and `a_sum_that_a_file_left_out…`, which was expected to fail and now includes the decision.

**Costs.** The books have one more table. The question is also asked after a plain restart, until the batch's first file is taken, and again if the answer is lost too.
Our first form went on asking after that file, and an independent test so had the sum paid twice (`a_voided_sum_that_a_first_file_has_paid…`).
Books that are restored to between a batch and its file look like such a restart, so a copy that is taken from them ends the question, and counts as what the bank has.
If the bank has paid only a part of the sum, the person calls it settled, and pays the rest by hand.

The first migration [took an earlier build's copy for the first file](upgrade-takes-a-copy.md).
