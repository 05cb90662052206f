# Making light wallets sound

## The problem
The second audit made [eleven attacks](light-wallet-attacks.md) work against the first light wallets, each with one key, and 55 of 93,000 seeds of the
deterministic simulation failed. Patching the causes one by one still left one seed in 7,500 failing. The faults had a few roots in common:

- The wallet stored any authentic block, whether or not it chained back to anything. So it had gaps, and code to repair gaps, and each repair could be made unbounded.
- It judged a payment from whatever it held at that moment, and compaction decided later what to keep. So a verdict could outlive its proof.
- It checked signatures by its own code, which accepted aggregates that full nodes refused.
- Any enrolled key could call itself a full node, and silence counted as a yes.
- Paying, claiming, idempotency, recall, witnessing and history were written twice, and the copies had drifted.

## Options
| Option | Result |
|---|---|
| Patch each attack | Tried before this rewrite: one seed in 7,500 still failed, and each patch was a special case. |
| Keep the store, and add the invariants as checks at run time | Not built. A check that fires has no good answer, since the wallet has already told the stallholder. |
| Rewrite the store so that the invariants hold by construction | Chosen. |

## What was built
**One owner.** `wallet::Owner` signs, claims, keeps idempotency keys, seeks witnesses and advises. She reads her account through `View`, which a full node's lattice
and a light wallet's evidence both implement. `Readiness` is the one state machine for "may I sign?". A device is an owner, her links and a `Role`.
The ledger is the full role with no owner, and not a third role, since it differs in nothing else.

**Rooted blocks only.** `PartialLattice::insert` takes a run only if the block before it is held, anchored or an `open`. The gap repair was deleted.
Cheats' proofs are kept apart from the evidence, so they cannot make a gap either.

**Entries, not evidence, give the verdict.** Each payment of the owner's has an entry. An entry gets a verdict only at the moment when the room for its
proof is charged, and compaction copies all that was charged, with no limit of its own. If there is no room, the payment stays `waiting`.

**One admission.** Both kinds of device call `Evidence::verify`. An aggregate signature is held only together with the `open` of each signer, so that
it can be handed to a full node that has never heard of them. A differential fuzzer ran 300,000 cases, and caught each of four planted differences.

**Confirmations are not evidence.** A certified node's signed word passes or fails a check, and ends a duty. It never changes a verdict.
Where it differs from the wallet's own verdict, the wallet asks for the proof.

**Tracing before claiming.** The owner claims by herself only money that is clean and whose check has not failed. The rest stays unclaimed until it is
final, or until she claims it by hand, and does not count against her limit meanwhile.

## What it costs
- A proof of funds goes whole or not at all, under a cap of 128 KB. Where money moves fast, more payments are `waiting` than before, when proofs came in pages.
- A wallet with an empty disk needs a certified node. A new key must therefore be declared as new, which `kestrel keygen` does by a file beside the key.
- A wallet's work for one payment was 0.78, 0.69 and 0.72 ms with 100, 1,000 and 9,900 unsettled blocks when she pays from settled money. A stall that pays
  from provisional money took 3.0, 19.7 and 6.7 ms. Those are medians on a loaded machine (`device/tests/light/cost.rs`).

## Wrong guesses
- We expected the store to be the hard part. The third audit found nothing against the five invariants, and twelve attacks on queries and routes.
- We thought that a signed answer made a false route harmless. A liar who cannot forge an answer can still choose who gives it, and when.
- We thought it harmless to reject a receive that names another receive at once, since it can bring no money. But the rule has it wait for as long as the other does,
  so a light wallet called a later send `unfunded` where a full node said `waiting`. The leaves and the light judge now follow the rule. The tree first lists such a
  receive as waiting, and resolves it once every new block is listed. So none ever starts to wait again, and a cheat's chain of them costs linear work in all.
