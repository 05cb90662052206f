# Why sales stopped in a merging valley

## The problem
With 3,000 phones [half the sales had no answer, and the slowest rejection took 507 s](merge-with-phones.md). The far node heard 53 KB/s of queries.
We guessed that the roads or the bridge's ration were full. Neither was the main cause.

## What a trace showed
A temporary build logged every message of 800 wallets behind one pair of roads, with a quarter of the economy and the full rate of sales. Then it logged the full nodes of a run at full size.

| Measured | Cause | Cure |
|---|---|---|
| A watch took 80 to 135 s on a road that was not full. | A relay lets 256 queries of a neighbour be under way. Every wallet had a head query, the far node held those for two minutes, and they filled the window. | Head queries have a window of their own. |
| The gateway called 107 of 211 checked payments disputed, and nearly all until it had the bundle. | It held the payer's named head, but [cleared no account in mid-merge](named-heads.md#options). | A gateway clears an account at once. The far node answers a check itself if it knows that the payer has cheated, since the gateway's doubt no longer covers that. |
| A check that the gateway could not judge was never repeated. | Outside a merge, finality or a watch at the gateway ends it. | The stall repeats it, without its blocks. |
| The gateway lacked 23 of the 211. | A check brings at most 4 KB of chain, and only if the stall holds it. | The far node sends the chain ahead when it sees that answer. |
| Every wallet asked about all its blocks at the heal, and again each minute or two, at about 1 KB each way. | Nothing becomes final, so the pauses never ended. A leaf over an hour old came again with each report. | `wallet/backlog.rs`. An idle watch is now about 200 bytes. |
| 507 head queries crossed the bridge, and their reports took 310 KB. | The far node had its stamps, and waited for their checkpoint. | It names the stamp's checkpoint and answers. At full size 50 crossed in the first 350 s. |
| A look-up of over 1.5 s took the payer's watch to the gateway. | | Behind a bridge, only a look-up that the far node has answered in vain does. |
| Names took 35 s for 30 links, and reports 1.3 s for each link. | Names shared a lane with reports. Standings came in messages of 13 KB, which each relay had to receive whole. | Names are urgent, and a message has 16 standings. |
| At full size no check crossed from the 270th second to the 350th, when we last looked. | Two reports of 100 KB on watches had each used 50 s of the ration. | Checks have a meter of their own. |

Each cure has a test in `light::bridge_sales` or `relay/ration.rs`, except the size of the standings' messages. Nine of those tests were run with their cure switched off, and failed.
**The cures were not timed one by one.** The steps below are all that we have.

| 800 wallets, 150 s, a development build on a starved machine | Accepted | Risky | No answer | Last flag | Last rejection |
|---|---|---|---|---|---|
| Before | 25 | 101 | 154 | 48 s | 50 s |
| The window, the gateway's clearing, stamps, look-ups and urgent names | 155 | 35 | 77 | 32 s | 67 s |

The second run's last rejections waited behind the standings, which is how we found those.

## At full size
The question for a larger machine was whether the cures hold where a thousand phones share two roads, and all share one bridge.
Seed 918273, one run of each on a virtual machine of 32 cores, with a development build. It had all cures but the checks' meter, and no roll-ups.
443 wallets were not restored in time. They only relayed, but went on fetching their chains. A build ran beside the last four minutes.

| Phase | Limit | No phones | 3,000 phones: 50%, 90%, last | At 893f5d55 |
|---|---|---|---|---|
| The far node has proved every flip | 25 | 22 | 23 | 25 |
| A cheated phone flags the cheat | 15 | | 25, 32, 38 | 31, 46, 62 |
| It shows the rejection (66 phones) | 32 | | 27, 68, **94** | 34, 468, 507 |
| The gateway holds the valley's blocks | 344 | 391 | 440 | 457 |
| **The two nodes agree** | **488** | **571** | **631, or 1.11 times** | About 680 |
| The valley is final | 725 | 764 | Not run so long | |
| The healthy gateway is behind, at most | 5 | 5 | 10 | 5 |

| Single requests, with 3,000 phones | Count | Typical | Slowest 1% |
|---|---|---|---|
| A sale in the healthy valley is final | 298 | 5.0 | 21.7, which misses 15 |
| A sale in the merging valley is signed | 1,043 | 3.1 | 45 |
| The stall sees it | | 7.7 | 121 |
| The stall has its answer | | 96, and 67 in the third and fourth minutes | 881 were accepted, 46 were Risky, and 116 had no answer by the end. |

| Percent of the time up to agreement | Computing | On disk | Sending | Only receiving | Links idle |
|---|---|---|---|---|---|
| Gateway | 20 | 0 | 79 | 0 | 0 |
| Far node | 32 | 0 | 51 | 16 | 0 |
| Ledger | 19 | 0 | 5 | 73 | 2 |
| An average wallet | 0.4 | not measured | 4.4 | | waits for the far node |

The far node heard 18 KB/s of queries. The machine was 37% idle.
**All 42,031 answers were right, and no stall accepted a cheat's sale that the far node knew to be spent.** The cheats ordered 54. The far node's dump of the run with no phones, 8,752,897 blocks, passed `bench/rule.py`.

The [four wrong answers of an earlier run](merge-with-phones.md#before-any-change) were about honest accounts that had forked, after the script made late wallets pay. The script no longer does, and here 443 late wallets gave none.
That supports the explanation. That run's output is gone, so it stays unproved.

### Why the last were last
- The last phones to show a rejection were 19 to 25 links away, in the villages. They held only a confirmed payment, so after the name they needed one report.
  We infer that it waited on the roads, which in the first minute carry a watch of every wallet, 210 KB of standings and the proofs of conflicts.
- The sales of the fifth to ninth minutes waited for the ration, as the last row of the first table says.

## With the checks' meter and roll-ups
One trunk of 1,000 wallets had the whole economy and the sales of all 3,000, so its roads carried three times their share. Seed 470291, a development build, 8 virtual cores, ended at 900 s.
350 wallets were not restored in time. **Its answers were not checked,** and no run without phones went with it.

| Measured | Seconds |
|---|---|
| Every flip is proved | 27 |
| A cheated phone shows its rejection: 50%, 90%, last of 86 | 22, 49, **66** |
| The two nodes agree | 635 |
| The valley is final at the gateway | 903 |
| A stall has its answer, until agreement: 50%, 90%, 99% | 72, 120, 246. Of 1,027 sales, 1,003 were accepted, 23 were Risky and 1 had no answer. |
| A sale in the healthy valley is final: 50%, 99% | 5.1, **47** |

No cheat's sale was first accepted. Three things in this run are not explained:
- **After about 720 s sales stopped again.** 255 of the 457 that followed agreement had no answer by the end. We guess that the far node's backlog had ended, so that every wallet fetched leaves and asked about all its blocks at once.
- Agreement came no sooner than without roll-ups. The three full nodes and the links had only one core to themselves, and the nodes computed for two fifths of the time each, which may be why. It may explain the healthy valley's sales too.
- The script saw the last fork in the far node's standings only after 687 s, though every flip had been proved at 27 s.

## Harder cases, with no phones
`bench/merge.py --agree-only`, release builds without roll-ups, one run each. No node failed.

| Case | Time to agree | Heap | Checked |
|---|---|---|---|
| Five valleys in a line (`fifths`, seed 55021), on a machine with a load of 80 | 621 s. The busiest link carried 11.8 MB, which takes 589 s. | 317 MB | The dumps were equal. |
| `halves` (seed 30817), each node sharing one core with four busy loops | 536 s. The link was idle for most of the first 64 s, and the last 95 s. | 230 MB | The dumps were equal. |
| 14 days apart, at a tenth (seed 14087) | 136 s | 101 MB | Against the rule |

The full size of 14 days was stopped after 22 minutes of forging.

`unlike.py` at a tenth, seed 6620, beside 3daae852 on three cores each. Every dump passed the rule. `merge.py` cannot run `grants`, which has one side.

| 3daae852, then now | forks | five | noise | seldom | hamlets | market | chain | clique |
|---|---|---|---|---|---|---|---|---|
| Seconds | 19.6, 22.4 | 16.5, 18.7 | 18.3, 21.5 | 10.4, 12.3 | 18.0, 22.8 | 12.1, 11.9 | 4.4, 4.6 | 4.6, 4.6 |
| KB | 309, 353 | 256, 296 | 274, 314 | 74, 132 | 213, 311 | 148, 165 | 42, 44 | 48, 48 |
| Heap, MB | 17, 17 | 13, 15 | 15, 16 | 20, 20 | 24, 25 | 17, 18 | 7, 9 | 9, 9 |

So five are 13 to 27% slower, and the heap is up to 2 MB larger. The extra bytes are probably the [named heads](named-heads.md), which cured a wrong answer.

## What stands in the way
- **A stall waits 60 s for finality whenever the ledger is in reach,** so 60 s after it sees the sale is the floor of its answer. That wait guards against a rival at another gateway, so we kept it.
  The ledger does anchor many of these sales within seconds. But a leaf for each would take 2.3 KB/s of the bridge (*calculated*), so a till asks for none behind a backlog.
- **The far node's heads are named over 220 s,** since three parts at a time queue behind eight seconds of pieces. Until then about a third of the gateway's answers were disputes.
  A faster lane would delay the fork points, and so every rejection. Naming first the accounts that have checks was not tried.
- **An owner who has restarted and has not signed since waits over two minutes,** because neither the far node nor the ledger answers head queries at the start of a backlog. The benchmark's owners have overruled that wait.
- **Every wallet still replaces its watch at the heal.** Keeping the open watch would take that off the roads altogether. It was not tried, so the rejection has had two designs only if the ration counts as the first.
- A payment that needs provisional money from the valley's backlog still waits for that backlog. The benchmark's sales are of under 20 cents, so nearly none does.
- Only a gateway clears an account in mid-merge. Other nodes could too, if the tests that use an honest traveller to see a dispute were replaced.
- Nothing was run in turn with 3daae852, which cannot forge this case. The bare merge's idle 28 s were not worked on.

## Wrong guesses
- The first test of a check passed without its cure, because the sale became final. The tests now read the gateway's own words.
- The first repeat of a check hung on the wait for slow checks. That wait ends after 5 s once the gateway has said anything, so the repeat never ran.
