# Time to agree: every case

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
bench/compare.py --plot journal/time-to-agree.csv > docs/time-to-agree.svg
```
