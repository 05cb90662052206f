# A crash in the middle of a bundle

## The problem
A large bundle goes into the log in slices, so that no payment waits for it. An account's proof comes with its last
block. So a crash between two slices left *remnants*: authentic blocks that nobody could pass on. The bundle's pieces
were admitted again if they had survived, but they are never synced. In 10 of 100,000 seeds they had not, and neither had
any other copy. The simulation's check excused that ending. The excuse was a loosening, and is gone.

## Options
None but the last was built.

| Option | Why not |
|---|---|
| Commit nothing until the last slice | Receipts and payments need the log meanwhile. |
| Admit whole accounts, each with its proof | Their receives would wait for other accounts, at about 400 bytes of heap each. |
| Let a proof be added to a held block | It helps only if somebody still has the proof. |
| Drop the remnants at the next start | Later blocks name them by number, so the log would be copied, on a disk that may be full. |
| Put the bundle in the log, before its slices | The simplest. But a cheat could fill every log with valid bundles of old blocks. |
| **Put it in a file beside the log** | Chosen. |

## What it does
- Before the first slice is committed, the bundle and its final proofs are made durable in `admitting`. The bytes alone
  would not do, since a seal may have been mended.
- Commits are marked *partial* until the last slice. Recovery believes a partial commit only together with that file,
  whose CRC goes on from the last whole commit. So a flipped bit in an old merge cuts the log to before that merge.
- The next start decodes and hashes the bundle again, and inserts the rest before it answers anybody. It checks no
  block's signature again, as it checks none in the log.
- With no room for the file, the bundle goes in as one slice.

It costs one write and one sync of the bundle's size. A start after such a crash takes as long as unpacking does.

## How we know
Every start in the deterministic simulation now has to be able to pass on each block that it holds above its roots. In 2,500
seeds, 212 starts finished a bundle. `bundle-not-resumed`, a planted bug, shows that the check can fail.

## Wrong guess
My first form of that check failed 1 seed of 2,500, on a block that a checkpoint named which was held but did not count
yet. Such a checkpoint is passed on with the block, and proves it.
