# The new transport in the product

[`crates/mesh`](mesh.md) now runs in real devices, with `KESTREL_TRANSPORT=mesh` in the environment of every process. It is off by default.
**It does not pass the second gate yet:** 65 device tests fail, seven of them with a wrong answer, and it is slower after a power cut. All figures are measured at 3bfb9644.

## How it is connected
| Part | Does |
|---|---|
| `light/src/ways.rs`, `nearest.rs` | Answer "which way, and to what" for circuits, expedited blocks and the wallet, from routes or from distances. |
| `light/src/wire.rs` | Carries today's queries and reports as bodies, so the server is unchanged. |
| `light/src/wallet/asks.rs` | The wallet's three calls: `follow_mesh`, `ask_mesh` and `hear_answer`. |
| `device/src/transport/` | The setting, signatures, head queries, and the server's tickets. |
| `device/tests/rig/tap.rs` | Shows each item to a test's faults as the old message with the same job. |

The old transport is not behind one interface with the new. Both share the wallet's choice of what to ask, and under `mesh` the old routers, relay and floor get no links.
That left other work on them undisturbed. To delete them, remove those fields of `Context` and follow the compiler.

The plan was wrong in these places:
- **Answers cannot replace each other.** A watch's first report brings proofs, and repeating those in each later one would multiply its bytes. An answer now says how many it follows, and relays keep them in order.
- **A gateway cannot answer every head itself.** Only the ledger knows of a block that reaches it by another gateway, so in one test an owner signed over it. In about 20 others she did not become able to sign in time. A gateway now passes on 16 at once, as before, and nearly all of those pass.
- **An answered head must outlive its path.** Otherwise each relay's restart made everybody behind it ask the ledger again.
- **A gateway must not announce distance 0.** Circuits need the links to the ledger, and a distance now also names its end, for splices and for a change of gateway.
- **A watch cannot wait 20 to 40 s to widen once the owner trades,** so a payment ends that wait. On links of 1 s that raised a cut-off village's widened copies from 1,459 to 2,560, together with other changes.
- **Wants stay in the watch.** A page gets only one answer, so each proof would have cost a second query. A watch's answer may now be large.

## The device tests
`KESTREL_TRANSPORT=mesh cargo test -p kestrel-device --test main`, without the month-long tests: **1,225 of 1,295 pass.** Four ran out of time on a busy machine, and one was a stale generated table.
The causes of the other 65 come from reading the tests, and few were traced.

| Tests | Cause | For example |
|---|---|---|
| 7 | **A wrong answer** | `agreed_losers` (2): a wallet's loser passes a lagging gateway and is anchored. `late_blocks`, `light_witness`: an owner may sign over a later block. `ledger_key`: a final loss is taken back. `advice` (2): an undelivered run is accepted, or gets other advice than it should. |
| 6 | Not built | The 3 KB/s of a lagging gateway. A starved node's bundle (3), whose ask is sent but brings none. A signature from a node off the path. A full node's keeping the blocks of a query that it passes on. |
| 6 | A liar costs more than the limit | `routes`: a look-up two links from the honest path takes over 6 s. `floor`: a start takes over 130 s. |
| 6 | Probably the credit of 4 KB | `congestion`: 500 blocks do not cross a slow link in one round trip. `advice`: a dead payer's long run. |
| 5 | Crowds | `backpressure`: **a crowd that restarts is not back in 300 s,** and three more count widened asks on the road. `denials`: 100 look-ups take over 3 s. |
| 4 | A lost distance lingers | `routes`: it outlasts the hold-down on links of 3 s. |
| 3 | Probably roads of over 64 links | `advice`: the slow road. |
| 6 | Not understood, or a small cost | `state_roots`, `proof_age`, `light_beliefs`, `returning_uplink`, `crowds`. A heartbeat crosses some links both ways. |
| 17 | The test needs porting | It makes up an old message, matches only one, or reorders a lane by shortening a delay. `silence_leaves_a_payment_unchecked…` is among them. |
| 5 | An expected failure now passes | `a_long_slow_line_settles_in_five_minutes`, `a_look_up_ends_in_five_minutes_behind_a_false_route`, and three in `floor_attacks` that prove nothing. |

**Some passes prove nothing either.** A test that hands a device forged old messages directly attacks nothing under `mesh`. Those are `floor_attacks`, `framing`, a few in `waits`, `beyond_limits`, `ledger_key` and `stolen_ledger_key`,
and the faults of `merge/rig.rs`. The deterministic simulation and the tests on real processes read the setting, but have not been run with it, and their liars are not ported.

## Real processes
One release binary ran both transports in turn on a quiet machine, with seeds 61701, 61702 and 61703. The two commands ran at once, on 20 cores and on 12:

```sh
bench/catchment.py kestrel --phones 2500 --trunks 1 --restart-rate 37 --warm --phases peak,power --seconds 20 --rest 15 --limit 75 --seed N
kestrel sim road --phones 400 --seed N
```

| Each seed | Old | `mesh` |
|---|---|---|
| Power cut, can pay from the last start: median, s | 16.4, 4.4, 16.9 | 9.9, 6.2, 13.2 |
| The same, p99 | 36, 29, 48 | **66, 65, 49** |
| The same, the last | 40, 34, 51 | 71, **19 misses** at 75 s, 61 |
| The busiest road's busiest 10 s then, KB/s | 20.0, 18.0, 20.0 | 13.6, 13.4, 13.9 |
| Cores idle in the busiest 10 s | 59, 67, 55% | 23, 44, 23% |
| Warm join: p99, s | 12, 12, 12 | 28, 16, 17 |
| Peak, "Hand it over": median, s | 6.0, 7.1, 5.8 | 6.2, 6.4, 5.7 |
| The same, p99 | 11.2, 12.0, 10.5 | 10.9, 13.1, 9.7 |
| Wrong balances in the catchment | 0 | 0 |
| `road`, pay to final: median, s | 30, 39, 36 | 35, 53, 40 |
| `road`, bytes a payment over all links, KB | 46, 49, 49 | 59, 64, 66 |
| `road`, all right after the last fault, s | 17, 8, 9 | 10, 8, 13 |
| `road`, breaches of the promises | 0, 0, 0 | 0, 0, **7** |
| Processor seconds for both | 2,060, 1,959, 2,006 | 2,446, 2,415, 2,524 |

**The seven breaches were not read,** since the record went with the machine. Start from seed 61703.

The processors never ran out here, and that overload is what `mesh` is meant to cure. So this run does not test its main claim.
We infer that credit holds a road at 14 KB/s of 20, and that the rest of the cost is from asks that carry an enrolment, which each relay checks. The old relay also remembers certificates, and `mesh` does not yet.

## Advice on the second gate
On this evidence, keep the old transport. With [stamps](stamped-heads.md) it recovers this catchment, and `mesh` shows no gain that holds on all three seeds, but for a road that is less full.
It is not much smaller either: the crate and its joints have about 5,000 lines, and would replace 5,175 and the old distances and heartbeats.

One run could change that: a power cut at 400 phones a core, where the old transport collapsed. Make it before any more porting.
- If the old transport recovers there too, or `mesh` does not, revert `mesh`.
- If only `mesh` recovers, fix the wrong answers and the breaches first. Then size credit by a link's rate and delay, send an enrolment once on each link, and add the rations of a lagging gateway and [of a bridge](merge-with-phones.md).
  Only then port the attackers, without which no test shows that it resists them.

Frames and items have golden tests. A fuzz target for frames was written and never run, so it is only in the history, as `fuzz_targets/mesh.rs`.

## At 417 phones a core
The question for separate machines: does either transport recover from a power cut when the processors run out? The shared machine is too busy to say.
