# The store

The log has since been divided into segments, and old ones are compacted: see [archive](archive.md).

## The problem
A phone must hold six million blocks in 250 MB of heap and restart in two seconds. Their hashes alone are 192 MB.
It must recover from a crash at any byte, and never believe a corrupt file.

## Options
These were weighed by arithmetic, and only the last was built.

**A key-value store (redb, SQLite).** A merge inserts 3.8 million blocks at once, under random keys. At a few
microseconds each that is ten seconds or more on the critical path, and an index by hash that nothing needs: an id
carries its account and sequence number.

**Everything on the heap, and a log for recovery.** At least 64 bytes a block, 384 MB.

**No hashes stored, but recomputed when needed.** A hash covers the block's whole causal past, so one lookup can cost
all of history.

**One append-only log, read through a memory map.** Chosen. What never changes (hash, account, payee, amount, links to
other blocks by number) is a 64-byte record in the file. The heap has what does change, and the index: about 14 bytes
a block. The system may page the file out. A restart is one pass to check CRCs and one to replay the rule, with no
hashing and no signature checks.

## Decisions inside it
- **Groups, not records, are atomic.** Most blocks in a run or a bundle have no signature of their own. Half a group
  would be blocks that the node could not prove to anybody.
- **A large group is admitted in one go.** Slices would keep the node responsive, but then a payment's sync would make
  half a bundle durable, and every part of sync would have to cope with unprovable heads. We accepted one pause for each merge.
  That was wrong: the pause was up to 3 s, and bundles now go in slices ([merge.md](merge.md)).
- **Corruption cuts the log there.** Records name each other by position, so nothing after a hole can be trusted.
  Peers refill it. What peers cannot refill (idempotency keys, receipts, own blocks that have not left yet) is in the
  diary, where each note is written three times and reading skips over damage. Twice was not enough: in seed 581210 two
  flipped bits hit both copies of one note, and its key paid again.
- **Each entry has a parity byte, checked on every read.** The CRC is checked only at start, and a mapped page can be
  read again from a rotting disk days later. The node then stops, and repairs itself on its next start.
- **Each CRC goes on from the last,** so that a stale group beyond a cut cannot pass for a new one.
- **A failed write is taken back; a failed sync stops the node.** After a failed sync, Linux may have dropped the pages.
  A refused payment must never turn up after a restart, so a half-written note is truncated away, durably.
- **Large writes start a sync on another thread,** or the first payment after a merge would wait for hundreds of megabytes.

## How we know it is right
`store/tests/recovery.rs` cuts a log at every byte, and flips every bit of a log and of a diary.

## Costs
The map needs one `unsafe` call and a 64-bit address space. Damage to the mark of the very last commit looks like a torn write.
