# Payment notes

**The problem.** A send named no request, so the till took the first new payment of the right amount, and used three comparisons of clocks to doubt it.
A walk through the pages at 4dd88e3a showed the cost. A reload after 20 minutes turned a final sale Risky, and so did a payer's wrong clock. A price paid in two parts
was "Not paid yet". A second customer's payment of the same code was never shown. All of these rules were in JavaScript, so an app would have had to write them again.

**The decision.** The code names its request, and the payer signs a note that binds the send to that name. The till is in `phone/src/calls/till.rs`, and reads no clock.

## How a note travels
Sizes are worked out from the format: a note is about 310 bytes and its words, and a receipt about 260. Each has its signer's 128-byte key, so that a relay which knows neither party can check it.
Only the last two options were built.

| Option | Outcome |
|---|---|
| The name inside the send | Eight bytes that cannot be compressed, in every bundle and archive for good. That would about double a payment's share of a road. |
| Inside `Keep` | It reaches only a payee that is the payer's witness. A phone dials three neighbours, so two that stand side by side often have no link. |
| Beside the payment's evidence | It needs storage on every full node, and a change to gossip, queries, reports and offers. |
| A message of its own, flooded only if the payee is no neighbour | Chosen at first. In range it costs 2 messages. It crosses 8 relays within 4 s of virtual time. For an absent payee it is flooded 12 times, and never again. |
| A flooded search of 46 bytes, and then the note along one path, sealed with HPKE | Chosen now. The answer to the search brings the key to seal it for. In the village below it costs 125 messages and 10 KB, and sending it down every path from the first try cost 17 KB. |

With the flood, in a village of 24 wallets and 50 links, all sent a note at once to a payee four relays away. Every note arrived within 2 s of virtual time, and cost 115 messages and 34 KB, which is 680 bytes a link.
We had guessed at most 100 messages, forgetting that the first flood stops after three relays, so that such a payee takes two. A larger village has not been measured.

Sending the note with the payer's query was weighed again, and not built. Payer and payee may be served by different full nodes, or by none, so gossip and offers would have to carry it too.
A flood got past any relay that dropped it, and a few paths may not. From the third try on the note goes down each that is found, and from the fifth try on, every other search avoids a random third of all relays. A relay that drops notes can therefore delay one by minutes, or until the two phones link.

## What a note does not prove
A cheat can sign a new note for an old send. So the device's test of newness stays (`device/src/requests.rs`), and so does `maybe-claimed`. The first note for a send stands, and the request that a
payment has answered is on disk. An honest payment that comes while the stall restarts still cannot be told from a replay, and is only pointed out.

Deleting the clocks has one cost. On an old disk, with the browser's storage lost too and nobody in reach who has the receive, a cheat's replay used to need a date that fitted. It now needs a new note instead.
An honest old payment that comes back no longer answers anything, which was the expected failure in `lost-records.test.js`.

## Payments with no note
A customer may pay from her list of past payees. Counting such a payment by itself, if it is new and the amount fits, would save the stall two taps. But with no clock, somebody else's payment from yesterday
that has only now arrived would get "Hand it over". So it is pointed out, and the stall counts it once she has seen its mark on the customer's phone.
The browser tests that expected a green answer for a payment to a bare address now pay the code. Their assertions are unchanged.

## Smaller choices
- The browser still remembers what it has shown. That decides only which pointers are hidden, and when a sale is labelled as an earlier one.
- A final payment that is `maybe-claimed` and already in the balance is shown as "Received earlier", with no advice. The API's advice stays `risky`, since a program may use it to hand over goods.
- The page now refuses an order above the balance before Pay. One test used such an order to get a refusal from the node, and now raises the amount on its way there.
- The story has a second cheat, who stays honest until a visitor stages a double spend. The first is known by then, and fooled nobody.
