# Why pruning was removed

**The decision.** No node prunes. `aa378f8` is the last commit that has pruning, and `0c805c9` took it out.
[Pruning](pruning.md), [segments](segments.md), [doubts](doubts.md) and [new-phone](new-phone.md) describe how it worked.

## The problem
The first design made every phone a full node. At the target load a log grows by a gigabyte a day, so a phone replaced
its settled history by a snapshot that the ledger had signed. That met its targets for disk and heap, and was still the
wrong answer, for three reasons.

**It did not make a phone small.** Only settled history can go, and three unsettled days are most of the bytes. In the
month's run a pruning phone needed 1.45 GB of disk and 377 MB of heap, and wrote 3.3 GB to flash a day. A new phone
needed half an hour to an hour and a half of radio before its first payment. Every phone could read everybody's payments.

**One exception led to the next.** A snapshot names only each account's head. So a phone could not tell whether an older
block was anchored or had lost, and kept it aside (*doubts*) until the ledger said (*rulings*). Dead branches lost their
start, so rounds left them out and a second protocol fetched them (*strays*). A full node behind pruned neighbours needed
*tunnels*, the owner's history needed *counterfoils*, and a snapshot without keys needed *key searches*. Each of these
reached into the rule, the rounds, the bundles and the store.

**The rule had to change.** An audit found that one cheat could stop finality, or take far more than he spent twice. The
new rule changes what waits, what a receive gets and what is final, and every mechanism above was built on the old answers.

## The options
Neither of the first two was built. They were dropped on paper.

| Option | Verdict |
|---|---|
| Port pruning to the new rule. | Snapshots would also have to carry waiting receives and recovered amounts, and a phone would be no smaller. |
| Keep it until its replacement is ready. | The rule, the sync layer and the store would each be rewritten around code that was about to go. |
| **Remove it first.** | Chosen. Full nodes keep everything, and most phones are to become light wallets, which hold their own chain and the proofs of what they were paid. |

## What it cost
The lines are those of `git show --numstat 0c805c9`: removed, less added. The simulator's and the benchmarks' share went separately.

| Where | Lines |
|---|---|
| `sync` | 1,995 |
| `lattice` | 1,344 |
| `store` | 981 |
| `node` | 500 |
| The wallet, the pages' server and the command line | 123 |
| Tests, examples and the deterministic simulation | 1,516 |
| **All Rust** | **6,459 of 52,188**, or an eighth |

- **Messages.** 11 of the merge's 18 messages existed for pruning, or 16 kinds if those inside two of them are counted. So
  did five fields of every pulse, one kind of evidence for a restored wallet, and two kinds of signature by the ledger.
- **On disk.** 4 of the log's 16 kinds of entry, and four kinds of file beside the log.
- **For people.** Three flags, three fields of the status, and the answer `pruned`, which was no verdict.
- **Bugs.** The journal and `docs/promises.md` record 23 that pruning caused: 9 in [pruning](pruning.md#what-the-tests-found),
  10 more in [doubts](doubts.md), 1 in [swarm](swarm.md#a-series-is-one-answer) and 3 more that the
  [independent checks](independent-check.md) found. The worst dropped the evidence of double spends. Five of the seven failures
  that `docs/promises.md` listed at `aa378f8` were pruning's.

## What is simpler now
A node holds the block before each block that it holds, with no exception. Block numbers have no holes, so a table of all
blocks is a plain vector. A round compares whole accounts. The log is one append-only file.

## What was given up
- Until light wallets exist, a phone's log grows without limit, and a new phone fetches all history.
- A flipped bit in a closed segment was mended in place. Now every node does as gateways always did: it cuts its log at
  the damage, reports that, and fetches the rest from peers.

## Wrong guesses
- We took a phone's problem for settled history. It is holding other people's blocks at all.
- `sync/src/swarm/series.rs` was written for strays, and looked as if it could go too. It stays, because a device that holds
  next to nothing is sent all blocks, and so can still be answered with a first bundle that it has already admitted.
