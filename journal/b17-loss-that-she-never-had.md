# B17: after a lost disk a stall was shown a loss that she never had

**How it showed.** A tester of the clients found it on real processes. A payment of 500.00 from a payer who had 10.00 reached a full stall already rejected, and she claimed the 10.00. After a lost disk her page
had a loss of 490.00, which used up her limit.

**Cause.** Only her wallet log records that a payment was already rejected when she claimed it. Without that record she was taken to have counted on its whole amount, which the payer chooses.

**Fix.** No device can ever have seen a send move more than all that its payer had claimed before it. A full node now takes that as the most that she can have counted on (`View::most_ever_moved`). It never hides a true loss.

**Test.** `a_lost_disk_adds_no_loss_of_money_that_the_payer_never_had` in `device/tests/light/losses.rs`.

**Cost.** For each rejected payment that she has claimed with no such record, a review of her history reads up to 1,024 blocks of the payer's, until the payment is final.

## What remains
If the payer did once have the money, no fix is possible in general. In one run the stall sees the payment as applied, claims it, and later hears of the block that rejects it. In another she hears of that block first, and claims what is recovered.
Both runs leave the same blocks, since a receive names only its send. The page errs towards caution, and saving the limit again writes the loss off (`nor_does_it_add_one_of_money_that_the_payer_had_spent`, expected to fail).
A payer can arrange that with an accomplice's unfunded send.

The whole amount also counts if the payer's chain is over 1,024 blocks long, and on a light wallet, which does not hold that chain (`nor_does_it_add_any_on_a_light_wallet`, expected to fail).
