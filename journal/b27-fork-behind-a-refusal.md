# B27: a fork hid behind a relay that had refused the cheat's blocks

**How it showed.** A tester made one branch of a double spend too large for a relay to take. The stall behind that relay never learnt of it, though a full node two links away held it.
An easier way turned up during the fix: show the relay any flood. It then ignores the account for a day, and so passes on no fork at all, however small.

**Cause.** Only the node that had refused the blocks distrusted their account.

**Fix.** [The refusal is passed on](../docs/protocol.md#capped-accounts), with a block that the account has signed at sequence number 65,536 or later. Without such a block, a flood must have several branches, and the node takes two.

**Invariant.** If a full node refuses an account's blocks, every full node that links or circuits join to it holds a fork of that account, or treats its provisional money as untraced.

| Option | Why not |
|---|---|
| Believing `Capped`, with no block | One liar could make everybody's provisional money risky. |
| Letting the first rival past the caps, however long | It doubles what two keys can take, to more than a phone has. |
| Distrusting any account of which a signed block is missing | A walker from town has such a block of everybody who has been there. |

**Tests.** `a_fork_that_a_relay_has_refused…` and the three after it in `device/tests/merge/flood_attacks.rs`, and `a_refusal_is_passed_on…` in `sync/tests/gossip/caps.rs`.

**Cost.**
- The protocol has one more message, which is sent once on each link for each such account. An honest mesh sends none.
- A liar can make the provisional payments of an account with over 65,536 blocks risky, until its next block is anchored. That is over five months at 400 blocks a day. The agency is exempt.
- An account that has filled a cap with one chain can bring one rival of under 65,536 blocks past it: up to 26 MB, once.
- Carried bundles do not pass a refusal on. Villages that only a walker joins are cut off from each other meanwhile, where a cheat gets [one sale from each](no-cure-offline.md) anyway.
