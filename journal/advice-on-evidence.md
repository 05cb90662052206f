# Advice rests on evidence

**The problem.** A review played five days of honest trade among a town, a cut-off village with a kiosk, and a hamlet (`bench/travel.py`). With travellers and no fault,
33 of 448 cut-off sales were not accepted. With restores it was 141 of 380. The same review found a stall that accepted a rival of a payment which it listed as final.
So the advice was wary where it knew nothing, and trusting where it knew better.

**The decision.** Risky needs a reason that the wallet holds. What a node can still get is waited for. What it cannot get is unchecked, within the owner's limit.

## A rival of a final payment
A stall learns that a payment is final from its own leaf, and never fetches the payer's. Compaction then dropped the send, which was the only thing that could show a rival.

| Option | Result |
|---|---|
| Fetch each payer's leaf | A kilobyte more on the road for each sale, and the leaf is dropped too once the room is full. Not built. |
| Let the history speak against the rival | The stall is told Risky, at no cost in radio. But an honest payer on an old disk has forked by then. |
| Keep each customer's last payment while there is room | She gets it back when she links, and does not fork. It fails once the megabyte is full. |

The last two are both in. The history gives `outdated` and not `lost`, since a verdict must be provable to others. It outweighs a kiosk's pass, since a cut-off kiosk lacks the final payment.
It applies to sources too. A newer leaf alone does not count against a source: every traveller's earlier payments are behind her newest leaf.

## A restored stall
It doubted any send whose payer's leaf was older than the restore, though it had read every receive in its chain. Resetting that date once the chain is read would have cured
a stall with under 7,168 sales, and no busier one. So it keeps, for each payer, the highest claimed sequence number that its history may lack: 36 bytes a payer.
A log that an earlier build restored has no such record, and goes by the date as before.

## Old proofs
| Option | Why not |
|---|---|
| Drop the rule of age | Three tests of spent money would be accepted. |
| Measure against the stall's own leaf | A traveller who has been to town calls the whole hamlet outdated. And a lone stall with a newer root would accept a stranger's spent money, which a test refuses. |
| The median of the neighbours' leaves | Three travellers outvote a hamlet of three. |

These were weighed by reading, and not built. The rule now is that the newest root counts, unless somebody other than the payer explains the age, or the payer was known here before that root.
The neighbours' dates were already in their lists of errands, so no message is new. The price: a cheat with a second enrolled key in range, or one who lived here before the root came,
is accepted unchecked within the limit. He always was at a stall that had seen no newer root.

A test of this showed that a wallet which met a gateway for under two minutes left with its old leaf. It asked for a new one only in its next idle query. It now asks at once.

## A kiosk that lacks blocks
A cut-off kiosk's `waiting` failed the check, with exceptions for settled money that had grown case by case ([B29](b29-cut-off-full-stall.md)). To excuse every `waiting` would accept a source
that was spent at the kiosk, and whose rival had not got there. Sending the kiosk the whole proof would settle that, at up to 128 KB a check.
The stall knows which provisional sends the payment needs, and the kiosk knows what it holds against each. So the stall names those, in one more round trip within the 5 s that such a check took already.

That deleted the search for the last waiting receive, the test for settled money, and two waits that existed only to keep Risky off the screen for a while. A node that lacks
what it could take now gives `delayed`, which is never accepted. `pending` could not serve for that, since it promises an end within 60 s.

## A long download
A full node stopped waiting for a backlog after half an hour, though a month's takes eight. Its test sent no piece at all, and differed from the test of a liar only in blocks that the node never sees,
so no rule passes both. What can be told apart is progress. Each 2 KB that arrives now gives a second back, up to 12 hours. A liar with a newer root must send 86 MB to hold a stall up for that long.
The stalled download stays an expected failure.

## The limit after a wipe
| Option | Result |
|---|---|
| Zero after every empty disk | Safe, but a wiped stall that never set a limit then calls every sale Risky. |
| A lower default after a wipe | It still raises any limit that was below it. |
| The limit in the owner's chain | It would outlast a drowned phone, and tell every cheat how much to take. It needs a new kind of block. |
| A copy beside the key, and zero where there can be none | Chosen. A key file that is copied without `KEY.limit` still starts at 100.00. |

## What it gained
These are the honest sales in the two cut-off places that were not accepted, in `bench/travel.py`. Each seed was run once for each build.

| Seeds | At 4dd88e3a | With the changes to light wallets | With the next change too |
|---|---|---|---|
| 1, 3 and 9, no fault | 24 of 263, all `outdated` | 0 of 263 | |
| 7101 to 7105, fresh | | 12 of 489 | |
| 8201 to 8205, fresh | | | 0 of 494 |
| 2 and 6, with restores | 54 of 187, by the review | 41 of 187 | |
| 4 and 10, with wipes | 87 of 193, by the review | 43 of 193 | |

The first row suggested, wrongly, that the work was done. Seven of the next row's 12 were the kiosk's own advice: a traveller's receive from town waited in its lattice, which made her village money untraced.
A full node that knows it is behind now ignores such a receive, as a light wallet does, and calls the payment unchecked.

The other five were `outdated` in the hamlet, and are not cured. In four the payer had lately come from the village, so her money probably rested on leaves older than any there, but that was not traced.
Over both sets of fresh seeds, they come to one sale in 200.

With restores, 34 of the 41 were payers whose old disk withheld their balance until a newer leaf came. With wipes, 37 of the 43 were a wiped payer or payee who was waiting for the ledger. Neither is advice.
Four were `outdated`, and the other nine were money from an account that had really forked. Those runs came before wallets repaid their lost sends.

## Tests that were replaced
| Test | Was | Is | As strict, because |
|---|---|---|---|
| `provisional_money_that_the_kiosk_has_not_judged…` | Honest money must fail. | It is unchecked. | `provisional_money_that_was_spent_at_the_kiosk…` really spends the source, holds its rival back, and is never accepted. |
| `a_walker_who_has_brought_a_bare_root…` | Honest money must be outdated, and later claimed. | It is unchecked, and the next trip renews its proof. | Two tests in `proof_age.rs` refuse old proofs of money that is really spent. |
| Nine tests of a node that lacks the payment or awaits a backlog, in `advice.rs` and `cut_off_stall.rs` | `failed`, or `pending` before that | `delayed`, at the same times | Neither is ever accepted or claimed. |
| `a_doubtful_payment_ends_as_lost…`, `a_payment_that_may_have_been_claimed_before…until_her_leaf_lists_it` | Any restored wallet doubted a new payment. | The log is made to look like an earlier build's. | Their assertions are the same. `restored_stall.rs` shows a stall a payment that it really has claimed. |

## Two seeds of the simulation
Seeds 1593345570187 and 1568331010981 failed at 4dd88e3a. Both were the checker's mistakes, with one cause: it first looked at a stand-in when that began to serve.
In the first, the owner had claimed the payment once, eleven seconds after the stand-in heard of it, and compaction had dropped her receive. In the second, the stand-in had proved the payment
lost for good and then forgotten it, so a client got 503 and not `waiting`. With the checker watching from the stand-in's start and its criteria unchanged, both pass on the code of 4dd88e3a.
