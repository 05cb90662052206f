# Sixty uplinks

Satellite bytes cost money. There are three goals. Sixty overlapping, crashing gateways upload at most twice one copy of
a backlog. Settled history costs at most 8 bytes a payment. At the peak, a payment that has reached a gateway is final
there within 10 s, at p99.

**The first is met until the ledger has anchored the backlog:** 1.3 to 1.5 copies of 12 million blocks from different valleys.
With the gateways' download afterwards, and people paying, it is [missed](#every-figure-and-the-attempts-on-it). The other two goals are met.

## How it was measured
`bench/settle.py`, with real processes. Uplinks carry 10 KB/s, with a round trip of 1.4 s and 2% loss. Gateways are
linked only to the ledger. Bytes are those on the wire. One gateway is killed every 2 s until the ledger has anchored
everything ("drained"). Each row is one run. Runs at scale 0.1 shared a busy 32-core machine, and each ended with
`rule.py`'s check of the dump and the postings. At scale 1 the gateways were on 8 or 12 other machines.

In `same` every gateway holds everything. In `valleys` each holds its own valley and three quarters of the next, so every
block is at five or ten gateways. `relayed` is `same` with folders that were filled by bundles, which are half the size.
No gateway starts with any checkpoint, not even those of the enrolments.

## The backlog
**At full size:** 400,061 accounts, 6 million payments, 61 processes.

| Case | Commit | One copy | Drained | Up by then | Copies | Up a payment | Then |
|---|---|---|---|---|---|---|---|
| `valleys` | about `8ff20da` | 25.9 MB | 467 s | 34.5 MB | **1.33** | 5.7 B | stopped at 2,951 s, with 47.2 MB up (1.83 copies, 7.9 B) and 3.6 B down a payment a gateway |
| `relayed` | about `b972297` | over 24.4 MB | 423 s | 36.2 MB | **under 1.49** | 6.0 B | stopped at 708 s, with the ledger stalled |
| `same` | the same | | | | | | abandoned: 17 GB of logs on each 8 GB machine, and no round ended |

Both ledgers were then stopped and restarted. Their dumps and postings passed the check against the rule and the trace.
The gateways' dumps were not compared.
Each of the two found a fault in the way down (below). Both are fixed, but there was no machine time to run them again.

One copy is 4.3 B a payment here, and 3.2 B at scale 0.1. A phone's memory limits a bundle, so the backlog takes five,
and each names most accounts again. Against 3.2 B, `valleys` was 1.8 copies when drained and 2.5 when stopped.

**At scale 0.1:** 40,061 accounts, 1.2 million blocks, and one copy is 1.9 MB. The run ends when all is final everywhere.

| Case | Code | Drained | Copies by then | All final | Copies up | Up a payment | Down a payment, a gateway |
|---|---|---|---|---|---|---|---|
| `same` | the ledger asks gateways in turn | 86 s | 1.99 | 123 s | 2.34 | 7.5 B | 0.47 B |
| `same` | it asks all | 47 s | 1.76 | 85 s | 2.03 | 6.5 B | 0.46 B |
| `same` | all that follows, with a doubled rung | 51 s | 2.34 | 96 s | 2.56 | 8.2 B | 0.41 B |
| `same` | **now** | 47 s | 1.52 | 93 s | **1.74** | 5.5 B | 0.40 B |
| `same` | `828640f`, a fresh seed | 49 s | 1.56 | 93 s | **1.76** | 5.6 B | 0.40 B |
| `valleys` | the ledger asks gateways in turn | 270 s | 5.98 | 403 s | 7.27 | 23.4 B | 4.8 B |
| `valleys` | it asks all | 74 s | 4.09 | 497 s | 7.69 | 24.7 B | 5.9 B |
| `valleys` | the desk and the lull | 71 s | 2.59 | 341 s | 3.96 | 12.7 B | 3.25 B |
| `valleys` | all that follows, with a doubled rung | 76 s | 2.08 | 321 s | **2.92** | 9.3 B | 3.15 B |
| `valleys` | `828640f`, a fresh seed | 63 s | 2.17 | 315 s | **3.02** | 9.6 B | 3.16 B |
| `valleys` | now, with bundles cut as short as at full size | 52 s | 1.65 | 321 s | 2.57 | 9.4 B | 3.28 B |

In the last row one copy is 2.2 MB. Connections and rounds cost much the same at either size, so the ratio falls with size.

### Where the bytes went, and what avoids them
Of 14.8 MB up on `valleys`, rounds were 4.0, swarm messages 5.1, and the links' own traffic 5.7. Most of it was caused by
the way *down*: every gateway compared with the ledger after each bundle, and fetched each valley as it arrived.

- **The desk** (`merge/desk.rs`). While a backlog comes in, the ledger says "later" and gives nothing large. Then it calls
  twelve gateways at a time, and each gets settled blocks with no seals. That alone took 45% off the download.
  A fixed limit on the wait would let one gateway that trickles hold up all the rest for that long. So the wait is
  earned, at 150 µs for each block admitted, which is less than those blocks take to download.
- **The lull** (`link/src/lull.rs`). Acknowledgements, reports and requests each took a datagram. QUIC will not delay an
  acknowledgement past the round trip, so the link holds everything for 3 s. A download now costs 47 to 52 B/s up, 0.5%.
  That is still 7 MB for sixty gateways at full size, and is the largest cost left.
- **The gateway asks, the ledger answers.** A round splits the heights between the two directions, to save time. On an
  uplink the ledger now gives them all, and a reply is coded from the floor if that is nearer. A gateway's last round
  fell from 23 KB to about 9 KB at scale 0.1, and a later one took up to 15 KB.
- **Sequels** (`merge/sequel.rs`). So a round between two bundles was still too dear, and the giver knew the answer anyway.
  It now packs the rest and offers it. On `relayed` the last four bundles came with 0.1 MB of rounds once the second had begun.
- **Two gateways are asked for the rest of an overlapped bundle,** and not all who offered it.

**Not built.** One settled bundle for everybody would need no round at all, but on `valleys` it has a sixth more blocks,
and down is over twenty times up. Skipping the round for gateways with equal digests would suit this benchmark, where five
gateways are identical, and not a live valley, where none are.

### What only the full size showed
- *A crashed gateway began a new round* before the ledger had answered its word on its bundle. `valleys` had 142 rounds in
  its first five minutes. It is now told "later" from the first pulse. The `valleys` figure is from before that.
- *Checkpoints were never heavy.* On `relayed` a gateway lacks no block, only checkpoints with millions of heads. The
  ledger packed those on its own thread, for each gateway afresh, and answered nothing for 220 s. They now wait their turn,
  and are packed once.
- *Sequels went to the wrong gateways,* which downloaded 5 MB and dropped it. We inferred why: two valleys' lacks began
  with the same bundle, so it had one name and two sequels. A name now covers all that follows. A test shows the shared
  name, and the last row above dropped no bundle.
- *A wrong guess:* that one more rung in a round's ladder, where the final blocks end, could only help. With nothing final
  it doubled the rung at 0, which ended the search for a cut. First rounds on `same` took 1.4 MB instead of under 0.2.

### What is left
- The ledger packs one bundle at a time, in 10 to 45 s, and a gateway needs three or four. Sixty gateways that all lack
  something different would keep it busy for over an hour. Here there were twelve different lacks.
- Copying out checkpoints is not sliced, so one such bundle still stops the ledger's thread for seconds.
- A checkpoint counts only after those before it. So once a backlog is anchored, no payment is final in a gateway's own lattice until it has downloaded that backlog: 40 minutes or more.

### With people paying
`settle.py valleys --scale 0.1 --paying 12` puts two light wallets behind each of twelve gateways, and each pair pays every 10 s until all gateways have the backlog. A gateway that is behind passes their
queries to the ledger, which proves their payments from its state root. Both runs ended with all final, and passed the check. They used a debug build on a machine with a load of 65 to 160.

| Code | Crashes | Drained | All final | Payments | Anchored to final on both phones: median, p99, worst | Copies up when drained | Copies up in all |
|---|---|---|---|---|---|---|---|
| as it is | 36 | 76 s | 454 s | 506 | 3.0 s, 17.9 s, 43.7 s | 2.01 | 4.5 |
| a gateway that the ledger keeps waiting fetches nothing by gossip | 48 | 99 s | 667 s | 744 | 2.7 s, 13.7 s, 56.5 s | 2.49 | 7.1 |

So the aim of 15 s is met at the median and not reliably at the p99, and that of two copies is missed. The worst payments were not traced, and the second run's came after the last crash. The full size was not run.

Of the first run's 8.7 MB, the backlog itself was 2.1, sessions 1.7, the wallets' queries 0.7, announcements and requests 1.1, and the links' own traffic 2.8. The requests seem to be those of eight gateways that
fetched a checkpoint whole, and then its heads by their whole ids. A wrong guess was that they did so while the ledger kept them waiting: the second row, under more load, has 3.8 MB of them.
That change also let gateways that send nothing hold up the others for longer, and was reverted.

### Shared bundles, and no whole checkpoints
While people pay, no two gateways lack the same blocks, so the ledger packs the backlog for each. Two designs were tried, and both are reverted.

- **Shared bundles.** A gateway that holds under a quarter of a settled backlog gets all of it, as it stood when the first gateway asked, cut between checkpoints.
- **No whole checkpoints.** The gossip asks for none from a peer that is over 16 ahead, and so for none of their heads.

The command is the one above, with seed 5521 and a release build, on 32 cores that also ran the full size. One copy is taken to be 1.93 MB, from earlier runs.

| Code | Drained | All final | Anchored to final: median, p99, worst | Copies up when drained | In all | Down a payment, a gateway |
|---|---|---|---|---|---|---|
| shared bundles | | **not in 600 s** | | | | |
| both | 80 s | 341 s | 3.5 s, **10.9 s**, 14.5 s (395 payments) | 2.03 | 3.39 | 3.8 B |

All 61 dumps of the second row were checked. Its announcements and requests fell from 1.1 MB to 6 KB, which confirms that they were for whole checkpoints' heads.
We guess that the same fetching slowed the first row, since a gateway that holds such a checkpoint no longer lacks what the others do.

The second row meets the aim of 15 s, but cannot ship as it is. Whole checkpoints are the only way to catch up that no cheat can spoil, and a node that is far behind would lose it.
It should be put off only while sessions with that peer have not failed. That was not built, and the second design was not run by itself.
Two copies are out of reach at this size: sessions (1.65 MB) and the wallets' queries (0.64 MB) alone exceed the second copy.

### The full size, again not to the end
`settle.py valleys --scale 1 --paying 12 --rate 100000 --seed 90417`, with shared bundles alone: 60 gateways and 11.9 million blocks, on 32 cores and 128 GB.
**The uplinks ran at ten times their speed,** which flatters every time and the links' own bytes. One copy is the earlier 25.9 MB. Other benchmarks shared the first ten minutes.
The run had two parts, and every node was killed and started again between them.

| | Seconds | Crashes | Up | Copies so far | Down, a gateway | Payments | Anchored to final: median, p99, worst |
|---|---|---|---|---|---|---|---|
| Until drained | 324 | 148 | 36.6 MB | 1.41 | 0.7 MB | | |
| The first part in all | 742 | 148 | 46.1 MB | 1.78 | 14.9 MB | 856 | 3.4 s, 70 s, 80 s |
| The second part | 600 | 0 | 17.6 MB | 2.46 | 13.3 MB | 631 | 2.3 s, 20 s, 24 s |

Time ran out before every gateway had the backlog, so **no dump was checked,** and we did not record how far the gateways were. All 1,487 payments became final on both phones.

- The slowest payments were made just after the drain, when sixty gateways reconciled. The download began only 150 s later.
- The ledger used 1.1 to 1.3 cores, and 3.2 GB of heap. In the second part the uplinks ran at under a quarter of their speed, so its packing seems to be the limit.
- Gateways fetched whole checkpoints here too (1.3 MB of requests). Their heap reached 565 MB.
- The restart cost about 6 MB of sessions at once.

### A question for more machines
*Do sixty crashing gateways with 12 million blocks, and people paying throughout, ever all hold everything as final, with equal and right dumps? For how many copies, and how late are their people's proofs?*

The 32-core run above could not say. Each gateway downloads about 22 MB, which takes 37 minutes at 10 KB/s, and needs 1.6 GB of memory and disk meanwhile.
So the run needs about 100 GB for an hour without a break. The one idle machine of that size allows 15 minutes at a time, and restarting every node between parts changed what we measured.
Our own machine has neither that memory nor that disk to spare.

The smallest cluster that holds it has 40 cores, at 4 GB a core and 32 GB of disk a machine: four machines of 8 cores with fifteen gateways each, and one for the ledger, the uplinks, the wallets and the check.

That run left a second question. *Does spacing the reconciliations that follow the drain keep proofs within 15 s?* They are too short to matter at a tenth of the size.
It needs the full backlog for 15 minutes but no download, so the gateways fit on two machines.

### The full size, on five machines
`settle.py valleys --scale 1 --paying 12 --seed 41907 --shares 4`, with release builds and no link-time optimisation. One copy is the earlier 25.9 MB.
Each row was run once. The machines were virtual, and their speeds differ by up to two times.

| Run | Code | Uplinks | Seconds | Crashes | Up | Copies | Down, a gateway | Payments | Anchored to final: median, p99, worst |
|---|---|---|---|---|---|---|---|---|---|
| A, until drained | shared bundles, and no whole checkpoints while put off | 10 KB/s | 475 | 233 | 36.0 MB | **1.39** | 0.6 MB | 541 | 3.2 s, 25 s, 26 s |
| A, until all sixty were downloading | | 10 KB/s | 764 | 233 | 41.8 MB | 1.61 | 1.3 MB | 852 | 3.1 s, 39 s, 109 s |
| A, until stopped | | then 100 KB/s, and from 1,090 s 1 MB/s | 1,291 | 233 | 54.0 MB | 2.09 | 30.6 MB | 1,495 | 3.5 s, 68 s, 109 s |
| B, on three machines, until drained | and spaced reconciliations | 10 KB/s | 614 | 298 | 38.9 MB | 1.50 | 0.6 MB | 679 | 3.6 s, 27 s, 42 s |
| B, the next 315 s | | 10 KB/s | | 0 | 6.1 MB | 0.24 | 1.3 MB | 370 | 2.8 s, **14.0 s**, 37 s |
| A resumed, from the gateways' own disks | and parts that fit a bundle | 100 KB/s | 296 | 0 | 7.1 MB | 0.27 | 2.4 MB | 334 | 1.4 s, 9.6 s, 14.5 s |
| **A resumed again, with the gateways' disks as forged, until all was final** | the same | 100 KB/s | 974 | 0 | 17.1 MB | 0.66 | 27.5 MB | 1,112 | 2.5 s, 19 s, 64 s |

**In the last row all sixty gateways had all 13.1 million blocks as final, and their dumps had the fingerprint of the ledger's.** That is not one unbroken run.
The ledger was A's, but the gateways began again from their forged disks, did not crash, and had uplinks ten times as fast.

**The check against the rule, the postings and the trace did not finish.** The valleys trade with each other, so `settled.py` put nearly all 5.6 GB of the dump in one group, on one core.
It had run for nine minutes when we gave the machine back. The other eleven groups, which are little more than the agency's chain, passed.

**What changed.**
- *Shared bundles* are back. *Whole checkpoints* wait from the ledger's first busy status until a session has caught up, or seven have failed, so the fallback remains.
  The earlier attempt paused only while the status said busy. The gossip is polled before the next session starts, which probably let every gateway through.
  With these two, a tenth took 4.0 copies and a p99 of 30 s, at a load of up to 1,400. It had taken 3.3 copies and 13 s when the download ended. All 61 dumps were checked.
- *Spaced reconciliations.* One that spans 13 million blocks takes the ledger's thread 2 s, and the gap between their starts counted only accounts: 0.3 s. For two minutes the ledger answered in up to 7 s.
  Gateways with a backlog now start 3.3 s apart at that size. It also improved sharing: A packed the first part six times, since a gateway cannot share a backlog that is newer than its session.
- *Parts that fit.* A part ended at the first checkpoint *past* the most blocks of a bundle. It then lost two fifths of its blocks and kept their checkpoints, with whole heads: 15.5 MB for 3.4 million blocks, where 7.1 MB suffice.

**What went wrong, and wrong guesses.**
- A first run was void after 13 minutes. `forge` had begun to claim in batches, and claims what is open at a side's end. So three quarters of a valley forked from the whole in thousands of accounts.
  Our small trials had been forged by an older program. `valleys` now uses `--exact-minutes`. That run did show that a reconciliation across so many forks takes about 330 s of an uplink,
  and begins again after a crash. One ended in nine minutes, while they uploaded 30 MB.
- We guessed that the ledger's state tree falls behind during a drain. In A it was within four checkpoints at each look.
- One Python process cannot shape sixty links of 1 MB/s. Sessions began again from then on, so A's third row says little of the product. Two of its payments were not final on a phone when we stopped it, 90 s after they were made.

**What is left.**
- When A was resumed in the middle of the download, with the ledger restarted too and all unfinished bundles deleted, each gateway got bundles of its own. The ledger packed one in 17 s, and would have needed about 40 minutes, so we stopped.
  Our guess is that a shared backlog starts only after the blocks that the ledger held at the gateway's last checkpoint. A small test in which only the gateways restart did not show it, so no test covers this.
- In the last row the p99 was 13 s until gateways began to catch up. Then one gateway's people waited up to 64 s. That was not traced, nor were the slow proofs during the crashes.
- A gateway downloads 27.5 MB, against about 22 MB with bundles of its own, since it is sent what it holds too.
- The ledger anchors oldest first, so a new payment waits behind the backlog: up to 208 s in A, and 290 s in B.

### Every figure, and the attempts on it
| Aim | Reached | Attempts |
|---|---|---|
| Run to the end, and check every dump | **In part.** All final, with 61 equal dumps, but in separate runs, and the rule's check did not finish. | One machine, in two parts: not to the end. Five machines: above. |
| At most 2 copies in all | **Missed.** 1.39 and 1.50 when drained, and 1.61 and 1.74 once all were downloading. By calculation 2.1 to 2.2 at the end: 25 MB take 2,500 s, at the 5 KB/s that all then upload. | At a tenth, from 4.5: no gossip while the ledger is busy, 7.1. Shared bundles, no end. Those and no whole checkpoints from afar, 3.39. As shipped, 4.0 under heavy load. |
| Proved within 15 s of anchoring, at p99 | **Missed.** 25 to 27 s during the crashes, and 10, 14 and 19 s after them. | At a tenth: 17.9, 13.7 and 10.9 s above. At full size, spaced reconciliations took the worst after the drain from 109 s to 37 s. |
| 25 MB on an ordinary day | **Missed.** 33.5 at 20,000 accounts, and 39 at 400,000. | [Sends wait](thin-uplink.md), 31.7. Slower pushes, 74 to 82. Later pings, 31.9. Later acknowledgements, 33.4. One datagram each way for a push, 27.5. All reverted. |

## Settled history
`kestrel forge --settled` signs a checkpoint for each second of a trace at 23 payments a second. A ledger process takes
those into its books, and a gateway that has only the enrolments and grants catches up. There are 400,002 accounts and
2 processes.

| Away for | Payments | Checkpoints in all | Uplink | Down a payment | Up a payment |
|---|---|---|---|---|---|
| a day | 1,987,200 | 86,470 | 200 KB/s, to save time | **7.61 B** | 0.08 B |
| two hours | 165,600 | 7,270 | 10 KB/s | 8.98 B, a miss | 0.35 B |
| two hours, one signature in eight | 165,600 | 7,270 | 10 KB/s | **6.39 B** | 0.11 B |

The ledger's signatures took 2.8 bytes in the first two rows, and now take an eighth of that ([bundles.md](bundles.md)).
The day was not run again. This history is a little kind: each receive is anchored together with its send.

## The peak
One phone behind each gateway pays, 230 times a second in all for 120 s, open-loop. One payment in 20 is followed, about
1,400. With 60 gateways there are 400,061 accounts and 121 processes, on one shared 32-core machine.

| Gateways | Code | Load | Gateway to final there: p50 | p99 | Worst | Pay to final on the phone: p50 | p99 | Up a payment | Down, a gateway |
|---|---|---|---|---|---|---|---|---|---|
| 24 | at first, on 8 cores | | 4.1 s | 9.5 s | 16.4 s | 4.3 s | 9.6 s | 118 B | 6.9 B |
| 60 | a round every 50 s on each uplink | 85-135 | 14.6 s | 45.4 s | 52.0 s | 15.0 s | 45.7 s | 250 B | 7.3 B |
| 60 | rounds only when due, one at a time | 85-110 | 4.5 s | 27.9 s | 36.2 s | 4.8 s | 28.4 s | 211 B | 7.6 B |
| 60 | and no first round if level | 50-100 | 4.0 s | **6.8 s** | 8.9 s | 4.3 s | 7.1 s | 215 B | 7.4 B |
| 60 | now, seed 2 | 10-70 | 3.9 s | **6.9 s** | 8.8 s | 4.1 s | 7.2 s | 218 B | 7.4 B |

With 40,000 accounts the second row's code gave 6.8 s, so the fault was in something that reads every account: a round.
Sixty began together, the ledger stopped signing, and the feed fell behind, which began more. On an uplink there is a better
reason for a round than the clock: a block that has not become final (`merge/watch.rs`). In the third row the first rounds
were still going on when the payments began. A ledger that restarts at the peak is not level with anybody, so expect that row
for a minute or so then. The last two rows also begin rounds twice as often.

The driver was at fault too. From one Python process it fell up to 113 s behind, so it paid at half the rate.

Only 60 accounts pay, so checkpoints have few heads, and each phone is one hop from its gateway. A real mesh is harder
in both ways.
