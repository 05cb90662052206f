# One scenario on many machines

Written by someone who read the documents and `crates/sim`, and no other source.

## The problem
Two things cannot be shown on one machine. SIGKILL leaves the page cache, so no run could see a missing fsync. And
10,000 phones need about 600 cores at peak.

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
[The results](../docs/promises.md#on-many-machines) have every run.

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

The run was made once, so I do not know how often it would miss the 420 s. Two causes were later found and fixed on
virtual time ([swarm.md](swarm.md)), but this run was not repeated.

## What else went wrong
- I assumed that `forge` makes the same keys each time. It does not, so its folder is copied.
- The check compared every node's dump with the ledger's, although they shared one file. With 10,065 nodes it had not
  ended after 12 minutes. It now compares each file once, and takes 4.5 s. That later binary judged the large run.
