# A full node for a month

**The problem.** A full node never prunes. At the target load that is 120 million blocks in a month, of which the last 12
million are not settled. Kept as they arrive, each with its signatures and a place in a checkpoint, they would take about 32 GB of disk and over a
gigabyte of heap, and a start would replay them all. The limits were 4 GB of disk, 600 MB of heap, 1.5 GB written a day,
and a start in 5 s. So a block may take 33 bytes, which is one more than its hash.
[The disk format](../docs/disk-format.md) describes what was built.

## Embedded stores
We measured three, as the archive (block number to a row of 19 random bytes) and as its index (account and sequence
number to block number). Each had 12 million entries, put in sorted batches of a million, with a cache of 64 MB and
otherwise its default settings. fjall was given its bulk ingestion. The machine was busy, so trust the bytes more than the times.

| Store | Archive: bytes a block | Look-up | Index: bytes a block | Written on day 3 | Look-up |
|---|---|---|---|---|---|
| SQLite (rusqlite 0.44) | 29.1 | 2.9 µs | 17.6 | 1,406 MB | 4.9 µs |
| redb 5.0 | 31.5 | 4.7 µs | 44.7 | 2,020 MB | 9.5 µs |
| fjall 3.1 | 27.4 | 166 µs | 23.1 | 170 MB | 3,095 µs |

Each adds 8 to 12 bytes to a row, which is a gigabyte in a month. The best pair takes 45 bytes a block, or 4.8 GB before
the unsettled days. A B-tree index is rewritten whole by every batch, since every account has new blocks. fjall's look-ups
are so slow that we must have used it badly, but its bytes already ruled it out. Packing many rows into one value would save the
overhead, and would leave the store nothing to do but find a page by its number. None runs on the simulation's disk as it is.

So the archive is our own, and **has no index on disk.** Each block names the one before it, and every sixteenth winner
stays on the heap. That is a quarter of a byte a block, and at most 15 reads.

## Which hashes to store
A hash can be recomputed from the one before it and the source's. We store it when that would take too many hashes. These
are from a simulation of 2 million payments, 70% of them to one account in twenty. Even traffic differed by 0.2 bytes at most.

| Limit for a send, and for a receive | Bytes of hashes a block | Hashes to recompute one, on average |
|---|---|---|
| Store every send's | 16 and more | about 1 |
| 8 and 8 | 8.0 | 3.2 |
| 16 and 16 | 6.3 | 6.2 |
| 8 and 16 | 5.5 | 5.1 |
| **12 and 24** | **4.7** | **7.5** |
| 32 and 64 | 3.6 | 18.6 |

The first row is arithmetic. A lower limit for sends wins, because two blocks build on a send and only one on a receive.

## The other decisions
These were weighed on paper.

- **Two stages.** Three unsettled days as they arrive are 2.5 GB. So a segment is rewritten when it closes, without
  superseded signatures, and again when it is settled. Both stages have one format and one piece of code.
- **Numbers never change, and the archive holds no verdicts.** So gossip and the rule do not know of it, and a new ledger
  key needs only a replay. What it costs is that nothing after a lost segment can be read.
- **A snapshot of the whole lattice,** not of the settled state alone. That would be half the size, but each start would
  replay 12 million unsettled blocks, and restoring it would be a second copy of the rule.
- **A parity chunk for each file,** in the place of finding one flipped bit by its CRC. It is less code, and flash loses pages.
- **Far-behind peers are served by checkpoints.** A bundle used to end at a moment when every head had its signature. An
  archive has no such moments, since a block's checkpoint arrives three days after it.

## The month
`crates/node/examples/month` is one real `Device` on the real disk: 400,000 accounts, two million payments a day, a
checkpoint each second, and settlement three days behind. Blocks, hashes, checkpoints and the ledger's signatures are real.
Residents' keys and signatures are filler of the true size, and blocks are inserted directly, with no links and no verifying.
Stalls get 70% of the payments, a quarter are claimed late, and a few bounce, are never claimed, or get a rival at a settled
place. Each day every height, balance and settled balance is compared with plain accounts.

This is one run, with seed 7036, of the code of `d1be6e0`. The machine's load was 40 to 190 on 32 cores, and the run had
a raised priority. Sizes are in MB. The heap includes the generator's own. Day 1 includes enrolment, and day 4 archives that.

| Day | Blocks | Most on disk | Most heap | Written | Longest flush |
|---|---|---|---|---|---|
| 1 | 5.2 M | 802 | 130 | 1,784 | 0.28 s |
| 3 | 13.2 M | 1,428 | 232 | 1,285 | 0.23 s |
| 4 | 17.2 M | 1,599 | 311 | 1,621 | 0.46 s |
| 5 | 21.2 M | 1,683 | 327 | 1,445 | 0.22 s |
| 10 | 41.2 M | 2,077 | 348 | 1,483 | 0.37 s |
| 20 | 81.2 M | 2,873 | 379 | 1,528 | 0.31 s |
| 30 | 121.2 M | **3,692** | **412** | **1,577** | 0.40 s |

The disk and the heap are within their limits. **The writes are not:** they pass 1.5 GB on day 15, and end 5% over. Of a
late day's, about 830 MB are the log, 310 the first rewrite, 80 the second, and 340 three snapshots. A snapshot grows by
1.4 MB a day, to 113. Taking half as many would write about 1,410 MB, and nearly double the start after a crash. We kept the start.

The same folder was then checked with `d7b8ae7`, at a load of 65 to 115. The crash is at the worst moment, just before a snapshot.

| Start | Files cached | Not cached |
|---|---|---|
| After a clean stop, which took 1.7 s | 1.7 s | 4.7 s |
| After a crash | **6.2 s** | **11.5 s** |

So **the start after a crash misses its limit.** Most of it is the replay of 1.3 million blocks and as many anchors.

| Task | Takes |
|---|---|
| Find one of 7,111 sampled payments by its id, rebuild it, hash it and find its claim | 68 µs |
| Read 4 million archived blocks in order, as a dump does | 6.2 µs each |
| Serve a peer that is a month behind its first 1,048,592 blocks, which it verified and settled | 3.46 MB, after 0.42 MB to reconcile |

That bundle kept the node busy for 40 s, and **one step of its reconciliation held the node for 10.7 s.** Copying went in slices of at most 0.14 s, and the
bundle's sketch took 2.6 s in one. The whole month would take over a hundred such bundles, and we did not send them all.
With 100,000 accounts and 12 million blocks, four in a row each took 7 to 10 s, with steps of up to 2.1 s, and an old fork
and a second claim of an old send were judged in 66 µs.

We took that long step for the recomputing of old hashes, but a profile with 80,000 accounts gave those only 7% of a
reconciliation. Half was walking back from every sixteenth winner, up to 15 reads for each account, which three steps each did:
to find the base, to filter the suspects, and to confirm. Now a base that is only the `open` needs no walk, and the confirmation
reuses the filter's fingerprints. The filter's walk remained, in one step.

### Slices
The filter, the reading of forked accounts, the listing of what the peer lacks and the sketch now go 25,000 reads at a time. The month was not run again. These are one day of the same
example, with segments of 200,000 blocks and all that is settled archived. Each is three rounds each way, in turn, on a busy machine, less the time spent waiting for a core.

| Longest step | Reconciling, whole | In slices | The sketch, whole | In slices |
|---|---|---|---|---|
| 40,000 accounts, 2 million blocks | 0.51-0.57 s | 0.07-0.09 s | 0.9-1.0 s | 0.03-0.04 s |
| 400,000 accounts, 13 million blocks | 3.8-5.3 s | **3.4-3.5 s** | 1.6-1.8 s | 0.03-0.05 s |

A profile shows one step of that length that is not sliced: the first, which hashes every account's head (`View::new`), at 8 µs for an archived one. Here every head is archived.
A real node leaves its last 8 million blocks out of the archive, so only accounts that have been idle for two days cost that, whoever the peer is. That case was not measured, and the step still needs slices.

## What went wrong
- We reckoned a settled block at 22 bytes, and worried about the disk. It is 20, and it was the writes that had no room.
- Segments were a million blocks at first. That wrote 1,556 MB on day 5, against 1,445 now.
- The first start after a crash took 10.6 s on day 7. Leaving eviction until after the start, fetching accounts from memory
  together, and giving restored chains room to grow halved that (`385ca08`).
- Anchoring by a checkpoint's stored block numbers assumed that those blocks had been replayed. Compaction also numbers
  heads that came after their checkpoint. The deterministic simulation found the panic in about one seed of a hundred.
- A reconciliation kept a byte for every block ever held, and listed all that a peer lacked. Evicted blocks are now only counted.

## How it is tested
`store/tests/archive` compares every answer with a lattice in memory: after a power cut at each disk operation, on a full
disk, and after each kind of damage to each file. The lattice's property test evicts and takes snapshots at random.
Half of the deterministic simulation's seeds have segments of 2 to 31 blocks; 2,000 fresh seeds passed. `kestrel/tests/ledger/archive.rs`
kills and damages real processes. `KESTREL_SEGMENT_BLOCKS=50 kestrel sim chaos` held, and so did `power-cuts`.
But that took 518 s to settle after its peak, on an overloaded machine, and we did not run it without the archive to compare.

## Known limits
- **Damage that parity cannot repair loses every later segment too.** Peers give it all back, at about 3 bytes a block.
  Witnessed blocks that no peer has are lost with it, as they are from a damaged log.
- A start reads every file, to check it. On slow flash that alone would be over 5 s.
- Without a snapshot, or after a new ledger key, the whole month is replayed in one go. We have not timed that.
- A peer that is far behind needs a reconciliation for each million blocks, and the first step of each is not sliced.
  One that claims to have forked over 4 million archived blocks is refused, and so would an honest peer be that had.
- A block that is not anchored when its segment settles keeps its hash and signature for good, and so a node whose blocks
  settle far out of their order of arrival needs more disk. So does each receive that came before its send: about 170 bytes.
- "Written" counts the bytes given to the file system. A sync rewrites the log's last page, which the month leaves out.
- Only a full node was measured. The ledger archives too, but its database and the agency's audit still read all history.
