# Why a catchment collapsed at 400 phones a core

At 417 phones a core, half a catchment now comes back from a power cut in 38 s, where it took 70. **The full size misses the aim:** it took 87 s once, and over 130 s another time. Its cold join is no faster than before.
Figures are measured unless they are marked as calculated. Times are the p50, p90 and p99: a power cut's from the last start, and a join's from having a path.

**The question for separate machines:** at the real density, which messages fill the processors after a power cut and in a cold join, and which change removes the feedback?
The local machine is shared with builds, so it cannot say. A machine of 8 cores with 3,333 phones is the smallest that has both the density and a full trunk.

A *half catchment* below is `catchment.py --phones 3333 --strangers 40000 --elsewhere 226 --join-rate 50 --restart-rate 50 --rate 2 --phases power` on 8 cores.

## Where the time went
At 22fac1b3 the cores were full from the 40th second to the 120th, and the busiest road was mostly half empty. A profile was flat, so only fewer wake-ups could help.
Once the cores are full, a hop takes so long that a stamp needs 4 to 20 s, and every timer that guards against a liar runs out.

| What a phone sent in a power cut, on two maps | Messages | Cause |
|---|---|---|
| Routes and distances | 83 and 152 | Each relay that starts shortens thousands of routes by a link or two. Each change also sends overdue queries again. |
| Head queries on the route | 32 and 45, against 9 and 14 on the shortcut | A kiosk must open its circuit and catch up before it can answer. Its crowd gave up after 30 s, and each query then crossed 25 links. |
| Pings and their acknowledgements | About 10,000 datagrams a second, of 28,000 | Every phone is awake for a minute after its start, and while its owner looks at it. |
| All messages | 524 and 713 | |

## What changed
1. **Small gains in a route are announced late.** A route or a distance of over six links that shrinks by less than a quarter waits until the link has had no announcement for a minute. A quiet mesh still passes it on at once.
   A route that is shorter than its neighbours were told makes no loop, since lengths still fall along the next hops.
2. **A crowd that has started one after another gives its kiosk 90 s.** We had meant the kiosk to sign that it holds the query. But a lying kiosk could sign that too, so the wait needs a bound in any case, and the bound alone does the work.
   She signs nothing meanwhile, and a feigned overload could already cost her 150 s.
3. **Links rest in a crowd or an overload,** unless the wallet pays or is paid. That state was already safe, since any idle phone is in it. A wallet with under four links is left as it was.
4. **An idle watch waits for the stamp.** The head's answer names a newer root, so every wallet had asked twice.

## Each change by itself
One run each of a half catchment, with seed 5201, on virtual machines that differed by more than the smaller gains. Every audit found all balances right.
"Half" holds back gains of less than a half, on routes of any length. "Hold" sends no head query or idle watch to a lesser node while the village starts.

| Build | Changes | Power cut | Join |
|---|---|---|---|
| Release, 22fac1b3 | None | 42, 57, 70 s | 69, 92, 108 s |
| The same | None, behind one trunk | 101, 114, 120 s; 13 missed | 69, 90, 109 s |
| Development | 1 | 40, 54, 61 s | 254 missed |
| Development | 1 with half, and 2 | 32, 45, 54 s | 159 missed |
| Release with no LTO | 1, 2 | 31, 42, 48 s | 50, 76, 90 s |
| The same | 1 with half, 2 and hold | 20, 35, 41 s | 40, 66, 94 s |
| The same | 1 with half, 2 and 3 | 16, 22, 30 s | 45, 65, 81 s |
| The same | 1, 2, 3 and hold | 18, 26, 39 s | 39, 74, 89 s |
| The same | 1 to 4 | 30, 44, 53 s | 63, 92, 107 s |

The last row suggested that the fourth change had lost. So three variants ran side by side on one steady machine, as release builds with seed 5202.

| Changes | Power cut | Join |
|---|---|---|
| **1 to 4, which is kept** | 26, 33, 38 s | 38, 48, 67 s |
| 1 to 3 | 24, 37, 44 s | 44, 56, 68 s |
| 1 with half, 2 and 3 | 20, 32, 36 s | 43, 58, 77 s |

Those differ by no more than noise. The first change cut routes and distances from 83 messages to 36. The second cut those who left their kiosk from about 430 to 7, and the third cut the datagrams by a third.
**Hold lost again.** It gained no more than resting did. And a cut-off village could not pay for 30 s more, and a kiosk that left meanwhile would never have been asked about an old disk.

We also weighed having a kiosk answer on its stamp before it has caught up. A quarter of the phones need its root for their first balance in any case, so that would not move the p99.

## Five minutes on a quarter of the cores
`overload.py --phases starve` now starves the nodes for five minutes, and not one. With changes 1 to 3 and hold, a half catchment **stayed down:** 734 of 825 payments were open nearly four minutes later, and the cores were full.
Over half of all messages were floods. One flood costs each phone twelve messages, so one in two seconds fills 8 cores (calculated). An overload put floods off by only two to four minutes. Idle watches also left their kiosks after 150 s, over 2,000 of them.

5. **In a large mesh that is overloaded, a flood waits for about 15 minutes,** with the chance of going rising through that time. The check stays pending. A liar who feigns an overload can use that, and hedges still go round it once a minute.
6. **An idle watch stays at its kiosk for ten minutes under overload.**

With those, floods were not among the twelve costliest kinds. **But it had still not recovered three minutes later** (seed 5203): the roads were full, and the audit gave up on 757 balances, none of them wrong.
Each phone had sent 65 announcements of shortcuts and 197 watches on them while it was starved. Our guess is that stale kiosks withdraw and return, and move their crowds each time.

That seed was then run twice more on 8b279c41, which also has [a cheaper path for sales](wait-at-a-stall.md).

| | The machine | Result |
|---|---|---|
| As shipped | Quiet | **Recovered in 44 s.** 153 payments had been late, and all 3,333 balances were right. |
| A kiosk never withdraws its shortcut | Its host kept its cores waiting for 193 s in all | 491 payments were open after 90 s, and 15 after 270 s. The run was ended before its audit. |

So the variant showed no gain, and is not kept. But the machines differed, so the guess is not refuted, and one recovery shows little slack. The full size was not starved.

## The full size
`catchment.py --phones 6667 --valley --limit 130` on 16 of a machine's 32 cores, with 128 GB, in release builds. Half catchments and scenarios ran on the other cores. The old program was not run again.
Every audit found all 6,667 balances right. The first run had changes 1 to 6 on an earlier base, and the others were 8b279c41.

| Seed | Phases after the join | Power cut: 50%, 90%, 99%, last | Join: 50%, 90%, 99%, last |
|---|---|---|---|
| 68101 | `power` | 47, 72, 87, 109 s | 54, 106, 127 s; 10 missed |
| 68102, while the host kept the cores waiting | `peak,day,power` | **4,158 still waited after 130 s** | 80, 100, 124 s; 16 missed |
| 68103, with `--kiosks` | `power` | 50, 66, 70, 71 s | 40, 60, 83, 97 s |
| The limit, calculated | | [About 15 s](catchment-time.md), and about 20 s more to open the full nodes | 45 s for the leaves on the busiest road |

In 68102 the cores began to fall idle as the limit came, and all phones answered the audit afterwards. At its peak a payment was saved in 0.08 and 0.70 s (p50, p99), and handed over in 5.1 and 9.7 s.
On its ordinary day those were 0.08 and 0.35 s, and 4.6 and 7.3 s. Over 45 s of that day the radios ran at 15 MB a day at the median, 384 at p99 and **2,568** at worst, which includes full nodes.

| Seed and phase | Until 90% were ready, % of the time of | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| 68101, join | the gateway | 3.6 | 19.7 | 0 | 15.8 |
| | a full node | 1.3 | 8.1 | 0 | 2.0 |
| | a light wallet | 0.1 | 2.6 | 0 | 0.7 |
| 68101, power | the gateway | 9.5 | 32.5 | 0 | 20.8 |
| | a full node | 6.6 | 21.4 | 0 | 1.5 |
| | a light wallet | 0.1 | 2.3 | 0 | 0.8 |
| 68102, power | the gateway | 9.2 | 44.6 | 0 | 39.6 |
| | a full node | 6.0 | 32.7 | 0 | 2.2 |
| | a light wallet | 0.1 | 4.3 | 0 | 0.6 |

The rest of each node's time went on waiting for others. The disks were in memory.

### What stands in the way
- **Full nodes' starts.** After a power cut they used 2.7 to 4.3 cores on average, against 0.3 in a half catchment. That is about 7 s each at 400,000 accounts, or 30 s of all 16 cores, while the mesh joins up. We did not profile it. A quicker start after an unclean stop is the next thing to try.
  A kiosk in every village adds 42 such nodes, and then no road was full and the cores were.
- **The largest cell's road.** In 68101 the last phones were 18 links from a kiosk. Their road stayed full for 30 s after the cores were free in the power cut, and for about a minute in the join.
  A joining wallet asks four times in turn, for its leaf, its last blocks, its head and the newer root, and the reports come to about 2.7 KB. For 900 phones on one link that is 120 s (calculated). The road's second link is hardly a choice for a shortest path.

## The road and the gateways
| Scenario | Build | Seed | Result |
|---|---|---|---|
| `road` | Changes 1 to 3 | 481785840 | **Failed:** 18 look-ups answered 503 on the settled mesh. |
| `road` | 8b279c41 | 998869967, 4233733970 | Passed. They settled in 21 and 10 s, and the p99 to saved was 4.4 and 4.3 s. |
| `long-outage` | Changes 1 to 3 | 4273538319 | **Failed** with 66 breaches |
| `long-outage` | 8b279c41 | 2414610710 | **Failed** with 11 breaches. It settled in 37 s. |

Every breach was of one promise, and those that we read were [look-ups that wait behind leaves](look-ups-behind-leaves.md). No cure was tried.

`stampede.py restart --seconds 100 --seed 5301` ran on 22fac1b3, with 400,000 accounts on 8 cores. A first try filled its disk. In the second, 37 gateways were level after 120 s, 59 after 150 s and **all after 200 s,** and the ledger's heap reached 488 MB.
The nodes took over a minute to start there, which made the backlog about 80,000 blocks. [Announcing blocks](stampede.md#a-gateway-that-waits-announces-its-blocks) works: the last 25 reconciliations each found under 70 that the ledger lacked.
But a gateway gets the backlog only after its own reconciliation, and the ledger made one in about 1.3 s. Its bundle then takes 30 s of the uplink, which is the floor. A backlog that is offered by checkpoint, with no reconciliation, would remove the queue. It was not built.

## An old disk that forked
The only fork on record near 8cb6c1ae is in [the valley of lossy radios](slow-radios.md#a-valley-of-lossy-radios), where a phone lost its disk twice while no answer could reach it. That build had no stamped head queries, so they were not the cause. The run's record is gone, and it was not traced further.
By reading, a stamped answer is no weaker than the gateway's: the ledger says, after the query has come, that it has no later block. Both lose the later notice if the node that answered restarts, and her watch must then tell her.
The longer wait of the second change is tested with an old disk, a silent kiosk and no heartbeats.
