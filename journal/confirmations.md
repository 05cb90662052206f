# Confirmations, and smaller proofs

Where money moves fast, a proof of funds takes in the whole village. A restored wallet proved its whole balance before it signed, and a payee waited for megabytes.
We let a certified node's verdict stand in for a large proof, and made the remaining proofs smaller. Payments beside a node are now fast. Payments of such money with no node in reach are not, and a busy stall's heap and join are still too large.

## Where each figure stands
One run of a release build with changes A to I, on 32 cores with nothing else on them. All five economies (`bench/economies.py`) and a catchment of 250 ran side by side. Misses are bold.

| Median / p90 / worst | Wanted | Rich | Poor | Poor, full size | 14 days | 30 days | Attempts |
|---|---|---|---|---|---|---|---|
| Join s | 20 at worst | 12 / 13 / 18 | 12 / 15 / **22** | 13 / 13 / **46** | 12 / 23 / **32** | 13 / 27 / **31** | B, C, E |
| Join KB | 100 at the median | 48 | 62 | 71 | **208** | **471** | B, C, E |
| Beside a node s | 1 / 2 / 5 | 0.5 / 1.5 / 2.2 | **1.2** / 1.8 / 2.3 | **1.1** / 1.7 / 2.7 | **1.6 / 3.3 / 6.0** | **2.3 / 3.6 / -** | B, E, G |
| Alone, within 5 s | 90% if rich | **88%** | 52% | 80% | 50% | 22% | C, D, G, H, I |
| Alone again, within 8 s | 90% if poor | 90% | **66%** | **88%** | 56% | 26% | C, D, H, I |
| Loser shown s | 20 at worst | 6.2 | 8.4 | 18 | 9.2 | 13 | B1, B2 |
| Heap MB | 20 at worst | 12 / 18 / 20 | 14 / 22 / **24** | 13 / 19 / **33** | 24 / 38 / **42** | 29 / 45 / **52** | B, F, H, I |
| Ordinary wallets alone: worst join s; alone within 5 s; worst heap | | 13; 98%; 20 | 13; 58%; 18 | 13; 87%; 23 | 13; 79%; 25 | 13; 42%; 29 | |
| Busy stalls: their number; alone within 5 s | | 7; 29% | 7; 14% | 4; 0% | 19; 5% | 22; 0% | |

No payee saw a wrong verdict at the end in the four smaller economies. The full size was stopped before its two nodes agreed, so its verdicts could not be judged. A whole run of it at H, on a loaded machine, had none wrong.
The three larger economies were run only at E, and at H or I. A debug build at I took 24 MB at worst in the rich one.

**Method of the earlier runs.** `bench/resident.py`, 50 wallets, on `economy.py halves --scale 0.1` (*rich*) and with `--grant 5000` (*poor*). Cells are median / p90 / worst, and `-` is never: 90 s to join, 20 s to pay.
Each is **one run of a debug build on a machine with a load of 50 to 500**, so bytes and shares are firmer than seconds. From C on, the benchmark stays offline 20 s longer, which raises the heap.

## Each change by itself
| Poor | Join s | Join KB | Beside a node s | Alone, within 5 s | Alone again, within 8 s | Loser shown s | Heap MB |
|---|---|---|---|---|---|---|---|
| Wanted | 20 at worst | 100 | 1 / 2 / 5 | | 90% | 20 at worst | 20 at worst |
| A. Before | 13 / - / - | 989 / 1,444 / 1,532 | 5.9 / - / - | 52% | | - / - / - | 26 / 33 / 41 |
| B1. Confirmations | 13 / 20 / 26 | 70 / 868 / 934 | 1.4 / 3.6 / 6.1 | 62% | | 11 / - / - | 16 / 25 / 29 |
| B2. The node lists rejected claims | 13 / 20 / 26 | 71 / 891 / 975 | 1.1 / 2.1 / 4.7 | 58% | | 16 / 20 / 22 | 16 / 25 / 30 |
| C. Packed evidence | 12 / 15 / 22 | 66 / 733 / 790 | 2.1 / - / - | 56% | 68% | 19 / 22 / 24 | 25 / 30 / 34 |
| D and E. Pages less what is held; background proofs wait for a lull | 12 / 15 / 22 | 67 / 746 / 783 | 1.1 / 2.3 / 3.1 | 58% | 68% | 22 / 29 / 32 | 22 / 25 / 32 |
| F. Fetched chains are never offered | 12 / 15 / 21 | 67 / 748 / 789 | 1.3 / 2.3 / 3.3 | 58% | 68% | 23 / 23 / 23 | 25 / 30 / 40 |

| Rich | | | | | | | |
|---|---|---|---|---|---|---|---|
| A | 13 / 37 / - | 65 / 1,471 / 1,860 | 1.4 / 10 / - | 86% | | - / - / - | 23 / 38 / 45 |
| B1 | 13 / 13 / 22 | 55 / 679 / 873 | 1.0 / 2.0 / 3.6 | 86% | | 8 / 10 / 10 | 15 / 24 / 27 |
| C | 12 / 13 / 17 | 51 / 650 / 746 | 1.1 / 2.3 / 4.2 | 86%, p90 12.9 s | 96% | 8 / 9 / 10 | 23 / 28 / 36 |
| D | 12 / 13 / 16 | 51 / 637 / 740 | 0.6 / 1.0 / 2.0 | 86%, p90 7.0 s | 96% | 5 / 6 / 6 | 26 / 32 / 39 |
| E | 12 / 13 / 18 | 54 / 668 / 753 | 0.5 / 1.4 / 2.0 | 86%, p90 5.3 s | 96% | 6 / 7 / 8 | 13 / 23 / 26 |
| G. F, and an offer is answered by pages | 12 / 13 / 18 | 52 / 647 / 764 | 0.5 / 1.5 / 3.3 | 86%, p90 - | 90% | 7 / 8 / 9 | 13 / 24 / 26 |
| G again | 12 / 12 / 17 | 48 / 645 / 741 | 0.6 / 1.6 / 1.9 | 84% | 90% | 6 / 7 / 7 | 21 / 25 / 27 |
| H. Carried chains wait for needed ones; compaction holds one lattice | 12 / 13 / 17 | 48 / 646 / 767 | 0.6 / 1.6 / 2.5 | 84% | 90% | 6 / 7 / 7 | 14 / 20 / 22 |
| I. A fetched chain is not sent again; carried blocks are not judged | 12 / 13 / 17 | 49 / 662 / 743 | 0.5 / 1.6 / 3.6 | 88% | 90% | 6 / 6 / 8 | 13 / 17 / 24 |

| Others, at E | | | | | | | |
|---|---|---|---|---|---|---|---|
| Poor, full size | 12 / 13 / 46 | 78 / 798 / 1,432 | 1.6 / - / - | 82% | 88% | 27 / 49 / 50 | 26 / 40 / 51 |
| 14 days, `--scale 0.02` | 13 / 24 / 31 | 792 / 937 / 970 | 7.0 / 8.8 / - | 41% | 54% | 14 / 16 / 23 | 42 / 55 / 59 |
| 30 days, `--scale 0.01` | 13 / 30 / 40 | 333 / 1,054 / 1,092 | 1.6 / 3.1 / - | 33% | 39% | 8 / 12 / - | 42 / 60 / 68 |

From D on, each node had its own share of the processor, so some of D's gain in seconds is not D's. All these wallets are new: each has had 30 s to fetch proofs.

| At E, apart | Wallets | Join s | Join KB | Beside a node s | Alone, within 5 s |
|---|---|---|---|---|---|
| Rich: ordinary; stalls of over 500 blocks | 43; 7 | 13; 18 at worst | 46; 668 | 0.5 / 0.9 / 1.4; 1.4 / 2.0 / 2.0 | 98%; 14% |
| Poor | 43; 7 | 14; 22 | 60; 760 | 1.1 / 1.4 / 2.3; 2.3 / 3.1 / 3.1 | 65%; 14% |
| Poor, full size | 46; 4 | 13; 46 | 76; 1,241 | 1.6 / - / -; 16 / - / - | 89%; 0% |
| 30 days | 24; 22 | 13; 40 | 199; 1,015 | 0.9 / 1.7 / 1.8; 1.9 / 9.3 / - | 62%; 0% |

## What limits each figure
- **Joining** has a floor of 12 s, which a wallet listens for after a lost disk. A stall must fetch her own chain and about 75 bytes for each claimed send, so her join is not bounded. That would take signing without the chain, and retries could then not be recognised.
- **Alone.** A payer cannot show a proof that she does not have, and the poor economy's are either small or megabytes. At 700 bytes of heap a block, holding those contradicts the heap target.
  We suspected that a proof of several pages stalls. It does not. Four of the seven rich stalls cannot prove their own money, after 512 KB of background proofs, and their payees then fetch up to 1 MB in vain.
  The other three need about 70 KB of sources. At H those came in 5 to 7 s, after 45 KB of her chain that the payee had already.
- **A loser** shows about a second after the full node knows. The 22 s at F were the loaded machine's.
- **Heap** is 3 to 17 MB after joining, three days apart. The rest is the neighbours' chains, which a cut-off wallet carries. By heaptrack, at G, the peak was in compaction: two lattices, 3 MB of cached verdicts on carried blocks, and a 2 MB list of stale ones.
- **At 30 days the benchmark failed** in three runs up to G: payments that had lost still showed as applied. A stall's reports had waited behind a megabyte of sources.
  A wallet now fetches no pages while a confirmation is on its way, and both runs since had no wrong verdict.
- **A wallet with 7,000 blocks took seconds to answer.** By `perf`, 40% of its time went on reading one payer's chain again for each of her 3,200 sends in a proof. It is now read once. Another 28% traces money afresh for each call, and still does.
  On one seed of the promise check, the slowest call went from 5.5 s to 1.4 s, and the busiest wallet's processor time from 39 s to 11 s. Each is one run on a loaded machine.

## The hamlet, the month and the catchment
- **A hamlet of 200** (`light::hamlet`, virtual time, 20 KB/s links, balances of 100.00, at C): all 3,000 sales were accepted within 5 s. A walker's first 40-second trip made 2,900 final, and the eighth all. After 2, 3 and 10 trips, 2,537, 2,886 and 2,999 payees knew.
- **A month** (`month.py`, six links, ten payments a day): 2.1 MB of disk, and 0.22 MB of writes and 0.05 MB of radio a day. An idle wallet adds 7.9 MB of radio a day (`idle.py quiet`). That leaves out relaying in a crowd, and the minute for which each payment keeps links awake.
- **A poor catchment** (`poor_catchment.py`, 250 phones) first missed everything. With the uplink down, 139 of 244 wallets had not joined after three minutes. With background proofs charged by the square of the route's length, 201 had not, and with fast links, 103.
  We blamed carried chains and floods. The tally showed 2.6 MB a phone of proofs of old payments, which each restored payer offered to her payees. With those left to the certified node, it was 0.16 MB, and the wallets that had not joined in two minutes went from 94 to none.
  At I, all joined on the quiet machine, in 33 s at the median and 74 s at worst. On the loaded one, 19 had not after two minutes.
  A few wallets whose owners had overruled the wait showed too low a balance at first. We blamed a page of claims, which skips a send that a neighbour has brought, but such a send is asked about by itself.
  An overrule of the wait for the ledger also ended [the wait for her claims' money](b15-answers-before-catching-up.md). Only a working route then held her balance back, so one that broke before the page came showed 100.00 for 200.01 (`light::restored_balance`).
  Each overrule now ends one wait, as documented. If a claimed send never comes, she needs a second after two minutes. The benchmark overrules at every poll, so a join that slow can still show too little, by its own choice.
  Starved runs of `kestrel sim road` reported a balance that "leaves out the grant". Nobody overrules there. Its grants start provisional, and it records only `balance`, which leaves out confirmed money. That would explain it, but with no `shown` the record cannot say.
- **Its peak is still missed** (at I, debug build, loaded machine, after a join on fast links). While cut off, all 102 payments were shown, in 1.4 s at the median and 4.8 s at worst.
  As the uplink returned, that took 3.9 s and 76 s, and none of 105 was final within 90 s. That was before gateways got their backlog in steps, and the run's audit did not end.
  The benchmark had two faults until then: its uplink came back early, and a quarter of its orders repeated old ones. With the second, 20 of 85 signed payments were final in time at H, and all 75 at I on the quiet machine.
- **Where that time goes.** One run of a release build of 80b1e569, with `--phones 250 --warm --seconds 30 --seed 1 --tally`, on a machine with no idle time. No answer was wrong, and all 250 balances were right at the end.

  | Median / p99 s | Payments | Saved | Shown | Final |
  |---|---|---|---|---|
  | Wanted | | 1 | 5 | 15 |
  | Cut off | 137 | 0.7 / **1.6** | 2.9 / **5.9** | |
  | As the uplink returns | 110 | 0.6 / **16** | **7.2 / 39** | **37 / 48** |

  | Seconds after its return | What the logs show |
  |---|---|
  | 0 to 3 | The link comes up. |
  | 3 to 21 | The gateway and the ledger compare blocks, in about 2 KB of frames. Those share 10 KB/s with 61 KB of expedited blocks and 51 KB of queries going up, and 105 KB of reports coming down. |
  | 21 to 27 | The backlog of 7,805 blocks crosses, in 12 KB, and is merged. |
  | 27 to 53 | It is settled, and the wallets learn of that. The gateway sends them 470 KB of reports, four fifths of it after 37 s. |

  So the backlog is small, and waits behind nine times its bytes of queries and single blocks. Every wallet asks afresh about all its open payments when the ledger comes in reach, and the busiest road carried 19 of its 20 KB/s for 10 s. The gateway used 4% of a core. We did not trace the lull before 37 s.
  Holding queries and expedited blocks back until the first session ends might save 15 s, and was not tried.
  On virtual time, one payment among 100 such wallets takes 18 s, and 11 s with no backlog (`light::returning_uplink`, an expected failure).

## What we got wrong
- We first dropped the signed send once it was listed. The simulation refused that: a payee must keep what she accepts. It then found a claimed payment that was confirmed after compaction had dropped its send.
- A node named only the rejected claims among a stall's last 1,024 blocks. With proofs those stalls had shown `waiting`; with confirmations they showed `applied`. The statement now lists all.
- A proof had done other work. It showed a rival, so two kiosks could now confirm both halves of a double spend to one stall. It listed a payer's whole burst at once, so some payments were never listed. And it went with the money to a gateway, so spending there waited for days. Each is fixed, with a test.
- After a restart, a logged verdict on the owner's own send made her claim it. No check of the simulation asked whom a claimed send pays, and now one does.
- Only the whole past shows that confirmed money has lost at the ledger. A test shows that a gateway says the same of honest money, so it now withdraws both confirmations, and neither is refused.
  If no staler node could give one back, an honest traveller could not pay at home until the road opened. So her kiosk can, unless the gateway had a rival, and her advice stays Wait.
- A traveller who has been paid in town has a receive that her kiosk cannot judge. The kiosk then confirms none of her later provisional money. That was [fixed later](paid-in-town.md).
- We expected packing to save two thirds. It does among a few accounts, but a stall's sources are hundreds of strangers, each with a 128-byte key and a Merkle path, and her join shrank by a sixth.
- The tenth promise check saw honest money `outdated`. A kiosk cannot check its own payment, and its old state stopped explaining that proof's age once a gateway answered. It now goes on doing so for a claimed payment.
  The full phone's `unchecked` from 104 s on is as documented: it had a later root alone, and its roads to the certified nodes were cut. Its first, at 22 s, fits a root that overtook its checkpoint after the claim, but the record cannot prove that.

## A lying certified node
In the simulation's seeds from 2^60 on, one certified node calls every provisional payment applied, and lists old ones as unclaimed. 287 such seeds passed, with 2,064 false confirmations.
The three planted bugs `confirmed-*` were caught within the first 1,000 seeds.
