# B6: a full node did not take a new ledger key from a light wallet

**How it showed.** [The fifth check of the promises](promise-check-5.md) found it on real processes (finding 2, walker seed 523456478). After a new ledger key, a full node that only a walker reached
still had its payments as provisional after seven trips. Its light neighbours had them as final after three.

**Cause.** The node never learnt of the key. Every link begins with the handover, but that goes in the bulk lane, and a light wallet's hello overtakes it. The node ignored all gossip from a neighbour
that had said that it was light. So it checked each carried bundle's checkpoints against the old key, and dropped the bundle as forged. A report brings the handover too, but only along a route to the ledger.
The device tests deliver a link's messages in order, so there the handover always came before the hello.

**Fix.** A full node follows an authentic handover from any neighbour (`dispatch` in `device/src/full/mod.rs`). The agency signs it, so it does not matter who brings it.

**Tests.** `a_walker_brings_a_full_node_the_new_key_and_finality` in `device/tests/light/ledger_key.rs` lets the hello overtake. It has a certified node and another, a checkpoint that is void or none,
and a walker who meets the node or only its neighbour. The test after it sends a handover that the agency has not signed.

**Cost.** A forged handover from a light neighbour costs the check of a signature, as one from a full neighbour always has. No format has changed.
If the new key voids a checkpoint that the node has counted, it now [switches](../docs/ledger.md#after-an-equivocation) as soon as a walker comes, and stays so until a carried bundle has brought the repeats. Its payments are risky meanwhile.

## The fix stopped a village's trade
**How it showed.** A tester of the fix found it on real processes. After one visit by a walker, no light wallet in the village saw a payment to it until her third.

**Cause.** The full node took the new key and passed it on. Its light neighbours then believed no leaf under the old key, and it had no checkpoint from which to prove one under the new.

**Fix.** A handover from a light neighbour is followed only once a bundle is on its way. The test is `a_village_trades_on_when_a_walker_has_shown_its_full_node_a_new_key`.

**Cost.** Until then the node believes the old key, as it did before the first fix.

## What remains
If the walker meets a light wallet of the village, that takes the new key at once, and passes it on. Payments whose proofs rest on a leaf under the old key are then signed, but their light payees do not see them until a walker has brought newer leaves or checkpoints.
No money is lost. This is older than both fixes. `so_does_it_when_she_has_shown_it_to_a_light_wallet` is expected to fail.
Going on with the old leaves would let [a thief of the old key](b01-replaced-ledger-key.md) invent money, which is what a new key is for. Refusing such an order before it is signed would spare the payer, and was not tried.

A second tester found that any large bundle makes the full node follow the key, even one from another cut-off valley that has no checkpoint. The village is then in the same state. Waiting for a bundle with checkpoints was not tried, and no test has that trigger.
