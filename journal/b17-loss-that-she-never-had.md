# B17: after a lost disk a stall was shown a loss that she never had

**How it showed.** A tester of the clients found it on real processes. A payment of 500.00 from a payer who had 10.00 reached a full stall already rejected, and she claimed the 10.00. After a lost disk her page
had a loss of 490.00, which used up her limit.

**Cause.** Only her wallet log records that a payment was already rejected when she claimed it. Without that record she was taken to have counted on its whole amount, which the payer chooses.

**Fix.** No device can ever have seen a send move more than all that its payer had claimed before it. A full node now takes that as the most that she can have counted on (`View::most_ever_moved`). It never hides a true loss.

**Test.** `a_lost_disk_adds_no_loss_of_money_that_the_payer_never_had` in `device/tests/light/losses.rs`.

**Cost.** For each rejected payment that she has claimed with no such record, a review of her history reads up to 1,024 blocks of the payer's, until the payment is final.

## Tags
That bound is no help if the payer once had the money, or on a light wallet. A claim before the rejection and one after it leave the same blocks, since a receive names only its send.

So the record now outlasts the disk as an order's tag does. The wallet gives each neighbour a tag with the send and the cents, under a code that only she can make. The two ends of a new link send each other the latest 64
that they hold of either owner (`device/src/order_tags/recoveries.rs`). Nobody can forge one to hide a true loss.

A receive that states its sum would need no neighbour, but changes the hash, the archive, the bundle and the dump. A marker block would put a send that no client ordered into many more dumps.

**Tests.** The two `nor_does_it_add…`, which were expected to fail, and `a_loss_that_she_never_had_ends_for_good…`. The first test above now runs with no tags, so it still checks the bound.

**Cost.** About 20 bytes for each such claim on each new link, and nothing for other wallets. Each new link reads the tag book twice, which is at most 8,192 entries in memory.

## What remains
Until she meets a neighbour that has the tag, the page errs towards caution (`a_lost_disk_adds_no_loss_though_no_neighbour_has_her_tag`, expected to fail). Saving the limit again writes the loss off.
