# A complete history lacked a rejected income (P47)

**Found by** [an independent test of the core](promise-check-13.md#the-promises), once. One of two phones with the same key called its history complete, and lacked an `unfunded` payment to its owner.
Directed tests showed two causes. The first fits that sighting, which was not replayed.

## Her other phone's receive had lost
**Cause.** A full node's index of unclaimed sends dropped a send at any receive of it. If that receive lost, and the send had moved nothing, neither a leaf nor a statement named it.

**Fix.** Before it reports, the node puts back the rejected sends that the account's latest 1,024 losing blocks name.
The test is `a_rejected_income_is_listed_though_her_other_phone_has_claimed_it_on_a_losing_branch`.

**Cost.** Each report to an account that has forked reads those blocks. That counts against the server's slice.

## A look-up was dropped
**Cause.** A wallet looked the named payments up only when a statement arrived, and a node repeats no statement. A look-up that expired in a cut, or that its payer's budget put off, was never made again.

**Fix.** While the history lacks a payment that the newest statement names, it says `incomplete`, and the wallet makes the passes that it makes for unnamed ones.
The test is `so_is_one_whose_look_up_a_long_cut_has_interrupted`.

**Cost.** One query for each pass while a payment is lacking, with pauses that double up to an hour.
