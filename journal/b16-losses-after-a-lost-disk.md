# B16: a light wallet forgot its owner's losses with its disk

**How it showed.** A tester's [check of the promises](promise-check-4.md) found it (P6, P47, P49). After a lost or old disk the history had every applied payment again, and no rejected one that she had claimed.
Her losses no longer counted against her limit.

**Cause.** A receive names only the id of its send, and the history leaves a payment out until the send has been fetched. The wallet fetched only those that it had not judged final.
But her leaf alone makes a rejection final. A rejected payment that was further back than the history had room for got no entry at all.

**Fix.** Every closed payment whose send has not been seen is fetched, the rejected ones first. A rejected one always gets an entry, and is never forgotten.

**Tests.** `device/tests/light/losses.rs`, on an empty and an old disk, with up to 40 losses and a full history. `wiped_light_wallet_drops_rejected_payments` on real processes.

**Cost.** One more block is fetched for each loss. Until it has come, that loss is not counted. It counts in full even if she had claimed it only for what was recovered, as on a full node, since only the lost wallet log knew that.

## More losses than a leaf shows
**How it showed.** The developer of the fix above noted it. Of 1,200 losses, 256 came back.

**Cause.** A report shows at most 256 items of each list in her leaf. A receive of which the leaf said nothing got no entry. That held for the rejected receives, and for those that the leaf lists as waiting because their sends are beyond the payer's anchored head.

**Fix.** With each page of her own chain, a full node sends her leaf with every receive in that page that is not applied (`light/src/server/subscription.rs`). The wallet holds that leaf before it reads the page. A waiting receive gets an open entry.

**Test.** `more_losses_come_back_than_a_leaf_shows_by_itself`.

**Cost.** A page with losses in it comes with a leaf, and up to about 150 bytes more for each loss. No format has changed.

## Pages that a walker has brought
**How it showed.** The developer of the last fix noted it. A page that a walker has carried, or that a node of an earlier build has sent, comes without those items. Of 400 losses, 84 came back.

**Cause.** There were two. A receive in a gap of which her leaf said nothing got no entry, and each page was read only once. A receive in a page that was held as evidence got a closed entry with no verdict, and nothing asked for the item that would decide it.

**Fix.** The wallet keeps each such receive until a leaf speaks of it, in the record that it already has for blocks of a gap (`Record::Anchored`). When a certified node is in reach and there is nothing else to ask,
it asks for those pages again, and the items come with them (`light/src/wallet/hidden_claims.rs`). If some stay hidden it asks again after two minutes, then after twice as long each time, and at once when its route ends at another kind of node. No format or message has changed.

**Tests.** `all_losses_come_back_with_pages_that_a_walker_has_brought`, with up to 1,200 losses, and two `so_do_they_if…`: a restart, a compacted log, and a first node that lacks her chain.

**Cost.** Only an owner whose leaf came with part of a list hidden pays: one record in the log and in memory for each receive that it hid, until that is shown, and a second download of those pages.
As before, a loss counts only once a node has sent the payment itself, which no walker does. A gap that an earlier build has read is not read again, and an earlier build drops these records when it compacts the log.
