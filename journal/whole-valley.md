# The whole valley

[A later run](six-catchments.md) has six full catchments. The driver and the judge were written before their author had read the protocol's source. The three fixes below are by the same author.

## The question
No run had had light wallets on more than one machine. One machine of 32 cores holds one catchment, and cannot lose its power.

**Do one ledger, its notaries and the feed keep their figures and every promise with many real catchments, when machines fail at the peak?**

**No.** With 40,000 phones, no final answer was wrong and no confirmed block was lost. But the valley did not settle, and the p99 to saved was 3 s before any fault.

## The run
A catchment of 6,667 phones [does not yet join](whole-catchment.md), so `bench/valley.py` has sixteen of 2,500. Each pays at a full catchment's peak, and 44 more gateways replay the rest of
230 payments a second. There are 400,000 accounts. One real payment in twenty goes to any catchment. Wallets join nearest first, on wide links, so this measures no cold join.

Two ledger processes share [three database servers](../deploy/postgres/README.md). Both sign, so there is no idle standby. Each gateway has an uplink of 10 KB/s to each. Four notaries have a machine each.

| Second | What happens |
|---|---|
| 120 to 210 | Two catchments lose their uplinks. Sixteen cheats there also pay with a second phone, which is connected or in the other cut-off catchment. |
| 270 | A whole catchment loses its power, and with it all unsynced writes. Its disks are dumped, and its phones start in random order. It has only its certified full nodes, to fit one disk. |
| About 290 | Every full node compacts its log, as it does every eight hours. We had not planned that. |
| 390 | The machine with one ledger process and the database's primary is destroyed. |
| 480, 600, 645 | Payments end. Every phone is asked for its balance and history. All is stopped and dumped. |

Each machine works out its part from the seed, and records its own clients' calls on a disk that the power cut spares. The machines were virtual, and a datagram cost three times as much on some as on others.

## Every run
Times are in seconds. "The first fixes" are those of [overload.md](overload.md) up to 01fbd507, with an early form of the limit below.

| | Code, seed | Real phones | Cores for a catchment | Result |
|---|---|---|---|---|
| Trial 1 | 462b145b, 554967 | 10,000 | 8 | **Failed.** Neither the two cut catchments nor the restarted one recovered. 1,317 orders were never saved. The cut lasted 60 s, at 100 payments a second. |
| Trial 2 | The first fixes, 845093 | 10,000 | 8 | **Failed** likewise, with 401 never saved. A gateway that shares eight full cores with 3,000 runnable threads took 150 s to reconcile. |
| Run 1 | The same, 65469 | 40,016 | 40 if hurt, and otherwise 8 | **Failed,** with 4,199 never saved. Every catchment on 8 cores collapsed: four in the join or soon after, and nine in the minute in which the cheats' standings reached every phone. The other three did not recover either. |
| Trial 3 | With steps on uplinks, 65469 | 2,500 | 40 | One cut catchment healed, and its last verdict came 106 s after the heal. It was timed, and not judged. |
| **Run 2** | 80b1e569, 65469 | 40,016 | 40 if hurt, and otherwise 32 | **Failed,** with 546 of 29,481 never saved. |

Run 2 has the seed, load and times of run 1, on 568 cores. We stopped its first start before any wallet had joined, since copying the files had used up the ledger's time to start.
**The aim of 400 phones a core is missed.** 312 collapsed, and 80b1e569 was run only at 75.

## Run 2
| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| p99 to saved, where 1 is wanted | 3.0 | 3.1 | 3.3 | 5.6 | 5.3 | never | never | never |
| The same in the thirteen catchments that no fault hit | 3.2 | 3.2 | 3.3 | 5.8 | 4.9 | 5.2 | 4.9 | 125 |
| Median to final on both phones | 7.6 | 7.9 | 9.1 | 10.1 | 10.0 | 9.6 | 12.8 | 76 |

Orders that fell due while their catchment's phones were off or starting are left out. The median to saved was 0.7 to 0.8 s. Orders name a bare address, so most first look up their payee.

| Fault | Slowest to saved | Until every phone shows its last verdict |
|---|---|---|
| The cut | 9.2, and 5.3 at p99 | 262 after the heal, and 53 at the median. Each double spend had one winner, and was decided within 189. |
| The power cut | Never: 525 orders | **Never.** 2,237 of 2,500 phones could not sign 120 s after the last had started. |
| The ledger's machine | 7.9, outside the restarted catchment | Checkpoints paused for 14.4 s, and for 14.8 to 17.5 in the earlier runs. The median open payment was final after 26. **Some never were:** a catchment on a nearly full machine collapsed, and then the ledger stalled. |

**Held:** all 56,983 final answers, and every final entry of the last histories, match the ledger's dump. That dump and the postings obey the rule. No honest account forked, and no key paid twice.
Of 1,011 payments saved in the catchment before its power cut, each was anchored or on two of the disks that the cut left. Fifteen cut-off stalls accepted a payment that lost, which is [a known limit](no-cure-offline.md).

**Broken:** P11, P21 and P22, and with them every promise about the end (P2, P3, P6, P7, P35, P38, P47, P52). 2,534 payments were not final on both phones, and 3,669 replayed claims were not anchored.
901 saved payments had not reached the ledger. Each was still on a light wallet's disk. The run stopped 255 s after the last fault, where P11 allows 300, with every gateway that we looked at still behind. Thirteen phones had not answered the last questions by then.

`bench/valley_doctored.py` tells the judge 18 lies. It catches all on a sound record of 88 phones. On run 2's it catches 16: the other two alter dumps that already differed.

## What the runs found
### A lagging gateway filled its own uplink
A gateway that is behind passes queries on to the ledger. After a heal that is a whole catchment's, and its own backlog waits behind them. It now asks for 3 KB of reports a second.

| Virtual time: 1,000 phones, a cut of 90 s, no errands, one run each | Offered to the uplink after the heal, both ways | Open payments 30 s later, of 385 |
|---|---|---|
| Before | 36 KB/s | 409, and rising |
| 3 KB/s | 15 KB/s | 17, as at any peak |
| 1 KB/s | 14 KB/s | 17 |

Later reports on a query are not held back, so they can still come in a burst.

### A gateway never got back to the feed
On virtual time the rest of the valley paid once a second, which hid this. In run 1 a healed gateway fetched bundles of 131, 76 and 60 checkpoints, in 35 to 50 s each. Each left it too far behind for a push.
The ledger now sends it [steps](healing.md), as on a circuit. In trial 3 the gateway was level within 50 s. Its own blocks wait for the steps, and a backlog of over 65,536 blocks still starts with a bundle, which was not run.

### Sixty reconciliations at once
A minute after the failover of run 2, the surviving ledger's thread filled, its heap went from 0.17 to 1.5 GB, and it stayed full to the end. We first blamed the failover, and then the steps.
But it began 600 s after its links had come up, which is `PeriodicSession`. Run 1 has the same spike 600 s after its links. Its load had ended by then, and it recovered in 20 s.

Each uplink now has its own period, of 500 to 600 s. **The whole valley has not been run with that.** Nor do we know what kept the ledger full, so any other burst of sessions may do the same.
Steps are packed for each gateway apart, and may be part of it. [The causes were found later.](stampede.md)

### Not cured
- **A whole catchment that restarts at the peak.** On virtual time, 2,500 phones can all sign within 50 s. On 40 cores they cannot, and the roads and then the processors fill. Run 1 had 930 phones out, and run 2, whose gateway's machine was full from the restart on, 2,237. It was not traced.
  Every phone also waited 40 s, since the cut took `KEY.callers`, which is never synced.
- **A lost uplink costs each phone 330 messages,** as distances [count to infinity](overload.md). Each cure that we found lets liars hide the ledger (`a_lost_uplink_costs_each_wallet_few_messages`).
- **Lists of errands** cost each phone 90 KB in a cut of 90 s. Putting them off while a kiosk is in reach removes that. In trial 2 the catchment with that change collapsed like the other, so it was not kept.

## What 400,000 processes would need
| | Measured in run 2 | Ten times the phones |
|---|---|---|
| Processor at the peak | 128 cores, of which light wallets 45, full nodes 20 and links 22 | At most 1,300 cores, since the payments do not grow |
| In the minute of a heal with sixteen cheats | 194 cores, with 360,000 datagrams a second in place of 142,000 | 1,900 on average. At this run's density, 5,400, or 670 machines. |
| Memory | 3.2 MB of heap for a light wallet and 125 for a full node; 250 GB in all | 2.5 TB, and 1.3 TB of disk for the full nodes |
| A ledger process | 0.4 to 0.8 of one core, and 170 MB | The same payments and gateways, and ten times the head queries |
| A notary | 0.01 of a core | The same |
| A gateway's two uplinks together | 3.6 KB/s up, and 3.3 down | The same |
| The busiest road | 11 KB/s of 20 | More, with 2.7 times the phones behind it |

Machines are not the first limit. A catchment of 6,667 must first join and restart, and the ledger has little slack on its one thread.
In a test, the limit is what wakes every phone at once: a datagram costs a wallet 0.3 ms, and a catchment that is short of processor time for a minute stays so. A larger run would answer nothing more until those are cured.

## Power cuts with light wallets
`kestrel sim power-cuts --full-nodes 6 --seed 50917` ran on five machines, with [the usual six cuts](many-machines.md#power-cuts) and 90 crashes. Its keys were on a disk that the cuts spared.

| Code | Promises | Saved, of 34,964 | Misses | Settled after |
|---|---|---|---|---|
| 462b145b | All held | 17,714 | 18,156 | 72 s |
| 80b1e569 | All held | 22,182 | 14,023 | 71 s |

[Earlier runs](fault-runs.md#on-many-machines), with full nodes only, missed at most 1,667 with syncs on. In the first run above, the two phones whose logs we read signed again 21 and 24 s after their last start, and the cuts come every 12 to 35 s.
