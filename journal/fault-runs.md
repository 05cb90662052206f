# Past runs of the fault tests

[The promises](../docs/promises.md) say what each run checks.

# Under the second rule
`bench/promises.py` at `70a2006`, on a machine of 32 cores with a load of 65 to 130. All nodes were full nodes.

| Command | Payments saved | Crashes | Disks lost | Took | Result |
|---|---|---|---|---|---|
| `kestrel sim ledger-backup --seed 4243511720` | 2564 | 2 | 4 | 127 s | held |
| `kestrel sim walker --seed 4031662966` | 747 | 0 | 0 | 177 s | held |
| `kestrel sim failover --seed 3063840277` | 30326 | 0 | 0 | 207 s | held |
| `kestrel sim far --seed 1735171226` | 4781 | 29 | 5 | 125 s | held |
| `kestrel sim drain --seed 1503170219` | 3626 | 20 | 1 | 258 s | held |
| `kestrel sim far-bulk --seed 2680444032` | 5261 | 34 | 5 | 262 s | held |
| `kestrel sim failover-bulk --seed 562411346` | 5722 | 29 | 5 | 264 s | held |
| `kestrel sim far-archive --seed 2722782187` | 4426 | 28 | 5 | 124 s | held |
| `kestrel sim flood --seed 4170267560` | 631 | 0 | 0 | 102 s | held |
| `cargo run -qp kestrel-deterministic-sim -- sweep --from 1236356351 --seeds 800 --threads 4` |  |  |  | 317 s | held |
| `kestrel sim returning-valley --seed 4135054986` | 3228 | 2 | 2 | 64 s | held |
| `kestrel sim chaos-far --seed 2533634243` | 2472 | 21 | 3 | 93 s | held |
| `kestrel sim merge --seed 3382295141` | 1295 | 7 | 0 | 88 s | held |
| `kestrel sim ledger-disks --seed 3600090895` | 553 | 5 | 4 | 38 s | held |
| `kestrel sim grants --seed 1798731301` | 407 | 4 | 2 | 57 s | held |
| `kestrel sim chaos --seed 2551915601` | 405 | 10 | 1 | 50 s | held |
| `kestrel sim merge-wipe --seed 2788491358` | 1551 | 4 | 1 | 111 s | held |
| `kestrel sim forgetful --seed 3953999602` | 575 | 5 | 5 | 36 s | held |
| `kestrel sim gateway-storm --seed 3089720838` | 163 | 68 | 10 | 35 s | held |
| `kestrel sim steady --seed 3180963171` | 753 | 0 | 0 | 77 s | held |
| `kestrel sim hasty --seed 242250053` | 309 | 1 | 1 | 32 s | held |
| `kestrel sim higher-hash --seed 1792360548` | 244 | 0 | 0 | 21 s | held |
| `kestrel sim hasty-old --seed 866082316` | 282 | 1 | 1 | 27 s | held |
| `kestrel sim alone --seed 1557611021` | 222 | 1 | 0 | 21 s | held |
| `kestrel sim lost-witness --seed 881955033` | 208 | 2 | 1 | 26 s | held |
| `kestrel sim lost-sender --seed 3732797613` | 220 | 2 | 1 | 28 s | held |
| `kestrel sim hasty-lossy --seed 582753406` | 41 | 1 | 1 | 57 s | held |
| `kestrel sim story --seed 4237899202` | 0 | 0 | 0 | 35 s | held |

These failed on the way.

| Run | What broke | What was done |
|---|---|---|
| `far-bulk`, seed 2141725984, at `d36d2c6` and again at `987a8b1` | A new phone on a slow link had not caught up after 300 s. Requests for blocks by id were each answered with the same long run, which starved the merge. | The system was fixed (`742a2e6`), and the seed held. |
| The sweep from 812624370, at `9608307` | Five seeds panicked while an archive was replayed. | The system was fixed, and they held. |
| `failover`, seed 3450730218 | Settlement resumed 30.1 s after a freeze, and the limit is 30 s. | After a change to the system the freeze took 25.1 s, but one kill took 31.0 s, at a load of 130. The lease has [since been shortened](b21-failover.md). Three runs on fresh seeds held. |
| `far-bulk`, seed 3307347099 | A strike found no moment, because no node was struck while any other recovered from a lost disk. | The driver now spares only that node's neighbours. |
| `ledger-backup`, seed 2928290752 | The ledger signed a checkpoint while all uplinks were cut, and the fault destroyed its only copies. No other node had seen it. | The scenario was wrong. It now lets one gateway hear everything first, and the checker is unchanged. The seed held, and the scenario's second fault still makes `aa378f8` sign a number twice. |

`power-cuts-bulk` has run once, on two loopback hosts that were killed six times with SIGKILL, and held. That was before it
drew its targets afresh at each start. True power cuts are [below](#true-power-cuts).

## With light wallets
The first runs of light wallets on real processes, by someone who had not written them. They used debug builds with optimisation,
on a machine of 32 cores with a load of 55 to 130, while the fixes below were being made. These failed.

| Run | What broke | What was done |
|---|---|---|
| `light`, seed 741181282; `light-chaos`, seed 1897375536 | A wallet's dump called a receive final with nothing moved. Its send was partly recovered, and not held. | The system was fixed, and both seeds held. A property test of that then found the same for a second receive, which was fixed too. |
| `light-disks`, seed 510643700 | A wiped wallet claimed a send a second time, and so branded its owner a cheat. | The deterministic simulation had found it too. With that fix (`e0c30c3`) and the next, the seed held. |
| `forgetful --full-nodes 2`, seed 196754258 | After a lost disk, payments that had long settled were `waiting` for ever. | The wallet now says that it does not know them, and the seed held. The check now tells the history's answers from the others when it asks whether a wallet has told of a payment. |
| `light-disks`, seed 2474619238 | Neighbours gave a wiped wallet old payments back, which it could never judge, so the mesh did not settle. | It is now sent the payer's blocks since, up to about 400, and the seed held. Past that limit it is open. |
| `returning-valley --full-nodes 3 --seconds 30`, seed 548758129 | The same, where a cheat's proof brings the old payment. It shows as `waiting` or `lost`, and provisional, though it was applied. The balance is right. | **This is open.** It failed four times. It held once at `9219a96`, with no fix aimed at it. |

`bench/promises.py` then ran on `9219a96` without the fixes of `54c7428`. With them, `light`, `light-chaos`, `light-disks` and the
story held again on fresh seeds. In two earlier runs of `light-village`, all 216 and 232 early payments were final by the deadline.

| Command | Payments saved | Crashes | Disks lost | Took | Result |
|---|---|---|---|---|---|
| `kestrel sim light --seed 3370281327` | 220 | 6 | 0 | 35 s | held |
| `kestrel sim light-chaos --seed 3817174886` | 350 | 11 | 1 | 49 s | held |
| `kestrel sim story --seed 811876091` | 0 | 0 | 0 | 38 s | held |
| `kestrel sim light-disks --seed 3772577661` | 669 | 8 | 6 | 82 s | held |
| `kestrel sim chaos --seed 3061626823` | 338 | 10 | 1 | 50 s | held |
| `kestrel sim forgetful --seed 2750380281` | 595 | 5 | 5 | 35 s | held |
| `kestrel sim light-village --seed 1099815851` | 740 | 0 | 0 | 182 s | held |

## An independent check on separate machines
By someone who wrote none of the system, with release builds on quiet virtual machines whose speeds differ by up to two times.
**With full nodes alone, every promise held on the last code. With light wallets, some did not.**

### The deterministic simulation
At `60560b4`, before it had light wallets, 4,000 seeds from 2243168591 held. At `8c2b0c7`, **55 of 93,000 fresh seeds failed**:
20,000 from 1349641691, 27,000 from 3378179740, 22,500 from 2096370994 and 23,500 from 1700063696. Each of the 55 has a light
wallet. **All are open**, and none has been traced to its cause, so some may be faults of the check.

| Seeds | What broke | For example |
|---|---|---|
| 18 | A light wallet's verdict went from `applied` to `waiting` with no cheat (promise 6). | 1349642560, 3378180168 |
| 2 | The same, from `unfunded` to `applied`. | 3378205373, 2096390749 |
| 4 | A light wallet gave a receipt for a block that its disk did not hold (promise 1). | 3378193682, 1700070834 |
| 2 | A retry was called saved, and no other device had it. Both payments were already shown as final. | 1349653278, 2096384801 |
| 2 | A light wallet's balance was above what the signed amounts give (promise 7). | 2096375062, 2096393083 |
| 15 | A full node still might not sign, 300 s after the faults. In the first example, a light neighbour never answered its recall. | 3378184662, 3378181119 |
| 2 | The same for a light wallet. | 1349653945, 3378195717 |
| 4 | A light wallet's `open` never reached the ledger. | 1349642745, 3378192434 |
| 5 | A payment never became final, on a light wallet or at the ledger. | 2096386366, 2096380682, 1349642078, 3378189145 |
| 1 | The ledger showed a checkpoint that its database lacked, just after the database's only copy was rolled back. | 1700072672 |

[All 55 are listed](failing-seeds.txt). In both examples of a receipt, the block was a cheat's dead one, which a gateway had already
said it held. The witness probably lets go of it in the flush that signs the receipt. That was read from the traces, and not confirmed.

### True power cuts
`power-cuts` had six cuts, three of them of everything: 92 crashes. `power-cuts-bulk` had nine cuts of both its hosts: 108 crashes.

| Commit | Run | Payments saved | Settled after | Result |
|---|---|---|---|---|
| `60560b4` | `power-cuts`, seed 2203535412 | 34,434 of 34,562 | | **Did not settle by itself.** The copied ledger waited for a gateway of the set-up (fixed in `c5e3e10`). Overruled by hand, it held. |
| `60560b4` | `power-cuts-bulk`, seed 2474225059 | 14,385 of 17,171 | 233 s | held, but see the budget below |
| `86d930a` with the two fixes below | The same | 15,812 of 17,103 | 9 s | held |
| The same | `power-cuts`, seed 2855528822 | 34,388 of 34,394 | 32 s | held |
| The same, with no fsync | The same for 45 s, with one cut | | | Broken 16,205 times, as it should be. |
| `8c2b0c7` | `power-cuts-bulk`, seed 303422163 | 11,829 of 17,441 | 27 s | held |
| `9219a96` | `power-cuts --full-nodes 4`, seed 2918479455, hosts of 2 cores | **11,778 of 34,508** | never | **Broken:** not settled in 600 s. No other check failed, but those of the end could not run. |
| `8c2b0c7` | The same, seed 2511536304, hosts of 8 cores | **17,727 of 34,283** | 370 s | held, with half of the payments missed |

**Light wallets do not bear this load, and that is open.** Here a phone pays about ten times a second. In the first of those runs,
light wallets still filled their processors seven minutes after the load, and half gave no status in 8 s. Samples of the busiest
were in `PartialLattice::reach` and `leads_to`, under `flush`. No run without power cuts was made to compare.

**The budget.** A forked key was charged for a new branch with each block that it added beside a longer one. So a cheat's phone
ran out, and its last 117 losers waited for minutes. A wallet that forked by accident could have too. Fixed in `31eecea`.

### The fail-over seed
`failover --seed 3450730218` ran 13 times. None of these passed 30 s, so the two earlier failures were not reproduced.
A busy machine had 30 spinning processes on 8 cores.

| Commit | Machine | Runs | Longest outage | Missed payments, of 30,036 | Result |
|---|---|---|---|---|---|
| `60560b4` | quiet | 1 | 25.2 s | 0 | held |
| `60560b4` | busy | 6 | 28.1 s | 0, 0, 326, 2,635, 3,674, 6,555 | 5 held, **1 broken** |
| `86d930a` with the two fixes | busy | 5 | 26.5 s | 0 in each | held |
| `8c2b0c7` | quiet | 1 | 25.4 s | 0 | held |

The misses were gateways that answered nothing for up to 110 s. The HTTP server copied its router and the whole OpenAPI document for
each new connection, on the links' thread, and clients that timed out made ever more connections. In the broken run, such a gateway
signed three old requests after the mesh was taken for settled. Fixed in `505ee06`.

### Every scenario of one machine
`bench/promises.py` held in 27 of 27 at `60560b4`, and in 31 of 31 at `9219a96`. This is `8c2b0c7`. There, the open
`returning-valley --full-nodes 3 --seconds 30 --seed 548758129` held once more, with no fix aimed at it.

| Command | Payments saved | Crashes | Disks lost | Took | Result |
|---|---|---|---|---|---|
| `kestrel sim far-bulk --seed 2788552835` | 5218 | 26 | 5 | 133 s | held |
| `kestrel sim walker --seed 747083526` | 744 | 0 | 0 | 172 s | held |
| `kestrel sim returning-valley --seed 761771416` | 3280 | 2 | 2 | 62 s | held |
| `kestrel sim light-chaos --seed 374468818` | 369 | 12 | 1 | 51 s | held |
| `kestrel sim hasty-lossy --seed 955506504` | 44 | 1 | 1 | 58 s | held |
| `kestrel sim story --seed 1288969896` | 0 | 0 | 0 | 34 s | held |
| `kestrel sim far --seed 590289463` | 4785 | 30 | 5 | 104 s | held |
| `kestrel sim merge --seed 1478802960` | 1153 | 7 | 0 | 70 s | held |
| `kestrel sim light-village --seed 385131543` | 799 | 0 | 0 | 182 s | held |
| `kestrel sim hasty-old --seed 4222401489` | 286 | 1 | 1 | 25 s | held |
| `kestrel sim chaos --seed 3077458035` | 361 | 11 | 1 | 53 s | held |
| `kestrel sim far-archive --seed 3474117501` | 5019 | 26 | 5 | 101 s | held |
| `kestrel sim failover --seed 3291554404` | 29874 | 0 | 0 | 158 s | held |
| `kestrel sim merge-wipe --seed 2375847617` | 1218 | 4 | 1 | 65 s | held |
| `kestrel sim higher-hash --seed 2540023032` | 221 | 0 | 0 | 20 s | held |
| `kestrel sim light --seed 1224235002` | 214 | 6 | 0 | 35 s | held |
| `kestrel sim flood --seed 519792361` | 573 | 0 | 0 | 94 s | held |
| `kestrel sim drain --seed 280051179` | 3256 | 24 | 1 | 141 s | held |
| `kestrel sim grants --seed 3416106609` | 423 | 4 | 2 | 50 s | held |
| `kestrel sim alone --seed 3437443469` | 225 | 1 | 0 | 21 s | held |
| `kestrel sim forgetful --seed 3790070358` | 626 | 5 | 5 | 35 s | held |
| `kestrel sim light-disks --seed 2713979572` | 685 | 8 | 6 | 81 s | held |
| `kestrel sim ledger-backup --seed 3700825232` | 2588 | 2 | 4 | 123 s | held |
| `kestrel sim steady --seed 2106610340` | 662 | 0 | 0 | 61 s | held |
| `kestrel sim gateway-storm --seed 1884191965` | 174 | 70 | 10 | 41 s | held |
| `kestrel sim lost-sender --seed 3631570732` | 213 | 2 | 1 | 26 s | held |
| `kestrel sim chaos-far --seed 1656547647` | 2322 | 19 | 3 | 86 s | held |
| `kestrel sim ledger-disks --seed 1507069307` | 563 | 5 | 4 | 36 s | held |
| `kestrel sim hasty --seed 2488025466` | 279 | 1 | 1 | 31 s | held |
| `kestrel sim failover-bulk --seed 1895584127` | 5201 | 28 | 5 | 162 s | held |
| `kestrel sim lost-witness --seed 3738164714` | 249 | 2 | 1 | 26 s | held |

### A second reading of the tests that changed
`66df98f` restored these: all crashed disks are judged, a witness is also asked during a link's first session, runs with no proof
have a flood, `Bloat` fills a message, and a gateway that takes no continuation holds up no other. These stay weaker than at `aa378f8`:

- A ledger's crashed disk is excused from a disk loss until it anchors a newer payment, even if only the mirror was lost.
- Aimed faults do not kill a node that is paused or cut off.
- A link that has lost a message need not make progress until it is replaced. Real links end instead of losing one.
- `has_rotted` excuses a node's archived blocks from proof for the rest of a seed, even after a wipe.

A witness gives its receipt without the payer's sources while a large bundle is coming, or after 3 s of a session. No test bounds that.

# Under the first rule
These runs had pruning, and a second fault driver, `bench/storm.py`. Both are gone: [one-fault-driver](one-fault-driver.md) says
where each case went. Commit `aa378f8` has all that the commands below name.

These runs were made while phones still pruned, so some name cases and seeds that [have since gone](pruning-removed.md).

## On one machine
`bench/promises.py target/release/kestrel` runs all of these on fresh seeds, in about eight minutes on 32 cores. It needs
Patroni and etcd, or the right to install them.

This run was at `eeb7bbe`, the last fix, on a busy machine. The last `hoard` rows are seeds that had failed before.

| Command | Payments saved | Took | Result |
|---|---|---|---|
| `bench/storm.py kestrel bulk --seed 1262063109` | 5525 | 211 s | held |
| `bench/storm.py kestrel drain --seed 3137513449` | 3315 | 166 s | held |
| `bench/storm.py kestrel failover --seed 3893631689` | 6670 | 210 s | held |
| `bench/storm.py kestrel far --seed 2203898603` | 4371 | 104 s | held |
| `bench/storm.py kestrel grants --seed 2717745955` |  | 47 s | held |
| `bench/storm.py kestrel hoard --seed 1792916100` | 9939 | 196 s | held |
| `bench/storm.py kestrel merge --seed 2964173064` | 532 | 91 s | held |
| `bench/storm.py kestrel mixed --seed 2906400388` | 2995 | 69 s | held |
| `bench/storm.py kestrel prune --seed 2218109443` | 2808 | 69 s | held |
| `bench/storm.py kestrel strays --seed 1062276167` | 3579 | 74 s | held |
| `bench/storm.py kestrel whole --seed 1551584622` | 3468 | 70 s | held |
| `bench/storm.py kestrel wipe --seed 3256562505` | 860 | 87 s | held |
| `cargo run -qp kestrel-seeded -- sweep --from 1001843750 --seeds 400 --threads 4` |  | 61 s | held |
| `cargo run -qp kestrel-seeded -- sweep --from 84684699 --seeds 400 --threads 4` |  | 50 s | held |
| `deploy/postgres/failover.py kestrel` | 23399 | 148 s | held |
| `kestrel sim alone --seed 2317373677` | 221 | 20 s | held |
| `kestrel sim chaos --seed 1215164396` | 391 | 48 s | held |
| `kestrel sim chaos-pruning --seed 2472472177` | 2349 | 100 s | held |
| `kestrel sim flood --seed 3153777846` | 601 | 94 s | held |
| `kestrel sim forgetful --seed 3998345701` | 589 | 35 s | held |
| `kestrel sim gateway-storm --seed 636544643` | 145 | 33 s | held |
| `kestrel sim hasty --seed 2305504943` | 260 | 30 s | held |
| `kestrel sim hasty-lossy --seed 4237909771` | 33 | 39 s | held |
| `kestrel sim hasty-old --seed 3732912531` | 256 | 24 s | held |
| `kestrel sim higher-hash --seed 517515618` | 224 | 20 s | held |
| `kestrel sim ledger-disks --seed 3352858944` | 599 | 35 s | held |
| `kestrel sim lost-sender --seed 2367485515` | 211 | 26 s | held |
| `kestrel sim lost-witness --seed 3603882578` | 202 | 25 s | held |
| `kestrel sim steady --seed 4188717351` | 674 | 65 s | held |
| `kestrel sim story --seed 2575992748` |  | 33 s | held |
| `kestrel sim walker --seed 3185231651` | 791 | 173 s | held |
| `bench/storm.py kestrel hoard --seed 28110391` | 11227 | 185 s | held |
| `bench/storm.py kestrel hoard --seed 583828243` | 15810 | 287 s | held |

Another 3,000 pruning seeds held. One fix earlier, at `dd6cbfd`, all 31 held too, as did storm seeds 28110391, 583828243,
4245499469, 2784619496, 4056142094 and 345721936. A storm's seed fixes the trace and the faults, but not the timing.

A client gives up after 10 s, and a wallet that has just started listens for 6 or 12 s before it signs. So faults
cost some payments their time. None that was told "saved" was lost.

These broke earlier. Each time the system was fixed, and the case was left as it was.

| Case | What broke | More |
|---|---|---|
| `hasty-lossy` | An honest wallet forked, in 2 runs of 10. | [independent-check](independent-check.md) |
| `failover.py` | A released checkpoint was lost, in one run of three. | [ledger](ledger.md) |
| `strays`, `mixed`, `prune` (seed 538956043) | A returning valley dropped 245 losers. A phone that kept everything was stuck behind pruned ones. | [doubts](doubts.md) |
| `far` (292822714, 262826005) | An owner's losing payments were called *pruned*, and were in no dump, until the ledger had ruled. | [independent-check](independent-check.md#a-third-check-far-from-the-gateway) |
| `hoard` (28110391, 134319249) | Under load, stale phones did not catch up in 300 s. One forgot a fork until the ruling. | the same |
| `strays` (2784619496) | After a snapshot, payments to the owner were in her history, but *pruned* in the API and in no dump. | [the last check](independent-check.md#the-last-check) |
| Pruning seed 1070000601, one of 3,000 | A phone waited for ever for a key that it already had, and stopped merging. | the same |

In these the storm itself was wrong. Its judge and its limit of 300 s were left as they were.

| Case | What was wrong |
|---|---|
| `hoard` (583828243, 4245499469) | It took the mesh for settled while losers were still on their way. In the second, a cheat's budget held two back. |
| `failover` (4056142094) | It killed one node from two threads at once. |
| `merge` (345721936), `failover` (4056142094) | A paused node died of SIGHUP when the shell that had launched the storms ended. Nothing was changed. |

## On many machines
A machine that runs no node was every client, and kept the record ([how](../docs/scenarios.md#on-many-machines),
[the journal](many-machines.md)). The machines were virtual, and their speeds differ by up to two times.

`power-cuts` has 27 processes and 27 accounts on five machines, at 230 payments a second. Six true power cuts hit some
phones, a gateway, the ledger, all phones, and twice everything: 90 crashes. The disks that they left are judged too,
before any peer can mend them: each must hold what had been confirmed. A miss is a payment not saved in 10 s.

| Commit | Seed | Payments saved | Misses | Settled after | Result |
|---|---|---|---|---|---|
| `ad41487` | 1101 | 33,939 of 34,122 | 424 | 177 s | **Broken:** one saved block was in its sender's diary, but not in its dump. None was lost. Fixed. |
| `3323f08`, with no fsync | 1101 | 32,770 of 34,122 | 1,703 | never | Broken 81,633 times, as it should be. |
| `e2ff939` | 1101 | 34,119 of 34,122 | 103 | 47 s | held |
| `021f201` | 58213 | 34,595 of 34,595 | 18 | 41 s | held |
| `b52f0fd`, the fourth cut hitting everything too | 60417 | 34,316 of 34,334 | 59 | 28 s | held |
| `052bda1` | 4398 | 34,568 of 34,579 | 444 | 23 s | held |
| `707df53`, as `power-cuts-pruning` | 14703 | 34,176 of 34,466 | 1,274 | 26 s | held |
| The same, at "Wait a little for a neighbour that lags before pruning past it" | 31500 | 34,187 of 34,481 | 1,000 | 22 s | held |
| The same, at `98076c4` | 6200 | 34,502 of 34,542 | 341 | 24 s | held |
| The same, at `dd6cbfd` but without `ff3e1fb` | 28577 | 33,733 of 34,394 | 1,667 | 22 s | held |
| The same, at `dd6cbfd` | 25022 | 34,228 of 34,388 | 779 | 21 s | held |
| The same, with the last fix (`eeb7bbe`) | 15744 | 34,710 of 34,724 | 546 | 19 s | held |

The last seven rows had hosts of two cores and three cuts of everything. In the first two of them the driver ran up to 0.7 s
late. Phones that prune missed more payments; why was not looked into.

`bench/storm.py KESTREL power --seed N --record DIR --disks DIR` aims power cuts. It runs `bulk`'s twelve nodes on one
machine, and freezes a node at its delicate moment, so that the next cut finds it there. Cut the power of the disks about
every 25 s, and run the same command again; the record's folder must outlive the cuts whole. After ten it settles and judges.

| Commit | Seed | Payments saved | Nodes caught admitting, in doubt, sweeping, fetching | Result |
|---|---|---|---|---|
| `052bda1` | 4398 | 5,023 | 6, 9, 6, 3 | held |
| The same, with no fsync, three cuts | 5 | 5,797 | | Broken 13,969 times, as it should be. |
| "Wait a little for a neighbour that lags before pruning past it" | 31500 | 4,513 | 7, 9, 11, 7 | held |
| `98076c4` | 6200 | 3,628 | 4, 8, 10, 5 | held |
| `dd6cbfd` | 25022 | 8,009 | 7, 8, 5, 4 | held |

`whole-valley` ran twice, each time with **10,065 live processes** and 10,063 accounts. It went through a partition, a heal,
two double spends, and the loss of a machine at the peak of 230 a second. Every promise held both times, and
`bench/rule.py` accepts both ledgers. No phone pruned. The second run had half the machines, and ran them out of processor
time after the heal. **It missed the aim of 1 s for the p99 to saved.**

| Figure | `8efae4c`, seed 1103 | `20b6ae9`, seed 41207 |
|---|---|---|
| Machines of 8 cores for phones and gateways; nodes on each | 80; 126 | 40; 252 |
| Payments saved | 28,624 of 28,761 | 28,670 of 28,913 |
| Misses (with a neighbour in range) | 137 (6) | 243 (30), all on the lost machine |
| Pay to saved: median, p99 | 0.084 s, 0.178 s | 0.10 s, 4.3 s |
| p99 to saved in the worst minute, in range | 0.156 s | **4.0 s** |
| The same with the destroyed phones, whose misses count until the end | 405 s | 170 s |
| Pay to final on the payer's phone: median, p99 | 10 s, 112 s | 11 s, 168 s |
| The slowest empty phone caught up after | about 380 s | 153 s |
| Settled after, of the 420 s allowed | 359 s | 121 s |
| Copies of a block; bytes of messages a payment, to a phone | 1.23; 74 | 1.15; 36 |

The whole of `peak` ran five times on one 32-core machine, with **1,065 live processes** and 1,063 accounts.
At `f83d47b`, two shorter runs of three had lost processes, most likely for lack of threads. The fourth seed is one of those.
The first four rows are at `052bda1`. The last is after the last fix, and **misses the aim of 1 s**.
[The journal](thousand-phones.md) has the figures.

| Seed | Payments saved | p99 to saved in the worst minute, in range | Settled after | Result |
|---|---|---|---|---|
| 1024016443 | 31,793 of 31,815 | 0.80 s | 12 s | held |
| 2805692180 | 31,719 of 31,741 | 0.88 s | 12 s | held |
| 3330740457 | 31,511 of 31,521 | 0.61 s | 11 s | held |
| 2054997844 | 31,820 of 31,836 | 0.65 s | 15 s | held |
| 1193314450 | 31,824 of 31,835 | **1.14 s** | 13 s | held |
