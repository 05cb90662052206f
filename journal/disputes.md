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
  They get the forks from the bridge, but not the list of accounts that the backlog touches.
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

For an anchored valley the ledger's signatures are the larger prize: one in eight checkpoints is 2.1 MB, or 110 s. One for each 1,024 heads would keep the longest proof at today's 70 KB, and save 1.8 MB.
A replaced key's milestones and the gossip's limit on heads assume the eight. The floor is the bodies' 6.5 MB and 5.9 bits a payment for its second, which is 7.9 MB, or 396 s.
