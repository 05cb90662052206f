# Where a catchment's time goes

These tables are from `bench/catchment_table.py`, one run each. [The entry on stamps](stamped-heads.md#each-change-by-itself) has the commands, the other runs and their noise.
"Never" is a miss of the run's limit. A node is sending while its busiest link is in use, and waits for others for the rest of its time. Shares are taken until 90% of the phones were ready. The disks were in memory.

| | The limit, calculated | Measured at p99 |
|---|---|---|
| Power cut, from the last start | About 15 s: 6 s of listening, beside a route, a circuit, the feed and a stamp over 41 links. Virtual time gave 14.8 s for 700 phones. | 31 s for 2,500 phones. 6,667 did not recover. |
| Cold join, from having a path | 45 s: 528 leaves and reports of 1.7 KB on the busiest road of an earlier map | 110 s for 6,667 |

Phones compute for 0.2% of their time, but they share the cores, which are full while the mesh joins up. The gateway and the kiosks then wait for a core several times as long as they run, and every phone waits for them.
The last phones are the deepest, in villages with no kiosk. They had no more work, and waited for others.

## Before: 2,500 phones on 8 cores, 8cb6c1ae

| Phase | Seconds until | 50% | 90% | 99% | Last |
|---|---|---|---|---|---|
| join | can pay for good, from the last start | 24.7 | 49.7 | 56.9 | never |
| join | can pay for good, from having a path | 34.6 | 54.8 | 63.3 | never |
| power | can pay for good, from the last start | 16.7 | 40.4 | 48.3 | 52.1 |
| power | can pay for good, from having a path | 25.3 | 48.9 | 54.4 | 57.8 |

| Phase | % of the time of | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| join | ledger | 1.6 | 14.0 | 0.0 | 8.5 |
| join | gateway | 2.1 | 18.9 | 0.0 | 13.7 |
| join | light | 0.2 | 4.8 | 0.0 | 1.0 |
| join | full | 0.6 | 7.9 | 0.0 | 2.3 |
| power | ledger | 1.7 | 9.5 | 0.0 | 9.3 |
| power | gateway | 3.0 | 17.7 | 0.0 | 16.5 |
| power | light | 0.2 | 4.7 | 0.0 | 0.8 |
| power | full | 1.4 | 12.3 | 0.0 | 2.0 |

| Phase | Cores idle | Busiest road, B/s | A phone's waits, s | The last 1% |
|---|---|---|---|---|
| join | 48%, least 2% | 8271, most 19980 | no path 23.8, its disk 0.1, a first answer 0.0, routes and other peers 0.4, the ledger 29.5 | villages 17 (10) 20 (8) 6 (7), full nodes 0, hops to the gateway 32, hops to a certified node 11, no path 21.1, its disk 0.1, the ledger 54.7 |
| power | 48%, least 3% | 8132, most 20244 | no path 22.3, its disk 0.1, a first answer 0.2, routes and other peers 21.2 | villages 20 (7) 21 (6) 17 (5), full nodes 1, hops to the gateway 31, hops to a certified node 9, no path 0.0, its disk 1.5, a first answer 1.5, routes and other peers 45.1 |

## After: the same, with stamps and held errands
The host took a tenth of this machine's time. Nearly the same program joined in 47 s at p99 on another.

| Phase | Seconds until | 50% | 90% | 99% | Last |
|---|---|---|---|---|---|
| join | can pay for good, from the last start | 33.4 | 53.8 | never | never |
| join | can pay for good, from having a path | 41.8 | 62.8 | never | never |
| power | can pay for good, from the last start | 12.2 | 21.8 | 30.7 | 41.7 |
| power | can pay for good, from having a path | 21.0 | 29.3 | 38.4 | 46.6 |

| Phase | % of the time of | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| join | ledger | 2.1 | 25.0 | 0.0 | 8.0 |
| join | gateway | 2.6 | 38.0 | 0.0 | 12.9 |
| join | light | 0.2 | 9.7 | 0.0 | 0.9 |
| join | full | 0.8 | 16.6 | 0.0 | 2.2 |
| power | ledger | 2.0 | 10.6 | 0.0 | 9.2 |
| power | gateway | 2.9 | 14.2 | 0.0 | 9.5 |
| power | light | 0.2 | 5.0 | 0.0 | 0.7 |
| power | full | 2.1 | 14.4 | 0.0 | 2.6 |

| Phase | Cores idle | Busiest road, B/s | A phone's waits, s | The last 1% |
|---|---|---|---|---|
| join | 29%, least 2% | 8286, most 20021 | no path 23.8, its disk 0.4, a first answer 0.0, routes and other peers 0.2, the ledger 37.0 | villages 17 (17) 6 (8), full nodes 0, hops to the gateway 33, hops to a certified node 13, no path 7.5, its disk 1.3, the ledger 81.0 |
| power | 44%, least 5% | 3282, most 14253 | no path 22.4, its disk 0.1, a first answer 0.1, routes and other peers 16.8 | villages 17 (16) 6 (6) 5 (4), full nodes 1, hops to the gateway 32, hops to a certified node 11, no path 0.6, its disk 0.9, a first answer 0.4, routes and other peers 33.0 |

## After: 6,667 phones on 16 cores, among 400,000 accounts
Its power cut [collapsed on a machine that ran out of memory](stamped-heads.md#the-full-size), so it has no row, and there was no audit. The old program was not run at this size with the mended benchmark.
The peak is 116 payments. Its times are from before the feed's pace was changed.

| Phase | Seconds until | 50% | 90% | 99% | Last |
|---|---|---|---|---|---|
| join | can pay for good, from the last start | 52.3 | 70.6 | 89.5 | never |
| join | can pay for good, from having a path | 70.3 | 90.5 | 109.5 | never |
| peak | saved | 0.08 | 0.16 | 0.47 | 0.47 |
| peak | Hand it over | 9.6 | 13.3 | 15.3 | 15.3 |
| peak | final on both phones | 10.0 | 13.2 | 15.8 | 16.3 |

| Phase | % of the time of | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| join | ledger | 27.6 | 36.0 | 0.0 | 9.0 |
| join | gateway | 8.1 | 38.8 | 0.0 | 16.9 |
| join | light | 0.2 | 3.4 | 0.0 | 0.5 |
| join | full | 1.6 | 12.6 | 0.0 | 2.4 |
| peak | ledger | 9.8 | 1.6 | 0.0 | 25.7 |
| peak | gateway | 6.5 | 1.5 | 0.0 | 18.3 |
| peak | light | 0.0 | 0.1 | 0.0 | 0.3 |
| peak | full | 2.6 | 0.9 | 0.0 | 2.1 |

| Phase | Cores idle | Busiest road, B/s | A phone's waits, s | The last 1% |
|---|---|---|---|---|
| join | 35%, least 1% | 8095, most 19979 | no path 19.3, its disk 0.5, a first answer 0.1, routes and other peers 0.1, the ledger 62.3 | villages 59 (30) 28 (17) 19 (13), full nodes 0, hops to the gateway 32, hops to a certified node 21, no path 15.8, its disk 0.4, a first answer 0.1, the ledger 90.4 |
| peak | 61%, least 56% | 6502, most 8143 |  | villages 46 (1) 61 (1), full nodes 0, hops to the gateway 21, hops to a certified node 12 |
