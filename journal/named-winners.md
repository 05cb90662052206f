# The ledger names each fork's winner

## The problem
When one valley had a gateway, its side of every fork is anchored, and the other side has lost whatever the hashes say. The far valley could prove that only by counting the checkpoints, which come last in the bundle.
With `halves` at full size it was warned after 10 s and had the proof after 511 s. A cheated phone showed its rejection after 224 s at the median, and each phone was sent 0.97 MB of conflicts and standings.

## Options
Sizes are calculated, for the 985 forks of `halves`.

| Option | Bytes on the bridge | Why not |
|---|---|---|
| Each cheat's leaf, and the links from the winner to it | Over 1 MB | A minute of the link. A full node's rule takes no leaves, so it would need the same new rule anyway. |
| The checkpoint that anchors each winner | Up to 64 checkpoints each, to reach a signature | Larger still, and it needs the blocks from the winner to the head. |
| The winner's block under the ledger's signature | About 130 KB | No place would be left empty. But a full node would hold a block that neither its owner's signature nor a checkpoint proves, and bundles, witnesses and a new key's clean-up all assume that it never does. |
| A field of the standing | 175 KB, at 2 KB/s | A later standing replaces it, and so could bring a rival back to life. |
| Batches, with 4 bytes of each address | 37 KB | Two enrolled keys that share a prefix would make a true name contradict an anchor. That is an equivocation, so one cheat could stop the network. |
| **Batches of whole ids** | **69 KB** | Chosen. The 32 KB more are under 2 s of the bridge. |

## Decisions
- **A name kills, and does nothing else.** So an account's winners can now end just before a place at which every held block is dead. Such an account counts as forked, since reconciliation and packing take "not forked" to mean "all winners".
- **The ledger names a fork only when it holds the rival.** A gateway could ask by place, in 10 KB where the rivals take 80. But any enrolled key can be a gateway, and names go to every phone for good.
  The gateway repacks the fork points that it is sent. Gossip would name each by its whole id twice before it sent it.
- **One file for both roles,** and not a fifth list in the block log. That would change the header of every segment, and a change of role would lose the names.
  The two files have no common order, which matters only in an equivocation. One flag with each batch says whether it took effect, and a start reads those first and the others last.
- **The standings' reconciliation serves both tables.** Batches have no serial numbers, so two ledger processes and a restore need no care: the ledger signs whatever its lattice has and no batch names.
- **Names are not in proofs or reports.** All 985 are 69 KB for each link. A batch in each cheated phone's report would be 2.2 KB for each phone, on the few links that they share.
- **A name replaces the proof of its conflict,** and flags the account as that did.
- **A full node goes by a new key's names only once it has counted the repeats.** Before that its anchors may be void, and a true name would look like an equivocation. A valley that was cut off across a change of key therefore waits for its bundle, as before.
- **A light wallet reopens every loss that may rest on a name at any new key.** A thief of the old key can name a made-up winner with a checkpoint that stands.
