# A whole catchment on one machine

## The problem
6,667 real phone processes never finished joining on 32 cores. The machine was full while the roads were empty, and we guessed that the phones needed too much processor time.
That guess was wrong. A fault in the benchmark hid a collapse of the protocol, and the limit behind both is a trunk road.

## The roofline
| Resource | Floor for a cold join | Measured |
|---|---|---|
| A path to the gateway | Phones start in random order at 100 a second, and a road has two links. | The median phone has none for 22 s, and the p99 for **61 s**. |
| A trunk road, 20 KB/s | 2,400 head reports of 190 bytes, and the next village's 100 leaves of 1.4 KB: 30 s | Full for the whole join |
| The uplink, 10 KB/s | 33 bytes for each account, at 256 a second: 26 s | Half full |
| Processor | 4.8 ms/s for each phone is all there is. A start takes 17 ms, and a datagram about 0.2 ms, with cold caches. | 1.7 ms/s for each wallet, or 11 cores. Full nodes 1.0, shapers 1.6, the script 0.4. |
| Threads | 2 for each phone, of Linux's usual 32,768 | |
| Memory | | About 60 GB, with 22 GB of the full nodes' files on tmpfs |
| Syncs | | Not counted: they are free on tmpfs. |

So a p99 of 60 s from each phone's own start cannot be met at this size by any protocol. The benchmark now also gives the time from when a path existed.

## Each step on real processes
`bench/catchment.py --phones 6667 --valley --seed 51863` on 32 cores, one run each. Rows include those above.

| | Joined, of 6,599 | Machine | What stopped it |
|---|---|---|---|
| Before | 11 | Full, with 300,000 packets a second | All 27,000 sockets shared one port. For each datagram to a phone that was off, Linux searched them all: 36% of the machine. |
| 256 ports, and the first four cures below | 564 | Full, and its host took about a quarter of it | Each phone sent 177 routes and 640 flooded queries. |
| Grace and floods that fit the mesh, slow probes, and phones in the idle scheduling class | 5,932 in 157 s | 60% idle | 3,100 watches crossed to the gateway, where we estimate that 700 belong. |
| Kiosks give out leaves while they catch up (seed 73019, with unrelated changes) | 6,127 in 147 s | 59% idle | As many watches still crossed. We guess that kiosks which are not fresh in 45 s pass them on, and have not traced it. |

## The first full-size figures
`bench/catchment.py --valley --seconds 30 --seed 73019` at 3e25a586, on 32 cores, with no `--warm`. Each figure is one run. Times are the p99 in seconds.

| | Wanted | 1,000 phones | 2,500 | 6,667 |
|---|---|---|---|---|
| Cold join | 60 | 66, and 3 out after 70 s | 56 and 61 in two runs, with none out | **472 out** after 147 s; median 72 |
| The same from when a path existed | | 61 | 46 | median 44 |
| Roads quiet after a phase | 30 | 3 to 15 | 3 | not in 30 |
| Aid day | 60 | 41 | | |
| Idle: busiest road, KB/s | 0.5 | | 0.18 | |
| Idle: median phone's MB a day, and wake-ups a minute | 8, 100 | | 6, 48 | |
| Average day: busiest relay, MB | 200 | | **321** | |
| Morning: until she can pay | 15 | | **81**; median 18, and 2 of 833 out | |
| Peak: saved, shown to the payee, final | 1, 5, 15 | | **1.8, 10.3, 22.8** | |
| Peak: busiest road, KB/s | 6 | | **8.4** | |

The idle phase lasted only 50 s, so it may have missed queries that repeat every 2 or 20 minutes. Time ran out before the empty cells, `cut`, `move` and every audit.
In the morning the trunks carried 21 KB/s inward, far more than its head queries. [morning.md](morning.md) has the cause.

## Each cure's gain
`one_gateway` on virtual time: 2,500 phones, seed 1, one run each. Rows include those above.

| | p99, s | Messages from each phone | Trunks outward, KB/s |
|---|---|---|---|
| Before | 55.1 | 475 | 26.1 |
| The signature of her head comes with her leaf, and the head query waits for both. She had asked the gateway twice. | 52.6 | 329 | 22.6 |
| A start's queries get longer before they are hedged. | 52.5 | 307 | 22.5 |
| A watch that was signed before the route came takes the shortcut at once. | 52.5 | 299 | 19.4 |
| A request for a page is not passed on while the ledger is in reach. | 52.5 | 240 | 19.4 |
| A kiosk that is catching up gives out leaves (with some unrelated changes). | 43.9 | 235 | 21.2 |

Virtual time does not collapse by itself. With roads of 6 KB/s and 80 ms more on each link, it does:

| 55 s after the first start | Joined | Routes from each phone | Flooded messages from each, later |
|---|---|---|---|
| Before | 581 | 93 | stopped |
| The first four cures | 1,025 | 47 | 374 by 115 s |
| The grace after a failure grows with the route | 1,025 | 30 | 599 by 130 s |
| Early floods are rare in a large mesh | 1,025 | 30 | 420 by 175 s |

Any wait of over 23 s had every device demote its next hop, and each change of route sent all overdue queries again. Then thousands reached their flood's deadline together.
The cost is that a liar who claims 24 links, and whom no hedge outruns, is given up after 60 s in place of 10. A wallet 40 links out floods its watch or head query about a minute later. Checks flood as before.

Two cures show only on real processes. Pacing full lists of lost chains cut them from 94 KB a phone to 5. Slow probes for a peer that was absent at the start cut the first 20 s from 28,000 packets a second to 12,000.

## An idle phone
On virtual time, with 800 phones, for the 240 s after a join:

| | Before | After |
|---|---|---|
| A heartbeat crosses each link once: messages from each phone, in the second such period | 62 | 46 |
| A renewal leaves out watches that ended unlisted: B/s of renewals and nearby watches from each phone | 10.4 | 1.9 |

## The feed crosses a link once
Each circuit carried its own copy of the feed, and the tree's [detours](payment-path.md#what-remains-the-tree) made it slow. We weighed two cures.

| | |
|---|---|
| Relays subscribe to the feed, and copy it. | Light wallets would need its windows, steps and defences. Not built. |
| Each message of a circuit has its own cells, and a link sends a repeated cell as one byte (`light/src/repeats.rs`). | Built. Nobody is trusted with more. A further copy still costs two signatures for each push. |

With copies cheap, a parent must stand within six links of the route, unless six circuits share that already.

| `catchment.py --valley`, 700 phones in a row, seed 5; one run each on a full machine | Feed to the last node, s | Trunk inward, outward, KB/s | Peak p99: told, final, s | Join: median, s |
|---|---|---|---|---|
| Before | 5-8 | 8.3, 8.5 | 6.8, 26.6 | 31.6 |
| Repeats, and short detours | 3-5 | 4.3, 4.8 | 9.1, 17.9 | 27.7 |
| Circuits ahead of reports, the morning's second cure, and an old congestion forgotten | | 4.7, 7.4 | 7.2, 13.3 | 17.0 |

The detour's limit by itself gained nothing on virtual time (2,500 phones, seed 1): the p99 to final was 8.1 s before and 8.3 after.
Circuits first went in the urgent lane. Anybody could then have delayed receipts and heartbeats, so they now have a lane of their own.
The join's tail did not improve: 1, 3 and 14 phones were out after 52 s. In the last run the slowest were in two villages that had no certified node, and so fetched their leaves over a road.

## Aid day
At 6,667 phones, the busiest relay passed 2,400 watches towards the gateway, and 2.7 MB of reports back. The roads never fell quiet, and the morning that followed collapsed in floods.
We found two ways there. A claim that was not final in 20 s went to the gateway, and a watch that had gone there for a state root stayed.

Nobody waits for a claim, so a certified node now has five minutes for one. On virtual time, with 6,600 phones, watches on the trunks fell from 6.0 to 3.2 KB/s (with some unrelated changes).
The claims themselves take 31 KB/s of the trunks inward.

## What failed
| Tried | Result |
|---|---|
| An overdue query stays on its link when the route changes. | 307 messages from each phone, as before |
| Small improvements of a route are announced only every 5 s. | At 6,600 phones: p99 87.4 s against 87.9, and 325 messages against 322 |
| No `open` is offered for a lost chain. We took those for the empty supplies. | No change |
| A kiosk holds watches for 90 s after a heal, and its wallets wait 120 s. | With 6,667 phones 631 were out after 141 s, against 472 after 147 s. Other changes were in that run. It also broke the bound on a false shortcut. |
| For the busiest relay: statuses wait up to 3 s to share a circuit's signature. | 275 MB of messages a day fell to 247, at 1,000 phones on virtual time. |
| The feed waits too. | 171 MB, but the median to final rose from 4.3 s to 8.2. |

## Where it stands
**A catchment of 6,667 phones does not yet work.** Both runs ended in a collapse, in which flooded queries filled the machine.

Each figure is one run of `bench/catchment.py --valley --seconds 30 --idle 30 --tally`, with no `--warm`. Times are the p99 in seconds, and a miss is work not done 75 s after the load.
The *trial* build had the repeats, the short detours, the lane and both morning cures. It lacked aid day's cures, and had the longer waits after a heal that were then dropped.

| | Wanted | 6,667: trial, seed 73019, 28 cores | 6,667: 071e03bb, seed 64207 | 1,000, `--certified 0`: trial, seed 28411, 4 cores | Attempts |
|---|---|---|---|---|---|
| Cold join | 60 | 631 out after 141 s; median 76 | 448 out after 178 s; median 71 | 80, with 3 out | A lane for circuits; longer waits |
| Morning | 15 | 1,150 misses, after aid day | 1,833 misses | 19.6 | Local repair; the root from the gateway |
| Peak: saved | 1 | 2.6 | 9 payments missed | 4.2 | [Any nearest node; doubled datagrams](payment-path.md) |
| Peak: told | 5 | 10.1 | | 9.5 | A push to the payee; short detours |
| Peak: final | 15 | 18.1 | | 18.7 | Short detours; the lane, and an old congestion forgotten |
| Peak: busiest road, KB/s | 6 | 5.1 | 10.4 | 6.2 | Repeats and short detours, measured together |
| Average day: busiest relay, MB | 200 | 528 | | | Waiting statuses; a waiting feed; repeats |
| Idle: busiest road, KB/s | 0.5 | 0.45 | | | |
| Idle: median phone's MB a day, wake-ups a minute | 8, 100 | 5, 42 | | | |
| Aid day | 60 | 93 misses; median 18 | not run | 17.7 | One, on virtual time: claims stay with the kiosk |
| A cut heals | 30 | not run | 118 misses after 55 s | median 21 | [healing.md](healing.md) |
| `move` | no miss | not run | not run | not run | [moving-phones.md](moving-phones.md) |
| Audit | nothing wrong | not run | nothing wrong; 4,529 balances right, 2,138 unchecked | 994 right, 6 unchecked | |

- The second run shared its 32 cores with one of 2,500 phones from the end of its join on, which was a mistake. The machine was then over 90% busy, so its later phases cannot tell the protocol from the processor.
- That smaller run (seed 39551) had 68 phones out after 135 s, and missed 10 payments of an average day and every grant. Its audit found nothing wrong. So the last build has no clean figure at 2,500, and a regression is not ruled out.
- The second run's join already had 110 flooded messages from each phone. In the first they were not among the seven commonest kinds. The map, the longer run or the dropped waits may be why.
- With `--certified 0` three orders were refused in the cut, for a balance of 0. On the same map again, every such order was a cheat's, whose other phone had spent all. The benchmark now allows that.
- `power` took a p99 of 13 to 21 s in four runs of 200 or 300 phones. An earlier run of 200 had 61 out after 62 s. It was probably short of processor time, but we kept no logs.

## What remains
- Floods turn a full road into a full machine. They should be cured first.
- A village with no certified node fetches 2 KB for each phone over a road, even if it has a full node of its own.
- The nearest certified node could answer head queries on the ledger's word, at 33 bytes a wallet on the trunk. That changes who prevents a fork, and was not built.
- Routes count links, so the second link of a road is nearly idle.
- A wallet whose lost chain has several blocks still names none in its head query, so that report brings the signature again. The benchmark's accounts have one block.
