# B19: a light wallet paid an address that nobody had enrolled

**How it showed.** Two links from a gateway, the order got 201 and became final, and nobody could claim the money.

**Cause.** The wallet asked about a payee only next to a full node. Once it asked along any route, it took a time-out for an answer.

**What failed.** A fixed wait of 1.5 s took a slow road for a silent one. So did a wait of three measured round trips, on a road that had not yet brought two answers
and whenever a route changed. Both were chosen so that a liar could not hold up payments. [The second check](promise-check-2.md) still found 25 such orders in 16 runs.

Two of those (seed 9202) seemed to have a path of 6 or 7 links that had stood for 30 s. In neither was that path the wallet's route:
- The first wallet's last known route had 5 links, and its first link had been cut one way 2.9 s before. A silent link stays up for 10 s, and the query is hedged only after 2 s and 0.7 s a link.
- The second had a route of 12 links to the ledger, though the ledger was paused and every uplink had been cut 7 s earlier or more. A route to the ledger outranks the nearer certified node.

**Fix.** *While anybody can be asked, a payment to an unknown payee waits for proof or for a certified node's word* (`light/src/wallet/payees.rs`). The estimate of the round trip is gone.
- Anybody can be asked while a route to a certified node is claimed, for at least 5 s after one was, for 3 s after a new link and for 6 s after a start.
- After 1.5 s, and whenever the wait has doubled, the wallet also asks through every neighbour, and the first certified node answers. A denial from a node that is cut off, while a route to the ledger is claimed, counts only if no better word comes.
- It then also asks each neighbour for the payee's leaf or `open`. That, or a link to the payee, ends the wait. A payee further away cannot send her own proof, since no message carries it, so she gets a certified node's answer or the time-out.
- The wait ends after 60 s, not counting time in which nobody could be asked. After one such silence it is 5 s, until a certified node answers anything.
- The word of a node that is not certified no longer ends the wait. A denial is remembered for five minutes, and not 10 s, if there is no newer answer.
- The order gets 503 with the code `checking-payee`. The page says what it waits for and disables Pay, and `kestrel pay` waits to the end.

The ledger's key links without being enrolled, so a link to it proves nothing (`advice::a_link_to_the_ledger_...`).

**Tests.** Those from `a_payee_is_checked_along_any_route_...` on in `advice`, in the device's `light` suite; the two `light_wallet_pays_nobody` in `promises.py`; two in `last-inch.test.js`; and one in `kestrel/src/client/api.rs`.
Three tests asserted the short time-out, and so the bug. `a_late_word_...` now requires that the wallet never agrees to pay, and one test of the new bounds replaces the two `a_relay_that_drops_the_look_up_...`.

**The history check.** Seed 9202 now signed no order to the unenrolled address: ten were refused or not ready, and five got 503 and were not repeated. So a second run (seed 9216, four villages, with partitions) made every bad order one to that address,
and repeated it while the wallet was asking. It refused 21 and signed 16. None of those 16 had a path to a certified node at that moment. The judge was the same. In the first run 37 of 976 orders of all kinds met this 503.

**Cost.** Measured on virtual time, from the order to the signature, with links of 10 ms. No format changed.

| The payee | Wait |
|---|---|
| is in range or known, or the village has been cut off for 10 s and no link is new | none |
| is a stranger, and the ledger is 3, 11 or 41 links away | 0.05, 0.21 or 0.81 s: one round trip |
| is a stranger, and the route has just gone, or a link is new | until the answer, or up to 7 s or 3 s; longer if a long route was withdrawn |
| is a stranger, and a liar claims a route and stays silent | 60 s once, and then 5 s each. The payee is unchecked |

A liar who lets one certified answer through, or a restart, brings the 60 s back. A slow look-up costs each neighbour up to six small queries and requests, and tells them whom the owner is about to pay.

**What remains.** A wallet that can ask nobody, or has asked in vain for a minute, still signs, and says that the payee is unchecked. That has [no cure offline](no-cure-offline.md).

**With false distances.** In 60 random runs, a key announced and withdrew distances beside a payer who ordered payments to nobody. With a certified node in reach none was signed.
The longest wait was 1 s with the ledger in reach, 96 s with only a certified node, and 60 s with nobody.

## A retry lost the warning
A tester lost the first answer to an order for an address that nobody had. The retry had no `payee_unchecked`, which is how a checked payee looks, and nor had `orders/find`.
The flag was left out on purpose, since a restart forgets whom the wallet has asked about. Now an `UncheckedPayee` entry goes before the payment's in the wallet log, and every answer about the order reads that.
The tests are `a_retry_is_told_that_the_payee_was_unchecked_...` and `retry_hides_that_the_payee_is_unchecked` in `promises.py`. The cost is a new kind of entry in format 7, and no more syncs. A payment of an earlier format has no such entry.

## A denial ran out behind the confirm screen
**How it showed.** A tester noticed it in the code, and a run in a browser reproduced it. A node denied the payee, and went out of reach. After 315 s on the confirm screen she tapped Pay, and paid an address that nobody has, with no warning.

**Cause.** The screen has no warning for a denied payee, since the order would be refused. A denial is forgotten after five minutes, and no event tells the page of that.

**Fix.** If the payee was denied when the screen was drawn, a tap asks again first. A denial that stands is shown, and no order is sent. If the payee is now unchecked, the screen shows that warning and needs another tap.

**Test.** "a denial of the payee that is forgotten behind the confirm screen…" in `last-inch.test.js`. It supplies the denial itself, so as not to wait five minutes.

**Cost.** One more call for such a tap.
