# A gateway that uploads a backlog

## The problem
A valley that has been cut off for three days meets one that has a gateway. At full size the gateway then counted no checkpoint for 13 minutes, so its own valley had finality only by queries.
The returning valley was final after 1,127 s. The aims are a gateway under 60 s behind, new payments final in 15 s at p99, and 750 s.

## The causes
1. **The backlog went up in rounds.** Each began once a slice had crossed the bridge, with a reconciliation and a new bundle, while the uplink was idle.
2. **The feed could not carry its checkpoints.** A push has the blocks too, and one checkpoint of a backlog anchors 20,000. That left a session, and none starts during an upload.
3. **The ledger anchored oldest first,** so a new payment waited behind each slice.
4. **The ledger had paused the gateway's gossip,** and a short answer would have waited behind ten seconds of pieces.

## What was built
| | Change | Where |
|---|---|---|
| Forwarding | The ledger fetches the bundle that crosses the bridge, piece by piece, as any neighbour of the gateway would. | `sync/src/transfer/forwarding.rs` |
| Bare heads | A push leaves out the blocks of a large bundle that the subscriber has admitted too. | `sync/src/feed/backlog.rs` |
| New blocks first | The ledger gives the blocks of large bundles the last turn. | `lattice/src/rule/propose.rs` |
| Gossip past the pause | Only for an unforked account in which the ledger lacks at most eight blocks. | `sync/src/gossip/upload.rs` |
| Runs ahead of pieces | They take the urgent lane during an upload. | `device/src/uplink.rs` |

A sixth change, [pacing](#pacing), came from the full-size run.

### Agreed losers
The ledger [had been forbidden](agreed-losers.md) to fetch a bundle that was packed for somebody else, since that may have a loser whose rival it lacks. It may now fetch one while a gateway endorses it.
It admits a slice only after that gateway has admitted it, and has sent the winner of every fork that is open there. Both messages take one lane, so the winners arrive first.
A slice has whole accounts, and so both sides of any fork within the bundle. With over 16 open forks, or a winner's chain of over 32 KB, the gateway ends its endorsement, and packs a bundle as before.
So forwarding does not help if both valleys were cut off and forked against each other. A rival that the ledger has anchored is not open, so it helps in the case that we measure.

### Options that were not built
| Option | Why not |
|---|---|
| Pack each slice again for the ledger, with no reconciliation in between | The uplink is the limit, and would be idle until the first slice had crossed: 99 s, measured. |
| The ledger holds back the losers of a slice itself | A segment runs on through a fork, so the admission would have to split it. The gateway also knows rivals that are not in the bundle. |
| Guess that a subscriber holds every old block | Each gateway that does not would be sent steps that fail, and one that was a second late would be left to a session. |
| The subscriber asks for the blocks that a step has left out | That is a round trip of the satellite for each step, since other gateways' payments are in nearly all of them. |

## Each change by itself, on virtual time
`merge/uploading.rs` has 120,000 blocks in six slices, a bridge of 4 KB/s and an uplink of 2 KB/s. The ledger anchors 1,500 blocks a second. Each row is one deterministic run.

| | The valley is final (floor: 251 s) | The gateway is behind, at most | The slowest new payment |
|---|---|---|---|
| None of the five | 504 s | 92 s | 424 s |
| All five | **261 s** | **0.2 s** | **1.2 s** |
| Without forwarding | 300 s | 1.1 s | 1.2 s |
| Without bare heads | 323 s | 59 s | 58 s |
| Without new blocks first | 262 s | 0.2 s | 13 s |
| Without gossip past the pause | 263 s | 0.5 s | 225 s |
| Without runs ahead of pieces | 266 s | 0.3 s | 11 s |

With the endorsement given unchecked, 3,378 agreed losers became final in `no_loser_is_anchored_from_a_forwarded_bundle…`.
The first version of the test had the gateway's owner pay, and the last two changes then gained nothing: the ledger is that owner's witness, and so gets each block directly.

## The question for a larger machine
At full size, does the ledger sign a slice's checkpoints faster than the downlink carries their heads, so that new payments still wait over 15 s? What does each change gain there?
A run takes over a quarter of an hour, and the ledger's speed matters, so it needs cores that run nothing else.
The same machine is to answer two more questions that depend on the size: what would [roll-ups](roll-ups.md) save in today's format, and which part of a plain merge has the 230 KB that [nobody has explained](cost-of-the-right-answers.md#where-the-bytes-are)?

## At full size
`merge_phones.py --phones 30 --seed 5102`, with a release build of 8cb6c1ae and the first five changes. Each run had eight cores of one virtual machine, and was made once. The ledger has four notaries.
**The machine's time ran out while the wallets' answers were being checked, so neither they nor the dump were.** At a quarter of the size, on a starved machine, all 2,532 answers were right.

| Measured | Aim | Before | Without forwarding | All five |
|---|---|---|---|---|
| The gateway is behind, at most | 60 s | 404 s with no phones, and 766 s in the review | | **14 s** |
| A sale in the healthy valley is final: p50, p90, p99, last of 457 | 15 s at p99 | | | 3.9, 9.7, **15.6** and 17.6 s |
| The ledger holds the whole valley | | | 948 s | 774 s |
| It is final at the gateway | | | Not when stopped, at 958 s | **790 s** |
| It is final at the far node | 750 s | 1,127 s, when the bundle was a seventh smaller | | **880 s** |

The uplink was full from the 20th second to the 760th. Without forwarding it carried three bundles, and as many bytes in all.
The far node was 90 s later than the gateway because it had the gateway's own history only after 788 s: its thirty wallets' queries had taken 6.6 MB of the bridge. It then fetched 945 KB of checkpoints in a session.

### The floor
The uplink delivers 9.24 KB/s of messages. These are calculated from that run's bytes.

| | Seconds |
|---|---|
| Until the far node has packed its bundle | 12 |
| The bundle, 6,330 KB | 685 |
| Checking the last slice, and sending its 190 KB of heads down | 28 |
| **The floor, with nothing else on the uplink** | **725** |
| The fork points and the sales of both valleys, 620 KB | 67 |

So the gateway was at 1.09 times the floor, and the far node at 1.21. The aim of 750 s leaves 25 s for other traffic, and was set when the floor was 670 s.

### Pacing
A [later run at full size](merge-with-phones.md#with-named-winners-an-uploading-gateway-and-the-ration) had it. With 3,000 phones the gateway was at most 5 s behind, and sales were final in 12.5 s at p99. With none the valley was final in 764 s.

The ledger anchored a slice of 630,000 blocks in 12 s, and its heads took 20 s of the downlink. So the gateway fell up to 18 checkpoints behind, and we infer that those were the slowest sales. We had guessed that the two rates would about match.
While over four such checkpoints are on their way to a gateway, the ledger now signs one a second, which takes two thirds of the link. A directed test on virtual time shows the gateway at most 8 checkpoints behind, and over 16 without it.
That run did not have this change. A gateway that acknowledges slowly on purpose can so hold a backlog to 20,000 blocks a second, from about 50,000.

## What remains
- Gateways that do not hold the backlog must download it before they count another checkpoint, as before.
- A ledger that restarts forgets which blocks came in bundles, and what its last checkpoints anchored. If a slice was partly anchored then, its next checkpoint is too large for a push, and the gateway counts no more until the upload has ended.
  The same holds if another gateway's large backlog is anchored meanwhile.
- A bundle of under 96 KB is one message in the lane that announcements take. In a variant of the test a payment waited 7.75 s after the upload, at 2 KB/s. We infer that it was behind the bundle of deferred losers.
- While the ledger is between two slices it asks no gateway for a missing source, for up to two minutes after each slice.
- The simulation neither checks agreed losers nor counts forwarded bundles. Only the tests in `merge/uploading.rs` are known to reach that code.
- `settle.py` was not run again, so what these changes do to sixty gateways with overlapping backlogs is known only from the tests on virtual time.
