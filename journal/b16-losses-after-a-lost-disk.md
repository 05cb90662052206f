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

**What remains.** A page that a walker has carried, or that a node of an earlier build has sent, comes without those items, and she reads each page only once. She then gets back only the losses that some leaf had shown her by then:
84 of 400 in `all_losses_come_back_with_pages_that_a_walker_has_brought`, which is expected to fail. A cure was not tried. The wallet would have to record which pages it had read without their items, which its log cannot yet say, and read them again at a full node.
