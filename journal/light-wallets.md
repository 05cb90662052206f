# Light wallets

## The problem
The bridge between two valleys was near its floor, and no resident would have noticed. A new phone had to fetch 34 to 111 MB
before its first payment, which is 28 to 96 minutes of radio, and then held 400 MB of heap. [Pruning](pruning-removed.md) had
not cured that, because a phone still held every account and heard every payment.

So most phones now hold only their own chain and the evidence for what they were paid ([how it works](../docs/light-wallets.md)).

## Decisions
Only the Merkle trees and the paging were built both ways. The other options were rejected on paper, for the reason given.

### One rule on two stores
| Option | Verdict |
|---|---|
| Let `Lattice` start an account from a leaf | It assumes one anchored height for each account and one newest checkpoint. A wallet holds leaves of many ages, and every one of those assumptions would gain a special case on the full node's hottest path. |
| **A `PartialLattice` of its own, which calls the same `Outcome` functions** | Chosen. The arithmetic of the rule exists once. The walk over the blocks exists twice, so `proof/tests/partial.rs` compares the two on random economies. |

### The state root is a message of its own
Inside the checkpoint, a root would add 32 bytes that do not compress to each of 86,400 checkpoints a day. That is 8 MB in a
three-day bundle of about 26 MB. Signed apart, only the newest root travels, and the ledger's commit does not wait for the tree.

### The Merkle tree
400,000 keys with BLAKE3, all in memory, then ten batches of 10,000 random updates with a root after each. The times are CPU
time on one core of a busy machine, three runs each. Stale nodes were deleted from `jmt`'s store after every batch.

| Tree | To build | Updates a second | Peak memory |
|---|---|---|---|
| `jmt` 0.12 | 22.1-25.5 s | 10,600-12,100 | 329 MB |
| `sparse-merkle-tree` 0.6 | 20,000 keys and their updates did not end in 40 s | | |
| **`proof/src/merkle.rs`** | 2.4-2.8 s | 118,000-133,000 | 44 MB |

The ledger must anchor 50,000 blocks a second, and each can change a leaf. Every full node holds the tree too, within 600 MB of
heap. The libraries pay for versions on disk, which we do not need. Ours has the same shape as `jmt`, and keeps up to eight leaves
in one sorted list. We wrote it first and measured the libraries afterwards, which is the wrong order.

A leaf's three lists are trees of the same kind. So strangers who make a thousand small payments to an account add only ten
hashes to the proof of any one of them.

### A wallet forgets by proving
To make room, a wallet must know which blocks it still needs. Reference counts would have been a second description of what a
verdict rests on, and a mistake in them would lose the proof of somebody's money. Instead the wallet runs its own prover for
everything that it must keep, and starts again from that evidence. The same bytes replace its log on disk. So whatever it keeps,
it can also prove to the next payee.

### Blocks go towards a full node
Flooding every payment through a village would cost each phone the village's whole traffic, against a budget of 10 MB a day. So
each wallet tells its distance from a full node, and unsettled blocks go only to neighbours that are nearer. They spread to
everyone only where there is no such path, since any phone may be the one that walks out.

### Proofs come in pages
At first each proof of funds was made whole. A stall's chain then crossed once for every payment that rested on it, and a stall
that joined was still not able to pay after 40 s. Now a wallet says what it holds of each account, a proof leaves that out, and a
long one comes in pages.

| `halves` at 2% size, 27 wallets, a machine at load 100 | Whole proofs | Pages |
|---|---|---|
| Bytes to join, ordinary residents | 31 KB at the median | 8-26 KB |
| The busiest stalls | Not done in 40 s | 480-870 KB, and some not done in 30 s |

## Figures
`bench/resident.py` on full-size `halves` (seed 40417), with 50 wallets, at `911ddb4`. It is one run, on a machine whose load was 65 to 130.

| | Median | p90 | Worst | Aim |
|---|---|---|---|---|
| From only a key to the first saved payment | 12.1 s | 12.7 s | 15.1 s | 20 s at p90 |
| The bytes that this took | 24 KB | 442 KB | 801 KB | 100 KB at the median |
| Two wallets alone, from Pay to `applied` | 0.7 s | 1.6 s | 5.0 s | 1 s, and 3 s at p90 |
| From the bridge until a loser shows on its payee's phone | 13.7 s | 15.2 s | 26.0 s | 60 s at worst |
| Heap | 14 MB | 17 MB | **26 MB** | 20 MB |
| Disk | 1.9 MB | 2.3 MB | 2.9 MB | |

The two full nodes took 549 s to agree in that run, one of them while it served the wallets.

That run was the kindest. In a smaller economy a larger share of the payers are stalls, and where people are poor every payment rests
on many others. These are three seeds each on a quiet machine at `086c94e`, as the range of the medians and then of the p90s.

| | `halves` at 20% | `halves` at 10%, with grants of 50.00 |
|---|---|---|
| Seconds to join | 12.7; 13.4-13.9 | 12.7-13.1; **over 60** |
| KB to join | 27-53; 758-1,223 | **311-704**; 1,589-1,649 |
| Seconds to `applied`, with two wallets alone | 0.7-1.0; **4.0-4.6** | **2.0-3.4; over 20** |
| Seconds until a loser shows | 6.9-7.8; 8.3-10.2 | 7.5-8.5; 10.1-26.4, and **one or more never in two runs** |
| MB of heap | 7-9; 16-**21** | 11-12; **22-23** |

The bottleneck is the size of the evidence: 1.6 MB is 80 s of the link. Evidence travels as plain blocks of about 60 bytes and a
base of 1.1 KB for each account, where a bundle needs about 2 bytes a block. A wallet also proves its whole provisional balance
before it signs. Neither has been worked on yet.

## What went wrong
- We guessed that the median would be the hard figure. It was met at once, and all the trouble was in the busiest stalls, who are
  also the likeliest to be drawn as a payer's source.
- At first a wallet never looked again at a payment that it had closed as final. After a new ledger key one of those can have lost,
  or a rejected one can have won, and would never have been claimed. Nothing told a light wallet of the equivocation either.
- A wallet that has lost its disk still waits 12 s for whoever may know better, which is most of its time to join.

## A resident's phone before the rewrite
Each cell has the median, p90 and worst of about 50 wallets. The first column is one run, and the others are the worst of three.

| | Aim | `halves`, full size | `halves`, 20% size | A poor economy, 10% size |
|---|---|---|---|---|
| From only a key to the first saved payment | 20 s at p90 | 12.1, 12.7, 15.1 s | 12.7, 13.9, 50.6 s | 13.1 s, **over 60 s** |
| The bytes that this takes | 100 KB at the median | 24, 442, 801 KB | 53, 1,223, 1,382 KB | **704**, 1,649, 1,784 KB |
| Two wallets alone, from Pay to `applied` | 1 s, and 3 s at p90 | 0.7, 1.6, 5.0 s | 1.0, **4.6**, over 20 s | **3.4 s, over 20 s** |
| From a bridge until a loser shows on its payee's phone | 60 s at worst | 13.7, 15.2, 26.0 s | 7.8, 10.2, 13.7 s | 8.5, 26.4 s, **not in 70 s** |
| Heap | 20 MB | 14, 17, **26** MB | 9, **21**, **22** MB | 12, **23**, **29** MB |
