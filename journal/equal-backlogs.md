# Honest sales wait when one of two neighbours with the same backlog leaves

Two cures were built, and both were undone. [A third](named-heads.md) has fixed it.

**Found by** an independent test of [the fix for declined backlogs](backlog-taken-for-delivered.md), which had caused it. We kept that fix, since its bug gave goods away and this one delays a sale.

**Seen.** A cut-off full stall met two neighbours with the same 30,000 blocks, and one left during the other's bundle. She then held every block, but payments from the accounts in that backlog stayed at Wait.
By the code, that lasts for up to half an hour, and those payments are then Risky until they are final.

**Cause.** Only a later session with the same peer ends the dispute of a declined backlog. A reconciliation says how many blocks a node lacks, and of which accounts, but not which blocks.
So nothing shows that the two backlogs are the same. It is also forgotten that a peer has delivered, if that peer leaves before the other has.

**Tests.** `honest_sale_waits_when_one_of_two_equal_neighbours_leaves` in `regressions/two_backlogs.py` is expected to fail. So are `one_bundle_ends_the_dispute_of_two_equal_backlogs…`
and `so_does_it_though_the_peer_that_brought_it_leaves` in `device/tests/light/behind.rs`. Any cure must keep `other_blocks_pass_for_a_declined_backlog` and `it_does_not_end_that_of_a_backlog_with_as_many_blocks…` passing.

## Counting blocks
The first cure (70b566a0) ended the dispute once other bundles had brought as many blocks. It passed its directed test, but on real processes the honest sale still waited after 122 s.
Six unrelated payments in the first neighbour's bundle also made up the number, and the stall accepted spent money.

## Naming the backlog
The second is the commit "End the dispute of a backlog whose peer has left once an equal one has come". A peer with a large backlog named the fingerprint of all that it held, in a new message of 35 bytes.
If its link broke, its backlog counted as delivered once a peer that had named the same fingerprint had completed a session with nothing left out.
The honest sale was accepted in seven runs of seven on real processes, and the cases with spent money held.

It was undone because seed 1000000015 of the deterministic simulation then failed. Any new message gives a seed another course, and this one ran into [an open bug](deterministic-simulation.md#the-sweep-at-7ae947d4):
in a line of 28 wallets with a lying relay, a light wallet's block had not reached the ledger after five minutes. A failing fault test may not be changed, so this cure waits for a fix of that bug.

It was also narrow. If the two neighbours differed by one block or checkpoint, the sales still waited. To prove that one backlog is part of another, a peer would have to send the height of every account that it touches.
And a lying neighbour could copy the fingerprint of one that then left.
