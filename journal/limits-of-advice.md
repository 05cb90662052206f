# The limits of the advice, weighed again

A review disputed that these were impossible, and named a cure for each. Only the first was built. The others were weighed by reading and by earlier measurements, and each keeps its test.

| Limit | The cure that was named | Result |
|---|---|---|
| Two gateways each pass half of a double spend. | Accept only what is final while the ledger is in reach. | [Built](waiting-for-finality.md). It remains only if the ledger takes over 60 s. |
| B17: a stalled download | Wait for as long as the node is behind. | [Cured in another way](doubts-that-expired.md) for the payments that the wait reached, [across restarts too](durable-doubts.md). To hold up later ones would let one false offer stop a village for good. So would waiting on a later root alone, which any walker brings. |
| B17: honest money is `outdated` | Say Wait. | With no certified node that wait has no end, and the stall could not choose to sell. The sale is lost either way. Risky gives her the reason, which is a newer root that she holds. To accept would pass three tests' spent money. |
| B9: an old payment at an old disk | Put the request's name in the send. | Eight bytes on 3 million sends add 20 minutes to a merge, against the brief's "within minutes". The cheat would then sign a rival that names the new request, and get the same goods. The default guard already stops a wallet whose data folder alone went back. |
| Confirmed money whose source has lost | Accept only a whole proof or finality. | [Trade seized up](b29-trade-seizes-up.md) under that rule, since a proof takes in the whole village. It is a provisional flip within her limit, which the brief allows. |
| The day's clock | Stop offering the day. | That adds up to a third to a merge's bytes, to cure a Risky in which no money is lost. Trusting the guard in place of the run would cure it too, but would say "Hand it over" twice for one payment if both went back. |

A nap that ends under 4 s late still counts as listening. Beside the ledger that no longer decides anything, since the advice waits a minute. Beside a cut-off kiosk it can shorten a check.
