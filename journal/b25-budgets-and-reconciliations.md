# One key went past its budget, and took 26 MB with 66 bytes

| Seen | Cause | Fix |
|---|---|---|
| 500,000 blocks behind one true checkpoint. | Any run at or below the sequence number of a checkpoint's head was exempt. | Only the head is, and the pages that lead to it by hash. |
| 450,000 blocks beside copies of an old grant. | Each send to the packer excused one of his blocks, of any kind. | A distinct send excuses only the receive that names it, and a key in debt brings nothing of its own. |
| 625 MB for 24 silent links. | Any number of reconciliations could be open. | With 400,000 accounts a phone leads three and joins three, and one of each for a key. With fewer accounts it allows more. |

**Tests.** In `kestrel/tests/full_node_attacks.rs`: `a_checkpoint_that_names_...`, `repeating_a_payment_...` and `stalled_reconciliations_...`.

**Cost.** Three keys that stall can make an honest neighbour wait for its turn until their sessions time out.

**Review.** "A distinct send" rests on the refusal of a bundle that lists a block twice. That check [had a hole](b21-hidden-signature.md), which is closed.
