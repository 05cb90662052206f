# The feed broke in a burst, and sixty gateways each needed a bundle

After an outage, the ledger signs a burst of large checkpoints. The feed failed at one of them for every gateway at once, and each then waited for its own reconciliation and a bundle.
[We had blamed](catchment-recovery.md#the-road-and-the-gateways) the queue of reconciliations, and the 65,536 blocks that the feed remembers. Neither was the cause.
Figures are measured unless they are marked as calculated.

**The question for a separate machine:** what do the ledger and sixty gateways wait for in `stampede.py restart`, at 400,000 accounts?
A run needs 8 cores and 30 GB for twelve minutes, which the shared machine cannot spare. One such machine answers it. The final figures take one machine for each seed, as do the 1,000 phones of `long-outage` and `road`.

## The floor
A cut of 100 s leaves 46,000 blocks. An uplink carries 10 KB/s, of which new payments take 1.9. At 4 bytes a block the backlog needs 23 s of each downlink, and the uploads overlap with that.
With 5 s to find the link and 4 s for the first blocks to be anchored, **the floor is about 32 s** (calculated).

`restart` gives the uplinks 40 s before it kills every node. So a product near that floor has little backlog left at the restart, and `cut` is the harder case. Both are reported.

## Where the time went
This is 07bc53bf, `restart --seconds 100 --seed 6801`, on 8 cores. Half of the gateways were level after 110 s, 90% after 150 s and the last after 161 s.

| Time | What happened |
|---|---|
| The 40 s before the kill | The ledger got all 60,000 blocks and anchored them. Each gateway was sent 200 KB, **and counted none of those 25 checkpoints.** |
| 0 to 80 s after the restart | Downlinks carried 1 to 7 KB/s of their 10. The ledger's process used 0.6 to 1.0 cores, and ended a reconciliation every 1.2 s. |
| 40 s for each gateway | Its bundle of 60,000 to 90,000 blocks filled its downlink. Another session followed. |

The last gateways were last in the queue of reconciliations. A profile of the last 40 s found the machine 44% idle and the ledger's thread 74% busy.
Functions of the reconciliation had 26% of the ledger's samples by name, reads of archived heads 24%, and signatures 2%.

## Causes
The first three come from the tallies of messages in smaller runs, and from reading. Which of them stopped the run above was not traced.
1. **A push could not be read.** The ledger anchors a receive whose send is missing if something decided follows it. Once that send had come, a push in the form of a bundle named it as a block that the reader holds. The second try failed in the same way.
   Such a send is now named by its whole id.
2. **One checkpoint did not fit a step.** A step had at most 32 KB, and a checkpoint up to 20,000 blocks. A checkpoint now has 4,096, unless more are waiting than the feed remembers, and such a step may take 96 KB.
3. **New payments brought the ledger receives before their sends.** A new block passes the hold on a gateway's gossip, with up to eight before it. Each such receive took 135 bytes on sixty downlinks, and so did every claim that waited behind it.
   Each gateway then asked the ledger for those sends, which took another 400 KB. While its backlog is small, a gateway now keeps such a block until it has announced the sends. It asks for none while the ledger is over four checkpoints ahead.
4. **Reconciliations ran beside the steps.** Their frames queue behind the steps, and they take the ledger's thread. The ledger now joins none while a gateway's count rises through a burst. The gateway announces its blocks meanwhile.
5. **A gateway looked for its backlog among its last 65,536 blocks.** The feed can bring more than that first, so it now looks through four times as many. We inferred this from two gateways that each kept 290 blocks for a minute. It has no directed test.

The tests are in `device/tests/merge/stampede.rs` and `ledger/tests/database.rs`. Those of causes 1, 3 and 4 were seen to fail with their fix switched off. Not asking for sources has no test.

## Every run
Rows with 50,000 accounts ran on a shared machine with a load of 50 to 200, and the others on 8 cores of their own. All but 07bc53bf are development builds. The seed was 6801.

| Changes | Accounts | Fault | All level after | Sent to each gateway until then |
|---|---|---|---|---|
| 07bc53bf | 400,000 | `restart` | 161 s | 930 KB |
| 07bc53bf | 50,000 | `cut` | 171 s | |
| 1, 2 and 4, and new blocks wait while a gateway announces its backlog | 50,000 | `cut` | 150 s | 1,110 KB |
| The same | 400,000 | `restart` | The disk filled. No gateway was level at the kill. | |
| 1 to 4 | 50,000 | `cut` | 51 s | 240 KB |
| 1 to 4 | 400,000 | `cut` | 60 s | 290 KB |
| 1 to 4 | 400,000 | `restart` | 70 s; 58 gateways after 31 s | 400 KB |

So 1, 2 and 4 gained 21 s together, and 3 another 99 s. They were not measured singly. The third row's rule for new blocks lost, since gateways that are reconciling do not announce. Cause 3's rule replaced it.
Allowing 96 KB for any step also lost: a large backlog then came in steps, and a test of shared bundles failed. Another failed while steps went to a gateway whose bundle was on its way.

## The final figures
These are release builds on 8 cores, with 400,000 accounts and `--seconds 100`. The gateways are surveyed every 10 s. Every finished run ended with all nodes holding the same blocks as final.
The first ran on a shared machine. The others had one machine each, whose hosts withheld 4 to 13% of the processor time.

| Build | Fault | Seed | Half level | 90% | All | The ledger's heap |
|---|---|---|---|---|---|---|
| 4dc918ef | `restart` | 9967 | 31 s | 31 s | **40 s** | 468 MB |
| 4dc918ef | `restart` | 1529 | 31 s | 40 s | **50 s** | 448 MB |
| 4dc918ef | `restart` | 25233 | | | No result | |
| 4dc918ef | `cut` | 22593 | 50 s | 60 s | **70 s** | 455 MB |
| 3daae852 | `restart` | 14479 | 60 s | 100 s | 110 s | 440 MB |

Seed 25233 had printed no survey after twelve minutes, so it never reached its fault, and its machine was mostly idle. Its logs were not kept, and that was not traced. A second `cut` had no time to begin.

## What stands in the way
In `cut` at 400,000 accounts, the gateways that reconcile first send their backlog only when that ends, and the others start announcing only once the ledger has said that it is busy.
Only 14 were level 30 s after the links were back. The ledger's process used 0.8 to 1.0 cores until all sixty had reconciled.
Announcing a small backlog on every new uplink, and putting off the first reconciliation for minutes, should get near the floor. It costs twenty times a bundle's bytes on every reconnection, and was not tried.

A backlog of over 65,536 blocks, which is 140 s of the peak, can still outrun the feed. Those gateways fall back on bundles, as before. That was not measured again.
While the ledger cannot sign, its sessions also give each gateway the others' provisional blocks. That only costs bytes, and is unchanged.
