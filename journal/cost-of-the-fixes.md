# What the fixes cost in all

Each bug's entry has the cost of its own fix. This is commit 8d59f73, which has most of the fixes, against 30086d5. They were run in turn, three times each, on an idle
machine with 32 cores. The two commands ran side by side, and every run's answers were checked.

```sh
bench/economy.py halves t.csv --scale 0.05 --seed 4711 && bench/merge.py target/release/kestrel t.csv
target/release/kestrel sim --phones 200 --full-nodes 10 --gateways 3 --seconds 30 --seed 4711 --json
```

| | Before | After |
|---|---|---|
| `halves` at 5% size: time to agree | 20.4-21.0 s | 20.7-21.7 s |
| The same: bytes on the link | 332-335 KB | 335-339 KB |
| 200 phones: time to saved, at the median | 0.12-0.13 s | 0.40-0.42 s |
| The same, at p99 | 0.51-0.52 s | **5.9-6.8 s** |
| Time to final, at the median | 7.6-8.9 s | 8.5 s |
| The same, at p99 | 14.7-19.8 s | 17.3-18.4 s |
| The median light wallet's radio | 58-61 KB | 69-74 KB |
| The largest light wallet's heap | 2.6-2.7 MB | 2.9-3.0 MB |

All 677 orders of each run were saved. The p99 to saved misses its aim of 1 s by far. We put that down to [the question about a new payee](b19-unchecked-payees.md), since most payments in so short a run go
to a stranger. It was 1.7-1.8 s at 998f3b3, when that question gave up after 1.5 s. We did not confirm that by switching it off, and do not know why an answer takes so long.

On a road of 1,000 phones the cost is far higher, and [that run no longer settled in time](b26-floor-under-routes.md#road). The causes of both were [found later](congestion-on-the-road.md).

## After the later fixes
The same commands in the same way, at 7f72d3e. Every answer was right, and all 677 orders of each run were saved.

| | 30086d5 | 7f72d3e |
|---|---|---|
| `halves` at 5% size: time to agree | 20.2-20.8 s | 21.0-21.9 s |
| The same: bytes on the link | 333-334 KB | 337-340 KB |
| 200 phones: time to saved, at the median | 0.13 s | 0.23-0.24 s |
| The same, at p99 | 0.48-0.52 s | 0.81-1.01 s |
| Time to final, at the median | 7.6-7.7 s | 7.6-7.8 s |
| The same, at p99 | 14.3-14.7 s | 14.0-16.0 s |
| The median light wallet's radio | 56-64 KB | 56-59 KB |
| The largest light wallet's heap | 2.6 MB | 3.0 MB |

## Two orders of 677 that were not saved
At 369bbeb6, two of three runs with 200 phones each had two orders that were not saved within the client's 10 s. 30086d5 had none. Those records were not kept, so the run was repeated five times at 7ae947d, on a busy machine.
Two runs had such orders, one and two. Each time they were all of one light wallet, and every try got 503 `not-ready`. **Nothing was signed, so nothing was lost.** The client gave up, and the wallet was ready again after 48 s.

The cause is a false match in [the filter of waiting blocks](b03-light-witness.md), which light witnesses have sent since 718b0320, after the runs above.
- Both wallets had been ready, and had not yet signed since their start. Each shared its bit of the filter with a phone that paid throughout the run. A wallet shares its bit with any other at all only one time in ten.
- Four more runs logged the head queries. In one, a witness announced a bit for 8 s, and the ledger told a wallet that shared it, and had made no payment, that a block of hers may be waiting. She stopped 3 s later, and was ready as soon as an answer no longer said so, after 17 s.
- About 80 to 100 of the 204 accounts were announced at some time in a run on that machine. A witness announces a block after 4 s, or at once if its answers take over 1.5 s, and a full node remembers that for 10 to 20 s. So a busy payer can stay in the filter.

This is the bounded wait for hearsay that every start has, and it is left as it is. She cannot tell a false match from a payment that her old disk has forgotten, and signing over that would brand her a cheat.
It can stop only an owner who has not signed since her start, and only within the 120 s that a start gives to all hearsay. The whole of this run lies in that time, for every phone.
A larger filter would make it rarer, but is another message on every link of the route, and was not tried.

## At the end
90d92a27 against 30086d5, in turn, three times each, on a machine with 32 cores that ran nothing else. The merge is a tenth of `halves`. Every answer was right, and all 677 orders of each run were saved.
The later fixes were not timed.

| | 30086d5 | 90d92a27 |
|---|---|---|
| `halves` at a tenth: time to agree | 39.1-40.1 s | 39.1-39.7 s |
| The same: bytes on the link | 680-682 KB | 687-690 KB |
| 200 phones: time to saved, at the median | 0.12 s | 0.23-0.24 s |
| The same, at p99 | 0.47-0.52 s | 0.81-0.95 s |
| Time to final, at the median | 7.8-8.7 s | 7.4-8.1 s |
| The same, at p99 | 13.8-16.9 s | 14.0-15.7 s |
| The median light wallet's radio | 55-62 KB | 56-62 KB |
| The largest light wallet's heap | 2.6-2.7 MB | 3.1 MB |

`road` held every promise on three fresh seeds at that commit. Seed 52361, which had failed, was not run again.

| Seed | All right after the last fault | Orders saved | Median radio | To final: median, p99 | To saved: p99 |
|---|---|---|---|---|---|
| 994976 | 77 s | 8,437 of 8,486 | 1.86 MB | 84 s, 176 s | 7.5 s |
| 86471 | 78 s | 8,423 of 8,457 | 1.50 MB | 68 s, 159 s | 5.8 s |
| 784791 | 69 s | 8,393 of 8,427 | 1.64 MB | 49 s, 147 s | 5.7 s |

One full-size `halves` merged at 12787837, with every dump right. It took 436 s and 7.5 MB, on a machine that was heavily loaded.

## Formats
The protocol is at version 3, and does not link to an earlier one. The data folder is at format 7. A folder of format 5 or 6 is read, and the older builds refuse it from then on.
The agency's node writes `wallet-keys.log` before it signs under a key that an earlier build would not find, and those builds then refuse its folder. The ledger's entries are about half as large again, since they keep signatures.
