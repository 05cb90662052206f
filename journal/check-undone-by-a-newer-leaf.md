# A payer's newer leaf undid a failed check

**How it showed.** A developer found it by reading `Checks::of`, and a test reproduced it. A gateway said that it lacked a payment, and the check failed. The payer then showed the stall a newer leaf.
The check became `unchecked`, which is accepted, though the gateway still lacked the payment and had not answered again.

**Cause.** A node that lacks a payment has no opinion if it has not got as far as the base from which the wallet holds the payer's chain, since the wallet cannot give it the blocks between.
The wallet compared the head in the node's old answer with the base that it held now.

**Fix.** An answer is judged by the base that was held when it was last given, so only a further answer can excuse the node. A node that reaches the ledger is never excused, since it can get every anchored block (`light/src/wallet/checks.rs`).

**Tests.** `a_newer_leaf_of_the_payer_s_does_not_undo_a_gateway_s_word_that_it_lacks_the_payment` and `nor_does_it_undo_the_word_of_a_node_that_was_cut_off` in `device/tests/light/advice.rs`.

**Cost.** One number in memory for each payment that a node has lacked. If a gateway is behind the payer's leaf, the payment is `pending` and then `failed` until the gateway takes it, where it was accepted unchecked.

## After a restart
**How it showed.** The developer of the fix above noted it. That number was not in the log, so a restart judged the answer by the present base again, and the stall was told to accept.

**Fix.** The answer's position in the log says what the number was: a start judges each answer by the leaves that come before it. An answer that is repeated after the base has moved is logged again.
A compacted log has all its evidence in one place, so the answers up to the last one that a newer leaf would excuse go before the evidence (`Checks::compact`). No record or format has changed.

**Tests.** `nor_does_a_restart_after_that_leaf`, `nor_does_a_restart_from_a_compacted_log`, and the control `a_node_that_had_no_opinion_has_none_after_a_restart`.

**Cost.** An older answer that was rightly excused goes before the evidence too. After a restart from such a log, its payment is `failed` and not `unchecked`, until the node answers again or the payment is final.
A log that an earlier build has compacted no longer has the order, and is read as it was then.

## A compacted log put an old answer after a warning
**How it showed.** The same developer found it by reading, and a test reproduced it. One report passed two payments, and a later one warned of the first. After a compaction and a restart, the first had passed again.

**Cause.** The earlier report was kept for the second payment. Compaction sorted the reports by the hashes of their queries, and a node's last word in the log counts.

**Fix.** Compaction keeps the order in which they were heard.

**Test.** `a_compacted_log_does_not_put_a_node_s_earlier_word_after_its_warning`.

**Cost.** One more number in memory for each payment that has an answer.
