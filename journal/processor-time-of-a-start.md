# The processor time of a start

After a power cut, 67 full nodes and 6,600 light wallets start on the same cores. A full node's start now takes about a third less with no snapshot, and a fifth to a quarter less with one. **It is still about six and four times its limit.**
Nothing stored is trusted more: each start checks every CRC, hashes every replayed checkpoint, and compares its tree with the ledger's root.

`bench/starts.py` has 400,000 accounts. The *young* store has 1.2 million blocks in 308 MB and no snapshot, as a catchment's benchmark does. The *older* has 3.8 million in 811 MB, and a snapshot at its end.
Figures are seconds of processor until the tree is checked. Old and new are development builds, run in turn on a machine with a load of 40 to 190, which stretches processor time too.

| | Young | Older |
|---|---|---|
| Before | 5.08, 4.40, 4.86 | 2.35, 2.24, 2.42 |
| With the changes below | 3.03, 3.32, 3.08 | 1.87, 1.84, 1.78 |
| Before, twenty minutes later | 5.55, 5.36, 5.51 | 2.44, 2.22, 2.20 |
| With them, and with checkpoints settled in order of arrival | 3.56, 2.83, 3.07 | 1.75, 1.74, 1.60 |
| Beside those, the release build of 5875254e | 3.79, 5.05, 4.15 | 2.36, 2.03, 1.79 |
| The limit, calculated | 0.5 | 0.45 |

The limit has 0.13 s for the tree's 1.8 million BLAKE3 compressions, and 0.2 s a gigabyte to map and sum the log. A replayed block gets 0.25 µs, and a snapshot 0.15 s. No release build of the new code was timed.

## Each change
These are milliseconds in one profile of each build, and not separate builds.

| Change | Young | Older |
|---|---|---|
| The heads of 64 leaves are fetched from memory together | No clear gain: those heads lie in order | 363 to about 130 |
| Recovery touches 32 KB ahead of its walk, with the CRC | 66 to 69 | 366 to 164 |
| An item is hashed from the stack, and not from a growing vector | Not separated | About 170 to 100 |
| A new subtree is built at once | 93 to 27 | 101 to 42 |
| Accounts by prefix are in buckets, and not a B-tree | 232 to 157 | **104 to 143** |
| The accounts with unanchored blocks are bits | About 80 to nothing visible | |
| A checkpoint is hashed 68 KB at a time | Not separated | |

The young store gained more than these add up to. The allocator's share fell from 300 ms to out of sight, and we guess that the B-trees' nodes had fragmented the heap.
The buckets lost after a snapshot, since accounts went in at random. They are now sorted first, which only the later runs have.

## Not done
- **A light wallet's start** takes 15 ms, so 100 s for a catchment beside about 240 s for its full nodes. Page faults and system calls are half, the API's description a sixth, and the loader a tenth.
  Leaving the description until it is asked for would win under a second of 16 cores.
- **Storing the tree or checkpoints' hashes** would trust the disk more. More snapshots were [weighed before](catchment-start-and-relay.md#what-lost).

## What stands in the way
The replay's profile is flat. Its largest parts are reading records at random, each with its parity check (10%), hashing (5%) and the buckets (6%).
After a snapshot, the kernel's mapping and unmapping of the log is about a sixth. A head in the archive needs its hash worked out again, at 8 µs, which neither store has.
