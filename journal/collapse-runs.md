# A catchment after a shortage of cores, and with a patchy uplink

These runs measure [the cure of the collapse](collapse.md). Each is one run of `bench/collapse.py`, with 3,333 phones on eight cores of a busy machine, and folders in memory.

```sh
PLAN='30:8 300:2 180:8' bench/collapse.py kestrel --phones 3333 --strangers 40000 --elsewhere 226 --rate 2 \
    --join-rate 50 --warm --tally --seconds 400 --phases course --scratch /dev/shm --seed 88311
```

A payment is late if it is not final after 15 s. The first run is of the release build. The others are release builds without LTO, whose agency, web and simulator crates were hardly optimised.
The first two cures had counters added. **None of these runs meets the aim**, which is that late payments are final within 60 s.

## Five minutes on two cores
| Late payments, seconds after the cores return | 0 | 30 | 60 | 90 | 120 | 180 | 210 | 270 | Light wallets' cores afterwards | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, seed 88311 | 603 | 667 | 719 | 763 | 811 | | | | 6.5 | Ended before it |
| The first cure, 88311 | 567 | 615 | 428 | 362 | 384 | 403 | | | About 5 | Ended before it |
| With missing sources left to the feed, and later idle queries, 88311 | 548 | 532 | 240 | 100 | 129 | 205 | 239 | | | Ended before it |
| The last version, 88312, **disturbed** | 590 | 665 | 705 | 734 | 739 | 526 | 355 | 188 | 3 to 4 | 2,960 balances right, 373 unconfirmed, none wrong |

A healthy catchment's light wallets take about 2.3 cores. While starved they handled 14,000 messages a second before, 5,600 with the first cure and 3,600 with the second.

- **Before.** The cores stayed full. The join, at 100 phones a second, had 2,100 misses at its limit of 30 s.
- **The first cure** freed the cores. The roads and the uplink then filled with gossip, at 8.5 KB for each missing source ([more](catching-up-by-gossip.md)).
- **The second.** The ledger's backlog of over 1.1 MB held the uplink for at least 110 s. Wallets began to flood at 160 s. At about 200 s the gateway gave up its route to the ledger, and routes changed all over the mesh.
  The gateway now keeps that route while heartbeats come, and a large push is given time to cross.
- **The last version** did not have its eight cores, since builds took about half of them, and its join had 2,852 misses at a limit of 40 s. So it shows neither a gain nor a loss against the second.
  It had the longer feed that is described below, too. Of 622 payments that were late when the cores returned, the median was final 171 s later, and 612 later than 60 s. In the end 151 of all 1,254 were not final.

## A patchy uplink
Both runs have seed 51207. The uplink was up for only 41 to 57 s between silences, which is harsher than the benchmark's 60 to 180 s.

| Version | Silences | Queries on the route, a second | Cores | Payments | Audit |
|---|---|---|---|---|---|
| With the second try after a lesser answer | 24, 41 and 26 s | About 10,000 | Stayed full, with 6.7 for light wallets | 441 of 590 late after 290 s | Ended before it |
| With nothing sent again while routes change, and time for large pushes | 24 and 41 s | Under 1,000 | Free 30 s after the second silence | 149 late at its end, whose median was final 111 s later, and 110 later than 60 s. In the end 178 of 566 were not final. | 3,313 balances right, 20 unconfirmed, none wrong |

In the second, 99% of payments were saved within 3.2 s. Cut-off light wallets took 6.4 cores, or all that there were, for over 11,000 distances a second. One road stayed full of the feed's steps and of bundles.
Its forged history tags nearly every send with its order, which raised a healthy uplink's load from 2.1 to 3.7 KB/s. That is the worst case, and the earlier runs did not have it.

## Not run
Three fresh seeds for each case, 6,667 phones, ten minutes of a patchy uplink, and an undisturbed run of the last version. A backlog still crosses a road once for each kiosk behind it.
