# The ledger stalled when all gateways needed it at once

**Found by** [the whole valley's run 2](whole-valley.md#sixty-reconciliations-at-once). Sixty periodic sessions began together, the ledger's thread stayed full, its heap reached 1.5 GB, and 901 saved payments never settled.

`bench/stampede.py` shows the same with no phones. After a cut of all uplinks for 20 s at the peak, 35 of sixty gateways had still settled nothing five minutes later.
Its trigger is new links and not the periodic session, and the whole valley has not been run again. So that these were that run's causes is an inference. **The stall was only partly cured here:** see [what remains](#what-remains), and [the later causes](gateways-after-a-restart.md).

## Causes
1. **The ledger took one gateway's news in each round.** A phone that lacks about as many blocks from two neighbours asks one, since they are likely the same blocks. It then tells the other to send nothing, and reconciles again.
   The ledger did so too, for anything from 65 to 4,096 blocks. But each gateway has its own catchment's. Sixty gateways so needed up to 1,830 reconciliations, and their gossip was paused meanwhile.
   The ledger now asks all.
2. **Steps filled an uplink with copies.** Each subscription rewound the sender by up to 48 checkpoints. A gateway subscribes again after its first push, and after 5 s in which nothing counts, which the copies ensured.
   Its session shares that lane, so its own blocks never went up. No delta is now sent twice on a link, and one from a source that was given up for another is still taken. That also holds on circuits.
3. **A session was the reason for the next.** A payment that a paused gossip had held back was overdue. And the feed brings a large bundle's worth in nine seconds, so two ends that began that far apart sent each other blocks that both had, and a large bundle is followed by a session.
   The wait for finality now runs only while the gossip is free, and each end of an uplink leaves out what the other has counted since. If a gateway has waited long for its turn, the ledger starts a fresh session in place of that one.
4. **Nothing bounded the open reconciliations,** at 26 MB each. Now twelve are open at 400,000 accounts. One that has lasted 30 s no longer counts, or twelve stalling keys could stop all sessions. So the hard bound is still one for each key.
5. **Work was repeated for each gateway.** The ledger coded steps for each apart, and a burst that did not fit one push sent all sixty into sessions. Steps now end at common numbers, are kept, and are cut to fit.
   A shared backlog began after the blocks that the ledger *held* at a gateway's last checkpoint, which in a drain is nearly all of them. So [after a restart](uplinks.md#the-full-size-on-five-machines) each gateway got bundles of its own. It now leaves out only what that checkpoint *anchors*.

The tests are in `crates/device/tests/merge/stampede.rs`. The fresh session and the steps for a burst have no directed test.

## Every run
Each has a ledger, four notaries and sixty gateways, with 400,000 accounts and 230 payments a second throughout. Uplinks carry 10 KB/s, with a round trip of 1.4 s and 2% loss.
All shared eight cores of a machine with a load of 40 to 3,800, as development builds, with their disks in memory. A reconciliation took the ledger over a second. Each row is one run, with seed 1.
The ledger's heap was 170 to 195 MB before the fault, and was read every 10 s.

| Run | Code | Fault | Recovered after | Ledger's heap |
|---|---|---|---|---|
| 1 | 3118440a | `cut`, 20 s | **Not in 300 s.** 25 gateways were level, one more every 12 s. | 1,205 MB |
| 2 | Causes 1, 4 and 5, and most of 3 | `cut`, 20 s | 80 s | 460 MB |
| 3 | The same | `cut`, 200 s | **Not in 300 s.** Fifteen gateways fell ever further behind an idle ledger, which led to cause 2. | 739 MB |
| 4 | And cause 2, for one uplink | `cut`, 200 s | 230 s | 765 MB |
| 5 | All five | `restart`, after a cut of 100 s | **Not in 300 s.** 52 gateways were level after 130 s, and 28 at the end. | 1,089 MB |
| 6 | The same | `half`, 180 s | 111 s | 517 MB |

Two more starts ended at once, on a mistake in the script's arguments. `crash`, `pause` and `--ledger-share` were not run, and nor were two ledger processes or a backlog of millions.

## What remains
In runs 3, 4 and 5 the ledger signed little for about 20 s, some two minutes after the fault. By the count of blocks that is when all 61 nodes close a segment of the log. It was not traced.
Every gateway then had an overdue block, which starts a session.

Run 5 did not get over that. Its ledger had about half a core, and signed a checkpoint every two seconds. At the end the median gateway was 29 s behind, and the worst 255 s.
We infer a loop: sessions keep the ledger slow, and a slow ledger makes more blocks overdue. Its reconciliations then outlast 30 s, so the limit of twelve does not hold either.

**The first half of that loop has since been cut.** On an uplink a late block now calls for a session only once eight checkpoints have passed it over, or after two minutes.
In `a_ledger_that_has_every_block_but_signs_late…` the ledger signs only once a minute. Eight busy gateways started 40 sessions in three minutes, and now start none. Run 5 has not been repeated, so whether it would now recover is not known.

## Costs
- If the gossip drops a busy gateway's block while the ledger signs next to nothing, a session brings it after 120 s, and not 20.
- Gateways that hold the same small backlog, of up to 4,096 blocks, may each upload it. Larger ones are still fetched once.
- At full size the sixtieth gateway waits for four groups of twelve before it. `settle.py` was not run again, so what that adds to a drain is not known.
- A delta that a full disk has dropped is not pushed again, and a session brings its blocks.

## A reconciliation across many forks
[One with thousands of forks](uplinks.md#the-full-size-on-five-machines) took 330 s of an uplink, and began again after each crash. **That is not cured, and no cure was built.** It ends once the crashes do.

Its state is keyed by a fresh secret, and is in memory at both ends. Searching a few hundred accounts at a time would keep progress. But the ledger would meanwhile anchor the higher rivals in the others, and each round would repeat the search for which accounts have forked.
`a_reconciliation_across_many_forks_goes_on_after_each_crash` is expected to fail.

## A gateway that waits announces its blocks
A later review found all gateways level 100 s after a restart in a backlog, against an aim of 60, while the ledger's thread was at most 57% busy. It guessed that the limit of twelve reconciliations set the pace. Each found only about 1,500 blocks.

Those are nearly always the blocks that are not final at the gateway. So one that the ledger has kept waiting for 3 s announces them by gossip, at about the rate of its uplink, if they are at most 4,096. Forked accounts are left to the session, which still follows.
A bundle would take fewer bytes, but every gateway of a valley would send its own copy, where the ledger asks for an announced block once.

The question for a larger machine is whether that brings the recovery under 60 s at 400,000 accounts. With fewer accounts the ledger opens more reconciliations at once, so a smaller run cannot say.
**That run has not been made, so the gain is not measured.** On virtual time, eight gateways that wait behind twelve stalled reconciliations have their blocks at the ledger within 20 s, and none had before.
The downlink may be the next limit: 90,000 blocks take it about 30 s, and the feed remembers only 65,536.
