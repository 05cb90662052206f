# What a false bundle may cost

## The problem
Nothing in a bundle is proved until all of it is decoded and hashed. The format allowed 2^23 blocks and 2^24 "items of
about 64 bytes", which we had calculated to be 1 GB. A phone has 500 MB. `hostile/examples/bomb.rs` sends one false bundle
to a real phone that holds next to nothing, and samples its `RssAnon`. It was worse than the calculation.

| Full of | Before: how many | Heap, MB | The same bundle now, MB | Now: as many as a packer sends | Heap, MB |
|---|---|---|---|---|---|
| Payments to strangers, of random amounts | 5,500,000 | **1,468** | 303 | 1,068,000 | 288 |
| Claims of unknown sends | 5,500,000 | 928 | 312 | 1,645,000 | 281 |
| Checkpoints | 2,000,000 | 860 | 267 | 74 MB of them | 258 |
| Enrolments, each with a payment | 1,000,000 | 855 | 272 | 234,000 | 203 |
| Rivals of one block | 3,000,000 | 734† | not run | 590,000 | 180 |
| One chain of equal payments, under 1 MB in all | 8,388,000 | 544 | 4 | 1,075,000 | 72 |
| Claims of the block before | not run | | | 5,500,000 | **355** |

† Refused before it was hashed, because a short name happened to mean the cheat's own account.

One run each. A hostile packer can go to the limit, which is 3% to 15% above where an honest one stops.

## Options
- **Fewer blocks.** No count will do. `halves` needs 3.8 million in one bundle, and that many payments to strangers take a gigabyte.
- **Prove it as it comes.** A signature on a head covers that account's past, and through its receives everybody's. The
  first proof can need the whole bundle. Proofs at intervals would cost honest merges bytes.
- **Reckon the heap from counts, and limit that.** Chosen. Each kind of thing has a weight (`bundle/heap.rs`,
  `coder/src/heap.rs`). A reader stops before the count that would pass 370 MB, and a packer cuts its lack to fit.
  `hostile/tests/bombs.rs` fails if any shape takes more than it is reckoned to.

## What it costs
The bytes of a bundle that fits are unchanged. These ran on loopback at full size, on a busy machine, once each.

| | Before | After |
|---|---|---|
| `halves`: bundles each way; heap | 1; 471 and 474 MB | 1; 469 and 470 MB |
| An empty phone takes 5 million blocks and 400,000 enrolments: bundles; its heap | 1; **654 MB** | 3; 370 MB |
| ... the time | 79 s | 158 s |

So honest bundles were past the allowance too. The empty phone now checks more seals, since most accounts are in more than
one bundle. Its figures after are from a first set of weights, a few percent heavier. `halves` is within about 5% of the
limit, and a larger merge takes two bundles.

## Dear seals
A seal of 128 heads takes 128 pairings, on the device's thread. One cheat floods two phones, which pay ten times a second.

| Flood | p99 to saved before, ms | After, ms | The cure |
|---|---|---|---|
| False seals, as evidence of what a wallet has signed | 2,225; 2,281; 2,359 | 12; 17 | Only news is checked, and false news ends the link. |
| True seals: the cheat's own block, with 127 public shares | 2,546; 3,028; 3,059; 3,497; 4,229 | 149; 198; 804; 1,099; 2,920 | After 250 ms of long turns, a key rests for 50 ms after each. |

The machine had a load of 50 to 120 on 32 cores. The second flood was found only by asking what the first cure had left.
It is eased, not cured: a turn still cannot be cut short, and honest neighbours relay those seals.

## Two keys
Each brings the other's blocks, which no budget charges. Ten seconds of that on loopback:

| Flood | Blocks held | Heap, MB | |
|---|---|---|---|
| Dust | 1,537,146 | 114 | p99 to saved 2.1 s. All agreed 23 s later. |
| Claims that never connect | 394,235 | 169 | Honest payments became final. The other nodes had not agreed three minutes later. |

The second takes about 400 bytes of heap and 33 of a bundle for each block. By arithmetic, a phone is past 500 MB after 1.2
million, which a radio link carries in about half an hour. It was [capped later](b27-two-keys.md).

## Wrong guesses
- I thought that hashes were the cost. For random amounts and minutes the decoder's tables take three times as much.
- My first weights cut `halves` in two, by 1%. Only running it at full size showed that.
- When a packer cut a lack further than the first limit, the manifest's sample still spoke of all of it, so the reader would
  have taken the bundle for a failure. No test had reached that, since it took 8 million blocks.
