# Doubts: pruning that drops no loser

> Pruning [has been removed](pruning-removed.md). This entry describes the code as it was at `aa378f8`.

**The problem.** The independent check cut off a valley that held the losing branches of 12 cheats, and brought it back
through a pruned neighbour. Its phones adopted the snapshot and dropped 218 of those 224 blocks. The ledger never saw
one. Balances and digests agreed, which was all that the pruning seeds compared, so they had passed.

The smallest case: a phone holds block 5a of an account, and the snapshot says only that the head is block 9. Nothing in
it tells whether 5a leads to 9, or lost to 5b. Two more holes lay beside that one. Pruned phones relayed no loser from
below their roots. And a phone that keeps everything was stuck for good once its neighbours had pruned past it.

## Who may say that a block can be dropped
Only the last of these was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Refuse the snapshot until a gateway has been asked. | Nothing need be stored. But a valley that only walkers visit could never merge again, so its payments would never settle. |
| Believe a neighbour that has the whole history. | Any enrolled key can call itself a gateway. A cheat would say that his own loser was anchored. |
| Fetch the blocks from the doubtful head up to the root. | It proves itself, but it is the very history that the snapshot stands for. |
| A hash tree over all anchored blocks, in the stamp. | Every full node would keep the tree, and each head would need several hashes of proof. |
| **The ledger signs a bit for each block asked about.** | It crosses an uplink, at 11 bytes a head. |

## What was built
**Dockets.** Before an adoption, all provisional blocks below the roots that do not lead to a held root are written to
files, with their proofs. They have no verdict and take no heap. My first version was one file, emptied when all was
ruled on. On a full disk that could never happen, so each docket is now a file, and each ruling gives room back.

**Heads first.** A large docket asks only about heads, since an anchored head vouches for its branch. The few branches
that are left are asked about again, block by block, to find where they part. What has lost goes into the lattice.

**Six bytes of hash, salted.** A cheat makes both rivals, so he could make any short hash of them collide. The salt is
the hash of the snapshot's checkpoint, which he could not know when he signed. It is the same for phones that were cut
off together, so their questions can be the same, and then one ruling serves them all.

**Every device holds a question until it is answered.** Pulses say how many links away the ledger is, and a question goes
to the nearest neighbour. With no way there it goes to all, so a walker can carry it out and the ruling back.

**Relaying is doubting.** A pruned phone that is offered a dead branch from below its roots checks the owner's signature,
and makes a docket of it. So there is one path, no ruling is ever stored, and nobody can make a phone call an anchored
block *lost*. All devices end with all losers, as without pruning. The pulse's checksum now covers only those.

**Tunnels.** A device that keeps everything merges with the nearest full node, through the pruned phones between. I first
meant to pass requests for checkpoints along, as with questions. But a checkpoint can be larger than a message, and may
need a loser in order to count. A merge copes with both already.

**A census in the stamp.** A pruned phone used to tell a wallet "you have signed more" with only a newer stamp for
evidence, so a liar could stall it. The stamp now has the top of a hash tree of all heights, and the evidence is a leaf.

## Figures
The worst case is a phone that doubts three unsettled days: 400,000 accounts, 30 blocks each, every root unknown. One run,
in one process, in the test profile, with its folder in memory, on a machine loaded to nearly four times its cores:

| | |
|---|---|
| Dockets | 391 files, 690 MB, written in 24.5 s, and read at a start in 1.7 s |
| Questions, up the satellite link | 4.41 MB |
| Rulings, down | 88 KB, signed in 0.63 s |
| Census | 122 ms to take, and 3,588 bytes of evidence |

While settlement keeps up, a phone that is cut off holds seconds of others' unsettled blocks, not days.

## What the tests found
The pruning seeds now require that no pruning drops a block that is not anchored, that every device ends with the
ledger's losers, and that the ledger gets every block that a log or a docket held when the storm ended. Some phones keep
everything. Of the first 250 such seeds, with one part taken out:

| Without | Seeds that fail |
|---|---|
| dockets at an adoption, as before | 24 |
| taking others' dead branches, as before | 93 |
| tunnels, as before | 10 |
| keeping what was ruled lost | 95 |

The first two are in `crates/seeded/planted`. A sweep of 6,000 seeds found two bugs. A docket was durable before the later
block that had its signature (2 seeds). A receipt left in the very flush that pruned its block (1 seed). A storm
in which one key ran on two phones found that the owner's doubtful payments were called `pruned`, and were in no dump. It also
found that a dead branch which keeps growing was fetched whole for each new head, which filled a slow link for good. Now
only new blocks are listed at once, and after a round a phone first guesses that a head follows the branch that it holds.
And a phone forgot that an account had forked while both rivals were in doubt, so a docket now says so.

Later sweeps found that a tunnel had only one round, and that a cut bundle could be empty when its checkpoints stopped short
of a signed one. Two more seeds of 4,000 never settled. The cause was in [sequels](swarm.md#a-series-is-one-answer).

## The owner's history
Her payments could leave her history at an adoption. After an old backup, her own chain does not lead to its root, so what
she paid and claimed is in doubt, or is not known to be hers to keep. On any phone, the same befell a payment to her that was
anchored as unfunded. Doubts were in no list, and an anchored block was dropped for good.

Now such a payment is listed as `waiting`, and once it is known to be anchored it is written to a small file, as a
*counterfoil*. The snapshot lists the places that moved no money, so the verdict is exact. Putting the block back among the
relics would need a new floor and a new era for each ruling, so I did not. One file of all her payments, written at the adoption,
would be simpler, but then a spoilt docket would turn a loser into *final*. Their numbers in the list are negative, because
the till takes any high number for the payment that it waits for.

One of the next 20,000 pruning seeds failed: 1000105260, at 98076c4. A block that waited for its source went into a docket, though
the one before it was known to have lost. It was that loser's only link to a signature, so the phone could not pass the loser on
until the ruling. Whatever follows a known loser now stays in the lattice.

## Known limits
- **The worst case misses the target for disk,** by its 690 MB, until the rulings come. The phone does nothing else while it
  writes them. With no room for them, or with a budget's worth of older doubts, it does not adopt, and stays behind.
- Each phone asks for itself about each old loser that it is offered, so a new phone asks about all there have ever been.
- Where only walkers come, a loser needs up to five crossings to reach the ledger: two questions, two rulings, and itself.
- A counterfoil of a payment to the owner has no place in her chain, so it is listed last. The agency's mints get none.
- A tunnel needs an unbroken way to a full node. No walker can bring such a device up to date.
- A dead branch travels as runs, so a stretch of over 4,096 blocks with no signature cannot pass through a pruned phone.
- A payment that has lost below its root gets no receipt from a pruned phone, so it may never be called saved. It is
  shown as rejected, and reaches the ledger all the same.
