# A sale goes straight along the route

## The problem
"Hand it over" should take 4 s at the median and 8 s at p99, and the busiest relay should carry 200 MB a day. [The first changes](wait-at-a-stall.md) missed both.

**The question for a cluster:** with 400 phones a core, what does a sale wait for, and what does that relay carry? The local machine was too busy to say.

Each run is `sale.py --phones 3333 --trunks 1 --rate 1.95 --warm --strangers 20000 --elsewhere 228`, on its own machine of 8 cores. That is half a catchment at its real rate, all on one trunk, which is a third more villages than a real trunk has.
Those machines differ in speed, and the tree of circuits differs from run to run. "Debug" builds are optimised and keep their assertions. No audit found a wrong answer.

## Where the time goes
Mean seconds at the peak, for 346 payments of seed 7301. The floor counts only the delays of the map's quickest path, with no bytes, losses or checkpoint interval. It is from seed 5101.

| Stage | Floor | 22fac1b3 | After, debug |
|---|---|---|---|
| Saved | 0.04 | 0.09 | 0.10 |
| Up to the gateway | 0.85 | 1.84 | 1.02 |
| Up to the ledger | 0.35 | 0.60 | 0.50 |
| Final there | 0 | 0.52 | 0.60 |
| Final at the gateway | 0.35 | 0.58 | 0.61 |
| Final at the payee | 0.86 | 3.27 | 1.82 |
| **"Hand it over": 50%, 90%, 99%, last** | 2.5, 3.2, 3.6, 3.7 | 7.0, 9.2, 11.3, 13.5 | 4.5, 6.4, 8.1, 10.1 |

The machine was 56% idle. The ledger computed for 7% of its time and sent for 22%, the gateway 4% and 12%, and a light wallet 0.1% and 0.3%. None waited for its disk, which was in memory.
So a sale waits for distance, and most of the excess was in the tree of circuits. The slowest payees are probably those who hear of a payment late, since another node serves the payer: that takes 5 to 8 s at p99.

## The choice
- **The gateway answers a till's check twice.** The payee's check already went to the gateway. If her page has a request open, the gateway keeps it, and sends her leaf once that settles the payment. Relays needed no change.
  Only tills ask for this, so aid day and merges cost no more.
- **The payer expedites her send at once,** if it pays a request. Her witness did that after 1.5 s anyway.
- A new state root is reported at once, and not up to 200 ms later.

Moving the payee's whole watch to the gateway was rejected unbuilt: her claim replaces the watch, which would cancel the report on its way.

| Seed | Build | Idle | "Hand it over": median, p99 | Saved, p99 | The busiest relay, MB a day |
|---|---|---|---|---|---|
| 5101 | 22fac1b3 | 65% | 6.4, 9.4 | 0.55 | 455 |
| 5101 | 22fac1b3, a kiosk in each village | 48% | 6.8, 11.2 | 1.06 | 492 |
| 5101 | Debug, every change off | 56% | 7.2, 11.7 | 0.65 | 350 |
| 5101 | The second answer, and MACs | 56% | 5.1, 9.0 | 0.93 | 395 |
| 5101 | All | 60% | 4.5, 8.5 | 0.81 | 328 |
| 5101 | All, with detours of 3 links and not 6 | 54% | 4.6, 7.3 | 0.87 | 332 |
| 5101 | All, a kiosk in each village | 53% | 4.4, 8.2 | 0.94 | |
| 6202 | 22fac1b3 | 66% | 6.3, 9.3 | 1.16 | |
| 6202 | All. Its join was slow, and missed one phone. | 61% | 4.7, 7.9 | 1.24 | |
| 6202 | All, with short detours | 64% | 4.8, 7.9 | 0.87 | |
| 7301 | 22fac1b3 | 60% | 7.0, 11.3 | 0.30 | 404 |
| 7301 | All | 56% | 4.5, 8.1 | 0.70 | 381 |
| 7302 | All | 29% | 5.2, 9.3 | 1.46 | 413 |
| 7303 | All | 71% | 4.6, 8.0 | 0.43 | 522 |
| 7301 | All, a kiosk in each village | 58% | 4.5, 7.8 | 0.30 | 413 |
| 7301 | All, two checkpoints a second, and two circuits side by side and not six | 44% | 5.0, 14.1 | 1.80 | 396 |
| 7301 | f1b67246, release | 73% | 4.5, 8.0 | 0.37 | |
| 7302 | f1b67246, release | 73% | 4.7, 7.5 | 0.47 | |
| 7303 | f1b67246, release | 58% | 4.6, 7.1 | 0.30 | |

The rows that name no commit are debug builds. [One run at the full size](catchment-recovery.md#the-full-size) took 5.1 and 9.7 s. Its busiest relay ran at 2,568 MB a day, in 45 s of a day that began straight after the peak. That was not traced.

So the second answer gains about 2 s, and the other two changes 0.6 s together. Two checkpoints a second took 0.2 s off their own stage, and the run was slower in all, on a busier machine. That was not kept.
With the interval, the bytes and the losses, we calculate about 3.7 s as this design's best median.

**Saved.** Its tail is mostly in reading the request, before any order: those three local calls take 0.01 s at the median and 0.14 to 1.2 s at p99. The tail grows as the machine fills.
The benchmark's meters held up its clients, so from seed 7301 on they run in a thread. That did not end the tail, which was not traced further.

## The busiest relay
It is a junction. On the day of seed 7301 it sent and received 4.4 KB/s, and of what it sent:

| Cells of circuits | Headers and acknowledgements of datagrams | Reports, checks and expedited heads | The rest |
|---|---|---|---|
| 54% | 31% | 13% | 2% |

Of the bytes inside circuits, 62% are pushes, 12% their roots, 14% certified nodes' challenges and answers, and 11% new blocks. One copy of the feed is about 200 B/s. The relay passes on several, since a parent stands off the route and its copy comes back.

- **MACs in place of signatures.** The ends agree a key in their greetings, and each message after a stream's first has 10 bytes and not 64. A full node's cells fell by a fifth, from 29.0 to 23.4 KB in two minutes.
  The sales' second answers took most of that back at the relay.
- **Other shapes of the tree.** Shorter detours, and fewer circuits side by side, gained nothing that stands out from the noise. Neither was kept.

**The aim is missed, and the relay is no better than before.** A day here is only 27 to 37 payments, and runs of one build differ by a third.
The floor is about 110 MB by calculation: one copy of the feed in and two out, the sales, and the pings. Getting near it needs relays that pass on one copy of each push by themselves, and circuits that fall silent meanwhile.

## A patchy uplink
People pay at the peak's rate for 260 s (300 s for seed 5101), and the uplink falls silent once or twice.

| Seed | Build | Silences, s | "Hand it over": median, p90, p99 | Saved, p99 |
|---|---|---|---|---|
| 5101 | 22fac1b3, kiosks | 48, 67 | 29, 77, 98 | 6.6 |
| 7301 | 22fac1b3 | 38, 29 | 8.9, 58, 68 | 4.7 |
| 7301 | Debug | 38, 29 | 6.7, 62, **never** | 5.2 |
| 7301 | Debug, kiosks | 38, 29 | 6.6, 60, 78 | 5.0 |
| 7302 | Debug | 39, 26 | 6.2, 64, 86 | 8.7 |
| 7303 | Debug | 41, 52 | 5.3, 61, 77 | 4.3 |
| 7301 | f1b67246, release | 52, 21 | 7.2, 61, 102 | 4.0 |
| 7302 | f1b67246, release | 29, 52 | 6.2, 62, 77 | 3.1 |
| 7303 | f1b67246, release | 34 | 7.3, 58, 76 | 3.6 |

**One run collapsed.** After the second silence its cores were full, the phones flooded, and 31 of 490 payments were not final two minutes after the last was ordered. Its audit found nothing wrong, but could not confirm 66 balances.
The debug builds lack the later changes for [a catchment's overload](catchment-recovery.md). With those no run collapsed, but three runs do not show that none can. Each loss of the route seems to fill the cores for a while, which would also be why saving is slow.

Her page says why she waits, and for how long at most, once the payment has reached her. In 1% of sales that took over 35 s, and until then it shows only the open request.

**Tests.** `device/tests/light/sales.rs` and `light/tests/tunnel.rs`. The deterministic simulation pays requests but opens none, so it never makes the second answer.
