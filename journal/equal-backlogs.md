# Honest sales waited when one of two neighbours with the same backlog left

**Found by** an independent test of [the fix for declined backlogs](backlog-taken-for-delivered.md), which had caused it.

**Seen.** A cut-off full stall met two neighbours with the same 30,000 blocks, and one left during the other's bundle. She then held every block, but payments from the accounts in that backlog stayed at Wait.

**Cause.** Only a later session with the same peer could end the dispute of a declined backlog. A reconciliation says how many blocks a node lacks, and of which accounts, but not which blocks.
So nothing showed that the two backlogs were the same. It was also forgotten that a peer had delivered, if that peer left before the other had.

**Fix.** A peer that has a large backlog for us names the fingerprint of all that it held as the session began, in `Session::Backlog`.
If its link breaks, its backlog counts as delivered once a peer that named the same fingerprint has completed a session with nothing left out.
A peer whose link is up must still answer for itself, since a liar could copy its fingerprint.

**Tests.** `honest_sale_waits_when_one_of_two_equal_neighbours_leaves` in `regressions/two_backlogs.py`. In `device/tests/light/behind.rs`, `one_bundle_ends_the_dispute_of_two_equal_backlogs…`,
and `it_does_not_end_that_of_a_backlog_with_as_many_blocks…` for spent money.

**Cost.** One more kind of message in protocol version 5, of about 35 bytes for each large backlog. The honest sale still waits until the stall has noticed that the link is dead.

## A cure that was undone
Our first cure (70b566a0) ended the dispute once other bundles had brought as many blocks. It passed its directed test, but on real processes the honest sale still waited after 122 s.
Six unrelated payments in the first neighbour's bundle also made up the number, and the stall accepted spent money. A count is no evidence.

## What remains
- If the two neighbours differ by even one block or checkpoint, the sales still wait, for up to half an hour, and are then Risky. So they do if the stall restarts meanwhile.
  `a_larger_backlog_ends_the_dispute…` is expected to fail. To prove that one backlog is part of another, each peer would have to send the height of every account that it touches, which lengthens every merge.
- A lying neighbour can copy the fingerprint of one that then leaves, and a cheat with thousands of blocks at each can make two fingerprints agree.
  Neither gains more than [a large bundle gives after a broken link](backlog-taken-for-delivered.md#what-remains).
