# Two keys filled every phone's memory and disk

**How it showed.** A mule brought a gateway three million of a cheat's claims of invented sends. A phone with 500 MB that then met the honest gateway died, and died again at each start.
A phone with 100 MB of disk answered its owner's payments with 507.

**Cause.** A budget charges a key only for its own blocks, and what loses or waits never leaves the heap.

**Fix.** Each account has [caps](../docs/threat-model.md#caps) on its losers, its claims of sends that are not held, and its unanchored winners. They apply to gossip, bundles and light wallets' evidence alike.
The gateway now takes 131,072 of those claims, and the phone peaks at 46 MB. Offered all three million in one bundle, by a gateway of the older build, it peaks at 330 MB, takes none and catches up.

| Danger | What meets it |
|---|---|
| One signature covers up to 524,288 blocks, so a check before or after a stretch lets in 200 MB too much. | The stretch is tallied first, by step 1 of the rule, and is taken or refused whole. |
| A cheat displaces a long valid chain with one block, and so makes losers without bringing any. | The cap on unanchored winners. |
| The ledger anchors a branch that this node has refused. | No cap applies to what leads to a checkpoint's head. |
| Two honest nodes hold different branches, and offer them to each other for ever. | [`Capped` and `Withheld`](../docs/protocol.md#capped-accounts). |
| A cheat pays a stall 131,072 times and forks, so that her claims fill her cap elsewhere. | Her wallet claims about 16,384 provisional payments of one payer, and the rest when they are final. |
| A cheat pays a stall once and fills his caps elsewhere, so that what she spends of it waits there for good. | Her claim brings that send past his caps, from her own reserve. |
| A cheat hides a fork in a branch that the stall's phone refuses. | A node that has refused an account's blocks treats its provisional money as untraced. |
| 15,000 branches of 17 blocks, within the caps, held a packer's thread for over 100 s while it looked for their signatures. | It looks among 64 rivals at each place. That merge takes 1.4 s. |

**Tests.** The two `two_keys_cannot_fill…` in `kestrel/tests/full_node_attacks.rs`, `device/tests/merge/floods.rs` and `sync/tests/gossip/caps.rs`. Those under a limit of 500 MB offer a phone each kind of flood, or fill its disk in mid-merge, and require that it starts again with a payment that only it had witnessed.

**Cost.**
- The protocol has one more message and one more frame. No file's format has changed.
- Honest nodes may differ for good in a capped account's unanchored blocks, and so in their digests. They then reconcile whenever either changes, as they do at a peak.
- A node downloads a peer's refused blocks once a day and once after each restart, to see that it still has no room. That bundle is not passed on, and its packer counts as one whose bundle has failed.
- A payment between two accounts that each have 16,384 unanchored blocks is risky and unclaimed until it is final. That is six weeks cut off, at 400 blocks a day. Four cheating keys can make all of one payee's own payments so, with dust.
- The test of a hidden signature now uses the agency's account, since no other may have a dead branch that long.

**What was tried against the fix** is in `device/tests/merge/flood_attacks.rs`.

| Attack | Result |
|---|---|
| Two keys each pay a million invented addresses. | That was within the caps, and took over 500 MB. New payees now have a cap too. |
| Two cheats each pay one stall on a branch of 40,000 blocks, and fill their caps elsewhere. | The second source never came, since each refusal emptied her one reserve. She now has one for each payer, so what colluding keys can bring that way grows with the square of their number. |
| Nine keys each pay one wallet 15,000 times, which together is more than her cap. | A review suspected it, and she did claim them all. She now claims no provisional payment while she has 65,536 unanchored blocks (`nor_can_nine_cheats`). So five keys can make all her payments risky until they are final. |
| A neighbour gives a phone a merchant's 131,073 claims without their sources. | She stayed capped for a day, and untraced until a restart. A refusal now lapses when her history is anchored. |
| Two keys give a village 26 MB of claims. | No bundle could be carried, so no payment got out. The packer now leaves such accounts out of a bundle that is too large. |
| The ledger anchors what a walker brought in vain. | It held: two bundles fail, and the third brings it. |
| The ledger's key is replaced in a merge that has a capped account, with and without a power cut. | It held (`stolen_ledger_key.rs`). |
| A refused account signs one more block between a walker's trips. | It held: the village's payments came no later. |
| A fork is hidden in a stretch that a relay refuses. | The relay distrusted the payer, but the nodes behind it did not. [They do now](b27-fork-behind-a-refusal.md). |

**What remains.**
- Valid payments that the ledger anchors have no bound: `two_keys_cannot_grow_the_history_with_payments_that_the_ledger_anchors`. A ledger cannot tell two keys that pay each other from two busy merchants, so any rate that it imposed
  would also hold up an honest backlog, and would only slow the growth. The cure is to revoke the enrolment.
- The caps are for each account, so more keys take more. Reserves start afresh with the process, so each restart lets a mule add 66,560 blocks.
- A claimed send does not pass the caps if its owner claimed it by hand on a branch longer than her reserve. What she spends of it then waits until the agency forces it (`nor_can_he_with_a_source_on_a_branch…`). Between full nodes that only light wallets join, [it now does](b27-refused-source-in-a-carried-bundle.md), unless its payer floods the village too.
- Digests that differ fall short of promises 2 and 3: `phones_with_different_dead_branches_end_with_one_digest`.

## What has no cure
**One digest for a capped account.** A digest covers the blocks that a node holds, so two nodes agree only if each takes the other's, or drops its own.
A cheat can give each of any number of valleys a full cap of different losers. To take them all is the unbounded memory that the caps end. To drop some, a node must know that nobody needs them, and it sees the same in these two runs:
1. A branch is junk, and its payees are the cheat's own keys.
2. It has a real payment, for which this node has signed a receipt. The payee is away, and will come back to ask what became of it.

So any rule for which losers all nodes keep, such as the lowest hashes, drops a saved payment in the second run. That breaks promises 1 and 3 in earnest.
Leaving capped accounts out of the digest would make the test pass and change nothing that a node holds. Nodes still agree on all that is anchored, and give the same verdicts for the same blocks.

**A claimed send on a branch longer than the reserve.** Only the hashes of the whole branch show that the send has lost, so a node that takes the send must hold the branch. It sees the same in these two runs:
1. A victim has claimed by hand a send that is far along it.
2. A mule has, and will claim one on a new branch as soon as that is taken.

Whatever the reserve, the cheat can pay beyond it. Her wallet calls that payment risky, and does not claim it by itself.
