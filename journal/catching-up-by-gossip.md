# Kiosks fetched a backlog at 8 KB a block

**Found by** the [runs of a starved catchment](collapse-runs.md). With the cores free again, the uplink and the roads stayed full for minutes, and the number of late payments did not fall.

## Cause
We had guessed that bundles and reconciliation filled the roads. The nodes' tallies showed gossip: up to 150 KB/s of `Runs` in all circuits, against 40 KB/s of the feed.

The ledger had taken in another gateway's new receives before the backlog that held their sends. Every full node then asked the peer above it for those missing sources, 128 at once.
A block that has come in a bundle has only an aggregate proof, so each answer took 8.5 KB, where the feed takes about 7 bytes. One request drew 594 KB, which is a minute of the uplink.
The node that was asking then announced each block, and its children fetched it at the same price.

## Fix
- A peer that has brought checkpoints in the last two minutes is asked for four missing sources, and then for one in 10 s. What it holds goes to the ledger and comes back by the feed. Other peers are asked as before.
- A block that is not final calls for a session after two minutes, and not 20 s, while large checkpoints arrive.

**Test.** `few_sources_are_asked_of_the_peer_that_has_lately_brought_checkpoints`.

**Cost.** A source that the ledger holds and never anchors may come only with the next session.
