# Why sales stopped again after the nodes had agreed

## The problem
In [one run with 1,000 phones](merge-on-the-roads.md#with-the-checks-meter-and-roll-ups), 255 of the 457 sales that followed agreement had no answer.
We guessed that every wallet asks about all its blocks when the backlog ends. The same entry lists other missed figures, and this one has a second attempt at two of them.

The questions for borrowed machines were what fills the roads once the far node has caught up, and where its time goes after the last byte. On the shared machine both would measure the scheduler.
Unless it says otherwise, each figure is one run of `bench/merge_phones.py` on a virtual machine of 8 cores. Variants had release builds without link-time optimisation.

## What a trace showed
A temporary build logged every message of 730 wallets behind one pair of roads, at 0.15 of the economy. **The guess was wrong: the wallets hardly asked. The far node pushed.**
Whenever the ledger anchors part of a wallet's chain, her leaf changes, and the node sends the new one on her open watch. That began at agreement, before the backlog had ended.
A leaf takes 1.2 KB. For 100 s they were about three quarters of what a relay beside a road heard, and a stall saw a new payment only after 87 s at the median.

Nothing held those reports back. A relay's window counts only first answers, and the node's budget for a neighbour is 64 KB/s, which is three times a road.

## Options
`halves` at a fifth, seed 7311, 730 wallets behind one pair of roads, with the sales of 3,000. The nodes agree after 100 s, and the far node has all final after 180 to 200 s. Every answer was right in each run.

| Each row adds to the one before | A stall sees a sale: worst half minute's median | The same for all sales: 90%, 99% | A phone shows its old payments as final: 50%, last |
|---|---|---|---|
| 07bc53bf | 81 s | 72, 99 s | 200, 295 s |
| No newer leaf in a backlog. Six wallets for each neighbour are then told at a time that it is over. | 12 s | 17, 53 s | 295 s, and **220 phones not by 500 s** |
| A wallet that is told always asks again, and the window is eight. | 11 s | 18, 62 s | 232, 421 s |
| Newer leaves at 4 KB/s during the backlog. **Chosen.** | 11 s | 16, 50 s | 222, 434 s |

A wallet's next query frees its place in the window, so the pace follows the road, whatever that carries. The price is that the last phone shows finality over two minutes later.

- **The second row's mistake.** Most wallets had nothing left to ask once they had the leaf, so each place was freed only by its timeout of 20 s. The first directed test missed that, since its wallets had witnessed blocks to ask about.
- **Why the last row.** At full size the ledger anchors six slices over ten minutes. With 1,000 wallets and a third of those sales, 07bc53bf did not stall at all, and its median phone was final after 623 s.
  The second row's was after 1,189 s. So a node should use the road meanwhile.
- **A fault that the second row had.** In that run one sale of 537 was never seen. We infer that it was anchored before the node had reported it, so that only the stall's leaf showed it. Such a leaf now goes at once.
  That, and a burst of 4 KB in place of 12, came after the last row was measured.

| Not built | Why |
|---|---|
| Each wallet waits a random time | It knows neither the size of the crowd nor the road's rate. |
| A lane of their own for the reports of a sale | A wallet has one watch, whose reports must keep their order. |

The three tests are in `light::bridge_sales`, and each fails with its cure switched off.

## A cheated phone's rejection
A phone that holds only a confirmation must ask the far node whether the named winner has killed its payment. That question was its next watch, so it waited for the answer to the last one, and then queued on the road itself.
It now goes as a small check on the urgent lane, within the budget of payee queries. The answer can overtake an older report, so a node's provisional word no longer replaces its final rejection. The check has a directed test, and that rule has none.

| Full size, 1,000 wallets on one trunk, seed 5120, 87 cheated phones: 50%, 90%, last | The cheat is flagged | The rejection shows |
|---|---|---|
| 07bc53bf | 32, 44, 50 s | 32, 65, 79 s |
| With the urgent check | 22, 31, 44 s | 22, 42, 62 s |

The flags also came 6 to 13 s sooner, which this change cannot cause. So its own gain is **about 10 s**: the gap between the columns fell from 21 to 11 s at 90%, and from 29 to 18 s for the last.
Both machines were short of processors in the first minute.

## The time after the last byte
A profile of 07bc53bf at full size with no phones, which agreed in 459 s:

| After the last byte | Seconds | Most samples |
|---|---|---|
| Decoding | 6 | The coder, and page faults |
| Hashing 3.8 million blocks | 4 | One thread's walk |
| Inserting them | 8 | Cache misses in the bundle's graph |
| Counting 63 roll-ups | 16 | Cache misses on the log's records, and two B-trees of 50,000 accounts |

Anchoring now reads its blocks in batches of 128, and looks accounts up in hash tables. With a bridge of 1 MB/s, run in turn, the far node had counted everything after 64.1 and 64.2 s, against 69.4 and 66.6 s. So that gains **about 4 s**.
[Counting all roll-ups as one](roll-ups.md#a-second-attempt-consecutive-roll-ups-counted-as-one) was the other design.

## A wrong guess about a seed
The watch's new byte dealt the simulation's seeds afresh. In seed 9530686371765 the ledger then stayed busy for good, waiting for the endorsement of a forwarded bundle.
We had the gateway withdraw its endorsement of a bundle that it would never admit. The seed still failed, and that change was taken back. The cause was that the gateway had packed the same bundle itself (05a17cbe).
Seed 12323 became one more slow line with a lying relay, in which no wallet awaits a backlog. Later commits dealt it afresh, and it is a passing test again. [A control](last-sweep.md#has-a-lying-relay-become-worse) found such lines no slower than before.

## At full size, on 4dc918ef
The question for a larger machine was whether all this holds with 3,000 wallets. A release build ran `halves` with the fresh seed 302493 on a virtual machine of 32 cores: 29 for the run with phones, and 3 for the one without, side by side.
Each ran once. The folders were forged by 07bc53bf, which has the same formats. 122 wallets were not restored in time, and only relayed. Trade ended at 1,200 s, and the run 90 s later.
Limits are *calculated*, and all else is measured.

| Phase, in seconds from the bridge coming up | Limit | How that is counted | No phones | 3,000 phones: 50%, 90%, last |
|---|---|---|---|---|
| The far node knows of every fork | 8 | Reconciliation | 13 | 15 |
| It has proved every flip | 25 | The fork points go to the ledger, and the names come back. | 24 | 22 |
| A cheated phone flags the cheat | 15 | 0.17 s for each of 40 links | | 23, 29, 33 |
| It shows the rejection (96 phones) | 32 | The same after the names | | 33, 74, **77** |
| The gateway holds the valley's blocks | 344 | 6,336 KB at 18.4 KB/s | 395 | 453 |
| **The two nodes agree** | **405** | Reconciliation, and 7,310 KB at that rate | **469** | **509, or 1.08 times** |
| The valley is final at the far node | 725 | 6,336 KB up the uplink, and the last slice's heads down | **768** | **862** |
| A phone shows all its old payments as final | | | | 1,104, and **1,368 phones not by 1,290** |
| The healthy gateway is behind, at most | 5 | The feed's pace | 5 | 7 |

| Single requests, with 3,000 phones | Count | Typical | Slowest 1% |
|---|---|---|---|
| A sale in the healthy valley is final | 610 | 3.7 | 13.5 |
| A stall in the merging valley sees a sale, until agreement | 855 | 7.2 | 84 |
| It has its answer: 844 accepted, 11 Risky | | 68 | 153 |
| It sees a sale, afterwards | 1,180 | 5.5 | 34 |
| It has its answer: **all 1,180 accepted** | | 14 | 81 |

| Percent of the time up to agreement | Computing | On disk | Sending | Only receiving | Links idle |
|---|---|---|---|---|---|
| Gateway | 18 | 0 | 81 | 1 | 0 |
| Far node | 29 | 0 | 67 | 3 | 0 |
| Ledger | 16 | 0 | 6 | 76 | 2 |
| An average wallet | 0.3 | not measured | 4.0 | | waits for the far node |

The bridge was 91% full towards the far node, the uplink 97% full, and the machine 60% idle. The far node's heap was 464 MB with no phones, and 483 MB with them.
**All 74,736 answers of the wallets agreed with the nodes' dumps,** and no stall accepted a cheat's sale that the far node knew to be spent.
The far node's dump of the run with no phones, 8,753,643 blocks, passed `bench/rule.py`. The dumps of the run with phones were not checked against the rule.

### Why the last were last
- **Finality on the phones waits for the window, which is too small at this size.** Nearly half were still waiting seven minutes after the far node had everything, though sales then took only 10 s, so the roads had room.
  Eight wallets for each neighbour, at a round trip of several seconds, is a few a second. We tuned it on 730 wallets. A wallet stops waiting 30 minutes after it first heard of the backlog, and no run lasted so long.
  A window that grows while round trips stay short was not tried.
- The five last rejections all came at 77 s, 32 to 39 links away and 44 s after the last flag. So the urgent check did not serve them. That is not traced.
- Six sales of the third and fourth minutes had their answers only after 500 to 780 s. We infer that they needed provisional money of the valley's backlog. One of the first minute was seen only after 385 s, which is not traced.
- Every healthy sale of over 11 s was in the first minute. Those wallets share their cores with the other 3,000, which are then checking the ledger's names.
  On 07bc53bf the 99th percentile was 12 s with 30 wallets, and 26 s with 1,000 on 8 cores. So the earlier 22 s may have been the rig's, and no change was made for it.
- The valley's finality waits for the uplink. With phones, sales and their chains take 1.3 MB of it in the whole run.

### What stands in the way
- **Time to agree is 1.16 times its floor, and the aim is 1.1.** The bridge also carries 0.4 MB of standings, names and reconciliation, and about 30 s of computing follow the last byte.
  On a machine with 8 cores for the three nodes, 07bc53bf took 459 s. The 4 s gained since do not show in one run on 3 cores.
- **The valley is final at 1.06 times its floor.** The aim of 750 s leaves 25 s for all else on the uplink. Nothing new was tried for it.
- **Bare nodes.** [The right answers added 1.53 MB](cost-of-the-right-answers.md#where-the-bytes-are), so the floor is 379 s, and 391 s is 1.03 times that. The link idles for 8 s, and no longer for 28. That case was not run again.

## Beside 3daae852
Its `forge` cannot fill a ledger's database from one side. So a program of ten lines, built from that commit, called its `record_checkpoints`, and `--forge-with` named a script that ran both.
These runs had the trace of seed 481907 at full size, and a machine of 8 cores each.

| One run each | 3daae852, no phones | 07bc53bf, no phones | 3daae852, 1,000 phones | 07bc53bf, 1,000 phones |
|---|---|---|---|---|
| Every flip is proved | 507 s | 21 s | Not by 900 s | 32 s |
| The last rejection on a phone | | | 814 s | 79 s |
| Time to agree | 530 s | 459 s | Not by 900 s | 527 s |
| The healthy gateway is behind, at most | 89 s | 4 s | 248 s | 6 s |
| Sales with no answer | | | 279 of 510 | None of 509 |
| The far node's heap | **510 MB** | **469 MB** | It never admitted the bundle. | 473 MB |

The old wallets kept their machine's load near 300, so that column measures the processors too. Its answers were not checked.

### Other economies
`merge.py --agree-only` at a tenth, seed 15134, one run of each version side by side on four cores each. Every dump passed the rule.

| 3daae852, then 4dc918ef | forks | five | noise | seldom | hamlets | market |
|---|---|---|---|---|---|---|
| Seconds | 19.2, 21.9 | 16.7, 18.8 | 18.0, 19.7 | 9.2, 10.9 | 15.9, 20.7 | 10.7, 11.4 |
| KB | 307, 353 | 255, 298 | 271, 310 | 76, 131 | 211, 308 | 150, 164 |
| The added bytes take, in seconds (calculated) | 2.3 | 2.2 | 1.9 | 2.8 | 4.9 | 0.7 |
| The added time | 2.7 | 2.1 | 1.7 | 1.7 | 4.8 | 0.7 |
| Heap, MB | 16, 18 | 13, 14 | 16, 17 | 19, 21 | 25, 26 | 17, 18 |

They are 7 to 30% slower, and **the added bytes account for all of that, to within 0.4 s.** Processor time differs by at most 0.4 s. So nothing but bytes was left to remove.
We take those to be the named heads and order tags, as was measured in `halves`. They were not counted by kind here.

### Three fresh seeds, at a fifth
`merge_phones.py --scale 0.2 --phones 600 --limit 480`, with seeds 850770, 298801 and 179072. The six runs went at the same time, each on a virtual machine of 8 cores, so they were not in turn on one machine.

| In that order of seeds | 3daae852 | 4dc918ef |
|---|---|---|
| Every flip is proved | 114, 128, 140 s | 14, 9, 11 s |
| The last rejection on a phone | 154 s, 429 s, and not by the end | 37, 28, 27 s |
| Time to agree | 121, 136, 145 s | 104, 102, 99 s |
| The valley is final at the far node | 518 s, 399 s, and not by the end | 172, 172, 171 s |
| The last phone shows that | 557 s, 468 s, and 184 phones not by the end | 297, 329, 294 s |
| The healthy gateway is behind, at most | 423, 295, 473 s | 2, 2, 5 s |
| A sale there is final, p99 | 126, 53, 153 s | **47**, 9, 9 s |
| A stall in the merging valley has its answer, median | 208, 157, 392 s | 19, 15, 21 s |
| Sales with no answer | 0, 0, and 112 of 233 | None of 434 |
| The far node's heap | 127, 124, 119 MB | 102, 104, 103 MB |

On 4dc918ef all 51,553 answers were right, and all six dumps passed the rule. So did the first run of 3daae852. The checks of its other two had not ended when the machines went back.

**The 47 s is a miss that the full-size run did not show.** All its slow sales were in the 45 s after the valley had become final, when the uplink filled again and brought the ledger about 300 blocks.
We infer that new payments waited behind the [deferred losers](uploading-gateway.md#what-remains). That is not traced, and it may also explain [an earlier 47 s](merge-on-the-roads.md#with-the-checks-meter-and-roll-ups).
