# Why a collapsed catchment stays collapsed

A catchment of 6,667 phones [does not recover](whole-catchment.md) from a cold start or a power cut. This is the first trace, from before [the cure](backpressure.md).

220 phones on narrow roads also stay stuck, with half of their processor time idle. The same kinds of message fill the links as at full size. That it is the same collapse is not shown.

## Measured
All runs are of the release build of a973a480, as real processes, on two cores each. **The machine was shared with a run of CI,** which could use those cores too, and the phones yield to other work.
Each row is one run. `bench/narrow.py` puts ten villages of 20 phones behind one road of two links, and narrows every road. A real trunk has about 8 B/s on each link for each phone behind it, which is 1,600 B/s here.

    taskset -c CORES bench/narrow.py ROAD KESTREL --warm --tally --cheats 0 --scratch TMPFS --phones 220 ARGUMENTS

| Run | ROAD | ARGUMENTS | Result |
|---|---|---|---|
| A | 2000 | `--seed 1 --rate 0.4 --rest 20 --limit 300 --seconds 60 --phases power,watch` | Recovered. All could sign after 84 s, and all 220 balances were right. |
| B | 2000 | `--seed 1 --rate 0.4 --rest 0 --limit 60 --seconds 100 --phases watch,squeeze,watch,watch` | **Not recovered** 320 s after a minute on a tenth of the roads' rate. Before that minute no payment of 37 was missed, and after it 13 of 30 and then 34 of 50. |
| C | 1000 | `--seed 1 --rate 0.1 --rest 20 --limit 360 --phases power` | **42 phones could not sign after 360 s,** though nobody paid after the cut. We stopped it in its audit. |
| D | 2000 | `--seed 1 --rate 0.4 --rest 0 --limit 60 --seconds 100 --phases watch,watch,watch,watch` | The control for B. No payment of 143 was missed, and all 220 balances were right. |

A repeat of C with seed 2 failed to start, through a mistake of ours. So neither collapse has been repeated.

### C: a power cut, and then no load at all
Messages are those that the average phone sent in the 20 s before. They are counted when handed to a link, on all links and not only roads.

| Seconds after the cut | Cannot sign | Busiest road, B/s | Idle | Head queries | Watches to the gateway | Reports | Cancels | Routes | Flooded queries, reports |
|---|---|---|---|---|---|---|---|---|---|
| 50 | 91 | 1,038 | 3% | 64 | 23 | 19 | 27 | 107 | |
| 110 | 60 | 1,034 | 54% | 31 | 17 | 56 | 67 | 9 | 1 |
| 130 | 60 | 1,044 | 49% | 18 | 12 | 9 | 20 | | 129, 52 |
| 150 | 60 | 1,038 | 48% | 17 | 11 | **1** | 11 | 6 | 102, 92 |
| 190 | 45 | 1,030 | 56% | 12 | 15 | 11 | 15 | 48 | few, 112 |
| 250 | 45 | 1,010 | 70% | 16 | 15 | 28 | 35 | 16 | |
| 350 | 42 | 982 | 79% | 11 | 21 | 47 | 54 | | |

An empty cell was not among the seven costliest kinds. There are three stages: routes change and queries are copied; floods shut the routed reports out; and then **the road stays full with almost no floods, while 3 phones get through in 160 s.**
So curing floods alone is unlikely to be enough.

### B: a minute of narrow roads, under steady payments
| In 20 s | Open payments | Trunk outward, of 4,000 B/s | Idle | Watches to the gateway | Routes | Flooded KB |
|---|---|---|---|---|---|---|
| Before | 2 to 11 | 900 to 1,800 | 2 to 39% | under 1 | up to 6 | |
| 15 s after | 25 | 1,741 | 9% | 10 | 91 | 40 |
| 155 s after | 21 | 4,017 | 26% | 21 | 13 | 98 |
| 255 s after | 49 | 4,018 | 72% | 15 | 16 | about 5 |
| 315 s after | 43 | 2,723 | 64% | 22 | 22 | 18 |

Watches left their kiosks for the gateway, and their number never fell again. Their mean size doubled, from 250 to 500 bytes. The mean route announcement grew from 47 to 98 bytes, at 4 for a link.

### What these runs cannot show
- The budgets in the code are fixed, and were chosen for roads of 20 KB/s. Narrow roads overstate floods, and the relay's window of 256 can hardly fill with 220 phones.
- Heartbeats, acknowledgements and the feed do not shrink with the road. C has less room for each phone than a real catchment, and B's busiest road was at times full before its trigger.
- Processors were short in the first minutes of A, B and C, so those minutes mix two triggers.
- No queue was measured, and no mechanism below was switched off to see what it contributes.

## Read
Paths are in `crates/light/src` unless they name a crate. N is the number of phones that wait behind a link.

| | Where | What it does | Why the load grows with N, or lasts |
|---|---|---|---|
| 1 | `link/src/lanes.rs`, `Outbox::push`; `relay/mod.rs`, `take_messages`, `drop_if_unwanted` | A lane is first in, first out, up to 16 MB a link. The relay never learns its length. A `Cancel` queues behind its query, and takes back neither that nor a report. | A dead query and its report still cross the road. The bound is 14 minutes of a real road. |
| 2 | `wallet/queries.rs`, `turn`; `device/src/head_query.rs`, `ask_for_head_on_route`; `relay/mod.rs`, `begin`, `hear_report` | After 60 s, and then every 120, a query is replaced by one with a new challenge. That cancels the old flow at each relay, which then drops its report. | N queries and reports every 120 s, for each kind. **Once a round trip takes over 120 s, each answer dies on its way back.** `RECENT_QUERIES` helps only if it reaches her own device. |
| 3 | `relay/link.rs`, `admit`, `forget_admitted` | The window is 256 queries for each neighbour that asks. A query leaves it when cancelled, or 60 s old. | It is not for the link that is full, and it opens again just when answers are slowest. |
| 4 | `route.rs`, `patience`, `is_queued`, `note_overdue`, `poll`; `penalties.rs`, `note_failure` | Every routed query is overdue after at most 30 s. A neighbour that has answered nothing since fails, and is demoted for 60 or 300 s. | Every device behind a full road blames its own next hop, though all ways share that road. |
| 5 | `relay/mod.rs`, `poll`, `forward`; `relay/flow.rs`, `send` | Each change of route sends every overdue query to the new next hop. `Hedges` paces only the alternatives. | Up to N queries for each change. Copies join only an unanswered flow, so a late copy is answered again. |
| 6 | `wallet/shortcut.rs`, `note_waiting`, `is_late`; `device/src/full/serving.rs`, `review_shortcut` | A watch goes to the gateway if its block is 20 to 40 s late, or for 300 s if the kiosk is silent for 30. A stale kiosk closes all its watches. | Work that stayed in the village moves onto the road because the road is slow. |
| 7 | `device/src/head_query.rs`, `flood_head_query`; `wallet/flooding.rs`, `flood_if_silent`; `wallet/flooded_checks.rs`, `is_silent`; `floor/backoff.rs`, `is_over` | Silence of 90, 120 or 30 s floods, even while heartbeats come. The back-off counts only floods that have arrived, and for heads its window ends at 600 s. | Every phone that still lacks its head then floods: N and not its square root. The exponential share puts about 60% of them in the window's last minute. |
| 8 | `floor/slot.rs`, `due`; `floor/link.rs`, `QUEUE_BYTES`; `device/src/message.rs`, `lane_for_light_wallets`; `link/src/shares.rs` | A flood and its answers cross nearly every link, and stay due for 20 minutes. Nothing withdraws one that the route has answered. Small ones go in the urgent lane, with 128 KB of head start over routed reports. | The rate is bounded, at 2 KB/s for each of four fresh queues, but it holds on every link at once, and lasts in proportion to N. Starved routes look silent, which feeds 4 and 7. |
| 9 | `wallet/flooding.rs`, `is_route_silent`, `hear_on_route` | A wallet that the floor has answered floods again after 30 s in place of 120, and now with its whole query. Only a routed answer ends that. | Floods outrun the route, so success keeps her flooding. |
| 10 | `floor/mod.rs`, `may_flood`, `make_room`; `floor/link.rs`, `poll` | Each walks all slots, or all waiting ones, for a flush or a message. | A device's work for N floods grows as N squared. |
| 11 | `link/src/lateness.rs`; `sync/src/timer.rs`, `is_overloaded` | The brakes of [overload.md](overload.md) go by late timers. | A full road with idle processors sets none of them. |

**Our guess at the loop:** a burst makes the round trip longer than the timers (4, 5, 6). Floods then stop the routed answers (7, 8, 9). The backlog that this leaves holds the round trip over 120 s, where retries sustain it alone (1, 2, 3).
C's last stage fits that, with about one cancel for each report, but we did not count dropped reports.

## Cures to try, in order
Try each alone on B and C, then at 1,000, 2,500 and 6,667 phones. First count reports that find no flow, and the age of each lane's oldest message, which would confirm or refute the guess.

1. **Keep the queue in the relay, and not in the lane** (1, 3, 5). Give each outgoing link a window of queries, which only an answer or an acknowledged cancel opens, and hand over reports only when the lane has room. A cancelled query then costs nothing, and a change of route moves one window. Askers must take turns, or one can fill it.
2. **A retry keeps its place** (2). Send the same query again while its question is unchanged, so that it joins its flow and a late answer counts. Check how old a head answer may safely be.
3. **Judge a neighbour only by queries that have left, and a link by whether it moves** (4, 11). A liar who trickles answers must still be outrun, so keep one paced hedge.
4. **Bound floods by the link's real rate, below routed reports** (7 to 10). Drop the cap of 600 s while heartbeats come, and go back to the route after a flood's answer. This lengthens the stated delay that a liar can cause.
5. **Leave a kiosk only for a gateway that answers** (6). A stale kiosk should pass on a few watches at a time. This must not make its word count as fresh.

Longer timers only move the size at which this begins. For CI, try C on virtual time, and assert that all can sign and that a road's bytes for each phone stay bounded as the phones double.
