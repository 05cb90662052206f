# Proving at an older root

## The problem
A full node proved accounts only at its last checkpoint, because its state tree read heads, balances and lists from the live
lattice. But a checkpoint can arrive without its root. An attacker who passed a village's full node one checkpoint and withheld
the root left it unable to prove anything, across restarts too. The node also refused any root older than its last checkpoint.
Honest nodes were often between roots as well, since the ledger signs at most one every 500 ms, and a timer made wallets wait
up to a second for the next.

Now a full node proves at its **proving root**: the newest root that it holds of a checkpoint that counts.

## The options
Only the last was built. The others were rejected on paper.

| Option | Why, or why not |
|---|---|
| Count a checkpoint only with its root | The ledger would have to hash the tree before each release, and a withheld root would stop finality on full nodes too. |
| Put the root in the checkpoint | The same wait at the ledger, and 32 more bytes in every checkpoint of every bundle. |
| Keep a second lattice that stops at the root | It doubles the heap and the rule's work. |
| Keep versions of the tree on disk | The library that does so was ten times slower ([light-wallets](light-wallets.md)), and the tree would no longer be derived data. |
| Replay every block up to the root at each start | Nearly every start would read the whole history. |
| **The tree keeps its own heights and balances, and a start takes back the blocks after the root** | 12 more bytes an account, and nothing new on disk. |

## How it works
- **Heights.** A checkpoint's state is a prefix of each account's chain. The tree keeps those heights, and asks them, never the
  lattice, whether a block is anchored. All else that it reads (an anchored send's verdict, what it moved, its claim) is final.
- **Balances.** A settled balance is a sum of final terms: mints, sends, payments whose send and claim are both anchored, and what the
  lien withheld at each checkpoint. So blocks can be added or taken back in any order, a slice at a time, while the lattice goes on.
  Any new way for a checkpoint to change a balance, such as closing an account, must become a term of this sum.
- **A start** copies the lattice's settled state, and takes back what was anchored after the root. The lattice remembers that for up to
  64 checkpoints and 16,384 blocks. Beyond that the heights take a scan of every checkpoint up to the root, because a checkpoint names only
  where each account ends. The scan is dropped if a recent root arrives.
- **A false root** raises the alarm and is dropped, and the tree is built again at the last true one. No other root up to that number is
  taken, so each false root costs one detour at most.
- **A new ledger key** voids the roots after its handover. The tree is built again then, and once more when the lattice has rebuilt its verdicts.
- **The file of roots** is rewritten durably, after the block log has been synced, when the first root of a run passes its check, after a false
  one, and every 256 KB. So a power cut leaves a root whose checkpoint is held.
- **Neighbours** are sent the proving root, or a newer one whose checkpoint only they have counted. A root that was sent before the neighbour
  had its checkpoint is sent once more, 30 s later at the earliest, since a node keeps only 256 roots.

## What it costs
`cargo run --release -p kestrel-proof --example state_tree`: 400,000 accounts, random payments, blocks in memory. These are wall times
of two runs each, side by side on a busy machine, so differences under a quarter mean nothing.

| | Before | Now |
|---|---|---|
| Heap | 38.0 MB | 41.2 MB |
| Build at the last checkpoint | 2.8-3.7 s | 3.5 s |
| Advance by 115 payments (half a second at peak) | 2.1-3.5 ms | 2.1-3.9 ms |
| Advance by 12,500 payments (half a second of the ledger's backlog) | 271-333 ms | 337-344 ms |
| Advance by 2 million payments | 5.2-6.9 s | 6.1-6.6 s |
| Build 30 checkpoints back | impossible | 2.5-2.8 s |
| Build 2 million payments back, early in the history | impossible | 5.3-6.2 s |
| Build 100 checkpoints back, after a history of 2 million payments | impossible | 10.4-12.0 s |

The first version found the heights of every advance by reading the checkpoints. That took 20 s for 2 million payments, so a long
advance to the last checkpoint now compares every account's height with the lattice's instead.

## What is left
- **The scan grows with the history:** about 4 s for each million payments here, where each head is looked up by its id. It was not measured
  on an archive. At that rate a month at the target load takes four minutes, during which the node proves nothing. It needs a restart while the root
  is further back than the lattice remembers. Saving the heights beside such a root would remove it.
- **The tree cannot prove while it moves.** A usual advance fits in one slice, so nobody sees that. After a large bundle, wallets wait for seconds.
  They wait only for the node's own work, and are served between any two moves.
- **Blocks anchored after the root may have no signature here,** since a checkpoint made it needless. They cannot be shown until a newer root comes.
  The same goes for a verdict that a later checkpoint decided, such as a forced send's. A proof of funds that chooses such a source is incomplete.

## Tests
`proof/tests/older_roots.rs` compares every leaf with one worked out from its definition when that checkpoint was the last, and the prover with
one whose lattice has no later checkpoint. Its histories have forks, forced sends, late money, archived blocks and restarts, and the lattice
moves on between slices. `device/tests/roots.rs` covers power cuts, false roots, floods of roots, a new ledger key and what neighbours are sent.
