# B29: a light wallet that had been to town could not pay a cut-off full node

**How it showed.** A tester of the clients found it on real processes. A light wallet had one payment settled in town, walked back, and paid a cut-off stall that was a full node. The send was signed, and with a witness
in range the payer's page said "Paid". The stall did not hear of it until its road was back.

**Cause.** The wallet holds a leaf in place of its settled blocks. A lattice can do nothing with a leaf, and takes no block without those before it.

**Fix.** The invariant is that a payer in range of her payee signs only what that payee can judge.
- When a full node with no route to the ledger asks for her chain from below her leaf, she gives it the blocks from her wallet log (`device/src/settled_blocks.rs`). The stall then sees the payment, and judges it by the money that it knows of.
- Before she signs, she asks such a payee the question that she asks a light one about room (`device/src/room.rs`). It says no if it lacks the blocks that her proof starts from, or the settled sends that her chain claims. She then lets it fetch
  her chain, and asks again. If the answer stays no, the order is refused with 503 `payee-behind`.

No message is new. A node of an earlier build always says yes, and takes her blocks.

We did not start a stand-in for this. Any payer could then turn the stall into a light wallet until its road was back, and close its open requests. Her newer root would also make the rest of the village's proofs `outdated`.

**Tests.** `device/tests/light/cut_off_stall.rs`.

**Cost.** A light wallet's payment to a cut-off full node in its range takes one more round trip. The first after a journey takes two more, and about 2 s for each further 1,024 blocks,
for which the order is refused meanwhile. The wallet reads its whole wallet log for each such page: four times at once, and then at most once in 10 s.

## What was tried against the fix
A second tester found two things, on real processes.
- **A new bug.** She gave her settled blocks to any cut-off full neighbour. A certified kiosk then held her receives without their sources, called her next send `waiting`, and so failed a light stall's check of it.
  For a while she gave them only to a node whose owner she was paying (`a_kiosk_that_only_witnesses…`). That was [undone](#giving-them-only-to-a-payee-was-worse).
- The stall's yes was used again for a second payment of the same amount within 10 s. It is now dropped once she has paid (`the_stall_s_yes_is_not_used…`).

## A kiosk at which she has bought
The same tester found that such a kiosk still failed the checks of her payments to light stalls, since she had to give it her blocks. The stall could not tell that `waiting` from the one of a node whose backlog is arriving,
or of one that has yet to get a source which was spent twice. Neither of those may be accepted.

**Fix.** The invariant is that a node's `waiting` is no opinion only if the payment needs no provisional money that the node has not found clean.
- In the `head` of its standing, which was empty for a block that it holds, a cut-off node names the payer's last waiting receive (`light/src/server/subscription.rs`). It does not if it awaits a backlog, if the payer is a cheat or is capped,
  or if a later receive is not applied and clean. A waiting send moves nothing, so `is_risky` says none of that.
- The stall takes that as no opinion if settled money covers the payment, or if every receive up to the named one is settled (`light/src/wallet/view.rs`). The payment is then `unchecked`, as it is beside a kiosk that lacks her chain.
  Such an answer does not replace another cut-off node's.

**Tests.** `nor_does_one_at_which_she_has_bought` and the three after it. Four more hold the check to failing: `provisional_money_that_the_kiosk_has_not_judged…`, and three `so_does_money…`.

**Cost.** Such a standing has one more block id, and the node reads up to 1,024 blocks for it. The check takes its 5 s. No format has changed, and if either end is of an earlier build the check fails as before.

## Two ways round the question
Both were suspected from reading, and tests reproduced them. In each she signed money from town over to a stall that could not judge it.
- An order that was made as the link came up was not asked about, since the payee was not yet known to be a full node. A payee is now asked unless it is known to be light or to have a route (`an_order_that_is_made_as_the_link_comes_up…`).
- A no that took over 1.5 s counted as silence. She now waits for the answer while the link lasts, and asks on the newest link (`a_slow_no_is_not_taken_for_silence`, `a_silent_stall_holds_up_only…`).

**Cost.** An order on a new link takes one more round trip. If a full payee's phone has just died, orders to it get 503 `not-ready` until its link times out. A light payee's silence still ends after 1.5 s.

`a_link_that_comes_up_after_her_first_signature_costs_no_wait` paid the owner of the new, silent link, and so required the first of these bugs. A light wallet there now pays another neighbour, still with no wait.

## A payee behind a relay
A payment through a light relay was saved, and the stall saw it only when the two met, since she gave her settled blocks only on a link.

**Fix.** If a cut-off node answers her query, and its head of her chain is below her leaf, the next page from her wallet log goes with her next query (`device/src/settled_blocks.rs`).

**Tests.** `a_payment_through_a_light_relay_reaches_the_stall`, `so_it_does_within_seconds…` and `a_node_on_her_route_gets…`.

**Cost.** Each relay carries those pages, of up to 1,024 blocks. They share the budget for reading the wallet log, so a payee that keeps naming an old head gets at most one in 10 s, until the payment is settled.
No format has changed.

## Giving them only to a payee was worse
A third tester found four things on real processes, around a certified kiosk that was cut off. Each payer had been to town.
- A cheat paid two light stalls with the same money, and both were told to accept.
- A payment through the kiosk was never saved, and never arrived.
- Money that had passed through her was Risky at light stalls, and full ones refused it.
- An order that the kiosk had refused made her next payment Risky. The fix for [a kiosk at which she has bought](#a-kiosk-at-which-she-has-bought) had cured that already.

**Cause.** The kiosk was not her payee, so it did not get her settled blocks, and could take none of her later ones.

**Fix.** The restriction is deleted. Any cut-off full neighbour that asks gets them, and so does the cut-off node at the end of her route, once she has signed since her leaf. From there they spread as any blocks do,
which also brings her payment to a full payee at which her route does not end.

That alone made some honest payments Risky. A kiosk that holds a waiting receive of hers applies a later send that village money covers, but calls it risky, since it could be made to wait. It now reports such a send as it does
one that waits already, naming the receive, and the stall goes by the same rule (`light/src/server/subscription.rs`).

**Tests.** `a_cheat_who_has_been_to_town…`, `a_payment_through_the_kiosk…`, `money_from_a_traveller_is_not_risky…`, `an_order_that_the_kiosk_has_refused…`, `village_money_is_not_risky…` and `a_payment_reaches_a_stall_at_which_her_route…`.
`a_node_on_her_route_that_she_has_not_paid…` required the restriction, and is replaced. `provisional_money_that_the_kiosk_has_not_judged…` now uses money from town, since the kiosk can judge a traveller's other money.

**Cost.** More nodes get her pages, within the same budget, so a node that keeps asking can delay another's. No format has changed.

## A cheat who withholds his settled blocks
The first of those four still worked for a cheat who did not give his blocks, for which it is enough to restore his wallet in town. The kiosk had no opinion of either send, and forgot each at once. The tester suggested the fix.

**Fix.** A full node remembers the ids of the last 65,536 signed blocks that it could not take for want of a parent (`light/src/server/unrooted.rs`). If two have one account and sequence number, it calls that account's
provisional payments risky. Only the owner's signature can bring that about, so an honest payer who has lost her settled blocks still trades, `unchecked`.

**Tests.** `nor_can_one_who_keeps_his_settled_blocks…` and `an_honest_payer_who_has_lost…`.

**Cost.** Up to about 10 MB of memory, and an address for each such cheat. No format has changed.

## What remains
A cheat who withholds his blocks gets one sale for each leaf of his that he starts from, since those branches need have no sequence number in common (`a_cheat_who_withholds_his_blocks…`, expected to fail).
The kiosk cannot tell that from an honest payer who has lost her disk and has been to town between two purchases. He also gets another if the kiosk restarts or is shown 65,536 other such blocks, and the first stall has not
shown it his payment again, or if the stalls ask different cut-off nodes. The record proves nothing to others, so the kiosk warns only those who ask it.

The kiosk cannot judge a provisional payment that needs money which its payer has received in town, or whose payer has lost her settled blocks. If its payee needs that money for a payment of her own, the check fails
(`money_that_a_traveller_has_received_in_town…`, expected to fail). For a villager that was so before the first fix. For a payee who has herself been to town, it came with that fix: the kiosk used to lack her chain.
To excuse every `waiting` from a node that is behind the payer's leaf would cure her case. That was not built, since it would also excuse a source that was spent at the kiosk, and whose rival is slow to get there.

Money that she has *received* elsewhere since the stall was cut off cannot be spent there, since her wallet has no block of its payer's. In range she is refused before she signs. If she signs out of range, that payment
is `waiting` at the stall until it has caught up (`money_from_town_that_she_has_signed_away…`, expected to fail). A full node's stand-in asks the question too, but gives no settled blocks.

## A traveller's final money
A tester of the last fix found, on real processes, that it makes more honest payments Risky. A kiosk that has a traveller's settled blocks judges her send by its own old view, and a stall heeds any warning.
So her payment is Risky, though final money covers it, if she had that from another traveller who was paid in town, or from a cheat whom the kiosk knows. Before the fix the kiosk had no opinion, and the payment was accepted unchecked.

No money is lost. The fix stays, since without it a cheat who has been to town can spend the same money at every stall. No cure was tried. `a_traveller_s_final_money_is_not_risky…` has the first form, and is expected to fail.
