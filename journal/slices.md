# Bundles in slices

## The problem
Two full-size valleys agreed in 431 s with 465 MB of heap, against aims of 300 s and 250 MB. A reader held the whole bundle in memory, and checked it only after the last byte,
with the link idle for 46 s. A contact that ended early left nothing usable. [disputes.md](disputes.md) priced slices, and found that only large ones could pay.

## What was built
The packer finds villages by label propagation, joins those that trade most into groups of at most a fifth of the blocks, and packs each slice as a bundle (`bundle/grouping.rs`, `bundle/slices.rs`).
A receive names a later slice's send by its hash, for 38 bytes. All slices share one manifest, so relays and second links work as before, and readers fetch the earliest slice first.

## Results
`bench/merge.py` on `halves` at full size, with the standard link, both nodes on four cores, and a build of the dev profile. Each figure is one run. **The 32 cores had a load of 100 to 600 from other work,**
so bytes and heap are sound, and times are too long by an unknown amount. The floor of a run is its bytes at 20 KB/s. The dump of the third row was checked against the rule and the trace, and the
other rows' dumps had the same hash. The runs with two links had equal dumps, and were not checked otherwise.

| Design | MB on the link | Floor | Agreed | Heap | First slice in | Two links |
|---|---|---|---|---|---|---|
| Before (another seed, a quieter machine) | 7.5 | 376 s | 431 s | 465 MB | | about 240 s, calculated |
| [The day's clock](day-clock.md) alone | 5.62 | 281 s | 403 s | 473 MB | | 319 s |
| With four slices of up to 1.4 million blocks | 5.99 | 299 s | 341 s, and 344 s | 266 MB | 106 s | 236 s |
| **With six of up to a million** (chosen) | 6.05 | 302 s | 348 s | **228 MB** | 106 s | 207 s |
| With seven, which split some groups | 6.87 | 343 s | 376 s | 215 MB | 94 s | |
| With thirty, one for each village | 9.30 | 465 s | 509 s | 222 MB | 71 s | |
| The aim | | | 300 s | 250 MB | 40 s | 170 s |

Only the heap's aim is met. Slices cost 0.4 MB, which puts the floor itself at the aim. The link is also idle while all slices are packed, since the manifest covers them all, and while the last is checked.
A contact of 40 s brings every warning, but no slice: even a village's comes too late, and costs half as many bytes again.

| A tenth, in turn, seeds 731902 to 731904, dumps checked | Agreed | KB | Heap | Warned | Proved |
|---|---|---|---|---|---|
| 4dd88e3a (release build) | 49.5, 45.5, 52.6 s | 686-687 | 51-52 MB | 4.6-5.2 s | 5.6-6.4 s |
| Both changes | 34.9, 36.1, 36.2 s | 545-553 | 38 MB | **5.8-6.7 s** | **9.9-11.6 s** |
| Slices alone (`forge --exact-minutes`, the first seed) | 43.9 s | 719 | 38 MB | 6.9 s | 10.2 s |

Warnings and proofs came later than in the old build. We did not trace that. An earlier run of the new code, at a lower load, warned in 4.6 s.

| `bench/everyone.py`, full size, one core a phone | The bridge's ends | The last phone | After the later end (aim: 60 s) |
|---|---|---|---|
| Four slices | 440 and 502 s | 522 s | 19 s |
| Six slices | 436 and 420 s | 436 s | 0 s |

Measured from `merge.py`'s time on four cores, the last phone is 180 s and 88 s late. The far phones knew of the forks after 42 and 39 s.

## Warnings within 10 s: a second attempt, which failed
We had guessed that packing all fork points at once held up the last frame of the reconciliation. So we packed 64 at a time, after that frame had left.
The slower end was then warned in 12.8 and 14.4 s, against 10.3, 10.7, 12.2 and 13.4 s without it. It was reverted. The quicker end takes 9.3 to 10.9 s either way.

## A peer that is a month behind
The first step of a reconciliation held a node for 3.4 s if 400,000 heads were archived. It now hashes them in steps. With `examples/month` patched to archive nearly all
of 400,000 accounts' heads, the longest step took 0.43 to 0.76 s in three rounds, on the same loaded machine. We did not time payments meanwhile.

## What remains
- A bundle with checkpoints is not sliced, since each checkpoint names blocks of every slice. So a valley that had a gateway gains from neither change.
- Sending the first slice while the others are packed needs a manifest for each.
- Seed 1000004420 of the simulation, which has slices and no batch, ends with a wallet that may not sign. It holds every block, and asks for the signature of its own last one after a flipped bit. We did not find why the simulation's owner does not overrule that wait.
