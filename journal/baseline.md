# The baseline

Tag `baseline`, commit `a7adb19ce9762a9529f85b07ae4bfce91a11bf27`. It is the first version that does the whole job, and later
versions are measured against it.

It finds the difference by walking a 16-way tree of keyed fingerprints over account heads. It then fetches each
account's missing blocks whole, under one signature for each run of up to 256.

## Time to agree
`bench/merge.py` at its defaults (20,000 B/s, 300 ms, 2% loss), one run each, on a machine that was doing other work.

| Case | Scale, seed | New blocks a side | Agree | Bytes one way | A new block | Heap | Start |
|---|---|---|---|---|---|---|---|
| `trickle` | 0.01, 11 | 10 | 3.0 s | 11,421 | 1,142 | 2 MB | 0.1 s |
| `ridge` | 0.01, 11 | 9,900 | 35.7 s | 669,635 | 67 | 5 MB | 0.1 s |
| `cascade` | 0.01, 11 | 20,000 | 93.2 s | 1,299,359 | 65 | 10 MB | 0.1 s |
| `halves` | 0.01, 11 | 37,700 | 128.7 s | 2,526,228 | 67 | 13 MB | 0.1 s |
| `trickle` | 1, 12 | 990 | 46.4 s | 628,787 | 635 | 119 MB | 2.0 s |

At 67 bytes a block, full-size `halves` would take about three and a half hours. We did not run it.

## The mesh
`kestrel sim flood`: 100 phones, 6 gateways, partitions and four double spends, seed 4241313124. Every promise held, and
`bench/rule.py` accepts the dump and the postings. All 637 payments were saved, p99 0.11 s. Pay to final was 24 s at the
median and 56 s at p99, with the uplinks cut for 28 s.

With no faults at all, 20 phones paying 23 times a second took 18 s to final at the median, and 44 s at p99. A payment
cost 1,027 bytes on the busiest link, and an uplink carries 10,000 a second. Whole blocks and whole checkpoints do not fit.
