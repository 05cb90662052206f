# What a catchment's start and its busiest relay spend

A power cut cost full nodes the blocks that they had relayed, their state roots and every phone's list of callers. Those are now synced, and a start takes a third less processor time.
**The full size still misses its aims:** a power cut takes 103 to 126 s, a join 77 to 88 s, and the busiest relay carries 575 to 940 MB a day. Half a catchment collapsed when it was starved, and under a patchy uplink.
Figures are measured unless they are marked as calculated. Times are the p50, p90 and p99: a power cut's from the last start, and a join's from having a path.

**The question for separate machines:** at 400 phones a core, which functions and messages fill the processors in a cold join and a power cut, and which kinds of message are the busiest relay's bytes?
The local machine is shared with builds. Half a catchment on 8 cores is the smallest run that has both the density and a full trunk.

## What a power cut cost a full node
A profile of half a catchment among 43,000 accounts was flat, as [before](catchment-recovery.md#where-the-time-went). The collapse needs the real 400,000 accounts, and a peak before the cut.
So the runs below have 2,200 phones on one trunk and 8 cores: `catchment.py --phones 2200 --trunks 1 --warm --strangers 397800 --elsewhere 226 --join-rate 50 --restart-rate 33 --rate 1.3 --seconds 90 --phases peak,day,power --seed 6103 --tally`.

| Found at 07bc53bf | Cure |
|---|---|
| **Relayed blocks were synced only once in 16 MB.** Ten of 23 full nodes came back with 13,000 to 52,000 blocks fewer than the gateway. They fetched those over the roads, and every kiosk below them in the tree waited. | The log is synced once in 2,048 blocks, except while a large bundle goes in. |
| **State roots were synced only once in 256 KB.** By reading, a node then comes back with a root that is hours old, and scans its whole history for that tree. | They are synced at the same moments. |
| **Half of a start went on the state tree.** Leaves went in by account number, so each slice of 4,096 changed paths all over the tree, and hashed those again. A kiosk offers no shortcut until the tree is built, and a gateway meanwhile passes every query on to the ledger. | All leaves are hashed first, and then inserted one subtree at a time. |
| **`KEY.callers` was rewritten at each start, and never synced.** A cut left it empty, and its owner then waited 40 s. The benchmark's cut did not reach the folder of keys, and now does. | It is written only for a new caller, and synced. |

Nothing stored is trusted more than before. Every start still checks the whole log, and the tree against the ledger's root.

| Build | Changes | Power cut | Lost in the cut | Cells that a phone relayed |
|---|---|---|---|---|
| Release | None | 75, 116 s; 125 still waited after 120 s | 45 MB | 27 KB |
| Development | The tree | 72 s; 232 still waited after 120 s | 59 MB | 29 KB |
| Development | The syncs | 46, 78, 88 s | 4 MB | 11 KB |
| Development | Both, and [the wait that was taken back](#what-lost) | 41, 76, 84 s | 5 MB | 13 KB |

Those are one run each on one machine, and every audit found all balances right. So the syncs are the cure, and the tree's gain in this run is within the noise. All development builds sync the callers.
By itself the tree takes a start at 1.2 million blocks from 6.5 to 7.0 s of processor down to 4.3 to 4.7 s (a development build on a busy machine, three runs of each in turn).
With 150 phones, 3daae852 took 42 s at p99 once the cut reached the callers. The regression case takes 40 s to sign at 07bc53bf, and does not wait now.

## What lost
- **Hashing the leaves in the order of their keys.** The tree's own share fell, but the lattice was then read at random, which cost most of the gain.
- **A snapshot sooner.** With one, the replay takes 0.3 s and not 2.8. This benchmark's snapshot has 12 MB, but [a valley in full trade](archive.md) has over 70 MB from its first days, and already writes 1.5 GB a day.
  Four times as many would add about 650 MB to that (calculated). A rule by size would have sped up only young stores such as the benchmark's, which starts close to the worst moment. Neither was built.
- **Queries for a state root wait for the answer to the head query.** In a join, about a tenth of the phones polled a late kiosk six or seven times, and then asked the gateway. The wait ended most of that, and an idle watch also waited for the gateway's answer.
  But half a catchment was no quicker. In development builds with seed 6101, it joined in 63, 79 and 89 s with the change and in 59, 73 and 85 s without. Its power cuts took 41, 51 and 59 s against 41, 50 and 57 s.
  With the change, the simulation's seed 144115188075855916 also failed: behind a lying relay, a look-up was still open after 300 s. It is in the history, and was reverted.
- **A light wallet's start.** We suspected it, but about half of a lone start is the kernel's, and the largest part that is ours, the page's routes, is a tenth.

## Saved
The earlier tail was in reading a request, before any order. We took the benchmark's own pauses for the cause: its garbage collector reads the whole map, and each client's system call waited 5 ms for the meters' thread.
It now freezes the collector's objects at each phase, switches threads after 0.2 ms, and reports `script_late_s`. Reading a request then took 0.03 to 0.05 s at p99, against 0.28 s, on another map. The product's part is unchanged.

## The busiest relay
`sale.py --phones 3333 --trunks 1 --warm --strangers 40000 --elsewhere 228 --join-rate 50 --rate 1.95 --seconds 80 --phases peak,day,day --seed 6102 --tally`, on 07bc53bf. Its two days gave 425 and 443 MB, and 208 and 177 MB at p99.
Both of that relay's main links carried the feed in both directions, so it stands on a parent's detour. About ten circuits crossed it.

| | Share |
|---|---|
| Headers and acknowledgements, of all its bytes (calculated from 30 datagrams a second) | 32% |
| Of the messages that it sent: cells of circuits | 89% |
| Queries and reports | 9% |
| Heartbeats, renewals, notes and credit | 2% |
| Of what the busiest parent put into cells: pushes | 70% |
| Their roots | 12% |
| Challenges and stamps | 9% |
| New blocks | 8% |
| Tips | 1% |

**No kind of message is both large and needless, so none was removed.** Merging short cells and giving credit half as often would save about 5%, and naming a cell that has just crossed the other way about 8% (both calculated).
Runs of one build differ by more. The cost is the shape: each circuit has its own MACs, tips and challenges at its own moments, and each of those is acknowledged on every link.

## The full size
`catchment.py --phones 6667 --valley --limit 130` on 16 of an otherwise idle machine's 32 cores, in release builds. The old and new programs ran in turn under the same script. The first two rows had the phases `peak,day,power`, and the next two `day,peak,power`.
No answer was wrong in a run that reached its audit. Times are for 50%, 90%, 99% and the last.

| Build | Seed | Join | Power cut | Audit |
|---|---|---|---|---|
| 6138b551, a trial on another machine | 77101 | 46, 65, 83, 93 s | 49, 70, 85, 90 s | 6,667 right |
| 4dc918ef | 88301 | 42, 69, 88, 101 s | 45, 69, 116 s; **24 misses** | 6,658 right, and **9 unconfirmed** after 130 s more |
| 4dc918ef | 88302 | 36, 56, 77, 115 s | 71, 94, 103, 125 s | 6,667 right |
| 4dc918ef | 88303 | 43, 69, 88, 101 s | 47, 71, 126 s; **48 misses** | 6,667 right |
| 3daae852 | 88301 | 112 s; 968 missed | It had not reported when its time ran out, after 230 s. | Not reached |
| 3daae852 | 88302 | It had not reported when its time ran out, after 240 s. | Not run | Not reached |
| The limit, [calculated](catchment-time.md) | | 45 s for the leaves on the busiest road | About 15 s, and 15 s of all cores to open the full nodes | |

A miss is a phone that could not pay after 130 s, or a payment of the last moments before the cut that was not final 130 s after that. The hour had no room for a third run of 3daae852, or for the other phases.
The nine unconfirmed balances were not traced, since the runs' logs were not kept. Nor do we know whether the trial was quicker by its map or by its build, which lacks the later changes to the feed and the circuits.

| Seed | Saved, at the peak | "Hand it over", at the peak | Radio on a day of 45 s, MB: median, p99, busiest |
|---|---|---|---|
| 77101 | 0.08, 0.22, 0.44, 0.51 s | 4.8, 7.2, 9.1, 10.6 s | 15, 374, 1,059 |
| 88301 | 0.08, 0.15, 0.33, 0.42 s | 5.7, 7.5, 8.8, 8.9 s | 13, 332, 682 |
| 88302 | 0.08, 0.09, 0.31, 0.47 s | 5.4, 7.2, 9.5, 10.1 s | 15, 232, 575 |
| 88303 | 0.08, 0.09, 0.33, 0.34 s | 5.2, 6.6, 8.9, 9.0 s | 14, 235, 940 |

The busiest relay was always a light wallet with three or four busy links. The earlier 2,568 MB did not recur. It is the rate of a peak, which was 2,554 to 2,949 MB here, so we guess that the peak's traffic had not ended there.

| Phase, over the three seeds | Until 90% were ready, % of the time of | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| Join | the gateway | 5 to 7 | 18 to 23 | 0 | 13 to 18 |
| | a full node | 1.4 to 1.5 | 3 to 6 | 0 | 2 to 3 |
| | a light wallet | 0.2 | 2 to 3 | 0 | 0.7 to 1 |
| Power cut | the gateway | 10 to 14 | 32 to 52 | 0 | 22 to 56 |
| | a full node | 5 to 6 | 17 to 24 | 0 | 1 to 2 |
| | a light wallet | 0.1 to 0.2 | 1.5 to 3 | 0 | 0.6 to 0.8 |

The rest of each node's time went on waiting for others, and the disks were in memory. In every join and power cut the cores were full for at least ten seconds, and so was a road. Over a whole phase the cores were 35 to 52% idle.
The last 1% of a join were in a few villages, 14 to 19 links from a kiosk. Those of two power cuts were in a few villages too. In the third, 21 of the last 67 were full nodes.

### What stands in the way
- **The replay.** It takes about 3 s of processor, and its profile is flat. On full cores the gateway of 2,200 phones needed 41 s for it. The mesh had joined up by then, and its queries filled the roads on their way to the few kiosks that were up.
  When the route to the ledger came, head queries on the route outnumbered those on shortcuts six to one, and the uplink was full for 30 s or more. A gateway that announced no route until it can answer is the next thing to try.
- **The largest cell's road,** [as before](catchment-recovery.md#what-stands-in-the-way). A joining wallet still asks four times.
- **The tree of circuits,** for the relay. It needs relays that pass on one copy of each push by themselves.

## A quarter of the cores, and a patchy uplink
**Both collapsed, and were still down when the runs ended.** Each is one run of 4dc918ef in release, with `--phones 3333 --strangers 40000 --elsewhere 226 --join-rate 50 --rate 2` on 8 cores. Neither audit found a wrong answer.

| Phase | Seed | Join | Result | Balances that the audit could not confirm |
|---|---|---|---|---|
| `overload.py`, `starve` | 88311 | 31, 73, 104 s | 656 of 830 payments were not final 210 s after the cores came back. The cores stayed full, nearly all with light wallets, at 33,000 datagrams a second. | 641 |
| `patchy`, with silences of 29 and 48 s | 88312 | 48, 76, 125 s | "Hand it over" took 19 s at the median and 124 s at p90, and saving 4.9 s at p99. 63 of 619 payments were not final two minutes after the last order. | 224 |

The second machine's host took about a fifth of its time during the trade, but next to none while it stayed down. The runs kept no tally, so the cause is not known.
Earlier builds [recovered from starving in 44 s once](catchment-recovery.md#five-minutes-on-a-quarter-of-the-cores), and took five minutes or more in other runs. Three [patchy runs](sales-along-the-route.md#a-patchy-uplink) of f1b67246 had no collapse, on one trunk.
We did not run those builds on these seeds, so a regression is not ruled out.
