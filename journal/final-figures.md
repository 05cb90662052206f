# The final figures of a merge

These are release builds of 80b1e569, of 4dd88e3a, and of [the baseline](baseline.md), a7adb19c. They ran on a virtual machine of 32 cores, with the cases side by side on separate cores.
The link is the standard one, and all seeds were fresh. Every run is here. Misses are bold, and [the aims](merge-aims.md) list the attempts on each.

## The full size, once
`bench/merges.py` on `halves`, seed 753101. The times are those of the slower end. "Proved" is that of a sample of 200 doomed payments.

| Case | Warned (aim: 10 s) | Proved | Agreed | Its aim | MB on the link | Heap (aim: 250 MB) |
|---|---|---|---|---|---|---|
| As forged | 9.6 s | 20 s | **324 s** | 300 s | 6.03 | 225 MB |
| The ends got their blocks in bundles | **10.9 s** | 316 s, with the slices | **316 s** | 300 s | 5.91 | 218 MB |
| One valley had a gateway | **10.4 s** | **505 s** | **507 s** | 480 s | 9.36 | **554 MB** |
| Two links, four nodes on four cores | 7.2 s | 18 s | **185 s** | 170 s | 3.11 | 227 MB |
| The same on eight cores | 7.4 s | 18 s | **177 s** | 170 s | 3.13 | 225 MB |
| `everyone.py`, one core a phone | 36 s at the far phones | 36 s | 330 s at the bridge, 348 s for all | 60 s apart | 6.35 | 184 MB |

**These dumps were not checked against the rule.** Both checks were stopped after 560 s. In each merge the two sides' dumps were equal, and all five cases with no gateway had one hash.
The last full-size dump that passed the rule and the trace is [that of 462b145b](slices.md#a-release-build-on-a-quiet-machine). None with a gateway has, in either run.

That earlier run warned in 6.9 to 7.9 s in all five cases whose figure we have. This time the link was still idle after 6 s in the two late cases, where it had been busy after 3 s.
Other cases were copying their folders just then, which may be why. We did not trace it.

With a gateway, [one bundle](anchored-valley.md) took 542 s down to 507 s, on another seed. It raised the heap from 500 MB, and the sample's proofs from 388 s. The link is full for 469 s, and idle for the last 27.

## Against 4dd88e3a, at a tenth
`bench/merge.py --stall` on four cores, in turn, with seeds 753102 to 753104. Every dump passed the rule and the trace.

| | 4dd88e3a | 80b1e569 |
|---|---|---|
| Agreed, s | 47.7, 44.9, 45.3 | 37.0, 32.6, 34.0 |
| Warned, s | 4.3, 3.8, 3.8 | 7.4, 3.7, 4.3 |
| Proved, s | 5.8, 4.8, 4.6 | 10.2, 5.7, 6.8 |
| The stall accepts, s | 41.7, 39.5, 40.4 | 0.05, 0.01, 0.01 |
| KB on the link | 686, 691, 700 | 549, 548, 552 |
| Heap, MB | 52, 51, 51 | 38, 38, 37 |

Proofs come later in all three runs, and warnings in two. The first pair ran while the full-size cases were starting.
Each program forges its own blocks, so the new one has [the day's clock](day-clock.md) at its upper bound.

## Against the baseline
`bench/compare.py`, in turn, with seeds 753111 to 753113. Every dump was checked, the baseline's by its own script. [The rows](final-figures.csv) have the bytes.

| Seconds to agree | New blocks a side | Baseline | 4dd88e3a | 80b1e569 |
|---|---|---|---|---|
| `trickle`, 0.01 | 10 | 2.9, 3.3, 3.4 | 2.2, 2.1, 2.2 | 2.2, 2.2, 2.2 |
| `ridge`, 0.001 | 990 | 6.1, 6.2, 5.7 | 2.4, 2.5, 2.4 | 2.5, 2.3, 2.4 |
| `ridge`, 0.01 | 9,900 | 35.9, 36.8, 40.2 | 3.2, 3.4, 3.4 | 3.4, 3.4, 3.2 |
| `halves`, 0.005 | 18,900 | 65.2, 65.6, 65.3 | 4.2, 4.2, 4.0 | 3.6, 3.7, 3.7 |

![Time to agree against the size of the difference](../docs/time-to-agree.svg)

The chart's `negentropy` is from [an earlier run](time-to-agree.md#against-the-baseline-and-negentropy).

```sh
bench/compare.py --plot <(grep -v ^4dd journal/final-figures.csv; grep ^negentropy journal/time-to-agree.csv) > docs/time-to-agree.svg
```

## A resident's phone
`bench/resident.py --limit 90` on the three traces at a tenth. The six runs went side by side and not in turn, on three cores each. No payee showed a stale verdict.
A dash means that it had not happened when the script stopped waiting.

| Of 50 wallets, in each of three runs | 4dd88e3a | 80b1e569 |
|---|---|---|
| From only a key until it can pay, at worst, s | -, -, 53 | 16, 21, 16 |
| The KB that this takes, at the median | 94, 76, 171 | 51, 44, 47 |
| From Pay to shown beside a certified node, at the median, s | 1.1, 0.7, 1.2 | 0.5, 0.5, 0.4 |
| The same at worst | -, -, 12.8 | 2.8, 2.5, 1.8 |
| Two wallets alone: shown within 5 s | 90%, 86%, 90% | 90%, 82%, 84% |
| Within 8 s, if the payee has earlier proofs | 90%, 82%, 92% | 94%, 84%, 94% |
| From a bridge until a loser shows, at worst, s | 9.6, -, - | 6.1, 6.8, 6.2 |
| Heap at worst, MB | 54, 57, 54 | 24, 26, 17 |

Two wallets alone did worse than before in two runs of three.
