# An unrelated checkpoint ended the dispute of a backlog

**Found by** an independent test of the core.

**Seen.** A cut-off stall disputed a payment, since a backlog touched its payer's account, and that link broke. A neighbour then brought one checkpoint, which settled a cent of her own.
The stall was told "Hand it over" for money that the backlog had spent, with 903 of its 30,905 blocks.

**Cause.** `review_lag` took the newest checkpoint, like any large bundle, for the arrival of whatever the node had waited for. But a checkpoint brings no provisional blocks.

**Fix.** A dispute now records how many blocks its backlog has. While the ledger is out of reach, no checkpoint ends it before the node has gained so many.
The count only ever keeps a dispute, and [never ends one](equal-backlogs.md#counting-blocks).
A node that has not reconciled has no count. There a checkpoint no longer clears the payments that were held up, while the node still needs a bundle.

**Tests.** `an_unrelated_checkpoint_does_not_end…` and `nor_does_it_end_the_doubt_of_a_node_that_has_not_reconciled`, in `device/tests/light/behind.rs`.

**Cost.** After a broken download, payments from the accounts in it wait out their half hour even if a checkpoint comes, unless that makes them final. `disputes.log` has one more number.

**What remains.** [Another peer's large bundle](backlog-taken-for-delivered.md#what-remains) still ends the dispute. So does a checkpoint after as many other blocks, or with the ledger in reach. A node that has not reconciled forgets a stalled bundle in the end, and a checkpoint then clears its doubts.

## A part that was undone
At first other peers' bundles were held to the count too. An independent test of this fix showed that it stopped honest sales, if the backlog's own peer came back with the last few blocks.
So small a rest is no bundle, and nothing looked at the dispute again. Bundles now end it as they did before. The test is `so_do_they_once_its_own_peer_has_come_back…`.
