# A catchment after a power cut

These runs measure [the changes to how a catchment waits](power-cut-waiting.md). Times are in seconds from the last start until a phone can pay for good. Folders were in memory.

## Before, at full size
`catchment.py --phones 6667 --valley --limit 130 --warm --phases peak,power --seed 91001 --tally` on 16 cores, with the release build of 5875254e. Builds ran on the other cores. All 6,667 balances were right.

| Limit | 50% | 90% | 99% | Last | Waited again |
|---|---|---|---|---|---|
| About 35 | 77 | 94 | 103 | 121 | 6,573 |

| Until 90% were ready, % of the time of | Computing | Waiting for a core | On disk | Sending | Waiting for others |
|---|---|---|---|---|---|
| the gateway | 10.4 | 25.1 | 0 | 62.6 | 2 |
| a full node | 5.4 | 19.3 | 0 | 2.2 | 73 |
| a light wallet | 0.1 | 1.6 | 0 | 0.5 | 98 |

The cores were 45% idle, and 2% in the busiest ten seconds. A road and the uplink were each full for at least ten seconds.
Of the last 67 phones, 58 were in one village, whose kiosk was late and then withdrew its shortcut. They had no more work than others.

## While the changes were made
One run each of `catchment.py --phones 2500 --trunks 1 --strangers 397500 --elsewhere 226 --rate 1.5 --restart-rate 37.5 --limit 130 --warm --phases power --seed 91002 --tally`.
All but the first are builds with no link-time optimisation, which need about half as much again of the processor. The machine's other cores were full of builds, and the same work took up to a fifth longer in one run than in another.
**So these show the direction, and no single change's gain.** Every audit that ended found all balances right.

| Changes | Cores | 50% | 90% | 99% | Last full node started | Hops of head queries on the route, a phone |
|---|---|---|---|---|---|---|
| None | 6 | 128 | Over 130 | 1,124 missed | 75 | 99 |
| 1 to 4, with the first version of 2 | 6 | Over 130 | Over 130 | 2,182 missed | 88 | 53 |
| 1 to 5, with that wait up to 60 s | 8 | 73 | 86 | 96 | 32 | 13 |
| The same, and watches wait from the first distance | 8 | 45 | 63 | 74 | 18 | 17 |
| 1 to 7 | 8 | 27 | 34 | 41 | 12 | 9 |
| 1 to 9 | 8 | 54 | 64 | 77 | 25 | 18 |

The time follows the start of the last full node, and that follows the processor time that is left over. In the last run the gateway took 33 s longer to replay its log than in the one before, though changes 8 and 9 act only after that.

## Each change by itself
`catchment.py --phones 2000 --trunks 1 --strangers 398000 --elsewhere 226 --rate 1.2 --join-rate 45 --restart-rate 30 --limit 100 --rest 20 --warm --phases power --seed 91003 --tally`, on six cores.
The program was the release build of 5875254e with these changes and a switch for each, so it had none of the later gains in a full node's start. Four catchments ran side by side on an otherwise idle machine of 32 cores.
The changes have [these numbers](power-cut-waiting.md#what-changed). Change 7 had no switch, so it is in every row and its gain is not known. Every audit found all 2,000 balances right.

| Left out | 50% | 90% | 99% | Last | Gain at p99 | A phone's head queries, watches on the route, and reports |
|---|---|---|---|---|---|---|
| All | 38, 43 | 55, 60 | **70, 74** | 76, 79 | 29 | 34, 36, 93 |
| None | 24, 28 | 35, 37 | **42, 43** | 44, 46 | | 5, 7, 38 |
| 1, the window | 24 | 36 | 46 | 51 | 3 | 6, 7, 38 |
| 2, far nodes are asked late | 31 | 42 | 49 | 53 | 7 | 35, 39, 96 |
| 3, carried blocks wait | 33 | 46 | 54 | 57 | 11 | 8, 20, 55 |
| 4, circuits need no tree | 28 | 39 | 48 | 55 | 5 | 6, 8, 39 |
| 5, asks are kept | 14 | 46 | 51 | 54 | 8 | Few, 5, 36 |
| 6, fewer wake-ups | 32 | 44 | 50 | 52 | 7 | 5, 7, 38 |
| 8, the starting gateway | 23 | 36 | 43 | 44 | 0 | Few, 6, 36 |
| 9, a nearer kiosk | 23 | 31 | 38 | 40 | -5 | 5, 6, 37 |

Each single row is one run on one map, and two runs of one build differed by up to 4 s. So changes 1 and 4 are near the noise. The counts are of messages that a phone sent or relayed.
**Changes 8 and 9 gained nothing here, and 9 may have lost.** The uplink was never a third full on this map, in any row. Both were made for seed 91002, where the uplink was full for over ten seconds and one kiosk had 950 queries.
On that map the uplink's busiest ten seconds carried 9.9, 5.6 and 3.4 KB/s in the last three runs above, of which only the last had change 8. If a second map also shows no gain, change 9 should be removed.

## Before and after, at full size
`catchment.py --phones 6667 --valley --limit 130 --rest 20 --warm --phases power`, on 16 cores of an otherwise idle machine of 32. The release builds of 5875254e and 7ddbb7e5 ran in turn, on three fresh seeds.
The second also has the other changes up to that commit, among them quicker anchoring in a replay. It lacks the later work on a full node's start.
**The p99 fell from 58 to 73 s to 40 to 55 s.** That meets the aim of 60 s, and is within 1.6 times the limit of about 35 s. Every run had all 6,667 balances right, no wrong answer and no miss.

The old build is much quicker here than in the first run above. These runs had no peak before the cut, no tally, no builds beside them, and other seeds, and we do not know which of those matters. **The new build was not run with a peak before the cut.**

| Seed | Build | 50% | 90% | 99% | Last | Waited again | First could pay, from its own start: 50%, 90%, 99% | The last payment from before the cut was final after | Warm join, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 92101 | Old | 43.7 | 57.1 | **73.1** | 85.1 | 6,572 | 7, 20, 67 | 130 | 14.2 |
| | New | 32.3 | 48.5 | **54.9** | 73.2 | 5,884 | 8, 38, 68 | 126 | 18.2 |
| 92102 | Old | 37.6 | 54.7 | **57.6** | 68.0 | 6,524 | 7, 20, 61 | 131 | 13.8 |
| | New | 30.2 | 45.4 | **52.1** | 56.7 | 5,903 | 8, 39, 68 | 126 | 15.6 |
| 92103 | Old | 31.7 | 51.4 | **66.7** | 74.6 | 6,346 | 7, 20, 71 | 115 | 16.5 |
| | New | 19.7 | 30.9 | **39.5** | 47.8 | 4,624 | 9, 43, 58 | 100 | 16.6 |

**One figure is worse.** A tenth of the phones now need 38 to 43 s or more from their own start until they can first pay, where that was 20 s. That is the cost of asking far nodes late. The join was up to 4 s slower.

| Until 90% were ready, % of the time of | Build | Computing | Waiting for a core | On disk | Sending |
|---|---|---|---|---|---|
| the gateway | Old | 12 to 16 | 21 to 33 | 0 | 36 to 45 |
| | New | 14 to 19 | 17 to 31 | 0 | 28 to 33 |
| a full node | Old | 6.0 to 6.5 | 14 to 19 | 0 | 2.1 to 3.3 |
| | New | 6.3 to 6.8 | 11 to 15 | 0 | 2.1 to 2.9 |
| a light wallet | Old | 0.1 | 1.6 to 2.0 | 0 | 0.8 to 0.9 |
| | New | 0.1 | 1.2 to 1.7 | 0 | 0.6 to 0.8 |

The rest of each node's time went on waiting for others. A phone had no path to the gateway for 23 to 28 s on average, and then waited for answers for 32 to 33 s before, and 28 to 32 s now.

| | Old | New |
|---|---|---|
| Cores idle over the phase, and in its busiest ten seconds | 47 to 48%, and 0 | 44 to 45%, and 0 |
| The busiest road in its busiest ten seconds, of 20 KB/s | Full | Full |
| The uplink in its busiest ten seconds, of 10 KB/s | 9.6 to 10.0 | 5.6 to 6.7 |
| The last 1%: links from a certified node, at the median | 12 to 18 | 14 to 17 |

The last phones were in a few villages with no kiosk near. They had no more work than others, and waited for their answers.

### What stands in the way
- **The cores are still full while the mesh joins up.** The gateway waits for a core for longer than it computes. In the smaller runs the p99 followed the start of the last full node, by 30 to 60 s.
- **A road is still full for over ten seconds.** Each circuit on it carries its own copy of the backlog, and a large cell's reports follow.
- **Most phones still wait twice,** since the ledger comes in reach after their first answers.

The collapse under a shortage of cores, the patchy uplink, the cold join on real links and six catchments were not run again.
