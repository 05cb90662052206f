# A mesh that is short of processor time

## The problem
After twice the peak, or a minute on a quarter of the cores, a catchment should recover within 60 s. With 1,000 phones on four cores, a minute on one core collapsed it for good.
The peak needs about 1.5 cores. Afterwards the wallets used all four, and 600 of 601 payments were not final 135 s later.

| What each phone sent in the 90 s afterwards | Messages | Cause |
|---|---|---|
| Flooded queries and their reports | 701 | A check floods after 30 s of silence, and each flood is about 10,000 messages. |
| Routes and shortcuts | 488 | Every relay gave up and demoted its next hop. The median route grew from 17 links to 27. |
| Queries, and their cancellations | 838 | Each change of route sends every open query again. |
| Expedited heads | 150 | So it does these. |
| Reports | 41 | |

Each of those is a cure for a lying neighbour, and each makes answers later still.

## Decision
A device can see for itself that it is overloaded: the timers of its links ring late (`link/src/lateness.rs`). This is the "local health" of Lifeguard, the extension of SWIM.
Until 20 s after they last averaged over 60 ms, it takes no neighbour to have failed and does not ask around. It waits two minutes longer before it floods or leaves its shortcut, and a kiosk keeps its wallets.
Hedges still get round a liar, and a check that has not been flooded does not end.

`bench/overload.py --warm`, one run each. Recovery ends when the last payment that took over 15 s is final. These rows are debug builds on a busy machine, with seed 5, and each includes those above.

| 1,000 phones, a minute on one core of four | Recovered, s | Late payments | Final later than 60 s |
|---|---|---|---|
| Before | never | 601 | 600 |
| No failures, floods or asking around while overloaded | 117 | 402 | 68 |
| The three changes below, with other changes of that hour | **70** | 290 | 4 |

The first run also had its statuses polled, which keeps links awake. In the second a road stayed full for 50 s, for three reasons:
- The gateway lagged for a moment, and closed every standing head query, so 1,000 phones asked again. It now keeps those that had the ledger's word.
- Wallets whose nearest node had been silent for 30 s moved to the gateway for five minutes.
- A wallet went on asking for 20 s between reports until several quick answers had come. One now does, and so do 30 idle seconds.

| Release build, 226 payments a second elsewhere | Recovered, s | Final, p99: during, after |
|---|---|---|
| 1,000 phones on five cores, twice the peak (seed 6103) | 14 | 16.3, 12.5 |
| The same, a minute on two cores | 0 | 13.1, 11.9 |
| 2,500 phones, a minute on two cores of eight (seed 6102) | 111 | 38.0, 18.7 |

At 2,500 phones an ordinary peak has payments that take over 15 s, so that measure cannot reach 60 s there. Its packets were back to normal within 30 s.

## A cut in a large mesh
After a cut, distances count to infinity, in about 330 messages from each phone. A real phone does that in seconds, but 2,500 on eight cores need nearly a minute. That outlasts a check's patience, and floods then keep the processors full.
With the changes above, such a catchment had not recovered 90 s after a minute without its uplink. A sixth of its processor time was idle, so we guess that some phones never found themselves late.
Two roads of 1,000 phones that had six cores each collapsed too, when their gateways died. One on seven cores did not.

So nobody floods while the distance is rising quickly, and nothing is expedited along it. Among 40 wallets with links of one second, that cut flooded messages from 5,440 to none.
**Neither collapse has been run again since.** A first version counted slow rises too, and held up the checks of a village that a walker had just left.

| Weighed, and not built | Why not |
|---|---|
| A distance that keeps rising jumps to infinity. | A liar could then hide the ledger for a moment, which ends a check. |
| Distances rise more slowly. | The messages are as many, and checks wait for longer. |
