# Where a payment's time goes at the peak

## The problem
With 1,000 phones the p99 to saved, to the payee told, and to final on both was 2.3, 9.5 and 13.0 s. The aims are 1, 5 and 15 s, with at most 6 KB/s on a road link.

Runs are of `bench/catchment.py --valley --warm`, with a log of every message, on a 32-core machine that other work kept busy. Each figure is one run of 105 to 163 payments,
so a p99 is the second worst payment. Seed 811 was used while tuning.

| Seconds from the order, before any change | Median | p99 |
|---|---|---|
| Saved, which is nearly all the look-up of the payee | 0.55 | 2.3 |
| At the gateway | 1.9 | 4.6 |
| Final at the ledger | 3.1 | 5.7 |
| Final at the gateway | 4.1 | 8.1 |
| Payee told, in the payer's village | 2.3 | 9.5 |
| Payee told, elsewhere | 5.8 | 9.4 |

We had guessed that only payees in other villages were slow. But neighbours often have different nearest nodes, and then the payee heard of a payment only from its checkpoint.

## The floor
These come from the maps alone, with each link's delay and loss, and no queues.

| p99, s | 1,000 phones | 2,500 | 6,667 |
|---|---|---|---|
| A round trip to the nearest certified node | 1.2-1.6 | 2.4 | 2.3-2.4 |
| The same to any full node | 1.1 | 1.3 | 2.2 |
| One way from payer to payee | 1.8-1.9 | 2.6 | 2.4-2.8 |

So an order for a bare address cannot be saved in 1 s while its payee must be looked up. To know every payee, each phone would need a filter of 400,000 accounts, which is about 1 MB.
A request has its payee's voucher, and needs no look-up.

## What was kept
1. A node pushes a send along the tree if it serves the payer and not the payee (`device/src/full/payees.rs`).
2. The report that names a new payment has its proof, which saves a round trip.
3. Blocks wait 100 ms at each level on the way up, and not 300.
4. A wallet does not repeat its watch while a payment settles. That had cancelled the report of finality on its way. A check no longer carries its asker's enrolment.

| Seed 811 | Saved | Told: median, p99 | Final: median, p99 | Road, KB/s |
|---|---|---|---|---|
| Before | 2.3 | 2.5, 9.5 | 7.1, 13.0 | 6.0 |
| All four | 2.1 | 1.5, 5.1 | 7.0, 15.3 | 5.0 |

The slowest payment of the second run waited 5.3 s between the ledger and the gateway.

Each change was measured by itself on virtual time (`one_gateway`, 1,000 phones, seed 2), which has no loss and no headers.

| | Told: median, p99 | Final, p99 | Road, KB/s |
|---|---|---|---|
| None | 1.8, 4.9 | 6.2 | 2.5 |
| Only the push | 1.7, 4.0 | 6.5 | 2.8 |
| Only the proof with the report | 1.4, 5.0 | 6.0 | 2.5 |
| Only the shorter wait | 1.8, 5.1 | 6.2 | 2.5 |
| Only the watch that is not repeated | 1.9, 5.0 | 6.2 | 2.6 |
| All | 1.3, 3.2 | 6.2 | 3.1 |

The last two gain nothing there by themselves. They rest on traces of single payments on real processes.

## What else was tried
These ran one after another on one mesh, for 30 s each. Its tree happened to be worse than in the runs above: checkpoints took 5.6 s to the deepest node, and not 2.9.

| Design | Saved | Told | Final | Road, KB/s |
|---|---|---|---|---|
| The four changes | 1.7 | 7.1 | 15.0 | 6.2 |
| Every send goes down every circuit, in place of the first | 1.8 | 6.7 | 17.1 | 7.4 |
| Shortcuts end at the nearest node of any kind, whose word on a payee is taken | 4.1 | 15.2 | 19.0 | 7.9 |
| Small urgent datagrams are sent twice | 1.3 | 8.0 | 17.5 | 6.5 |
| The four changes, with each payer reading her payee's request | **0.47** | 6.6 | 16.0 | 5.7 |

- Sending everything down needs no new message, but costs 1.2 KB/s more.
- The nearest node of any kind cut the median to saved from 0.58 to 0.45 s. Its tail says little: every watch had moved 8 s earlier, and 17% of packets were late. A real version would need a proof in the answer.
- Doubled datagrams hide loss, and reach the floor. That is still over 1 s, and every relay pays, so they were not kept.
- A look-up that is 1.5 s old is sent to the gateway through every neighbour. Giving long routes more time broke `proof_of_the_payee_s_enrolment_ends_the_wait`, and was dropped. The runs of this table and the next had it.

## With no certified node but the gateway
| Virtual time, 1,000 phones, seed 7, p99 | Saved | Told | Final | Road, KB/s | A cut heals |
|---|---|---|---|---|---|
| Half the full nodes are certified | 1.4 | 7.9 | 9.9 | 3.3 | 28.3 |
| None is | 2.9 | 7.4 | 13.5 | 5.7 | 47.3 |

On real processes with `--certified 0`, 132 of 989 phones had not joined after 60 s. That build lacked the later cures for the join, and the run was stopped during its peak.

## What remains: the tree
With 2,500 phones (seed 4127, 9% of packets late) the figures were 3.8, 7.8 and 16.4 s, with no miss. One road link carried 9.5 KB/s, of which 6.0 were circuits: about three copies of the feed.

A circuit runs to where it meets its parent's, and then backwards to the parent. So the feed makes a detour at each level, and siblings each bring a copy over the parent's road.
We modelled a limit on that detour, on eight maps of 6,667 phones. It only trades one aim for the other.

| Longest detour, links | Checkpoints to the deepest certified node, mean s | Copies on the busiest road link |
|---|---|---|
| Any, as built | 7.9 | 3-5 |
| 9 | 7.0 | 3-5 |
| 6 | 5.5 | 3-7 |
| 4 | 4.7 | 3-12 |

The cure would be for relays to copy the feed where circuits branch. The ledger signs it, so it needs no tunnel. That is one copy on each road, and no detour. [A simpler cure](whole-catchment.md#the-feed-crosses-a-link-once) was built later.
