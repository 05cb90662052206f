# A merge's other bytes, and the time after the last one

## The problem
At full size with 3,000 phones, 5875254e agreed in 581 s and was final in 1,056 s. [The bundles themselves](bytes-of-the-order-tags.md) took 471 s and 862 s of that. This entry is about the rest.

| Seconds, calculated from that run's bytes | To agree, on the bridge | To final, on the uplink |
|---|---|---|
| The bundle | 471 | 862 |
| Before the first piece | 13 | about 25 |
| Sales, their checks, standings and fork points | about 65 | about 140 |
| After the last byte | about 30 | about 28 |

## After the last byte
A temporary program packed side a of `halves` at full size (seed 4411), and admitted it to a copy of side b with no link. Old and new ran in turn on four cores of a busy machine, in development builds. All six ended with one digest.

| Seconds | Decoding and names | Hashes and signatures | Inserting | Counting 63 roll-ups | In all |
|---|---|---|---|---|---|
| Before | 4.9, 3.9, 3.1 | 5.6, 5.9, 4.4 | 9.7, 9.8, 7.1 | 26.1, 22.1, 22.3 | **46.3, 41.7, 36.9** |
| After | 3.1, 2.5, 3.6 | 4.1, 3.9, 3.9 | 6.2, 6.2, 5.9 | 6.9, 7.2, 6.0 | **20.3, 19.7, 19.4** |

The profile was flat, and nearly all of it was waiting for memory. The changes within a column were not timed apart.

- **Counting.** A checkpoint's blocks were put in a causal order by a depth-first search, with three maps of its accounts. They are now settled in order of arrival, which is nearly always causal.
  The search runs only from a block that needs a later one, or whose account has late money (`lattice/src/rule/anchor.rs`). The old order went by each node's own numbers for accounts, so no verdict could depend on it.
- **Counting, too.** The bundle built the ids of three million heads a second time, and the lattice looked each up. It now hands over the numbers that it has just been given.
- **Inserting.** What the next 128 entries name is fetched together. A tag was found by a binary search for each block, and a tagged send's accounts by their addresses.
- **Hashes.** The roll-ups' heads are hashed on all cores.

| Not built | Why |
|---|---|
| Send the tags last, in order of anchoring, and count each roll-up as its tags arrive | It would hide all 20 s behind 99 s of tags. But a bundle would no longer be checked whole, and the other direction of the bridge ends only about 10 s sooner. |
| A small last slice by age | We estimate 300 KB more, or 16 s. |
| Insert each roll-up's blocks just before counting it | A false bundle's anchors need not be in any causal order. |

Speed has no timed test. `blocks_are_anchored_in_order_of_arrival…` shows the order and the search, and the random tangles compare the verdicts with the plain rule.

## What else went up the uplink
We logged every message that the ledger heard, at a tenth with 200 phones and the sales of 3,000.

| Found | Change | Its gain by itself |
|---|---|---|
| The gateway asked the ledger to keep a spare copy of the *other* valley's bundle, and the ledger fetched pieces until the trial ended. | The ledger keeps no spare. | 51 KB, or 5.5 s, in each run at a tenth and a fifth. The bytes of the full-size run leave room for only one such piece. |
| Nearly every sale of the merging valley went up as a signed head of 228 bytes. Once its payer's slice was anchored, the gossip sent it too. | A gateway sends no head of a block that its gossip sends unasked. A block that is only announced, or is held back, still gets its head. | 247 heads for 249 sales, then 134 for 267. |
| Each head had a BLS signature, which the ledger never uses. | The gateway leaves it out. | 228 bytes a head, then 185. |

Together the heads fell from 57 KB to 25 KB. The tests are in `merge/uploading.rs`.

**The whole run at that size did not gain:** it was final in 133.3 s, against 134.6 and 119.6 s before, on a machine with a load of about 200.
In the new run the ledger asked for missing sources just as the gateway admitted the first slice, and got 70 KB of chains with their aggregates. The slower old run heard as many bytes of runs, and was not logged.
The ledger stops asking once a slice is endorsed, so this can happen once in a merge. It was not changed.

## The single checkpoints
A node asked for one gap at a time, so the link idled for a round trip and both ends' coding after each. A peer that has just filled a gap is now asked for two (`session/gaps.rs`). A false answer still loses it its turn.
At a fifth they had all come **33 s** after agreement, against 55 and 64 s at 5875254e and 71 s at 7fb22dc0. The peer's limit of two answers a second is then near.
**At full size with phones it gained nothing:** they had come after 801 s both times. There the bridge is full after agreement, with about 3.3 MB, of which they are two thirds.

## All of it, at full size
One run each with 3,000 phones and seed 410771, on 32 cores. The second also had the changes to the phones' reports that were ready then, and printed its progress.

| Seconds from the bridge coming up | Limit | 5875254e | With both entries' changes |
|---|---|---|---|
| The gateway holds the valley's blocks | 464, with the named heads | 554.5 | 540.7 |
| **The two nodes agree** | 476 | 580.7 | **558.6** |
| **The valley is final at the far node** | 888 | 1,055.7 | **1,013.5** |
| The far node's heap, MB | | 484 | 486 |

| The uplink in the second run | Seconds |
|---|---|
| Idle before the first piece, which left after about 45 s | 27 |
| The bundle's 7,886 KB | 853 |
| Runs, signed heads, fork points and challenges | about 97 |
| After the last byte: 5 s of checking, and then 240 KB of heads on a full downlink | 36 |

## What stands in the way
- The phones' checks and reports take about 2 KB/s of the bridge each way, or 50 s. That is [their ration](merge-with-phones.md), and sales wait for it.
- A sale that passes the ledger's pause takes 200 bytes of the uplink, of which 128 are two signatures.
- The far node packs its six slices one after another. That takes 11 s by itself, but the uplink waited 30 s after the reconciliation, while that node also served its phones.
- The last slice takes 32 checkpoints, which name its 33,000 accounts about three times each, by our estimate. Checkpoints of whole accounts, or larger ones, might save 15 s. Neither was tried.
