# Confirmations, and smaller proofs

Where money moves fast, a proof of funds takes in the whole village. A restored wallet proved its whole balance before it signed, and a payee waited for megabytes.
We let a certified node's verdict stand in for a large proof, and made the remaining proofs smaller. Payments beside a node are now fast. Payments of such money with no node in reach are not, and the heap is still too large.

**Method.** `bench/resident.py`, 50 wallets, on `economy.py halves --scale 0.1` (*rich*) and with `--grant 5000` (*poor*). Cells are median / p90 / worst, and `-` is never: 90 s to join, 20 s to pay.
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
  **G made the rich stalls worse:** at E their median was 8.9 s, and at G most were not proved in 20 s. Either their payees had been getting the sources as carried chains, or paging a proof of several pages stalls. We have not found which, and no test has a proof of several pages.
- **A loser** shows about a second after the full node knows. In the poor economy that node took 22 s (F); in the rich one, 5 s.
- **Heap** is 4 / 12 / 15 MB after joining. The rest is the neighbours' chains, which a cut-off wallet carries, and the copy that compaction makes. Not offering fetched chains halved the rich median, and did nothing for the poor one.
- **At 30 days the benchmark fails.** In three runs, one to several payments that had lost or were unfunded still showed as applied when it ended. In the one that we traced, a stall had asked the returning kiosk for a megabyte of sources, its reports seem to have waited behind those, and it gave up that route.
  Its page said Risky. A wallet now fetches no pages while a confirmation is on its way, but **that has not been measured**.

## The hamlet, the month and the catchment
- **A hamlet of 200** (`light::hamlet`, virtual time, 20 KB/s links, balances of 100.00, at C): all 3,000 sales were accepted within 5 s. A walker's first 40-second trip made 2,900 final, and the eighth all. After 2, 3 and 10 trips, 2,537, 2,886 and 2,999 payees knew.
- **A month** (`month.py`, six links, ten payments a day): 2.1 MB of disk, and 0.22 MB of writes and 0.05 MB of radio a day. An idle wallet adds 7.9 MB of radio a day (`idle.py quiet`). That leaves out relaying in a crowd, and the minute for which each payment keeps links awake.
- **A poor catchment** (`poor_catchment.py`, 250 phones) misses everything. With the uplink down, 139 of 244 wallets had not joined after three minutes. With background proofs charged by the square of the route's length, 201 had not, and with fast links, 103.
  Carried chains and flooded queries took most of the bytes. The one peak that we ran after such a join made none of 172 payments final in time, so the peak among wallets that have joined is not measured.

## What we got wrong
- We first dropped the signed send once it was listed. The simulation refused that: a payee must keep what she accepts. It then found a claimed payment that was confirmed after compaction had dropped its send.
- A node named only the rejected claims among a stall's last 1,024 blocks. With proofs those stalls had shown `waiting`; with confirmations they showed `applied`. The statement now lists all.
- A proof had done other work. It showed a rival, so two kiosks could now confirm both halves of a double spend to one stall. It listed a payer's whole burst at once, so some payments were never listed. And it went with the money to a gateway, so spending there waited for days. Each is fixed, with a test.
- After a restart, a logged verdict on the owner's own send made her claim it. No check of the simulation asked whom a claimed send pays, and now one does.
- One loss stays. Only the whole past shows that confirmed money has lost at the ledger, and to a gateway it looks like any honest village's. Distrusting it would make every traveller's customers Risky. It has an expected failure.
- We expected packing to save two thirds. It does among a few accounts, but a stall's sources are hundreds of strangers, each with a 128-byte key and a Merkle path, and her join shrank by a sixth.
- A provisional send of the agency does not yet count as a confirmation by itself.

## A lying certified node
In the simulation's seeds from 2^60 on, one certified node calls every provisional payment applied, and lists old ones as unclaimed. 287 such seeds passed, with 2,064 false confirmations.
The three planted bugs `confirmed-*` were caught within the first 1,000 seeds.
