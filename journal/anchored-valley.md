# Merging with a valley that had a gateway

## The problem
If one of two valleys had a working gateway, they took 657 s to agree at 4dd88e3a, against an aim of 480. The link carried 11.9 MB, where an unanchored valley needs 7.5.
About half of the other valley's doomed payments are proved only when that has arrived, against an aim of 60 s. **Neither aim is shown to be met.**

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

## Why a flip needs the backlog
A checkpoint counts only after those before it. A signed one that names the rival, or a leaf under the state root, would show the winner sooner, but the rule reads neither.
[Verdicts first](disputes.md#options) prices the leaves at 40 to 80 s of the link. Meanwhile those payments are `disputed`, and a stall is told to wait.
