# What the fixes cost in all

Each bug's entry has the cost of its own fix. This is commit 998f3b3, which has most of the fixes, against 30086d5. They were run in turn, three times each, on an idle
machine with 32 cores. The two commands ran side by side, and every run's answers were checked.

```sh
bench/economy.py halves t.csv --scale 0.05 --seed 4711 && bench/merge.py target/release/kestrel t.csv
target/release/kestrel sim --phones 200 --full-nodes 10 --gateways 3 --seconds 30 --seed 4711 --json
```

| | Before | After |
|---|---|---|
| `halves` at 5% size: time to agree | 20.4-20.9 s | 21.2-21.5 s |
| The same: bytes on the link | 334-335 KB | 336-338 KB |
| 200 phones: time to saved, at the median | 0.12-0.13 s | 0.29-0.32 s |
| The same, at p99 | 0.46-0.50 s | **1.66-1.83 s** |
| Time to final, at the median | 7.5-7.6 s | 7.7-8.1 s |
| The same, at p99 | 13.8-16.5 s | 15.0-17.2 s |
| The median light wallet's radio | 53-56 KB | 61-63 KB |
| The largest light wallet's heap | 2.6 MB | 2.9 MB |

The p99 to saved now misses its aim of 1 s. We put that down to [the question about a new payee](b19-unchecked-payees.md), which waits up to 1.5 s, since most payments in so short a run go
to a stranger. We did not confirm that by switching it off.

## Formats
The protocol is at version 2, and does not link to version 1. The data folder is at format 6. A folder of format 5 is read, and the older build refuses it from then on.
