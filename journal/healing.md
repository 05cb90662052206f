# After a road heals

## The problem
A trunk road is cut for 45 s at the peak, with 1,000 phones and 226 payments a second elsewhere. The last payment was final 48 s after the heal, where 30 is wanted.
The backlog is 78 KB, which is 4 s of one road link. With the link, the route, a circuit and one round of settlement, the floor is about 18 s.

| Seconds after the heal | The first certified node behind the cut | One two levels deeper |
|---|---|---|
| It has a route | 1.6 | about 2 |
| Its circuit, or its parent's, is up | 8.2 | 10.5 |
| It has reconciled, and fetched a bundle | 20 | 34 |
| It has what came meanwhile, which settles its own villages | 26 | 43 |

## Decision
On a circuit the feed sends a backlog in steps of eight checkpoints, and each node passes a step on at once. The session waits up to 10 s for that, and then has only the villages' own blocks to find.
A lattice now remembers what its last 256 checkpoints anchored, up to 65,536 blocks, and not 64 and 16,384. Longer cuts still use a bundle.

A node that counts a step would have stopped calling itself behind, and passed checks without the rest. So it stays behind until it is within four checkpoints.

| `catchment.py --valley --warm`, seed 811, one run each on a busy machine | Median, s | Worst, s |
|---|---|---|
| Bundles | 44.0 | 48.3 |
| Steps, and a new route ends a circuit's back-off | 28.8 | 2 of 173 not final after 45 |
| With the two changes below, and 12% of packets late | | 72 of 173 not final after 70 |

In the second run every full node was level by 32 s, and the trace showed two more causes. Both were then changed.
- The blocks reached the ledger in a heap, which earned one prompt push. That left before the checkpoint that anchored them, which then took 7 s to the gateway. A heap now earns up to two more.
- The slowest payees were stalls whose watches had been held. A wallet takes a slow answer for congestion, and asks for up to 20 s between reports. A watch that may have been held no longer counts.

## Stale routes
The third run says nothing of those two changes, since its routes never settled. After the cut, stale routes to the ledger outran their withdrawals, and grew by a link every 0.6 s, to 96 links.
Queries and circuits followed them for 40 s. The first two runs had no such storm. On virtual time it appears when a quarter of a village's links take 0.5 to 3 s (`a_lost_route_dies_out…`).

| Of 100 wallets, those with a stale route | After 10 s | After 40 s |
|---|---|---|
| Before | 83 | 24 |
| Ghost flushing: a route is withdrawn if its longer successor must wait to be announced | 83 | 12 |
| A route that is over eight links longer than the one just lost must stand for 4 s | 16 | 0, from 12 s on |
| The same, only after four losses | 83 | 43 after 30 s, as before |

None was kept. The rule that works also delays a true long route by 4 s at each device, which three tests forbid.

A withdrawal now names the link that broke (`light/src/broken_links.rs`), and no stale route is left after 15 s. For 10 s a device takes no route over that link, unless the route is new and no longer than the lost one.
So neither a true detour nor a heal waits. Babel's sequence numbers were weighed: a longer route would wait for a round trip to the ledger, which would have to sign each number.
The news is hearsay. It is believed only from a next hop that has not been given up or demoted, and a payment gets past a neighbour who repeats it falsely within 30 s.

## The heal again
`catchment.py --warm --strangers 20000 --elsewhere 226`, 1,000 phones, seed 6103, one run each. Neither had a miss or a wrong answer.

| From the heal to final, s | Median | p99 | Flooded messages a phone | Expedited, while cut |
|---|---|---|---|---|
| Broken links are named (release build, five cores) | 33.7 | 46.1 | 190 | 173 |
| [Nothing is flooded or expedited while distances count](overload.md#a-cut-in-a-large-mesh) (debug build, six cores for the nodes) | 21.8 | **32.4** | not among the eight largest kinds | nor are these |

## What remains
A first circuit took up to 11 s. Routes were still long when it opened, so it was led to a node that was no nearer the ledger, and had to be opened again.
Going straight to the gateway would be quicker, but every full node would then fetch its own copy over the trunk.
