# The merge with phones: where the time goes

## The problem
Every published time to agree was for two bare full nodes. A review added 300 light wallets and a ledger, and 521 s became 774 s.
So the benchmark of the main job now has them: `bench/merges.py KESTREL`. `bench/merge_phones.py` says what each figure means.

The question for a larger machine was how long the merge takes at full size, with no phones and with 3,000, and where the time goes.
On a shared machine 3,000 wallets would measure the scheduler.

## Before any change
8cb6c1ae, `halves` at full size, seed 604117, one run of each on a virtual machine of 32 cores: 3 for the run with no phones, and 29 for the other.
The full nodes were on a disk, and the wallets and the notaries in memory. The runs were ended at 660 s and 550 s, and "not by" is a miss.
Limits are *calculated*, and all else is measured. Times are seconds from the bridge coming up.

| Phase | Limit | How that is counted | No phones | 3,000 phones: 50%, 90%, last |
|---|---|---|---|---|
| The far node has proved every flip | 25 | Reconciliation takes 8 s, the fork points go to the ledger, and 37 KB of signed winners come back. | 550 | Not by 550 |
| A cheated phone flags the cheat | 15 | Reconciliation, and 0.17 s for each of 40 links | | 74, 105, one of 90 not by 550 |
| It shows the rejection | 32 | 25 s, and the same links | | 64 of 90 not by 550 |
| The gateway holds the valley's blocks | 350 | A bundle of 6,445 KB, at the 18.4 KB/s that the link leaves for pieces | 392 | Half of them by 550 |
| **The two nodes agree** | **488** | A bundle of 8,971 KB at that rate. Without its checkpoints it would be about 400 s, and payees and amounts alone 224 s. | **573** | **Not by 550, with 3,766 KB of the bundle across: about 1,300 s at that rate** |
| The valley is final | 700 | 6,445 KB up the uplink at 9.2 KB/s | Half by 660 | 2,636 phones not by 550 |
| The healthy gateway is behind, at most | 5 | The feed's pace | 404, and growing | 214, and growing |

| Single requests, with 3,000 phones | Count | Typical | Slowest 1% |
|---|---|---|---|
| A sale in the healthy valley is final | 257 | 24 | 148 |
| A stall in the merging valley has an answer | 876 | 819 had none by the end | |

| Percent of the time up to agreement, or to the end | Computing | On disk | Sending | Only receiving | Links idle |
|---|---|---|---|---|---|
| No phones: gateway | 17 | 0 | 81 | 0 | 2 |
| far node | 15 | 0 | 62 | 22 | 1 |
| ledger | 34 | 0 | 4 | 60 | 2 |
| 3,000 phones: gateway | 16 | 0 | 83 | 0 | 0 |
| far node | 22 | 0 | 77 | 1 | 0 |
| ledger | 10 | 0 | 50 | 29 | 11 |
| an average wallet | 0.6 | not measured | 7.7 | | waits for the far node, or the bridge |

A full node's threads were looked at ten times a second. It counts as computing if any could run, as on disk if any waited for one,
and otherwise by whether a link of its own was half full in that second. So computing hides sending: towards the far node the bridge was 93% full with no phones, and 99% with them.

**Why the last were last.**
- With no phones, the far node is last because it has more to receive. Its bundle is one slice, so the 41 s of reading it and counting 259,033 checkpoints follow the last byte.
  The other 44 s above the limit are the 20 s before the first piece, and 510 KB of reconciliation and standings.
- With phones, everybody waits for the bridge. Queries and reports took about 60% of it each way, and a fifth of the uplink.
  The lanes share a link 2 to 1 between news and bulk, and queries count as news.
- The phones that were last to flag the cheat were the farthest: the medians were 66, 76 and 105 s for each ten links. Every phone fetches 985 proofs of conflicts.
- The wallets' 24 cores were short for most of the run, with 2,000 to 4,400 threads ready to run. So the phones' own times are too long by an unknown amount. The full nodes and the links had 5 cores to themselves.

**What went wrong in measuring.**
- The first try also had a run with 300 phones, and filled a tmpfs of 32 GB after two minutes. Each run's four notaries copy 2 GB of checkpoints, which I had not counted.
- 705 wallets were not restored when the bridge came up, since I allowed only 45 s. The script went on overruling them and had them pay.
  Four of 39,091 answers then failed the check, all about three honest accounts that seem to have forked in that way. I did not keep the dumps, so that is not proved.
  The script now waits until each wallet shows its true balance, and one that is late only relays.
- The time until every flip is disputed read 550 s. I first blamed the script for not taking `unfunded` for a warning. In fact the far node answered 503 for every provisional payment of a stranger's,
  seemingly since it had started while cut off and then heard that it was behind. So the count of sales accepted although known to be spent, which was 0, meant little in that run. The script now asks for each cheat's standing.

## Keeping queries off the bridge
| Option | Why, or why not |
|---|---|
| A fifth lane on the link, with a tenth's share | Not built. It would serve any transport, but the queue would then stand in the gateway's outbox, up to 256 reports for each of the far node's neighbours, where no new payment can overtake. |
| The far node hides its route to the ledger until it has caught up | Not built. Nothing would cross, so no check could find a double spend that is made during the merge. |
| Only a ration at the far node | Not enough. A wallet has one watch, and a stall whose watch waits for the bridge hears of no new payment. 3,000 watches take an hour at 2 KB/s (*calculated*). |
| **A ration, and the far node answers in the gateway's place** | Chosen. The ration bounds the bridge whatever wallets do, and the answers leave it to the checks. |

The node says that it has a backlog only once its ration is short or 16 wallets wait at it. So a hamlet still gets finality from the gateway during a merge.
A wallet heeds that only from a node on its own route, or a kiosk that is a month behind would keep its neighbours from a gateway that they can reach.
The shortcut's limit of 24 links is now only a preference: over a tenth of the benchmark's phones are further than that from the only full node.
The ration replaces the meter with which a lagging gateway spared its uplink. That gave each neighbour the whole rate while no other had a queue.

**Its gain by itself.** `halves` at a quarter, seed 7, one run each, on 12 cores of a busy machine. The change was built on 8cb6c1ae, and still counted a report as 512 bytes and its evidence.

| | No phones | 110 phones, before | 110 phones, after |
|---|---|---|---|
| The gateway holds the valley's blocks | 108 s | 126 s | 114 s |
| Towards the far node, by the bundle's last byte | 2,600 KB | 4,250 KB | 2,790 KB |
| The two nodes agree | 158 s | 255 s | **197 s** |

So the bridge carries 1.07 times the bytes, where it carried 1.6 times. The time is 1.25 times that with no phones, which **misses** the aim of 1.15.
The rest is spent after the last byte, about 40 s against 20. A run with 300 phones was stopped after 100 s. Its first piece left after 46 s, against 11 s with none, and the cause is not known.
On virtual time, where processors cost nothing, 40 wallets slow a bundle by under 15% (`light::bridge`).

**Wrong guesses.**
- I first put the word of a backlog in the confirmation. Wallets keep those in their logs, so older folders would not have opened. It is now hashed with the evidence.
- A report was taken to be 512 bytes and its evidence. A watch's report names many blocks, and the reports got 2.4 KB/s in place of 2.
- My first test of the ration passed with no query in it, since its wallets had heard of the shortcut while they were cut off.

**What stands in the way.**
- When the bundle had arrived, 1 MB of reports crossed in 50 s. I guess that the far node stops being a shortcut while it admits the bundle, when the ration has ended too. That would grow with the phones.
- A stall in the merging valley waits 60 s for a finality that cannot come before the bundle.
- A wallet whose watch waits on the route sends no check of its own under overload. That is now only one that has no shortcut.
- Floods are not rationed. A check that has waited two to four minutes is flooded.
- Only a direct link between full nodes counts as a bridge, and the transport `mesh` applies no ration.

## With named winners, an uploading gateway and the ration
893f5d55, on the same trace and the same kind of machine, one run of each. The run with phones was ended at 660 s. 239 of its wallets were not restored in time, and only relayed.
**Its answers were not checked,** since the machine had to go back first, and neither run's dump went through `rule.py`.

| Phase | Limit | No phones | 3,000 phones: 50%, 90%, last |
|---|---|---|---|
| The far node knows of every fork | 8 | 13 | 13 |
| It has proved every flip | 25 | 25 | 25 |
| A cheated phone flags the cheat | 15 | | 31, 46, 62 |
| It shows the rejection | 32 | | 34, 468, 507 |
| The gateway holds the valley's blocks | 344 | 390 | 457 |
| **The two nodes agree** | **488** | **563** | **Not by 660.** The bundle was in, and counting had begun: about 680 s, or 1.21 times (*calculated*). |
| The valley is final | 690 | 764 | Not by 660 |
| The healthy gateway is behind, at most | 5 | 6 | 5 |

| Single requests, with 3,000 phones | Count | Typical | Slowest 1% |
|---|---|---|---|
| A sale in the healthy valley is final | 310 | 4.5 | 12.5 |
| A stall in the merging valley has an answer | 1,059 | 506 | 525 had none by the end, and 363 were first told Risky. |

| Percent of the time up to agreement, or to the end | Computing | On disk | Sending | Only receiving | Links idle |
|---|---|---|---|---|---|
| No phones: gateway | 22 | 0 | 77 | 0 | 1 |
| far node | 14 | 0 | 62 | 22 | 1 |
| ledger | 48 | 0 | 4 | 48 | 0 |
| 3,000 phones: gateway | 18 | 0 | 82 | 0 | 0 |
| far node | 34 | 0 | 46 | 19 | 0 |
| ledger | 18 | 0 | 7 | 74 | 1 |
| an average wallet | 0.4 | not measured | 6.8 | | waits for the far node |

**Why the last were last.** The machine was 47% idle, so this time it was not the limit.
- Towards the far node the bridge carried 12.4 MB until the bundle was in, against 10.6 MB at 8cb6c1ae with no phones. The ration's 2 KB/s would explain 1.2 MB of that.
  So the ration alone is about 11%, and expedited blocks, floods and the far node's own stand-in, none of which it covers, take the time past 1.15.
- The far node heard 35 MB of queries, or 53 KB/s. That is about half of what the six roads into its village carry, so I guess that the nearest roads are now full. It is not measured.
- The last phones to show a rejection were 16 to 20 links away, in the villages. They had flagged the cheat within a minute. The line of 30, which shares no road, had none among the last five.
- **Sales in the merging valley do not go on.** The checks of 1.75 sales a second need about all of the ration (*calculated*), and they share those roads with the watches. Which of the two holds them up is not known.
  That is the next thing to find. On virtual time, with 40 wallets, a check passes in 10 s.
