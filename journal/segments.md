# A month on a cheap phone

> Pruning [has been removed](pruning-removed.md). This entry describes the code as it was at `aa378f8`.

**The problem.** The first pruning copied all that stays into a second log, renumbered it, and read it again
([pruning](pruning.md) has its figures). At full size that took 2.6 GB of disk while it lasted, against a limit of 1.5.
The phone paused for 4 to 60 s and dropped its links five times a day. One flipped bit lost the whole pruned log.
Twelve million unsettled records are 768 MB, so no tuning makes room for two copies of them.

## The design
Two things were one step, and are now two.

**Forgetting is done in place.** Blocks keep their numbers for good. A pruning adds one *floor* entry of about 5 MB, which
lists what stays below the roots, and the lattice cuts the front off each chain. Nothing is copied or read again, and
links stay up. A talk that may name the forgotten blocks is stopped, and another follows. The state is checked against the
stamp a few thousand accounts at a time.

**Bytes go later, a segment at a time.** The log is a row of files of 20 MB. A *sweep* copies what is still needed of one,
and renames the copy over it. The log means the same before and after, so there is nothing to recover, and the disk
needs room for one segment more. The same sweep drops superseded signatures from young segments and pruned blocks from
old ones. Keys are written once and then left alone.

What made it small enough to get right:
- **A record is never rewritten.** It may name a block that is gone. The lattice hides such a name when it reads the
  record, and the shelf keeps the 64 bytes of the few blocks that are still named, so that a keepsake can be rebuilt.
- **Holes cost no heap.** Columns are in pages of 65,536 numbers, and a page with holes lists what it has.
- **A device with no budget has one segment,** `blocks.log`, in the format that it had.
- **A CRC says where one flipped bit is.** A closed segment was synced, so a fault in it is never a torn write, and is mended.

Dropped on paper: signatures in files of their own (every file keeps some, so none could simply be deleted); a smaller
record (the hash is half of it); and freeing the old log while the new is copied (the pause and the wear stay, and a crash
leaves half of each).

## The month
`crates/node/examples/month/`: 400,000 accounts, two million payments a day, settlement three days behind, a budget of
1.25 GB. It is one real device in one process; keys and signatures are filler of the true size, and nothing is verified.
Every block arrives live with both its signatures, and there is a checkpoint each second. That is the worst case for the
disk. Disk is counted at every write, deleted files that are still open included. Each day, and after a restart at the end,
every height and balance is compared with plain books, and every keepsake is rebuilt and hashed.

This is `2b719e1` with seed 8, on the machine's real disk, while other work kept all its cores busy. Sizes are in MB.

| Day | Blocks so far | Most on disk | Most heap | Written | Longest flush |
|---|---|---|---|---|---|
| 1 | 5.2 M | 1,129 | 151 | 1,129 | 0.03 s |
| 2 | 9.2 M | 1,259 | 207 | 1,136 | 0.61 s |
| 3 | 13.2 M | 1,412 | 269 | 1,554 | 0.73 s |
| 4 | 17.2 M | 1,439 | 308 | 3,003 | 1.30 s |
| 7 | 29.2 M | 1,448 | 330 | 3,164 | 0.66 s |
| 10 | 41.2 M | 1,449 | 339 | 3,140 | 0.43 s |
| 15 | 61.2 M | 1,452 | 354 | 3,291 | 0.55 s |
| 20 | 81.2 M | 1,453 | 362 | 3,251 | 0.47 s |
| 25 | 101.2 M | 1,451 | 370 | 3,248 | 0.62 s |
| 30 | 121.2 M | 1,452 | 377 | 3,303 | 0.66 s |

Every check passed, with 32,992 blocks of the owner's and 1,134 rejected ones, and the link never dropped. It took 45
minutes, and a restart at the end 14 s. The allocator's setting was given as `MALLOC_MMAP_THRESHOLD_`; the benchmark now makes it itself.
A second month, with seed 9 and its folder in memory, also passed: 1,455 MB of disk, 376 of heap, and one flush of 2.5 s.

- **The disk** peaked at 1,453 MB, and is level from day 12.
- **The heap** peaked at 377 MB, but **it had not stopped rising:** 1.5 MB a day in the last ten, down from 3.7 in days 5 to 15.
  At a twentieth of the size, over 66 days, the allocator's free space levelled off after about 30, and what was in use
  grew about as the owner's history does. That is all the evidence that it ends.
- **The longest flush** of a day was 0.42 to 0.72 s, but for two days with 1.2 and 1.3 s. Laying a floor, five times a day,
  is 0.25 to 0.57 s of that.
- **Flash** takes 3.0 to 3.4 GB a day, of which one is the blocks as they arrive.

## What was tried
Days 4 and later, at full size, with the folder in memory. Sizes are in MB.

| Version | Most on disk | Written a day | Longest flush |
|---|---|---|---|
| Second log (before `fe555e1`), days 4 and 5 | 2,620 | about 7,000, reckoned | 12 to 21 s |
| Segments, the state taken in one step, stretches of 4 million; day 4 | 1,425 | 2,375 | 2.3 s |
| Stretches of 2 million, the state in steps; when pressed, sweep for a gain of 30% | 1,616 | 2,124 | |
| The same, for 20% | 1,554 | 2,671 | |
| The same, for 10% | 1,486 | 3,595 | |
| The gain falls from 40% to 5% as the log grows; day 5 | 1,461 | 3,440 | |
| And swept checkpoints name their heads by number; day 5 | 1,444 | 3,056 | 0.7 s |

Room is paid for in wear. The disk's limit came first. Of 1,377 MB at the end of one day, 820 were records, 369
signatures, 154 accounts and their keys, and 26 checkpoints. The signatures are one an account for each stretch. Stretches
had to shrink from four million blocks to two when [a bundle's memory was bounded](false-bundles.md).

**Nodes that do not prune,** just before and just after `fe555e1`, on the same busy machine. `ridge` at 5% agreed in 6.9
to 7.1 s before and 7.2 to 7.4 after; with no loss, side by side, in 7.1 to 7.3 and 7.0 to 7.5. At 20% it took 23.3 and
25.1 s before, and 24.3 and 25.7 after, with 3.8 s of CPU in all four. Reading 5.2 million blocks and 86,000 checkpoints
took 15.0 to 16.3 s of CPU before, and 15.4 to 16.6 after. **A pruned phone starts a little slower:** 11.1 to 11.7 s of CPU
for 13.2 million blocks, against 10.4 to 11.1 for 14.0 million. It reads its records twice.

## Wrong guesses
- I thought that choosing a segment by 128 samples was free. With 150 segments it was over half of all CPU. A guess is now
  kept until the floor or the segment's stretch changes.
- The first run peaked at 1,613 MB. The benchmark had enrolled everybody between two flushes, which made one segment of
  343 MB, and sweeping that needs as much again. The benchmark was changed, and the limit is below.
- The heap grew every day, to 488 MB on day 18, and that run was stopped. Nothing leaked: the benchmark lacked the one
  setting that `kestrel` gives glibc, and its heap fragmented. An app on another allocator must measure this again.
- Mending first wrote a corrected copy. A seed flipped a bit on a full disk, and the phone could not start. It now writes one byte.
- Each segment kept its descriptor, so a long stall would have used up the 1,024 that a process gets.

## How it is tested
`store/tests/sweeps.rs` cuts the power at every step of a log that prunes and sweeps, flips bits all through its closed
segments, and loses or spoils each file in turn. The lattice's property test prunes in steps while blocks arrive, and
compares with a full lattice and with a restart. Pruning seeds: 2,000 at four commits, none failed. `storm.py prune`
(seed 2438872402) and `strays` (2061493569) held. An earlier run of `prune`, before doubts were kept, had not ended after
280 s and was stopped with no verdict.

## Known limits
- **The budget is no hard limit.** The month leaves 3% to spare. Bundles and doubts lie beside the log and are not counted, a
  snapshot packed for a neighbour is 29 MB, and each further day that settlement stalls adds about 350 MB, by reckoning.
- Under that pressure a phone prunes to the latest stamp, about 35 minutes after it, and not to the last but one. A
  neighbour that has been away for longer may need a snapshot.
- A log that grew with no budget is one large segment, and its first sweep needs room for all that stays of it.
- Adopting a peer's snapshot still reads the log again and drops the links. Taking a snapshot for a peer is one step, of about a second.
- Damage worse than single bits, in a segment that a swept one relies on, still loses the whole log. A bit that flips in the
  open segment loses what follows it, and one that flips while the node runs stops it until the next start.
- Numbers are 32 bits: 1,000 days at this load, and then the node stops and needs a new folder. A round's bitmaps have a
  bit for each block that ever arrived, though it touches only those of held ones.
- A pruned folder from before this change cannot be read.
