# A wallet denies a payment only on evidence

**The problem.** A review at 4dd88e3a found three wrong 404s on real processes, with nobody cheating.

| How it showed | Cause |
|---|---|
| N6: back after three days with 300 payments, a payee got 404 for one or two final ones in ten. | A look-up became "absent" after one second. The wallet also took its history to be whole, though its own leaf showed only some of her payments. |
| N5: a restored phone got 404 for its owner's rejected payments. | An id of the owner's account was denied without asking anybody. Reading her chain finds only the winners. |
| B16: a payment that was rejected while she was away was not listed. | No leaf lists a send that has moved nothing. |

## The decision
- The one-second timer is deleted. While a route to a certified node is claimed, or has only just gone, only that node's answer denies a payment. That includes the owner's own sends.
- With no route, the wallet answers 503 if it has any sign of the payment: a node has named it, her leaf hides some payments, or a losing branch is unread.
- A denial is remembered for two minutes, as before. A new statement ends that, and so does a new leaf that hides payments.
- The statement names her latest 32 rejected payments. Each costs its payer 16 KB of his daily budget for wasted proofs, since he can sign them for free.

| Option (reasoned, and not built) | Why not |
|---|---|
| A longer timer | Some road is always slower. |
| 503 for every unknown id while cut off | A hamlet is cut off for weeks, and a client there could never tell "not arrived" from "ask again". A full node that is cut off answers 404 too. |
| Naming rejected payments in each report's `incoming` | About 70 bytes for each, in every answer, for ever. A statement has a digest, and is sent only when it differs. |
| A fourth list in the leaf | It changes the state tree, and nothing would ever take an item off the list. |

**Tests.** `device/tests/light/denials.rs`, and both cases of `regressions/denied.py`. The losing branches of [debts](debts.md) put N5's payments back in the history, and this change covers the time until then. The two were not measured apart.

Two tests in `history.rs` changed. `a_whole_history_holds_up_the_denial…` demanded a 404 after one second of silence, which is N6 itself. Its other half stays, and `silence_on_the_route_is_no_denial` replaces that one.
`a_forgotten_payment_that_had_lost…` had never listed its payment at all. The wallet now does, so the test pays her 20 more times until it is forgotten.
`liar_no_forged_or_circular_proof_is_believed` asks beside a silent false route, so it now also takes `looking-up`, which only a payment that is not listed gets.

**Cost.** Beside a neighbour who claims a route and answers nothing, an unknown id gets 503 after 2 s, where it got 404 after 1 s. A full node indexes the rejected sends that nobody has claimed.

## An old disk and a new ledger key
**How it showed.** In seed 880206 of `bench/history.py`, two applied payments were `waiting` again (P24). That record was not kept. One more run of the seed with the old binary replaced no key and showed nothing, since a seed does not fix the timing.

**The search.** Of 320 random stories on virtual time, with old disks, a walker and a key that voids no checkpoint, one failed.
24 directed cases that stayed in the village all passed, which was a wrong guess: there the wait for first verdicts hides the payment. Taking the phone to a gateway afterwards ends that wait, and failed in four cases of four.
This is the same symptom after the same faults. Nothing proves that it is the same path.

**Cause.** A wallet keeps the replaced key's leaves that it holds, and takes no more of them. So a proof that an old disk has lost cannot come back. The payment was listed afresh, as an ordinary `waiting` one.

**Fix.** Once the key has been replaced, a payment that is first listed as `waiting` counts as one whose proof is void if the owner's send or claim of it has come back, its payer has no leaf of the new key, or it came with leaves of the old one.
Those were already withheld until they are decided. A first version looked at the owner's leaf in place of the first two conditions, and failed when she met a gateway before going home.
The cost is that a truly new payment which waits in those circumstances gets 503 too, and is named under `undecided`. The tests are in `old_disk_new_key.rs`.

## A history that has overflowed
It forgets rejected payments first, so it listed none that it might have listed before. But it already kept, for each payer, the highest sequence number of a forgotten claim.
The first fix counted forgotten rejections there too, so that any later send was known to be new. It left out a rejected payment that came before a forgotten one of the same payer's.
So the wallet now remembers the last 256 rejections that it has forgotten, and lists any other. A statement names only 32.

## 410 from a wiped phone
A restored wallet gets her receives back first, and then asks once for each send. If that node was behind, the payment stayed unlisted until the next start. A later look-up found it, and "found but not listed" was taken to mean "left the history".
A look-up now lists the send that it fetches, and only a history that has overflowed answers 410. The directed test shows the symptom of [the ninth check](promise-check-9.md)'s finding 4, whose record was not kept.

## What remains
- With no new key, a returned send whose source no node in reach holds may still be shown as `waiting`. The random stories did not show that, and no directed case was tried.
