# Bundles: everything around the bodies

**Problem.** The bodies of `halves` code to about 6.5 MB a side. Naming its accounts by whole addresses and sending the
hash that each lane follows would take 64 bytes for each of about 200,000 accounts: twice the bodies. Yet a bundle must
be usable by any device that holds its past, so it cannot use one peer's local numbers.

All figures are from `crates/store/examples/bundles.rs`, on `economy.py` traces with seed 4711. The machine was shared
and overloaded, so times are CPU seconds.

## Guess, and let the signature confirm
Every short name in a bundle is a guess. A wrong one changes a hash, and so fails a signature that was going to be checked
anyway. So no name needs a checksum, and each can be as short as the packer knows to be enough.

| | Blocks | Whole bundle | A block |
|---|---|---|---|
| `halves` | 3,780,864 | 6,913,424 B | 1.83 B |
| `ridge` | 990,741 | 1,737,555 B | 1.75 B |
| one payment, with two signatures and their shares (224 B) | 2 | 246 B | |

Choices that I reasoned about and did not build twice:
- **Accounts by shortest unique prefix.** A rank among the reader's accounts would be shorter, but one enrolment that the
  packer has not heard of would shift every rank.
- **Spare bits on a prefix.** My first plan was a few for all. But each bit only halves the chance that a newer account
  shares a prefix, and with 200,000 prefixes some always would. The rule "the one that was enrolled first" costs nothing
  and covers the usual case. Only small bundles get spare bits.
- **16 bytes of hash at a fork.** 4 would do by chance. But a cheat can grind two blocks of its own that share 4 bytes,
  or 8, and every bundle that builds on them would then fail for ever.
- **Padding against bombs.** A bundle may hold 8 items a byte. A plain limit would let a cheat sign a million identical
  blocks and make honest bundles unreadable, so the packer pads instead.

## Checkpoints
A list of heads names two accounts a payment afresh. Instead each step says which checkpoint anchors it. The bodies already
give a send's minute, which leaves 6 bits for the second, and a receive nearly always goes with its send.

| `halves` side a, a checkpoint a second | Checkpoints | Bytes | A payment | Of which the ledger's signatures |
|---|---|---|---|---|
| at the design rate, 23 payments a second | 82,548 | 13,041,123 | 6.9 | 2.8 |
| at its own rate, 7.3 a second | 259,033 | 24,681,908 | 13.0 | 8.7 |

That met the goal of 8 bytes only at the design rate, and only for a long absence. Since then a bundle keeps one of the
ledger's signatures in eight. Two hours of history went from 8.98 to **6.39** bytes a payment on the wire
([uplinks.md](uplinks.md)). The table has not been measured again.

- The last signature would do for the whole chain, and save 0.35 bytes more. But a wallet that has forgotten its blocks is
  shown the checkpoint that names them, and must then be shown all up to a signature. With eight small ones that is at most
  70 KB. The reader enforces the eight, or a relay could strip the rest.
- A ledger that signed half as often would save half as much, and make every payment final later.
- The price is that a checkpoint no longer stands alone. The gossip, that evidence, the audit, and a ledger that takes
  back lost checkpoints each had to learn that. The deterministic simulation takes about 25 unsigned checkpoints a seed.

## Time
| CPU seconds, with seals | Extract | Encode | Decode | Resolve | Verify | Admit |
|---|---|---|---|---|---|---|
| `ridge` | 0.3 | 1.3 | 0.7 | 0.1 | 10.9 | 0.6 |
| `halves` | 1.2 | 7.1 | 2.8 | 0.5 | 73 | 2.9 |
| `halves`, settled at the design rate | 5.2 | 3.3 | 3.1 | 0.2 | 4.2 | 14.5 |

Extract, resolve and admit hold up the node's loop. **I aimed to admit `halves` in 1 s and missed.** The walk changes lane
every block or two, and each change misses the caches. Letting a lane run on while it needs nothing took 3.2 s to 2.9-3.0 s,
which is within the noise. So large bundles are now admitted in slices ("Admit large bundles in slices..."), and the
bundle stays on disk until the last, since a crash between slices leaves heads with no proof. Settled history is worse, because a checkpoint's heads are looked up again, by address, in order to count it.

Hashing is on one thread. It is a few seconds in a merge of 400, so I did not split it by depth.

## What went wrong
I reckoned on about 410 MB of heap for `halves`: 64 bytes a block for the bundle, beside the lattice. The first real run
took 568 MB, over the limit of 500 (`ridge`: 240, under its 250). I had counted neither the keys and proofs nor what the
allocator keeps. Those figures are from before the work on memory that came with the slices.

A lack that is too large is cut where every head has a proof. My first cut counted a checkpoint only for heads that had
arrived before it. The property test found the other order within 40 cases: the cut came out empty, for ever.
