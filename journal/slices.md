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

## A release build on a quiet machine
`bench/merges.py` at 462b145b, seed 918274, one run each, side by side on separate cores. The first three rows' dumps had one hash, and that dump passed the rule and the trace.
The stall's two dumps were equal, but their check ran out of time, as did that of `everyone.py`.

| Full size | Warned | Proved | Agreed | MB | Heap | The link is idle at, in seconds |
|---|---|---|---|---|---|---|
| As forged (the start of its output was cut off) | | | 320 s | | | 0-3, 4-6, 10-16, 312-319 |
| The ends got their blocks in bundles | 7.3 s | 313 s | 313 s | 5.90 | 219 MB | 0-3, 4-13, 306-312 |
| Two links, with four nodes on four cores | 7.9 s | 19 s | 185 s | 3.11 | 227 MB | 0-6, 11-20, 170-184 |
| As forged, with a stall, which accepted in 0.02 s | 7.0 s | 16 s | 322 s | 6.05 | 227 MB | 0-3, 10-17, 313-321 |
| One contact of 40 s, on two cores | 6.9 s | | | | | 0-3, 11-22. It brought 970 fork points. |
| `everyone.py`: the bridge, and the last phone | 37 s | 37 s | 327 and 345 s | 6.30 | 185 MB | |

So the late warnings had been mostly the loaded machine's. The link is full for 302 of the 320 s, and only fewer bytes can reach the aim.

Two more designs ran at full size on a loaded machine (seed 40417, one direction). Both are reverted.

| Design | The bundle, MB | The link was full for | First slice in | Why not |
|---|---|---|---|---|
| Six slices (the quiet run) | | 296 s | 74 s | |
| Two slices, of five sixths and a sixth | 5.21 | 283 s | 303 s | With the 24 s before and after, it still misses 300 s. The reader holds 3.1 million blocks at once, which gives up the heap's aim. |
| A first slice of 30,000 blocks, of accounts that nobody has paid | 5.67 | 308 s | **33 s** | It fits a contact of 40 s, and needs no hash of a later slice. But it brings under 1% of the blocks and no receive, and costs every merge 12 s. |

A short contact is not wasted without it, since its pieces are kept for the next.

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
