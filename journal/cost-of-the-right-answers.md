# What the right answers cost a full-size merge

**The time to agree grew from 320 s to 392 s, or 22%, and the bytes on the link by 25%.** The aim is 300 s. The warnings and the heap are about as they were.

Two of the fixes since 3daae852 add bytes to a merge: [the order's tag](what-a-lost-disk-took.md#the-orders-tag) and [named heads](named-heads.md).
Their entries expected 19 s each. The measured cost of all the fixes, 72 s, is nearly twice that sum.

## Method
Release builds of 3daae852 and f758a973 ran in turn, three times each and with no warm-up, on an idle machine with 32 cores. Both nodes and the script shared four of them.
The trace is `halves` at full size, with no gateway and the fresh seed 284657. The link carries 20,000 B/s each way, with a 300 ms round trip and 2% loss.
Each version forged its own folders from that trace, so only the newer one has the tags of payers who restart once in three days.

```sh
K=target/release/kestrel
bench/economy.py halves t.csv --seed 284657
bench/merge.py $K t.csv --keep forged --prepare
taskset -c 0-3 bench/merge.py $K t.csv --keep forged --seed 284658 --dump run.dump   # then 284659 and 284660
```

To fit six runs into an hour, we ended `merge.py` where it begins to read the dumps, kept the nodes' folders, and hashed all twelve dumps with its `fingerprint` after the last run. Nothing that is timed was changed.

## Every run, as measured
In the order in which they ran. A pair of figures is side a and side b. "Proved" is that of a sample of 200 doomed payments, and the bytes are those of the busier direction.

| Version | Seed of the losses | Agreed, s (aim: 300) | Bytes on the link | Warned, s (aim: 10) | Proved, s | Heap, MB (aim: 250) |
|---|---|---|---|---|---|---|
| 3daae852 | 284658 | **323.6** | 6,071,670 | 8.6, 7.6 | 19.5, 16.3 | 225 |
| f758a973 | 284658 | **391.2** | 7,594,908 | 7.2, 7.2 | 16.9, 14.2 | 226 |
| 3daae852 | 284659 | **320.2** | 6,053,504 | 8.3, 6.7 | 16.7, 13.4 | 224 |
| f758a973 | 284659 | **392.7** | 7,576,250 | 8.4, 7.4 | 16.7, 15.5 | 225 |
| 3daae852 | 284660 | **319.7** | 6,056,084 | 6.9, 6.9 | 15.8, 14.5 | 221 |
| f758a973 | 284660 | **392.1** | 7,590,530 | 7.7, 7.3 | 17.7, 14.6 | 228 |

| Medians, of the slower side | 3daae852 | f758a973 | Change |
|---|---|---|---|
| Agreed | 320.2 s | 392.1 s | +71.9 s |
| Bytes on the link | 6.06 MB | 7.59 MB | +1.53 MB |
| Warned | 8.3 s | 7.7 s | Within the old range |
| Heap | 224 MB | 226 MB | +2 MB |
| The first of six slices is in | 81 s | 99 s | +18 s |
| From the fifth slice to the last, at side a | 44 s | 53 s | +9 s |

In every run the two sides reported the same digest and 8,753,215 blocks, and every doomed payment was warned of. Each version's six dumps have that many blocks, and one hash.
**No dump was checked against the rule or the trace,** which takes too long at this size.

The two versions' blocks differ, and so do their digests and their doomed payments: 4,354 and 4,734 before, 4,641 and 4,548 after.
The share of sampled sound payments in dispute at the warning was 0.3 to 0.5% before, and 0.1% after.

## What is calculated
The added 1.53 MB take 77 s at the link's rate. The older version left the link idle for 6 to 10 s after the warnings, and the newer one fills most of that. So the bytes account for the added time.

No run had one fix without the other, so **the split between them is not measured**.

| | Each way | Source |
|---|---|---|
| Named heads | 545 KB | [2.7 bytes for each of 199,000 accounts](named-heads.md#the-bytes) |
| Tags, with the exact minutes that restarts bring | 750 KB | 200 times [the 3,769 bytes that they added at a two-hundredth](what-a-lost-disk-took.md#the-orders-tag) |
| Not explained | About 230 KB | The rest of the measured 1.53 MB |

The tag's entry gives 390 KB each way, which seems to share those bytes between the two directions. But `merge.py` counts one direction only, so they scale to 750 KB, or 38 s.
We did not trace the rest. The figure for the heads comes from a test, and not from a link that loses packets.

## Where the bytes are
One later run of each version, side by side on a virtual machine with one trace and one seed of losses (5103), read the size of the bundle's file and the bytes that each node heard. The figures are for the busier direction.

| Measured | 3daae852 | 8cb6c1ae, with changes to the uplink only | Added |
|---|---|---|---|
| The bundle, in its messages | 5,490 KB | 6,354 KB | 864 KB |
| Sessions, which have the named heads | 116 KB | 668 KB | 552 KB |
| Headers, acknowledgements and loss | 428 KB | 556 KB | 128 KB |
| On the link | 6,034 KB | 7,578 KB | 1,544 KB |
| Agreed, with equal digests | 316.6 s | 386.9 s | 70 s |

So nothing is unexplained. The estimates had left out the link's own 8%, and the tags with their exact minutes take 864 KB and not 750.
The link now idles for 3 s at the start and 5 s at the end. Its bytes alone take 379 s, so this merge is at 1.02 times the floor of its format, and 300 s needs 1.7 MB less.

## Not measured
- A valley with a gateway. Its merge took 507 s before, and six of those did not fit into the hour.
- Two links, ends that got their blocks in bundles, and the far phones.
- Another trace, and any commit after f758a973.
