# Two orders were one payment after a restore

Both bugs end alike: two orders get 201 and one id, the stall is paid once, and nothing shows a debt.

## After a true retry
**Who found it.** An independent test of the core, on full nodes and on light wallets.

**How it showed.** After a start a payer ordered rice and then bread. On her old disk her client retried the rice in the same minute, and she ordered more bread under a new key. That was the block of the first bread.

**Cause.** Only the first send after a start had a tag, on the theory that every later hash covers it. But a true retry has the same tag, so it is the lost disk's very block, and proves nothing.

**Fix.** Sends are tagged, and have the exact minute, for the whole minute of the first one (`wallet/src/owner/batching.rs`). The first send of a later minute is one that no lost disk can have signed, and only after that may a send be dated by the day.
A calendar that is behind the ledger's may pass through the same minutes after every start, so the later of the two counts.

| Option | Why not |
|---|---|
| Tag the send of the later minute too | It doubles the tags in a merge. It would help only if two live phones with one key made the same retry in one minute, and then the same purchase in another. That case remains. |
| A random tag on the first send | It is complete, and needs one tag. But a retry in the same minute then forks its honest payer, where today it is the same block. |
| Go by the minute of the start alone | A second phone with the same key may have started long before the first was lost. |

**Tests.** `a_purchase_that_follows_a_true_retry_is_paid_after_a_restore`, and the two cases of `regressions/retried_orders.py`.

## Once in 65,536
**Who found it.** A review of the known bugs. [The tag's entry](what-a-lost-disk-took.md#the-orders-tag) mentioned it, and no list did.

**Cause.** The tag had 16 bits of the order's key.

**Fix.** It has 64. A tag that fits in 16 bits is hashed and stored as before, so old blocks keep their ids. A longer one has a domain letter in the hash, a variant in each stored encoding, and a list in a bundle of version 5.

**Tests.** `orders_whose_keys_share_their_first_bytes_are_two_payments_after_a_restore`. The golden files of folder format 11 are still read.

## Cost
A start costs 6 more bytes, 8 for each further send in that minute, and one more send with an exact minute, which its stall claims at once.

`merge.py` on `economy.py halves --scale 0.005 --seed 90412`, one run each, put 42,830 bytes on the link against 36,060 at 7fb22dc0, which is 19% more.
