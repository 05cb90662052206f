# A thousand phones on one machine

**The aim held in four runs, and was missed in a fifth, on later code.** p99 to saved was 0.61 to 0.88 s in the worst minute,
and then 1.14 s, against 1 s. An idle phone took 13.4 MB, and then 15.4, against 15. An ordinary day costs a third of the processor time that it did. But for a minute of
the peak the machine is still nearly full.

## The runs
The whole of `peak` (300 s), on a quiet machine with 32 cores. Each run had **1,065 live processes** (1,000 phones and 60
gateways among them), **1,063 accounts**, 3,394 shaped links and about 116 kills. Every promise held in all seven, and no
payment with a neighbour in range was missed. Cells are *before (`b8e158b`)* → *after (`052bda1`)*. The first three
seeds were fresh. The fourth once lost processes.

    bench/crowd.py target/release/kestrel peak --seed N

| Seed | 1024016443 | 2805692180 | 3330740457 | 2054997844 |
|---|---|---|---|---|
| **p99 to saved in the worst minute, in range (aim: 1 s)** | 1.11 → **0.80** | 0.51 → **0.88** | 1.11 → **0.61** | **0.65** |
| The same, counting phones that were down or alone | 1.19 → 0.87 | 0.54 → 1.04 | 1.21 → 0.65 | 0.68 |
| Pay to saved, median, s | 0.18 → 0.09 | 0.13 → 0.09 | 0.15 → 0.09 | 0.09 |
| Misses, of about 31,700 payments | 29 → 28 | 28 → 26 | 16 → 13 | 19 |
| Pay to final on the payer's phone, median, s | 7.5 → 5.9 | 5.9 → 5.7 | 6.6 → 5.8 | 5.9 |
| The same, p99 | 123 → 106 | 102 → 102 | 100 → 107 | 99 |
| Until 99% of phones hold a payment, median of 30, s | 31 → 23 | 27 → 26 | 28 → 25 | 26 |
| The same, worst | 109 → 106 | 117 → 114 | 127 → 124 | 108 |
| Settled after the load, s | 11.9 → 11.8 | 11.8 → 11.8 | 9.2 → 10.5 | 14.5 |
| Copies of a block (aim: 1.5) | 1.27 → 1.18 | 1.15 → 1.18 | 1.26 → 1.17 | 1.16 |
| Bytes of messages a payment, to a phone | 98 → 44 | 96 → 43 | 101 → 46 | 42 |
| Busy cores in the first half minute, at 23 a second | 18.5 → 7.2 | 19.3 → 6.7 | 19.1 → 6.3 | 6.6 |
| Busy cores in the first half minute of the peak | 26.4 → 18.0 | 27.8 → 17.8 | 27.3 → 15.4 | 16.4 |
| Busy cores in the worst half minute | 29.6 → 27.2 | 28.4 → 27.8 | 29.7 → 27.7 | 28.0 |
| Processor time of the whole run, s | 8,700 → 5,453 | 8,532 → 5,385 | 8,409 → 5,166 | 5,276 |
| Idle phone, resident MB, median (aim: 15) | 18.0 → 13.4 | 18.0 → 13.4 | 18.0 → 13.3 | 13.4 |
| The same, the largest of 1,000 | 19.3 → 14.7 | 19.6 → 14.9 | 19.2 → 14.7 | 14.9 |

The times to final and to spread include partitions of 60 s and 90 s. Memory is read when the grants have settled, in
thousands of the kernel's kB. 3.1 MB of it is anonymous. One seed's p99 got worse.

**Once more, at `d9700c4`,** with seed 1193314450. Every promise held, but both aims were missed: p99 in the worst minute was
**1.14 s** in range, and an idle phone took **15.4 MB** (the largest 16.8; still 3.1 anonymous). The worst half minute took 25 cores.
A storm test shared the machine for the first minute or two. One run cannot tell whether the code, the seed or the machine is the cause.

## The first bottleneck: threads
In three shorter runs at `f83d47b`, phones died in two, with "Resource temporarily unavailable" or an abort. rayon keeps
a thread for each core once it is used, and a thousand phones with 34 each pass a `kernel.pid_max` of 32,768. We did not
count threads in those runs, so that is an inference. Since `165a7ae` each job starts its own threads, and ends them.

## The second: wake-ups
We profiled 200 phones and 20 gateways at 80 payments a second, which cost each phone what the large run did: 25 ms a
second. A phone woke 300 times a second. A third of the time was in the kernel, signatures were about an eighth, and
the rest was spread thinly. And most of the talk was useless: far news reaches a phone anchored in about 5 s anyway.

| Change | Where |
|---|---|
| While checkpoints flow, news from over three or four hops away goes only to the neighbour that they come from. That way leads to the ledger. The others are told if it is not final in 10 s, if it is a fork, or if the checkpoints stop. | `sync/src/gossip/withheld.rs` |
| Near news, and the pulse, share the datagram that tells of each checkpoint. A payment, its receipt, news for a payee next to a witness, and news on its way up do not wait. | `gossip/mod.rs`, `merge/neighbour.rs` |
| Everyday messages wait for the device's next tick, and do not wake its thread. | `node/src/shell/tray.rs` |
| A wake-up leaves resting links alone, and one flush's messages are queued together. | `link/src/link.rs`, `shell.rs` |

Together, at 46 payments a second on those 200 phones: 18,600 datagrams a second became 8,200, and the phones' 3.5 cores
became 2.1. That machine was busy with other work. There we could not show a gain in processor time from the last two
changes (3.2 cores before them, 3.6 after, at 80 a second), though asking idle streams for bytes left the top of the profile.

**It made small meshes worse.** With 20 phones, the time until all had a payment went from 1.7 s to 6.3 s, because the far
ones waited for the ledger. So a node now spares its gossip only when under a third of new blocks are near news
(`gossip/extent.rs`). Meshes of middling size still pay something. One run each, with no faults, at 23 a second:

| Phones, gateways | Until 99% hold it, median | Pay to final, median | Copies | Bytes a payment |
|---|---|---|---|---|
| 20, 2 | 1.7 → 1.7 s | 9.8 → 10.4 s | 1.16 → 1.18 | 360 → 350 |
| 64, 4 | 3.1 → 4.4 s | 4.5 → 4.6 s | 1.30 → 1.38 | 371 → 207 |
| 128, 8 | 3.7 → 4.8 s | 4.5 → 4.4 s | 1.52 → 1.46 | 399 → 168 |
| 128, 7, at 110 a second, three seeds | 5.8-8.2 → 8.7-9.0 s | 8.7-10.4 → 7.1-9.4 s | 1.41-1.63 → 1.36-1.41 | 240-257 → 114-131 |

A fourth seed of the last row, before the change for small meshes, had Pay to final go from 7.1 s to 10.3 s.

## Memory
Of 18 MB, 14 were pages of the binary, which Linux maps 64 KB at a time. They are shared and clean, so this is about the
figure more than about a phone's comfort.

| Option | Resident | Cost |
|---|---|---|
| As it was, 1,000 phones | 17.9 MB | a build of 126 s |
| One codegen unit | 16.9 MB | 182 s |
| That, and fat LTO | 17.0 MB | 293 s |
| Unmap the code once, just before serving (12 phones) | 14.4 MB | |
| That, and 18 crates optimised for size | 13.9 MB | a list to keep up |
| **Unmap it once, a little after the start** (12 phones) | **13.2 MB** | one `madvise` |

What is still used comes back from the page cache. A phone that later pays, merges or shows its page maps more again.

## Wrong guesses
- That a shortened run would do for tuning. With a peak of 60 s and cuts of 15 and 25 s, the worst half minute took 19 to 22
  cores and p99 was 0.16 to 0.33 s. The real scenario is much harder.
- That acknowledgements could wait for the next beat. quinn cuts their delay to the round trip, and nearly every
  datagram still earns one. Getting round that would slow the resending of a lost payment, so we did not try.

## The next bottleneck
The half minute after a valley comes back in the middle of the peak takes 28 cores, and the next 23 to 26. We took no
profile of it. Our guess is the merge of that valley's minute of payments, which crosses the whole mesh in rounds and
bundles beside the feed. The valley that is cut off meanwhile also gets no checkpoints, and so gossips at the old price.

## Forging a large trace
On the same machine, `forge` signed a full `bench/economy.py trickle` trace (5 million blocks) in **67 s**, against an aim of
120 s. It used 25 minutes of processor time. We timed it once.
