# Circuits are live links, and form a tree

## The problem
A circuit ran a session every 10 to 45 s, and nothing else. So a full node's payment took 10 to 55 s to be final, and each full node pulled its own copy of everything over the same roads.
A batch also outlasted the 6 s that an owner waits after a start, so she could [fork over a saved payment](b03-batched-witness.md). Sending blocks ahead and a filter of waiting accounts covered most of that, and left two known issues.

## Decision
A circuit is a link: gossip goes up, and the feed comes down. The messages of one flush share a signature. A parent leaves new blocks to the feed, and announces only those that are not anchored in 10 s.

Relays make the tree, since a full node is seldom on another's route. Where two circuits meet, the further one follows the nearer one backwards. That needs no announcements, and no state but the circuits.

Gone are the batches, `Witnessed`, `BehindCircuit`, the filter, `Message::Optional` and nine timers. New are `Depth`, four cells and two timers.

## The gain
`one_gateway.rs` on virtual time: three villages of 100 in a row, with a checkpoint each second. Bytes are those of circuits on the gateway's road, and before, of the filter too. Times are the median and the p99.

| | | Before | After | Floor |
|---|---|---|---|---|
| 12 full nodes, 60 payments a minute | Outward while nobody here pays, B/s | 1,020 | 317 | one copy of the feed |
| | Inward then, B/s | 849 | 82 | 0 |
| | Outward for each payment, B | 1,019 | 263 | about 7 |
| | Inward for each payment, B | 1,107 | 156 | about 150 |
| | Final on a full payer, s | 10.4, 28.1 | 3.0, 5.6 | |
| | Final on a light payer, s | 2.9, 6.5 | 2.5, 6.9 | |
| 3 full nodes, 230 payments a minute | Outward while nobody here pays, B/s | 154 | 317 | |
| | Final on a full payer, s | 39.0, 55.7 | 19.3, 29.1 | |
| | Final on a light payer, s | 17.9, 36.3 | 22.5, 40.7 | |
| 12 full nodes, 20 a minute, and village links that last 40 s | Outward while nobody here pays, B/s | 4,383 | 583 | |
| | Final on a full payer, s | 8.5, 15.6 | 4.2, 13.5 | |

The feed now costs a road the same however many full nodes are behind it. With only three, that is twice what batches cost, since each checkpoint and its root cross by themselves.

Wallets' queries still cost the road 5 to 6 KB outward for each payment, which is 20 times all the rest. At 230 payments a minute they fill it, and light payers then pay for the live feed with 4 s. Only serving wallets from the nearest full node will end that.

### On 1,000 real processes
`bench/catchment.py --phones 1000 --warm --phases cut --seed 6113 --rest 20`, three times on a quiet machine with 32 cores. "After" (b1b7d65b) also has lane shares and signed freshness.

| Once the trunk road has healed | Before (586cf216) | After |
|---|---|---|
| Trunk roads outward, KB/s | 19.9, 21.0, 23.0 | 15.7, 15.9 |
| Until final, p99, s | 105, 91, 87 | 83, 69 |
| Until final, the worst, s | over 120, 99, 87 | over 120, 118 |
| Roads quiet within 20 s after that | two runs of three | neither |

The third run after was stopped at 270 s with no figures, when the others took 206 to 250 s. So the slowest payment got no better, and may be worse. We have not found why. No finished run had a wrong answer.

## What failed
- The first tree left seven copies of the feed on the road for twelve nodes. Nodes that had started cut off kept the circuits of that time, and a new circuit to the same node was refused as a duplicate. A circuit of the tree now replaces such a one, once it has brought its backlog.
- A node that was told of a nearer parent tried once, while routes were still changing, and then kept to its route for good. It now tries five times, and keeps its old parent meanwhile.

## What the filter covered
The filter also held an owner back, for up to 120 s after her start, while her block waited behind other queries. It could overtake those since it was small. Any key could set it, and so hold up every start.

At first only a light witness's chain of up to 8 KB overtook them, in a query. That reopened three cases: a longer chain or a used-up budget, a full witness behind a congested road,
and a full node that holds a block which it has not witnessed while its circuit opens. [Signed heads](signed-heads.md) now cover those.

## Tests that were changed
| Test | Change | Why it is as strict |
|---|---|---|
| Two known issues in `delivery.rs` | They are no longer expected to fail, and are renamed. | |
| `nothing_is_sent_for_that…`, `nothing_is_announced…` | They count blocks in a witness's queries, in place of the deleted messages. | The limit is still none. |
| `a_witness_leaves_a_long_run_to_its_owner_only…` | Two tests that the run is delivered, whether or not her link lingers. | The old one required a wait that only the filter made safe. |
| `a_long_run_that_never_reaches_the_gateway…` | The road drops the run from the start, and not after 10 s. | The stall used to send nothing in those 10 s. The limits are the same. It then needed `Checks::sweep`, which asks about a heap with no blocks once a query is lost. That also ended the known issue of a dead payer's last check. |
| One in `third_audit.rs` | It matches `Join` as well as `Open`. | |
| Two of false announcements, and those of `Optional` | Deleted with their messages. | |

## Smaller cells
`what_a_circuit_brings_is_not_carried_as_well` allows a merge through three wallets 15.95 s. It took 15.75 s, and 16.0 s once wallets no longer offered their `open`, which only shifted the order of messages.
A relay passes a cell on only when it has all of it, so each of four links added 0.2 s with cells of 4 KB. With 2 KB the merge takes 15.7 s. About 10 KB of repeated reports still cross ahead of the bundle.
