# A payer's newer leaf undid a failed check

**How it showed.** A developer found it by reading `Checks::of`, and a test reproduced it. A gateway said that it lacked a payment, and the check failed. The payer then showed the stall a newer leaf.
The check became `unchecked`, which is accepted, though the gateway still lacked the payment and had not answered again.

**Cause.** A node that lacks a payment has no opinion if it has not got as far as the base from which the wallet holds the payer's chain, since the wallet cannot give it the blocks between.
The wallet compared the head in the node's old answer with the base that it held now.

**Fix.** An answer is judged by the base that was held when it was last given, so only a further answer can excuse the node. A node that reaches the ledger is never excused, since it can get every anchored block (`light/src/wallet/checks.rs`).

**Tests.** `a_newer_leaf_of_the_payer_s_does_not_undo_a_gateway_s_word_that_it_lacks_the_payment` and `nor_does_it_undo_the_word_of_a_node_that_was_cut_off` in `device/tests/light/advice.rs`.

**Cost.** One number in memory for each payment that a node has lacked. If a gateway is behind the payer's leaf, the payment is `pending` and then `failed` until the gateway takes it, where it was accepted unchecked.

## What remains
That number is not in the log. After a restart, the answer of a node that was cut off is judged by the present base again (`nor_does_a_restart_after_that_leaf`, expected to fail).
A fix needs a new record in the light wallet's log, and so a new folder format. It was not tried.
