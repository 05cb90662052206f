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
- After a push of over 12 KB, the next gets a second for each further KB, up to 30 s, before the feed counts as silent. A circuit starts no session meanwhile. Each false silence had started one, which fetched the blocks that were under way.
- A gateway does not give up the ledger for late answers while its heartbeats come. In one run that withdrew a whole catchment's routes, since the reports were queued behind the checkpoints.

**Tests.** `few_sources_are_asked_of_the_peer_that_has_lately_brought_checkpoints`, `a_gateway_does_not_take_the_time_of_a_large_push_for_silence` and `a_gateway_keeps_its_route_while_the_ledgers_heartbeats_come`.
The two rules that put off sessions have no test of their own.

**Cost.** A source that the ledger holds and never anchors may come only with the next session. A source of checkpoints that dies during a backlog is replaced up to 30 s later.
A gateway whose ledger sends heartbeats and answers nothing keeps that route.

## What remains
A backlog still crosses a road once for each circuit on it. The gateway fed four circuits over two trunks, so an uplink at 10 KB/s fills a road link of 20 KB/s. Merging those circuits was not tried.
