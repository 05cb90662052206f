# A full road looked like a liar

Our own runs of [a whole catchment](whole-catchment.md) found the collapse, and [a first trace](collapse-trace.md) read its causes.
**6,667 phones now get through a cold join and aid day, in one run. They still do not recover from a power cut within 300 s.**

## Cause
Behind a full road a wallet hears nothing for minutes, just as behind a lying relay. So each device demoted its next hop, sent its queries again, replaced them, and at last flooded.
Each of those adds to the queue, and the answer to a replaced query is dropped after it has crossed the road. The [brakes for overload](overload.md) went only by a device's own late timers.

## Fix
A relay at which a crowd waits counts as overloaded, and tells each neighbour that waits for it (`light/src/relay/backpressure.rs`). The neighbour counts as overloaded too, and passes that on.
So the brakes that existed now act behind a full road. Under overload also:
- A query is replaced after 600 s, or 60 s after a change of route. Both double with each loss.
- A failure that is still in its grace ends, and a lesser node's answer demotes nobody.
- All neighbours share one hedge a minute. Each hedge had made its sender an asker at six more relays, which hedged in turn.
- A wallet waits longer for its kiosk's state root before it asks the gateway, and its lists of errands wait two minutes.
- Floods back off for two minutes after an overload too, and a head query's back-off has no cap.

`device/tests/light/backpressure.rs` puts 75 to 150 wallets behind one narrow road. With no relay finding a crowd, the power cut costs 9 floods and 991 routes, the join misses 295 s, and the payments cost 37 floods.
We first gave the join 8 B/s for each wallet, where its leaves alone need 212 s. It took 242 s on one build and just over 300 s on another, with 10 floods. The test has 12 B/s.
The narrower one is kept as an expected failure. There the reports of the first 90 s alone take 280 s of the road, and 96 of 100 wallets can sign after 300 s.

## One late answer passed for a queue
A link counted as a moving queue until it had been silent for its whole round trip, which had no bound. In seed 1000000015 of the simulation, two liars swallowed the queries of over 16 owners.
An answer that came out after 100 s then made the rest a crowd for as long again. Overload kept those queries in place, so the next answer was later still, and it held back the floods that get round a liar.
The notices went on until the run failed at 325 s. A link may now be silent for 22 s at most. With that the last notice came before 220 s, and the seed ends at 312 s, which leaves little to spare.
A bound of 12 s ended it at 315 s. Bounding also how far answers may be out of order made it fail. No catchment of real processes has been run with the bound.

## Options
| | |
|---|---|
| A window for each outgoing link | Not built. A trunk needs about 256 queries in flight, which is the window that each asker has. |
| A signed notice, or a mark on heartbeats | Not built. The gateway cannot see a road's queue, and a road's idle second link would clear the mark. |
| Never replace a query under overload, keep it on its old link, and keep its place in the window | Built, and worse (run 3). We infer that changes of route leave queries in dead ends, which only retries clear. |
| Count queries and not owners, or any link that brings answers | Built. Twelve wallets behind false routes then passed for a crowd, and tests of the floor failed. |

## Every run on real processes
All are `bench/catchment.py --valley --seed 88421 --seconds 30 --limit 300`, with `narrow.py`'s reports, on release builds with extra logging and no link-time optimisation (except run 1, which was unchanged).
The phones had priority over other work, and not the idle class. Runs of 2,400 have one trunk and 12 cores. **All shared the machine with builds,** run 6 least. Times are the median and the worst.

| Run | Phones | Build | Join | Aid day | Power cut |
|---|---|---|---|---|---|
| 1 | 2,400 | 3118440a | 52, 168 s | | Floods filled the cores. Stopped after 160 s, with 631 out. |
| 2 | 2,400 | The notice alone | 59, 129 s | | 2,220 demotions. Stopped after 130 s, with 973 out. |
| 3 | 2,400 | Queries never move | warm | | **1,108 missed,** and 1,400 floods followed. |
| 4 | 2,400 | Retries after a change of route | warm | All grants final in 2 minutes | 41, 218 s. No miss. |
| 5 | 6,667 | Shared hedges | **Collapsed.** 191 floods came from wallets that did not count as overloaded. | | |
| 6 | 6,667 | Stalled crowds count, and floods wait out gaps | 68, 187 s. No miss. | 20, 57 s. No miss. | **2,447 were still out after 6 minutes.** |

No run reached its audit, or had `morning`, `cut` or `move`. After run 6 a crowd came to be counted by its owners.

## What remains
In run 6's power cut nothing flooded for four minutes, and the roads were not full. But the processors were, at half the packets that the join had carried.
The gateway gets no more of a full machine than any phone, and often gave under 100 answers in 20 s. The profile was flat. Waiting wallets wake each second, relays with a queue ten times a second,
and about a quarter of the messages were notices, many of which go to neighbours that ignore them. Full nodes also spread advertisements, as if cut off. After four minutes 28 wallets flooded, which filled what was left.

## Cost
The notice is not signed. A lying next hop can send it for ever, which delays its victim's floods by two to four minutes, and her hedge by 30 s. A hedge that outruns it still demotes it.
A route to the ledger that no heartbeat bears out is not believed to be overloaded, so a cut-off village still gives up a false one.

## Seed 973 at edc7add8
It failed with "light4 has balances (26, 27), and the ledger says (26, 26)", and later commits have dealt it afresh. We read only the end of its trace.
That wallet's neighbour was a lying relay, which was still claiming false routes and replaying blocks, and the link between them had a queue of 6 s. Its balance was right, and its final balance was a cent too high.
We infer that it had yet to hear that a send of one cent was final, which is the open bug of lying relays (B26).
