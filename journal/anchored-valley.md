# Merging with a valley that had a gateway

## The problem
If one of two valleys had a working gateway, they took 657 s to agree at 4dd88e3a, against an aim of 480. The link carried 11.9 MB, where an unanchored valley needs 7.5.
About half of the other valley's doomed payments are proved only when that has arrived, against an aim of 60 s. **Neither aim is met.**

## The floor
The reader needs every checkpoint, so it must learn each payment's second as well as its minute. A valley in reach of the ledger does not use the day clock.

| One way, 1.9 million payments, by calculation | MB | Seconds at 20 KB/s |
|---|---|---|
| Payees, amounts and minutes, in today's coder | 6.5 | 326 |
| Each payment's second, at 5.9 bits | 1.4 | 70 |
| Headers and loss, 7.4% | 0.6 | 29 |
| **In all, with no signature, and the link never idle** | **8.5** | **425** |

## One signature for each 1,024 heads
Every eighth checkpoint kept its signature, which is 2.1 MB for three days. The eight bounded the proof of one checkpoint at 70 KB, but only full checkpoints reach that.
A sender now keeps a signature for each 1,024 heads, and a reader insists on every 64th (`lattice/src/chain.rs`). So an honest sender's longest proof is as before.
A cheat can strip more, and make it up to eight times as long. Stored checkpoints have every eighth signature, and so satisfy the new rule.

`merge.py --settled-side a`, on `halves` at a tenth (seed 70418). Each row is one run, on a very busy machine, with the dumps checked. The new code is a debug build.

| | KB on the link | Warned | All flips proved | Agreed |
|---|---|---|---|---|
| One in eight | 1,988 | 5.0 s | 118 s | 117 s |
| One for 1,024 heads | 954 | 4.1 s | 63 s | 62 s |

A tenth has far more checkpoints for each payment, so it gains most. At full size the saving is 1.8 MB by calculation, which gives **about 560 s**.
The rest is signatures (0.26 MB), a link that is idle for about a minute, and a second bundle. By the packer's estimate, 259,000 checkpoints take 75 MB of the reader's memory,
so the valley does not fit one bundle, and the second names most accounts again.

## A small first bundle
The packer sent the oldest 150,000 blocks first, so that their checkpoints would decide the earliest forks within a minute. That cannot prove all, since a fork may be anywhere in the history. It is reverted.

Both designs ran at full size, but the script that started them printed the wrong lines of their logs. So there is no full-size figure for either, and none at all for this one.

## Full size: two bundles, slices by age, or one bundle
A release build on a quiet machine agreed in **542 s** (seed 918274). Its second bundle cost more than we had guessed: the coder learns every payer's habits again.
The link also idled for 25 s between the two. So we built two more designs, and ran them with a development build on a machine with a load of about 200 (seed 40417).
Their bytes and heap are sound. Their times are too long, most of all after the last byte.

| Design | MB on the link | Seconds of it | Agreed | A sample of 200 flips proved | Heap |
|---|---|---|---|---|---|
| Two bundles (the quiet run) | 9.97 | 498 | 542 s | 388 s | 500 MB |
| Five slices by age, the first of 100,000 blocks | 11.05 | 552 | 594 s | 360 s | 353 MB |
| **One bundle** (chosen) | 9.38 | 469 | 601 s, the last 106 with the link idle | with the bundle | 559 MB |

Slices by age brought their first checkpoints after 52 s, but the sample needed three slices, since a fork may be anywhere in three days. Each further slice costs about 0.4 MB. They are reverted.

One bundle fits the reader's limit because a checkpoint is now reckoned at 128 bytes and not 288, and an anchored segment is not charged for a proof. The old estimate had also left out
8 bytes for each anchored block, which are now 4 and counted. By calculation it fits with 3% to spare, so a fourth day still takes two bundles. The price is that most flips are proved about 100 s later.
The other price is heap, which is now over the 500 MB that we allow a phone. We guessed that freeing the bodies before the checkpoints go in would cure that.
It only moved the peak to the last block, at 558 MB. [The final figures](final-figures.md) have the time on a quiet machine.

A bundle that fitted before has the same bytes. Eight of `unlike.py`'s economies, at a fiftieth with one side anchored, ran once before and after on the loaded machine, and every dump passed.
The link carried between 6% less and 1% more, but for `five`, where it carried 10% more and took 18 s for 14. `forks` and `chain` took 2 and 1 s longer. We put that down to the load, and did not repeat it. `grants` has only one side.

What is left above the floor:
- Counting 259,000 checkpoints comes after the last byte, on one thread. Its profile is flat, and mostly look-ups in the store. A search for segments was a tenth of it, and is gone.
- Two minutes after the other direction has ended, its reader reconciles again, to get new payments. That took about 0.2 MB.

## Why a flip needs the backlog
A checkpoint counts only after those before it. A signed one that names the rival, or a leaf under the state root, would show the winner sooner, but the rule reads neither.
[Verdicts first](disputes.md#options) prices the leaves at 40 to 80 s of the link. Meanwhile those payments are `disputed`, and a stall is told to wait.
