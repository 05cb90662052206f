# One scenario on many machines

Written by someone who read the documents and `crates/sim`, and no other source.

## The problem
Two things cannot be shown on one machine. SIGKILL leaves the page cache, so no run could see a missing fsync. And
10,000 phones need hundreds of cores at peak.

## The design
Each host runs a share of the nodes. One more machine is every client, and alone keeps the record
([how to run it](../docs/scenarios.md#on-many-machines)). I built only this. These I rejected on paper:

- **Each share pays through its own phones, and the records are joined.** Then a power cut takes the last answers with
  it, which are the evidence. Nobody retries a key across the cut, and the clocks must agree.
- **A driver that tells hosts what to kill and start.** That is a remote shell. The seed already tells every share its
  nodes and its cuts, so the driver says only the time and the stage.
- **A village to a host.** It saves traffic, but a sender and its witness would share one power supply and one disk.
  Nodes are dealt out in turn instead.

One driver is enough. With 10,065 nodes, the p99 of its own lateness was 2 ms. Dumps are named by their hash, so 10,065
last dumps of 37 MB travelled as two files.

## Power cuts
The old check mostly judges the end of a run, when neighbours have mended what a cut took. So a share that returns first
copies its disks, and `check/power.rs` judges those: the sender still has each block that it told of; a saved block is
on some other disk; and the ledger still has the anchor of all that was shown as final. The second rule bites only when
all machines are cut at once, because a client is not told who the witness was.

The run has 24 phones, 2 gateways and the ledger on five machines, at 230 payments a second for 150 s. Power goes at
about 9 s (a third of the phones), 26 s (a gateway), 38 s (the ledger), 54 s (all phones), 89 s and 124 s (everything),
each time for 2 s. The machines were virtual. A cut drops all unsynced writes, and tears no 4 KiB block.
[The results](fault-runs.md#on-many-machines) have every run.

**The first run failed,** by one payment in 33,939. A phone said "saved" about 0.3 s before its cut, and the dump of its
disk ended one block earlier. My first guess was a lost block. It was not: started alone on that disk, the node knew the
payment, from its diary. A recent change had dropped the log's sync after signing, so `dump` and the node disagreed. The
sync was put back, and the check stayed as it was. Every older rule had passed that run.

That run also took 177 s to settle. The ledger gained 4 to 30 blocks a second on a backlog of 6,700. That was a bug in
the gossip's lanes, and needs no fault; see [merge.md](merge.md).

With `fsync` and `fdatasync` made no-ops, the same run gave 81,633 breaches: forgotten payments, lost anchors, and keys
that signed twice.

## 10,000 phones
First I measured 400 phones on three machines of 8 cores, with all 10,007 accounts. At peak, 136 processes kept a
machine 70 to 90% busy, links and the machines' own tunnels included, and took 1.3 GB. So CPU decides, and I gave each
machine 126. In the real run the median machine was 70% busy, and the busiest 81%.

That trial waited 148 s before its first payment, while 10,000 enrolments crossed the uplinks. Now `--forge` settles the
grants once, and the large run began to pay after 12 s.

Ten valleys of thirty lost the rest and the ledger from 15 to 75 s. Two cheats spent twice at 25 s. The peak ran from 30
to 150 s. At 108 s a machine with 125 phones and a gateway was destroyed, and at 153 s an empty one took its place.
Every promise held. A phone heard 1.23 copies of a block, and 74 bytes of messages a payment.

**The bottleneck is the slowest empty phone.** Of the 126 nodes, 85 had merged the 87,000 blocks after 62 s. Twelve
needed over 130 s, and the last about 380 s. So the mesh settled after 359 s, of the 420 allowed. From outside I saw:
- Eight bundles were dropped with "builds on blocks that are not held here". The two that I looked at had taken about
  100 s to fetch. The slowest phone heard over 6.6 MB for a bundle of 2.1 MB.
- One phone with four neighbours was fetching 6.1 MB, and had heard 1.9 MB in 220 s: less than half of one link's rate.

Two causes were later found and fixed on virtual time ([swarm.md](swarm.md)).

## Again, on half the machines
Since then, far news goes only towards the ledger ([thousand-phones.md](thousand-phones.md)). So the scenario was run again,
unchanged, at `20b6ae9`, with 252 nodes on each of 40 machines. We could pay for one run of about that size.

A trial came first: 505 processes with all the accounts, at that density. Every promise held, and it settled in 22 s. But its
machines were 96 to 98% busy at peak, and its p99 to saved was 5.9 s in the worst minute. We hoped that a large mesh would
be cheaper, because more of its news is far. That was true only until the heal.

A machine with 250 phones and 2 gateways was destroyed at 102 s, and an empty one took its place at 146 s. Every promise held.
[The results](fault-runs.md#on-many-machines) set both runs side by side. This table is of the other 39 machines and
their payers, in spans of 10 s. Busy includes the links and the machines' own tunnels.

| Seconds into the load | What happens | Median machine busy | Busiest | p99 to saved |
|---|---|---|---|---|
| 0 to 30 | 23 a second; the cut begins | 26-39% | 67% | 0.12-0.13 s |
| 30 to 70 | Peak, with a third cut off | 50-60% | 82% | 0.14-0.16 s |
| 70 to 90 | The heal | 70-79% | 93% | 0.19-0.27 s |
| 90 to 150 | Peak, and a machine is lost | 93-97% | 100% | **1.8-4.1 s** |
| 150 to 180 | 23 a second | 72-95% | 99% | 0.5-1.3 s |

**The bottleneck is now the processor after a heal.** Saving slowed as the machines filled, before the one was destroyed. Of
544 payments that took over 1 s, 172 were on one machine. The seven that stayed under 94% at peak had none. All were saved
within 10 s. So we put the slow payments down to 31 phones sharing a core, but no run with more machines has confirmed it.
We also do not know why the load stayed high for 90 s: we took no profile. One guess is that the healed valleys' backlog
makes finality take over 10 s, after which withheld news is told to all.

**The slowest empty node needed 153 s, not 380 s,** so the mesh settled after 121 s. None heard over 4.5 MB, for a bundle of
2.1 MB. But the median node needed 116 s, where it had needed under 62 s. Their machine was 99% busy for 100 s, with all of
them merging at once, and we asked each for its status meanwhile. The 30 misses in range were payments on those phones, which
refused to sign until they had caught up.

Bundles are still dropped with "builds on blocks that are not held here": 171 in the whole mesh, 11 of them on the empty
nodes. A host used at most 4.4 GB. The ledger used at most 57% of two cores. Each size was run once, on machines whose speeds
differ by up to two times.

## What else went wrong
- I assumed that `forge` makes the same keys each time. It does not, so its folder is copied.
- The check compared every node's dump with the ledger's, although they shared one file. With 10,065 nodes it had not
  ended after 12 minutes. It now compares each file once, and takes 4.5 s. That later binary judged the large run.
