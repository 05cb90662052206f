# Time to agree: every case

The standard link: 20,000 B/s each way, a 300 ms round trip, 2% loss. Every run is `bench/merge.py` or `bench/busy.py`
on real processes and a fresh seed, and passed the check of its dumps. Every finished run on these commits is listed.
[Later work](overheads.md) took a little off every case.

## Full size
Commit beeaa7f, each case alone on an 8-core virtual machine. Runs marked † are on f83d47b.

| Case | Target | Agreed in (s) | Bytes one way | Heap (MB) | CPU a node (s) | Start (s) |
|---|---|---|---|---|---|---|
| `halves` | 1,400, then 600 | 409.9, 410.0, 410.9 | 7.70 MB | 456-467 | 71-78 | 1.2-1.6 |
| `halves --links 4` | 450 | 183.5†, 185.5, 192.2 | 2.15 MB | 467-468 | 86-94 | 2.2-3.4 |
| `ridge` | 300 | 105.3†, 105.5, 107.3, 108.6 | 1.94-1.95 MB | 211-212 | 15-18 | 1.5-1.9 |
| `ridge --loss 0.2` | 420 | 130.4, 134.8 | 2.39-2.41 MB | 212 | 16-17 | 1.6-1.7 |
| `ridge --cut-every 40` | 1.2 times the bytes | 189.7 | 1.02 times | 212 | 19 | 1.4 |
| `cascade` | 55 | 6.7, 7.0 | 52-53 KB | 153 | 5-6 | 1.7-1.9 |
| `trickle` | 15 | 3.8, 4.0 | 11-12 KB | 153 | 2-3 | 1.5-2.1 |
| nothing differs (`bench/idle.py`) | 10 KB | | 3.9 and 3.0 KB in the first 10 s | | | |

The limits are 250 MB, 30 CPU-seconds and a 2 s start on `ridge`, and 500 MB and 120 CPU-seconds on `halves`. A start
has little slack: one `trickle` run took 2.1 s, and eight nodes starting at once on eight cores took up to 3.4 s.

**Where `halves` goes.** The bundle is 6.9 MB, which is 370 s at the link's goodput. Showing 1,000 forks first costs about
0.3 MB, and the handshake and the round 5 s. The rest is decoding, checking 200,000 heads, and admitting. With four
links, the eight nodes each check those heads on the same eight cores, which is about a third of that case's time.
The link is the bottleneck, and the bodies are 95% of the bundle. What is left to gain is mostly in the model.

## Against the baseline and negentropy
Commit 6f7df95, on a quiet 32-core machine, taking turns, three seeds each: [the rows](time-to-agree.csv). (Its
full-size rows are from the table above, with block counts rounded.) The negentropy peer has our store, rule and links.

| Case and scale | New blocks a side | Kestrel (s) | Baseline (s) | Negentropy (s) |
|---|---|---|---|---|
| `trickle` 0.01 | 10 | 2.6-2.7 | 3.4 | **2.0-2.2** |
| `ridge` 0.001 | 990 | **2.8-3.5** | 5.6-7.3 | 14.6-14.9 |
| `ridge` 0.01 | 9,900 | **3.7-4.2** | 35.6-36.5 | 117.3-117.9 |
| `halves` 0.005 | 18,900 | **4.5-4.8** | 65.3-66.7 | 220.9-221.9 |

Negentropy wins when ten blocks differ. The bytes are about the same, and we take more round trips.

## Other economies
`bench/unlike.py` at scale 0.2, against `floor.py`'s "a signature an account". The limit is 1.3 times.

| Economy | Agreed in (s) | Bytes | Of the floor |
|---|---|---|---|
| thousands of forks | 35.3 | 618 KB | 0.62 |
| amounts that do not compress | 36.6 | 626 KB | 0.49 |
| seldom payers | 14.0 | 162 KB | 0.09 |
| a market | 24.2 | 395 KB | 0.53 |
| twenty accounts, very busy | 7.2 | 93 KB | 1.16 |
| five sides in a line (the busiest link carries four) | 35.3, 43.5† | 623 KB, 766 KB† | 0.39, 0.48† |

Five sides vary: the † trace took 37.8 s and 687 KB when run again on b52f0fd.

## While things go on
On `ridge` at scale 0.3, bytes over those of an undisturbed run. The limit is 1.10.

| Half way through | From the dead end's valley | To it |
|---|---|---|
| the dialler is killed and restarted | 1.01 | 1.06 |
| the other end is | 1.04 | 1.01 |
| a neighbour of the dead end takes over | 1.02 | **1.17** |
| a phone that never met it takes over | 1.06 | **1.66** |

The last has none of the pieces that died with the first phone, so those must cross again. The 1.17 is a miss at this
size; we did not run it at full size. A third phone of the receiving valley got the news in 0.93 times the first's bytes.

On full `ridge` with four phones paying three times a second, p99 to saved was 0.11 to 0.27 s, forks showed at 6.8 s,
and all agreed at 115 s.

**A miss: a phone whose only witness is across the busy link.** A witness must hold the payer's whole chain. For the
busiest stall of each valley that took 110 s, in whole blocks, and the merge took 182 s. After it, Pay to saved had a
median of 0.7 s and a p95 of 1.4 s. That is two crossings. One crossing alone has a p95 of 0.43 s in
[the link's own benchmark](pacing.md).
