# The limits of the advice, weighed again

A review disputed that these were impossible, and named a cure for each. Only the first was built. The others were weighed by reading and by earlier measurements, and each keeps its test.

| Limit | The cure that was named | Result |
|---|---|---|
| Two gateways each pass half of a double spend. | Accept only what is final while the ledger is in reach. | [Built](waiting-for-finality.md). It remains only if the ledger takes over 60 s. |
| B17: a stalled download | Wait for as long as the node is behind. | [Cured in another way](doubts-that-expired.md) for the payments that the wait reached, [across restarts too](durable-doubts.md). Later ones are [Risky while the backlog is on offer](stalled-download.md). To go on after that would let one false offer stop a village for good. So would waiting on a later root alone, which any walker brings. |
| B17: honest money is `outdated` | Say Wait. | With no certified node that wait has no end, and the stall could not choose to sell. The sale is lost either way. Risky gives her the reason, which is a newer root that she holds. To accept would pass three tests' spent money. |
| B9: an old payment at an old disk | Put the request's name in the send. | Eight bytes on 3 million sends add 20 minutes to a merge, against the brief's "within minutes". The cheat would then sign a rival that names the new request, and get the same goods. The default guard already stops a wallet whose data folder alone went back. |
| Confirmed money whose source has lost | Accept only a whole proof or finality. | [Trade seized up](b29-trade-seizes-up.md) under that rule, since a proof takes in the whole village. It is a provisional flip within her limit, which the brief allows. |
| The day's clock | Stop offering the day. | That adds up to a third to a merge's bytes, to cure a Risky in which no money is lost. Trusting the guard in place of the run would cure it too, but would say "Hand it over" twice for one payment if both went back. |
| B15: final becomes provisional | After any start, withhold earlier payments until the ledger answers. | The guard cures it unless that goes back too. For the rest [a weaker form was built](wrong-answers-accounted-for.md#two-runs-with-the-same-bytes), and a cut-off village showed nothing after a restart. The brief promises each payment's status while settlement waits. |
| B2, B3: a fork after disk and guard are lost, or on a slow road | Hear named witnesses after every start, or say "saved" only once the ledger has the block. | By the first, a traveller whose battery has run out cannot pay until she is home. The second is not the brief's "saved". |
| B23: another program has the port | Let no secret outlive a start. | [Built](b23-page-secrets.md), and a service worker defeats it. A new host name for each start would not be defeated, but would lose unanswered orders, and was not tried. |

So only the rows of B2, B3 and B15, and what is left of the stalled download, have no cure within the brief. **The others are choices, and not impossible.** B9's cure would turn the theft into a debt, and breaks the brief only by its bytes.
The review's cures for B5, B6, N9 and the unenrolled payee have entries of their own.

A nap that ends under 4 s late still counts as listening. Beside the ledger that no longer decides anything, since the advice waits a minute. Beside a cut-off kiosk it can shorten a check.
