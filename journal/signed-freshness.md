# Freshness is signed

## The problem
- A gateway answered a crowd's head queries in the ledger's name, because the ledger had lately answered somebody else's. The ledger could hold a block of hers that the gateway lacked.
- No other certified node could know that it was current, so none could spare the gateway a question.
- A wallet knew that the ledger was in reach only by routes and distances. Those can be lies, so after 60 s of silence she had to accept the payment (B26).

## Decision
**Age** ([the protocol](../docs/protocol.md#age)). Challenges are merged by hashing on their way up, as in Roughtime, so each node checks the ledger's own signature. The alternative was that each certified node signs its own age for the next.
That trusts every kiosk on the way, and stops at an uncertified node.

| Rule | How | Test in `freshness.rs` |
|---|---|---|
| Contact is not knowledge | A stamp counts only with its checkpoint. | `a_kiosk_that_gets_stamps_and_not_their_checkpoints…` |
| A challenge serves only earlier questions | A head query waits for a challenge that names its asker. | `an_empty_disk_in_a_crowd…`, `an_old_stamp…` |
| A check needs the gateway | A fresh kiosk answers only about what is final. | `two_fresh_kiosks…` |
| An empty disk needs the ledger's answer | One stamp covers the heads of 256 accounts. | `an_empty_disk_in_a_crowd…` |

**Heartbeats.** A liar who silences a wallet also silences her challenges, so age cannot help her. The ledger's heartbeat needs no question, and comes by any honest path. While she hears it, a check that ends in silence is `unanswered`, and Risky.
To go on waiting would break the promise that a check ends in 60 s.

An owner whose head query was silenced used to sign after 120 s, and on an old disk she forked. While she hears heartbeats she now waits for the ledger's answer, and may overrule that after 120 s.
The price is that a liar who is her only neighbour can stop her until she does.

## The cost and the gain
`one_gateway.rs`, as in [live-circuits](live-circuits.md). Bytes are outward, on the gateway's road.

| | | Before | After | Floor |
|---|---|---|---|---|
| 12 certified nodes, 60 payments a minute | Circuits while nobody here pays, B/s | 317 | 415 | |
| | Queries then, B/s | 982 | 944 | 0 |
| | Queries for each payment, B | 5,042 | 5,129 | about 7 |
| | Final on a light payer, median and p99, s | 2.5, 6.9 | 2.5, 6.0 | |
| 3 of them, 230 a minute | Circuits while nobody here pays, B/s | 317 | 331 | |
| | Final on a light payer, s | 22.5, 40.7 | 22.4, 39.5 | |

A heartbeat is 69 bytes on each link. This step buys safety and saves nothing yet: few wallets' routes pass through a kiosk, and it answers only their idle watches.
The gain needs routes that end at the nearest full node. Stamps cost 8 B/s for each certified node, since their challenges seldom fall in the same second.

### An idle road
`VILLAGES=12 FULL=56 PHASES=idle` has 67 full nodes behind the gateway. The aim was 500 B/s on the busiest road link, and headers are not counted here.

| | B/s |
|---|---|
| Before | 313 |
| Routine challenges are timed by the heartbeat, less each node's round trip, so that they merge | 298 |
| A heartbeat names the last checkpoint, and a node that has counted it opens no probes | 154 |
| The shared beat is taken out again | 176 |
| Floor: one stamp every 15 s, and the heartbeat | about 30 |

We had guessed that stamps were most of the cost. Probes were.
The beat came twice for each heartbeat, which is a fifth more often than a lone node challenged. A road with few full nodes then paid over a tenth more than one with a single node, which a test forbids. So it was reverted.

## What failed
A heartbeat at first came back to life when the distance became finite again. A false distance then held up a village that had just been cut off, which two tests forbid. So a lapse is final, and the ledger signs a new heartbeat for each new link.

A new neighbour was at first given the last heartbeat. A walker then brought one into a village that was cut off, where honest payments were Risky for 10 s. Now only a new heartbeat is passed on.

Honest payments were still `unanswered` in a village that a walker visited ([finding 3](promise-check-8.md)). Each time she left, the village's distances counted to infinity, and after eight such losses they may rise
by only one link in 4 s. So the last heartbeat lived its whole 150 s, while a check ends in 60. A heartbeat from before a payment says nothing of the road during its check.
The ledger now signs one every 25 s, and one counts for 55 s. It also takes two in a row, since a link that has stalled can deliver one late. That costs each link 2.8 B/s, where it was 1.2.
We first guessed that the walker carried heartbeats in links that stalled and resumed. Four seeds of that on virtual time showed no `unanswered`. `walker.rs` has the case that did.
A change of role also leaves a payment `unanswered` if its check was under way, and both failing runs drew that fault. Their records were not kept, so we cannot say which cause each had.

## What remains
- A wallet sees the gateway's signature on her head, and not the ledger's stamp. A certified gateway that lies is believed, as before.
- For up to a minute after a road heals, no heartbeat counts beyond it. Nor does one on a wallet that has just started.
- A device whose calendar is over five minutes wrong cannot tell a heartbeat from a replay, and ignores it. Kiosks sign none, so a cut-off village has no such protection. Both are a [known issue](../docs/known-issues.md).
- Routes and distances are still read as hearsay: they begin a check, and hold up a start. They can only add to a wait.

## Tests that were changed
Two known issues of B26 are no longer expected to fail. `control_it_is_accepted_with_no_floor` now drops heartbeats as well as distances, since both are the floor.
