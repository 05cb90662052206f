# Verdicts first

## The problem
Two valleys need seven minutes to agree, but a stall needs only to know which of its payments will flip. Fork points went ahead of the bundle,
and the benchmark showed every flip after 12 s. That was because `forge` signs every block and anchors none. Once `bench/merge.py` had the real
cases (`--relayed`, `--settled-side`), the flips waited for the bundle:

- A node that got its valley's blocks in bundles holds them under aggregates, so it has no fork point to send.
- If one valley had a gateway, the other applied "lowest hash wins" to forks that the ledger had decided. About half of its doomed payments stayed `applied`.
- Only 256 fork points went ahead, and one more for each 1,000 blocks.

Meanwhile every new payment at the bridge was told to wait, since the node could not tell which of them the backlog touched.

## What was built
A peer can change a verdict only by a rival, or by a checkpoint that forces a send. So a node marks the *disputed* sends, and the search that
follows a cheat's money follows theirs too (`lattice/src/rule/disputes.rs`, `sync/src/session/disputes.rs`).

| A send is disputed if | Known from | Bytes |
|---|---|---|
| The peer has a rival of it, or of an earlier block | The last frame of the reconciliation, which had always named those | 1 more for each fork |
| The ledger has forced it, or an earlier send | A list from the peer | 10 each |
| It is new, and the peer has more of its account | The reconciliation's flags. Each end used to learn only half of them. | at most a bit an account |

The first two are passed on to other full nodes, and certified nodes tell their light wallets.

## Results
`bench/merge.py --stall` on the standard link, with both nodes on four cores of a machine that ran other cases beside them. The time to warnings is that of a sample of 200 doomed payments at the slower end.
Every other doomed payment was then asked about once, and none lacked a warning. The floor is about 8 s: a handshake and the reconciliation.

| Full size, one run each (seed 84213) | Warned before* | Warned | Proved | A stall's advice | Agreed | Heap |
|---|---|---|---|---|---|---|
| `halves` as forged | 12.5 s | **11.1 s** (10.7 with no stall) | 16.5 s | 0.03 s | 431 s | 465 MB |
| The ends got their blocks in bundles | 430 s | 8.5 s | 426 s | 0.02 s | 428 s | 458 MB |
| One valley had a gateway | 651 s | 9.0 s | with the bundle | not recorded | not waited for | |
| `forks`, with 10,000 forks (seed 30977) | | 17.4 s | **64 s** | | 201 s | 117 MB |

\* At 4dd88e3a, with another seed and tool. Bold figures miss the aims of 10 s and 60 s. The dumps of `forks` were checked. There was no time to check those of `halves` at this size, whose digests agreed.

As forged is the slowest to warn. We guess that it is because each end then packs its fork points and takes in the other's, and did not trace that.
In `halves` 0.2 to 0.4% of the sound payments are disputed too, and in `forks` 10 to 14%.

| A tenth, old and new in turn (seeds 66041 to 66043), dumps checked | Warned | Proved | A stall's advice | Agreed | KB on the link |
|---|---|---|---|---|---|
| As forged, old | 4.4-4.7 s | 5.3-6.0 s | 41-42 s | 46.4-48.5 s | 690-691 |
| As forged, new | 4.1-4.6 s | **7.3-9.2 s** | 0.01-0.05 s | 44.3-46.2 s | 690-692 |
| In bundles, old | 43-45 s | 44-46 s | 39-40 s | 45.1-46.2 s | 675-676 |
| In bundles, new | 4.4-5.0 s | 42-43 s | 0.02-0.16 s | 43.5-44.3 s | 673-681 |
| One valley anchored, new (one run on a busy machine, seed 9317) | 3.9 s | 107 s | 0.02 s | 109 s | 1,978 |

The named forks alone give the warnings, and the list of touched accounts alone gives the stall's advice. Neither costs bytes that we could measure.
"Proved" got worse as forged. It is timed after the pass over all doomed payments, each of which now makes a search, so part of that is the benchmark's own.
Lifting the cap on fork points changes nothing on `halves`. On `forks` it sends about 730 KB (calculated), and we did not time that case without it.

## Options
| Option | Why not |
|---|---|
| A list with each rival's hash, to say who wins | The advice is the same either way, since an account that has forked is flagged. Hashes would only halve the sound payments that wait. |
| Judge the worst case in the rule | `verdict` would then rest on hearsay. |
| Read the disputes from the bundle's table of accounts and bases | That would reach every reader with no reconciliation. But it needs 7 s of packing and 150 KB first (calculated: 20 s in all). |
| Prove anchored winners under the state root | **Not built, so the aim of 60 s is missed there.** A leaf, its path and the chain back to the fork take 750 KB to 1.5 MB for 975 forks (calculated). That is 40 to 80 s of the link, to turn "Wait" into "Do not hand over", and the rule could not read it. A light wallet gets that proof for its own payments anyway. |
| Name forked accounts by 8 bytes | 18 bytes a fork, against a budget of 17. With 4 bytes a bystander would be disputed in one merge of eleven, so it is 5. |
| A new field in a node's report | Wallets store signed reports, so format 7 would not have opened. A `waiting` verdict that moves money says it instead. |

## What a liar can do
Disputes are unsigned. They make a stall wait for 30 minutes in all, and are then ignored until none has come for 30 minutes. Time in which a bundle
arrives at 2 KB/s does not count, up to 12 hours. A list says for how long it may still be passed on, or nodes that meet would infect each other for ever.

My first design let any description of a backlog replace the general wait. A liar could then have described a harmless one, and so ended the wait for an honest
neighbour's. Now the general wait ends only if every peer that gives cause for it has been reconciled with.

## What remains
- The general wait is not deleted. It still holds at a node that fetches a bundle with no reconciliation: the bridge's neighbours, a node that has restarted, and a stand-in.
  They get the forks from the bridge, but not the accounts that the backlog touches. Passing those on unsigned would let a relay end a wait. They should read them from the bundle's own
  table and bases, about 300 KB that could be fetched first.
- A node that meets a stranger who already has a fitting bundle does not reconcile, and hears only of the disputes that the stranger still has open.
- A start forgets all disputes.

## Slices by village were priced, and not built
The plan was slices that are each packed, sent, checked and admitted alone. But a receive's hash covers its source's hash, and only an account's last block is signed.
These figures are for side `a` of `halves` at a tenth (seed 9317), cut by the generator's true villages. Bytes are scaled to the full 7 MB, at 35 for each hash.

| Slices | Receives whose source is in a later slice | If those hashes are sent | If not, the blocks that can be checked after a sixth, half and five sixths |
|---|---|---|---|
| 30 villages | 3.8% | +2.5 MB, or 135 s | 3%, 9%, 17% |
| 6 groups of five villages | 0.42% | +0.28 MB, or 15 s | 3%, 9%, 17% |

So slices by village lose either way. Six slices with the hashes would hide about 43 of the 53 idle seconds, for a net gain of about 28 s (calculated), and each would take 65 s to cross.
That holds only as forged. In the real cases the proofs span all slices: an aggregate has 128 accounts in order of address, and a checkpoint has a second of everybody's payments.

What it would take, in order:
1. Aggregates formed within a group, so that a relay can keep them apart.
2. A packer that finds the groups by label propagation, in order of address so that the bytes stay canonical, and that falls back on one bundle if over 1% of receives cross.
3. A continuation that is requested while the one before is arriving, and a second job permit. Receives that wait between slices must not start the gossip's search for sources, or count against the caps.

For [an anchored valley](anchored-valley.md) the ledger's signatures were the larger prize.
