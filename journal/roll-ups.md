# Roll-ups of checkpoints: measured, and not built

## The problem
When one of two valleys had a gateway, the other must count 259,000 checkpoints, and so must learn the second in which each payment was anchored. The two then agree in 573 s, against an aim of 410.
A *roll-up* would be one signed statement that anchors what a range of checkpoints does. A prototype with one for three days took an earlier version from 521 s to 400 s.

## What one would save now
We rounded the times of the anchored side down to the minute. That leaves every block's minute as it was, and makes `forge` sign 4,320 checkpoints. A block's anchor then costs almost nothing, as it would under a roll-up of any length.
Both rows are `halves` at full size with no phones, one run each on a virtual machine, with different seeds of losses. The first had a live ledger, and the second had none. The second ended with equal digests, and its dump was not checked.

| Measured | The anchored valley's bundle | Time to agree |
|---|---|---|
| A checkpoint each second | 8,971 KB | 573 s |
| A checkpoint each minute | 7,569 KB | 461 s |

So roll-ups would gain about 110 s, and **would still miss 410 s**: that bundle alone fills the link for 411 s. The tags have added about 0.7 MB since the prototype.
They would not make the returning valley final any sooner, since [the uplink needs 725 s](uploading-gateway.md#the-floor). Named winners already prove the flips.
What they would gain is two minutes in which the far node could itself give finality for the first slices, and judge money from the other valley.

## Simpler designs
| Option | Time to agree | Why not |
|---|---|---|
| Code minutes and anchors better | No gain | They take 15.4 bits a payment. The seconds of 9.5 payments in three days have about 16 bits each, less what the daily rhythm gives away (calculated). |
| The ledger signs a checkpoint every 5 s | 30 s less (calculated) | Every payment would wait 2 s longer for finality, on every day. |
| The blocks go first under their owners' signatures, and the checkpoints follow | No gain | A gateway gets other catchments' blocks by the feed, without those signatures. |
| The ledger's signature on the heads only proves the blocks, which stay provisional until the checkpoints have followed | About 20 s more (calculated) | With named winners, verdicts would be exact after about 450 s. But no checkpoint counts any sooner, a new kind of proof must be stored and passed on, and a forced send's amount is still unknown. |
| The state root stands for the roll-up | As a roll-up | It saves the signing, which is the small part. A reader could check it only after it had anchored the blocks. |
| Two slices by age, so that most checkpoints are counted while the last tenth arrives | 15 s less (calculated) | [Each further slice costs about 0.4 MB](anchored-valley.md), which takes back most of the 35 s. |
| **A roll-up that counts** | **About 110 s less** | It is the only one that takes the bytes off the path. |

## Why it was not built
A node that counts a roll-up knows the number of its last checkpoint without holding the ones before it. The code assumes the opposite: 129 lines in 54 files read single checkpoints.
That did not fit into the time, beside the named winners that were changing the same files, and a mistake there gives a wrong answer. No code was written, so there is none to recover.

## How to build it
Each step can land alone, and nobody counts a roll-up before the fourth.

1. **The type,** in `lattice`: the number and hash at both ends, the heads, and a signature under a domain of its own. Extend `plain.rs` and `bench/rule.py` first.
2. **Signing.** The ledger signs one for each hour of committed checkpoints. It ends one before every forced send, closing, handover and repeat, which travel singly.
   A node that holds the single checkpoints computes the heads itself, so the feed carries only the range and the signature. Test that anchoring both ways gives one state root, with late receives and liens.
3. **Single checkpoints for blocks that are held.** `bundle/anchors.rs` codes them in 6 bits a payment, but only beside the bodies. A list of bare heads takes about 2.5 bytes for each of 3.8 million, so it needs a form that reads the minutes from the lattice.
4. **Counting.** `Checkpoints::counted` maps every number to a place in the store, so a range can repeat one place. `try_to_anchor` takes the heads as they are. A reader whose last checkpoint is inside the range must skip the heads that it has anchored.
   For the numbers that it skips, it must do what `count_next_checkpoint` does about named winners (`rule/named.rs`). A checkpoint whose hash differs from a roll-up's end is an equivocation. A handover with a milestone inside a range voids the whole range.
5. **Readers of single checkpoints** must wait, or say that they do not know: `last_anchor`, `heads_anchored_by`, the feed's `Past`, `PostingHistory`, the archive, the guard, exports and the audit. A gateway that holds only a roll-up cannot refill a ledger.
6. **The simulation** needs roll-ups in any order with single checkpoints, across kills, an equivocation and a new key. The planted bug should be a roll-up that spans a forced send.
