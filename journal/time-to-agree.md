# Time to agree: every case

## Under the second rule, against aa378f8
On a 32-core virtual machine that ran nothing else, over the standard link (below). Every merge passed its checks.
The aim is a time within 3% of aa378f8's. The commits took turns on the same traces at scale 0.1, each with its own
`bench/merge.py`, and the three cases ran at once. The seeds were 238228, 406186 and 837372 for 70a2006, and 705117, 413689
and 971735 for 54c7428. The later change to reconciliation in 8caaf01 is not in these figures.

| Case | Commit | aa378f8 (s) | The commit (s) | Medians | aa378f8 (KB one way) | The commit (KB) |
|---|---|---|---|---|---|---|
| `halves` | 54c7428 | 39.6, 39.1, 39.1 | 39.4, 38.7, 39.2 | +0.3% | 680, 683, 681 | 680, 680, 683 |
| `ridge` | 54c7428 | 13.2, 13.0, 13.3 | 13.0, 13.0, 12.8 | -1.5% | 186, 182, 182 | 184, 183, 183 |
| `halves --links 4` | 54c7428 | 16.9, 16.5, 16.2 | 16.8, 16.8, 16.2 | +1.8% | 195, 200, 196 | 199, 214, 197 |
| `halves` | 70a2006 | 39.0, 39.5, 39.2 | 38.6, 38.6, 38.6 | -1.5% | 682, 682, 683 | 684, 684, 680 |
| `ridge` | 70a2006 | 12.7, 12.2, 12.3 | 12.9, 13.0, 12.8 | **+4.9%** | 184, 184, 184 | 186, 183, 184 |
| `halves --links 4` | 70a2006 | 16.4, 16.8, 16.6 | 16.6, 16.8, 16.5 | 0% | 197, 198, 198 | 200, 199, 202 |

Old and new alike, a node took 11.8 to 13.2 CPU-seconds and 52 to 54 MB of heap on `halves`, and 2.5 to 2.7 s and 26 to
29 MB on `ridge`. Every start took 0.5 s or less. Full size was not run again.

**The one miss is probably chance.** Those runs all lose packets by the same seed, and 3% of `ridge` is about one round trip.
A trace of each commit shows the same exchanges. We ran `ridge` in 15 simultaneous pairs, on three traces (the seeds
below) and with another loss seed for each pair. The means differ by 0.4%, with a standard error of 1.7%. The first pairs
of each five shared the cores with the signing of the others' traces.

| Commit | Loss seeds 11 to 15 | 21 to 25 | 31 to 35 | Mean (s) |
|---|---|---|---|---|
| aa378f8 | 14.0, 12.7, 13.4, 12.0, 13.4 | 14.6, 13.0, 12.3, 12.5, 12.0 | 14.6, 14.5, 12.9, 12.1, 13.2 | 13.15 |
| 086c94e | 15.8, 14.0, 12.3, 12.1, 12.2 | 14.6, 13.0, 12.1, 12.2, 12.1 | 14.8, 14.0, 12.4, 12.3, 14.1 | 13.20 |

**The four cases at scale 0.05**, at 086c94e on seeds 821569, 318706 and 853636: `halves` took 21.1, 21.8 and 21.3 s,
`ridge` 7.0, 7.2 and 7.2, `trickle` 2.4, 2.5 and 2.5, and `cascade` 4.2, 4.5 and 4.1.

**Light wallets**, at the same commit and seeds and at the same time: `resident.py --limit 60`, with about 50 wallets.
"Poor" is `halves` at scale 0.1 with `GRANT = 5000` in `economy.py`. Each cell has the median, p90 and worst. A dash means
not within 60 s to join, 20 s to be applied, or 30 s after the merge for a loss to show. No wallet gave a wrong answer.
These runs came before the fixes of e0c30c3 and 54c7428.

| Economy | Join (s) | Join (KB) | Offline, to applied (s) | A loss shows (s) | Heap (MB) |
|---|---|---|---|---|---|
| The aim, at full size | p90 20 | median 100 | median 1, p90 3 | worst 60 | 20 |
| `halves` 0.2 | 12.7, 13.9, 50.6 | 42, 1223, 1382 | 1.0, **4.6**, - | 6.9, 10.0, 10.0 | 9, **21**, **22** |
| | 12.7, 13.4, 24.9 | 53, 811, 917 | 0.9, **4.5**, 6.8 | 7.6, 10.2, 11.9 | 7, 16, 18 |
| | 12.7, 13.5, 18.6 | 27, 758, 855 | 0.7, **4.0**, 7.0 | 7.8, 8.3, 13.7 | 7, 16, 18 |
| Poor | 13.1, **-**, - | **311**, 1589, 1700 | **3.4**, **-**, - | 7.6, 10.3, **-** | 11, **22**, **23** |
| | 12.7, **-**, - | **558**, 1622, 1784 | **2.6**, **-**, - | 8.5, 10.1, **-** | 12, **22**, **29** |
| | 12.8, **-**, - | **704**, 1649, 1707 | **2.0**, **-**, - | 7.5, 26.4, 26.5 | 11, **23**, **26** |

**The ledger** (`--example settle -- --backlog 500000 --rounds 1`, SQLite) settled 87,811, 80,564 and 82,386 blocks a second
of its first 1.2 million at 70a2006, and 66,687, 54,750 and 56,336 of the next half million. That is above the aim of 50,000,
but aa378f8 did 91,883, 83,645 and 93,842, and then 75,014, 78,554 and 84,089. A longer history was not tried.

**[Flips](second-rule.md)** among five million blocks, at 70a2006, took at most 10.0 ms on the chain and 8.5 ms on the fan-out.
The merchant **misses** the limit of 20 ms: 24.3, 19.0 and 19.3 ms, then 23.3, 23.0 and 22.2. Our timeout cut its third run short.

## Before the second rule
The standard link: 20,000 B/s each way, a 300 ms round trip, 2% loss. Every run is on real processes and a fresh seed, and
every merge passed the check of its dumps, unless it says otherwise. Figures are from commit 98076c4, unless marked as
older, and every finished run on it is listed. A few small fixes followed, and the cases were not run again on them,
except `halves` at scale 0.03, which took 13.6 s at 21b2d4c.

## Full size
One run each, alone on a virtual machine until it had agreed. The hosts are shared, and their speeds differ.

| Case | Seed | Cores | Target (s) | Agreed in (s) | Bytes one way | Heap (MB) | CPU a node (s) | Start (s) |
|---|---|---|---|---|---|---|---|---|
| `halves` | 582201 | 8 | 600 | 408.6 | 7.45 MB | 462 | 106.7 | 1.4 |
| `halves --links 4` | 582202 | 8 | 450 | 206.1 | 1.99 MB | 461 | 114.8 | 3.1 |
| `ridge` | 582203 | 4 | 300 | 107.3 | 1.89 MB | 211 | 22.7 | **2.4** |
| `ridge --loss 0.2` | 582204 | 4 | 420 | 132.5 | 2.32 MB | 211 | 24.3 | 1.5 |
| `ridge --cut-every 40` | 582203 | 4 | 1.2 times the bytes | 193.0 | 1.02 times | 211 | 28.4 | **2.5** |
| `cascade` | 582205 | 4 | 55 | 8.2 | 48 KB | 153 | 6.8 | 2.6 |
| `trickle` | 582206 | 4 | 15 | 3.6 | 12 KB | 153 | 3.2 | 2.5 |

The limits are 250 MB, 30 CPU-seconds and a 2 s start on `ridge`, and 500 MB and 120 CPU-seconds on `halves`. **The start
missed** in two `ridge` runs of three. Both nodes start at once, here on four cores. We did not find out whether the cores,
the host or the code is the cause.

When nothing differs (`bench/idle.py`, `trickle` at 0.1), the first 10 s cost 4.5 and 2.4 KB. The limit is 10 KB.

**Older runs, for the spread.** A build from a few dozen commits earlier ran `halves` and `ridge` side by side on eight
cores: 410.6 s and 108.1 s, 99.6 and 22.5 CPU-seconds, and both started in 1.7 s. At beeaa7f and f83d47b, on eight cores of
other hosts, `halves` took 410 to 411 s, four links 184 to 192 s, `ridge` 105 to 109 s, 20% loss 130 to 135 s, `cascade`
6.7 to 7.0 s and `trickle` 3.8 to 4.0 s. CPU was 71 to 78 s on `halves` and 15 to 18 s on `ridge`. So four links,
`cascade` and CPU look worse now, but these runs cannot tell the code from the host. [Overheads](overheads.md) compares
most of the change on one machine, and shows where the time goes.

## Against the baseline and negentropy
On a 4-core virtual machine that ran nothing else, taking turns, three seeds each: [the rows](time-to-agree.csv). The
negentropy peer has our store, rule and links.

| Case and scale | New blocks a side | Kestrel (s) | Baseline (s) | Negentropy (s) |
|---|---|---|---|---|
| `trickle` 0.01 | 10 | 2.2, 2.3, 2.3 | 3.6, 3.0, 3.8 | **2.0, 2.0, 2.0** |
| `ridge` 0.001 | 990 | **2.6, 2.4, 2.4** | 5.8, 5.5, 5.5 | 14.7, 14.8, 14.6 |
| `ridge` 0.01 | 9,900 | **3.4, 3.7, 3.5** | 35.8, 36.4, 38.0 | 117.2, 116.8, 117.5 |
| `halves` 0.005 | 18,900 | **4.2, 4.3, 4.3** | 67.1, 65.8, 66.6 | 221.5, 221.9, 221.3 |
| `halves` 0.03* | 113,000 | 14.5, 14.6, 14.9 | not run | not run |
| `halves` 0.1* | 378,000 | 40.8, 41.0, 40.4 | not run | not run |

Negentropy wins when ten blocks differ, though it sends more: 7.0 KB against 5.4 to 5.6.

\* These, and all below, shared their machine with the check of a full-size run.

## Other economies
`bench/unlike.py` at scale 0.2, one run each, against `floor.py`'s "a signature an account". The limit is 1.3 times.

| Economy | Seed | Agreed in (s) | Bytes | Of the floor |
|---|---|---|---|---|
| `five` sides in a line (the busiest link carries four) | 582401 | 35.8 | 616 KB | 0.39 |
| thousands of `forks` | 582402 | 31.2 | 520 KB | 0.52 |
| `noise`: amounts that do not compress | 582403 | 38.6 | 620 KB | 0.49 |
| `seldom` payers | 582404 | 17.6 | 151 KB | 0.09 |
| a `market` | 582405 | 25.7 | 391 KB | 0.52 |
| a `clique` of twenty, very busy | 582406 | 7.1 | 92 KB | 1.18 |

## While things go on
`bench/busy.py` on `ridge` at scale 0.3, seed 582407: bytes over those of an undisturbed run. The limit is 1.10.

| Half way through | From the dead end's valley | To it |
|---|---|---|
| the dialler is killed and restarted | 1.03 | 1.07 |
| the other end is | 1.00 | 1.06 |
| a neighbour of the dead end takes over | 1.02 | **1.12** |
| a phone that never met it takes over | 1.07 | **1.63** |

The last has none of the pieces that died with the first phone, so those must cross again. The 1.12 is a miss at this
size; we did not run it at full size. (For that last case the tool prints only the first ratio.) A third
phone of the receiving valley got the news in 0.95 times the first's bytes.

**The rest is from older code** (about beeaa7f), and was not run again. On full `ridge` with four phones paying three times
a second, p99 to saved was 0.11 to 0.27 s, forks showed at 6.8 s, and all agreed at 115 s.

**A miss: a phone whose only witness is across the busy link.** A witness must hold the payer's whole chain. For the
busiest stall of each valley that took 110 s, in whole blocks, and the merge took 182 s. After it, Pay to saved had a
median of 0.7 s and a p95 of 1.4 s. That is two crossings. [Overheads](overheads.md) times one alone.

## To repeat them
Build the three programs as `bench/compare.py --help` says. Then:

```sh
K=target/release/kestrel
bench/economy.py ridge t.csv --seed 582204 && bench/merge.py $K t.csv --loss 0.2     # any full-size row
bench/economy.py forks t.csv --scale 0.2 --seed 582402 && bench/merge.py $K t.csv && bench/floor.py t.csv
bench/economy.py ridge t.csv --scale 0.3 --seed 582407 && bench/busy.py $K t.csv plain kill-a kill-b takeover stranger
bench/compare.py kestrel=$K baseline=out/baseline/$K negentropy=target/release/examples/negentropy \
    --on trickle:0.01 ridge:0.001 ridge:0.01 halves:0.005 --seed 582301 --repeats 3  # about 17 minutes
```

## The summary at 98076c4
A range is three runs, with the programs taking turns.

| Case | New blocks a side | Target | Kestrel | Our first version | `negentropy` and whole blocks |
|---|---|---|---|---|---|
| `trickle`, 1% size | 10 | | 2.2-2.3 s | 3.0-3.8 s | **2.0 s** (all three) |
| `ridge`, 1% size | 9,900 | | **3.4-3.7 s** | 36-38 s | 117-118 s |
| `halves`, 0.5% size | 18,900 | | **4.2-4.3 s** | 66-67 s | 221-222 s |
| `trickle`: 5 million blocks held | 1,000 | 15 s | 3.6 s | 46 s (an earlier run) | not run |
| `cascade`: one double spend, 10,000 dependents | 20,000 | 55 s | 8.2 s | not run | not run |
| `ridge`: two valleys, three days apart | 1 million | 300 s | 107 s | not run | not run |
| `ridge`, 20% loss | 1 million | 420 s | 133 s | not run | not run |
| `halves`: the whole mesh, three days in two | 3.8 million | 600 s | **409 s** | not run | not run |
| `halves`, four links | 3.8 million | 450 s | 206 s | not run | not run |

The misses: negentropy is quicker at ten blocks. A start with 5 million blocks took up to 2.6 s with two nodes on four
cores, and 3.1 s with eight on eight, against an aim of 2 s. When a phone dies half way, a neighbour that takes over
costs 1.12 times the bytes, against an aim of 1.10, and a phone that never met it costs 1.63 times.

[The final figures](final-figures.md) have the chart.
