# Snapshots and pruning

> Pruning [has been removed](pruning-removed.md). This entry describes the code as it was at `aa378f8`.

**The problem.** A live block takes 192 bytes of log: a 64-byte record and 128 of signatures. Its place in a checkpoint
adds 68, since at one checkpoint a second nearly every block is a head. That is a gigabyte a day at the target load.
The unsettled three days alone are 2.3 GB, so dropping settled history is not enough.

## What was chosen, and what was not
Only the chosen design was built. The others were dropped on paper, for the reasons given. Its second log has since been
replaced by [segments](segments.md), in `fe555e1`. What is said here of that log, its stretches and its figures is history.

**A new log, not holes in the old.** Rounds, bundles, the wallet and the page all keep block numbers. Copying into a new
log and starting over, as at a restart, leaves all that code alone, and a rename makes it crash-safe. The price is disk
for two logs, a pause, and writing everything again. Segments that are deleted one by one would avoid the first and the
last. But signatures must be dropped from the young segments too, and every record points into older ones.

**The ledger signs a hash, apart from its checkpoints.** Putting the state's hash into checkpoints would make every node
compute it, and would change their format. A separate stamp costs an unpruned node nothing, and a network with under
200,000 settled blocks never sees one. A phone checks its own state against the stamp before it throws anything away.

**Milestones follow from the checkpoints.** To compare with a pruned peer, a full node needs every account's height at
that peer's floor. Replaying checkpoints for that would read the whole history. So every node notes the heights at the
same checkpoints, for two bytes of heap a block.

**A round runs in a frame.** Each account's head at the common milestone plays the part of its `open`. The search for
forks did not change at all. The cut is counted in blocks of the frame, so that a pruned log and a full one line up.

**Dead branches.** My first plan was to keep a forked account whole, so that every block would still have its past. That
fails: an account can be pruned first and fork later. So a dead branch may lack its start, rounds leave such *strays*
out, and they are listed and fetched afterwards. They cannot simply be ignored: a receive may name one and wait for it,
and then digests differ.

**Only heads keep signatures,** in stretches of four million blocks. With one stretch, a bundle (at most 8.4 million
blocks) would have no moment to end at where every head has its proof, and a new phone could never get three days.

**A phone prunes to the last stamp but one,** or earlier. All phones pass their budgets at about the same time. Had they
pruned to the latest, a neighbour that was away for a minute would need a whole snapshot.

## Figures
These are of the second log. `crates/node/examples/month/` ran one real device on a real folder, in one process, with filler for keys and
signatures. Every block arrives live, and there is a checkpoint each second. These runs had their folder in memory, on a
machine loaded to four times its cores, with a build from shortly before the feature landed.

**Full size:** 400,000 accounts, four million blocks a day, settlement three days behind, the default budget. There was
no time for all 30 days, so **120 million blocks have not been run**. Sizes are the day's largest, in MB.

| Day | Blocks so far | Log | Both logs, while pruning | Heap | Prunings | Longest pause |
|---|---|---|---|---|---|---|
| 1 | 5.2 M | 1,128 | 1,128 | 140 | 0 | 86.6 ms |
| 2 | 9.2 M | 1,408 | 2,064 | 248 | 1 | 3.7 s |
| 3 | 13.2 M | 1,410 | 2,521 | 345 | 2 | 11.3 s |
| 4 | 17.2 M | 1,412 | 2,616 | 414 | 4 | 12.3 s |
| 5 | 21.2 M | 1,412 | 2,620 | 414 | 5 | 55.6 s |
| 6 | 25.2 M | 1,412 | 2,622 | 428 | 5 | 39.5 s |
| 7 | 29.2 M | 1,412 | 2,623 | 428 | 5 | 54.0 s |
| 8 | 33.2 M | 1,412 | 2,624 | 428 | 5 | 31.3 s |
| 9 | 37.2 M | 1,412 | 2,621 | 427 | 5 | 60.0 s |
| 10 | 41.2 M | 1,412 | 2,622 | 425 | 5 | 17.9 s |

**A tenth of that,** with a tenth of the budget, ran all 30 days (12.1 million blocks). From day 5 to day 30 the log
peaked at 149 to 158 MB a day, both logs at 262 to 295, and the heap went from 49 to 55. The owner kept all her 10,319 blocks.

- The log and the heap meet their targets of 1.5 GB and 500 MB. **The disk misses its target while a pruning lasts,** at
  2.6 GB. A phone with less room gives up each time, and goes on until its disk is full.
- **The device pauses** while it reads the new log: 3.7 to 60 s here, five times a day. Nothing is witnessed meanwhile.
  Building the new lattice alongside the old would end that, but both would not fit in 500 MB.
- Five prunings a day write about 6 GB to flash.
- A snapshot took 171 bytes an account while it had their keys. It now takes 71: see [new-phone.md](new-phone.md).
- An unpruned node does a little more for each anchored block. Anchoring 1.3 million took 1.6 to 2.1 s of CPU before.
  With a set of unclaimed sends that was updated for each block it took 2.3 to 2.4. Cancelling sends and their receives
  within a checkpoint first made that 1.7 to 2.2.

## What the tests found
The seeded simulation (seeds from 1,000,000,000) checks a pruned phone against the plain rule, checks that equal digests
have equal balances, and checks what each pruning dropped. A property test compares a pruned lattice with a full one
after every block. Between them they found:

- An owner who adopted a snapshot saw her own `open` as lost. So did one whose chain had a gap.
- A rejected head that the snapshot only names was called `unfunded` when it was `bad-source`.
- A peer that claimed to lack a root made the packer panic.
- A payment to the owner was dropped if history arrived while a snapshot was being adopted. Adoption now gives way.
- A fetched snapshot and a pruning under way each waited for the other.
- A wallet back from an old disk signed a number twice, because the neighbour that knew better had pruned its evidence
  (2 of 2,000 seeds). That neighbour now sends its stamp, and the wallet waits until it has caught up with that.
- A receipt left in the very flush that pruned its block.
- A wiped gateway that got a stray before its past was sent the same bundle for ever, and never counted as caught up.

Of 4,000 further seeds one failed. A power cut had left part of a bundle without its proof, and every other copy was
destroyed. The check already allows that, but took pruned blocks for missing ones. It was corrected.

The benchmark found that a phone whose settlement stalls had no new stamp to prune to, and reached 1,811 MB on day 3.
It now prunes to the same floor again, just to drop signatures.

## It could drop a loser
The first design let a phone that adopts a snapshot drop blocks that it could not judge, and so pruning was off by
default. [Doubts](doubts.md) tells how that was found and cured.

## Known limits
- A phone whose network has never had a stamp cannot prune at all.
- A phone that is behind a neighbour's floor passes on its older unsettled payments only after it has the snapshot.
- Between pruned phones, a stranger does not pack the very same bundle again after a cut, as full nodes do.
- Unclaimed sends, rejected blocks and the owner's history are kept for good, so those do grow.
