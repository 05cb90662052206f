# A thousand phones on one machine

**The aim is not met yet.** Phones died in two runs of three. After a fix, the worst seed kept every promise, but its
p99 to saved was 1.17 s in the worst minute, against 1 s.

We ran `peak` three times at `f83d47b`, on a quiet machine with 32 cores. Each run had **1,065 live processes** (1,000
phones and 60 gateways among them), **1,063 accounts** and 3,394 shaped links. For lack of time we paid for 215 s, not 300.
That keeps the whole two-minute peak of 230 a second and both partitions. It drops 85 s of light load and kills at the end.

    sed 's/^seconds = 300/seconds = 215/' scenarios/peak.toml > peak.toml
    kestrel sim peak.toml --json --seed N

| Seed | 2552037192 | 2828497303 | 2054997844 |
|---|---|---|---|
| Promises | **109 breaches** | all held | **17 breaches** |
| Payments saved | 29,519 of 29,798 | 29,840 of 29,851 | 29,827 of 29,842 |
| Misses (with a neighbour in range) | 289 (255) | 12 (0) | 18 (1) |
| Pay to saved: median, p99 | 0.14 s, 9.7 s | 0.14 s, 0.50 s | 0.13 s, 0.80 s |
| p99 to saved in the worst minute, in range (aim: 1 s) | **75 s** | 0.53 s | 0.86 s |
| The same, counting phones that were down or alone | 77 s | 6.2 s | 0.89 s |
| Pay to final on the payer's phone: median, p99 | 8.3 s, 117 s | 6.2 s, 96 s | 6.5 s, 118 s |
| Until 99% of phones hold a payment: median, worst of 30 | 46 s, 125 s | 45 s, 116 s | 48 s, 122 s |
| Settled after the load | **no** | 19.9 s | **no** |
| Copies of a block (aim: 1.5); bytes a payment to a phone | not taken | 1.16; 96 | not taken |
| Idle phone, anonymous memory: median, most | 2,988 kB, 3,928 kB | 2,996 kB, 4,148 kB | 2,972 kB, 3,896 kB |
| Idle phone, all resident memory: median, most | 17,876 kB, 18,980 kB | 17,884 kB, 18,896 kB | 17,876 kB, 18,868 kB |
| Processor idle at the peak, over 20 s spans | 7-11% | 11-12% | 7-10% |

The times to final and to spread include partitions of 60 s and 90 s.

## What missed
**Phones died.** Both failed runs broke "No process dies, and the healed mesh settles", and no other promise. In the first,
phones ended with "Resource temporarily unavailable (os error 11)" or aborted. In the other we saw only the first
death, an abort.

The likely cause is that the machine ran out of threads. Nodes that we looked at on a like machine had either 2 or 3
threads, or 34 or 35: rayon starts one for each core when it is first used. A thousand phones with 34 each pass that
machine's `kernel.pid_max` of 32,768. A node that cannot start a job's thread ends with just that error. We did not count
threads during the runs, so this is an inference.

Since `165a7ae` each job starts as many threads as it can use, and ends them. Seed 2552037192 was then run once more. The
machine never had over 2,913 threads, every promise held, and the mesh settled in 29 s. It saved 29,768 of 29,798
payments, with no miss in range, and a phone heard 1.25 copies of a block. The other failed seed was not run again.

**Idle memory is under 15 MB only as anonymous memory,** which is 3 MB. With mapped files it is 18 MB. We expect most of
the rest to be the binary, which the phones share, but did not measure that.

## The next bottleneck
The processor. It is about 90% busy at the peak, and still 57-67% busy at 23 payments a second. About a quarter of the
machine's time is in the kernel at either rate. `sim` itself takes 2 to 3 cores. We took no profile.

## Forging a large trace
On the same machine, `forge` signed a full `bench/economy.py trickle` trace (5 million blocks) in **67 s**, against an aim of
120 s. It used 25 minutes of processor time. We timed it once.
