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

## Measured
`bench/merge_phones.py --scale 0.05 --phones 120 --seed 660113 --agree-only`, with a development build on a busy machine that others shared. Times are from when the bridge came up.
Each row is one run, and only two of the phones were cheated, so none of this is a p99. There is no run of the old code at this scale.

| Build | Proved at the bridge | Agreed | Rejection shown, 23 links away | 30 links away |
|---|---|---|---|---|
| Named winners alone | 6.9 s | 37.2 s | 47.3 s | 39.6 s |
| The same again | 6.7 s | 51.5 s | 68.0 s | 37.7 s |
| With [the bridge's ration](../docs/light-wallets.md#while-a-large-bundle-crosses) | 7.6 s | 40.4 s | 28.7 s | 33.6 s |

Only the first run went on to the checks: none of its 2,879 answers was wrong, and `bench/rule.py` agreed with both dumps. In the other two, each cheated phone's file of names came to 3.5 KB, within 20 s.
In virtual time (`merge::named_winners`), 150 forks are final within 10 s, before the bundle has crossed.

**The floor at full size is about 25 s, by calculation.** Reconciliation takes 10 s. The rivals are 79 KB, or 8 s of a 10 KB/s uplink, and the 69 KB of names come back while they go.
This change was not run by itself at full size.

## What stands in the way
- **A name was expected to reject a payment on any phone that it reaches. It does not.** A phone far from a kiosk often holds only a confirmed payment, without its payer's chain.
  If the send is beyond the named place, the name flags the payer, and the phone must still be told which branch the send is on. That took 13 s more with the ration, and up to 53 s without.
  The wallet could ask about such a send as soon as the name comes. That is written, has not been run, and is reverted ("Ask at once about a confirmed payment beyond a named winner").
- **The uplink comes before the names.** The ledger must hold a rival to name its winner, so a slower uplink delays every name.
- **Only a gateway that is linked to the ledger passes the rivals on ahead of a bundle.**

## The simulation
On 8abe2738, 1,000 seeds pass. In them a full node went by a name without its checkpoint at 45,261 flushes, and by a replaced key's name at 323. Two equivocations showed only in a batch.

| Planted bug | Result |
|---|---|
| A name spares the rivals that come after it | Caught by seed 12 |
| The names' file is not synced | Caught by seed 4 |
| A name outlives its key | Caught by seed 443 |
| An owner signs at a named place | Not caught in 3,000 seeds, since an owner hardly ever has a name without its block. A scene now stages that (`named_place.rs`), and catches it. |

In that scene's first version the old phone could show its rival to the ledger itself, and two of 15 seeds never settled after the ledger had restarted.
We take it that the ledger had listed that phone as a gateway and was waiting for it, as it should. The phone now calls on the gateway.
One of the scene's first 215 seeds fails, and is not traced. In 3000000090 the ledger flags the owner as in arrears, her repayment is anchored a second later, and the trace shows no later standing of hers.
The ledger loses power twice within a second of that flag, and later loses its disk.

At edc7add8, seed 3000000004 failed with "has dropped its doubt with no new evidence". Later commits have dealt that seed afresh, and the cause remains. It seems to be in the check.
A reconciliation had told a full node of a backlog, so its stand-in called a check `Delayed`. The peer's heads, 9 ms later, ended that backlog.
`check/doubts.rs` takes heads as evidence against a lattice's dispute, but not against a stand-in's delay. The check is unchanged, since a change needs somebody else's review.

No test yet gives the audit a forged batch.
