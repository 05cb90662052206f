# B16: a light wallet forgot its owner's losses with its disk

**How it showed.** A tester's [check of the promises](promise-check-4.md) found it (P6, P47, P49). After a lost or old disk the history had every applied payment again, and no rejected one that she had claimed.
Her losses no longer counted against her limit.

**Cause.** A receive names only the id of its send, and the history leaves a payment out until the send has been fetched. The wallet fetched only those that it had not judged final.
But her leaf alone makes a rejection final. A rejected payment that was further back than the history had room for got no entry at all.

**Fix.** Every closed payment whose send has not been seen is fetched, the rejected ones first. A rejected one always gets an entry, and is never forgotten.

**Tests.** `device/tests/light/losses.rs`, on an empty and an old disk, with up to 40 losses and a full history. `wiped_light_wallet_drops_rejected_payments` on real processes.

**Cost.** One more block is fetched for each loss. Until it has come, that loss is not counted. It counts in full even if she had claimed it only for what was recovered, as on a full node, since only the lost wallet log knew that.
A report shows at most 256 of the rejected blocks in her leaf, and the losses beyond those do not come back.
