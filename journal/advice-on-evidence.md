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

## Measured again
Serving a kiosk's owner from leaves was [reverted](one-wallet.md#why-step-1-was-reverted), so the last column above no longer describes the product. These seeds were all fresh, and each was run once.

| Build | Seeds | Fault | Cut-off sales that were not accepted |
|---|---|---|---|
| bf87313d | 31001 to 31005 | none | 3 of 468: two payers refused by the kiosk (`payee-behind`), and one `outdated` |
| 3b6c64b8 | 31021 to 31025 | none | 0 of 498 |
| 3b6c64b8 | 31031 to 31035 | none | 1 of 463, `payee-behind` |
| just after 916983ac | 31041 to 31045 | none | 2 of 480, both `payee-behind` |
| just before 3b6c64b8 | 31011, 31012 | 24 old disks | 2 of 184: a payee who saw nothing, and a payer who waited for her own blocks |
| just before 3b6c64b8 | 31013 | 12 wipes | 20 of 93: 12 payers who waited for the ledger, and 8 payees who saw nothing |

No change between the builds was aimed at these sales, so take the rate as 6 in 1,909. The old disks lost three sends, and each was repaid once.

**"Payer has no balance" was the script's mistake.** On the same two seeds it had counted 41 of 184. In 39 the disk had been proved old, so the wallet rightly withheld a balance that might be stale.
But it could sign, and its page showed the last known balance beside Pay. The script now pays from that, and counts those sales apart. All 39 were accepted.

## A repayment that looked like a sale
A leaf listed an unclaimed send with its amount and not its purpose. A node's statement named 32 repayments, but walkers and neighbours bring leaves with no statement.

| Option | Result |
|---|---|
| "Wait" until the block has come | Every sale that a walker's leaf brings would wait for a road. Not built. |
| The purpose in the leaf's item | Chosen. The top bit of `moved` announces it, so other items keep their bytes and stored roots stay valid. The statement's list is deleted. |

The simulation now compares every entry's purpose with its block. Look-ups and dead branches had dropped the purpose too.

## How long a check is delayed
A stall could be told to wait for ever for a node that never got the payment. After 60 s such a check is now `unanswered`, which is never accepted either.
The first version ended every delay so, and failed `money_from_town_waits_while_the_kiosk_awaits_a_backlog`. That test is right: the kiosk bounds that wait itself. So it lasts while the kiosk is in reach.

## The judge's mistakes
| Promise | It said | It now requires |
|---|---|---|
| P45 | A payer with no fork is never flagged. But an entry shows her standing now, and she may be in arrears for a later send. | Arrears need a send of hers that ends short and was ordered by then. Any other flag needs a fork or a closing. That now holds for tainted payments too, which were not judged. |
| P111 | A closed phone's last standings are true, though nobody talks to it. | Its word on others is excused, unless it calls an honest owner a cheat. Everybody must call a closed account closed, and no other. The stock driver closes nobody, so only planted lies reach this. |
| P53 | A full node that says `unchecked` has a certified node in reach, which could be itself. | A full node is excused if the ledger was out of reach, or it had accepted the payment before it fell behind. Light wallets are judged as before. |

The 23 reports of P53 in one run of bf87313d were all of those two kinds. So [the eighth check](promise-check-8.md) was wrong to blame them all on the reverted step, though its `maybe-claimed` sales were real.
`history.py doctor` caught all 85 lies on that record. Clients gave up on a 503 for 11.9% of its orders, and for 6.2% in a default run just after 916983ac, which had no violation.

## Tests that were replaced
| Test | Was | Is | As strict, because |
|---|---|---|---|
| `provisional_money_that_the_kiosk_has_not_judged…` | Honest money must fail. | It is unchecked. | `provisional_money_that_was_spent_at_the_kiosk…` really spends the source, holds its rival back, and is never accepted. |
| `a_walker_who_has_brought_a_bare_root…` | Honest money must be outdated, and later claimed. | It is unchecked, and the next trip renews its proof. | Two tests in `proof_age.rs` refuse old proofs of money that is really spent. |
| Nine tests of a node that lacks the payment or awaits a backlog, in `advice.rs` and `cut_off_stall.rs` | `failed`, or `pending` before that | `delayed`, at the same times | Neither is ever accepted or claimed. |
| Three of those, on a run that never reaches the gateway | `delayed` | `unanswered` and Risky, at the same times | It is never accepted, and they now also require that it is not claimed. |
| `a_doubtful_payment_ends_as_lost…`, `a_payment_that_may_have_been_claimed_before…until_her_leaf_lists_it` | Any restored wallet doubted a new payment. | The log is made to look like an earlier build's. | Their assertions are the same. `restored_stall.rs` shows a stall a payment that it really has claimed. |

## Two seeds of the simulation
Seeds 1593345570187 and 1568331010981 failed at 4dd88e3a. Both were the checker's mistakes, with one cause: it first looked at a stand-in when that began to serve.
In the first, the owner had claimed the payment once, eleven seconds after the stand-in heard of it, and compaction had dropped her receive. In the second, the stand-in had proved the payment
lost for good and then forgotten it, so a client got 503 and not `waiting`. With the checker watching from the stand-in's start and its criteria unchanged, both pass on the code of 4dd88e3a.

## A claimed send on a void leaf
One of 7,500 fresh seeds failed, 43201464. A light payee had claimed a send, and every other copy went with the gateways' disks. A new ledger key then voided the leaf that its chain rested on.
The wallet set aside only the chains that it had witnessed, so it dropped the last copy, and her receive waited for ever. It now becomes the witness of such a send. In that seed the payment then ends final.

## Other seeds
The first three failed just after 916983ac, the second and third among 4,800 fresh seeds.

| Seed | Cause | Now |
|---|---|---|
| 445 | The rig's old phone showed its branch to a standby ledger, and named no checkpoint as a real node does. That ledger was still [checking its tip](b05-old-folder.md), so it kept the message unread until the link ended. | The old phone says that it has none. The seed passes on that code, and no check changed. |
| 44700257 | A stand-in with room for four payments forgot a final one. After a power cut `Device::payment` gave the lattice's provisional verdict, since the lattice counted as level. The first guess, that the check took "forgotten" for "taken back", was wrong. | It gives no verdict from a lattice that is behind such a stand-in. The check now allows no verdict where a full history may forget, and still fails the old code. |
| 44800456 | After a flipped bit, a stand-in held its owner's block under an aggregate without the other signer's enrolment. Signing such a block of the wallet log again did not help, so it comes by another path. | [Traced and fixed later](five-seeds.md). |
| 10627 | [A delayed check was called failed](closing.md#a-delayed-check-that-was-called-failed). | That fix has a test. |
| 10543 | No record says at which commit it failed. | It passes, and was not traced. |

## A leaf that passes a payment just after a pause
A stall that wakes may get a payer's newer leaf, in the proof of another payment, before the proof that settles an earlier one. The earlier one was then `outdated` for a second.
The ledger has decided such a send, so its check now begins again if a certified node may be in reach, and the advice is "Wait". With none in reach, or no answer, it is `outdated` as before.
`a_payment_that_a_leaf_has_passed_is_not_outdated…` fails without this. The 20 random stories of `a_stall_that_wakes_in_reach_of_a_gateway…` pass either way.

## A kiosk whose gateway restarts
Seed 106235206 of `bench/history.py` broke P53 once: a kiosk that was behind accepted an honest payment unchecked, 0.2 s after its gateway was killed. Its wait lasted only while a route was claimed.
A directed test then had it accept spent money after 30 ms. It now waits while a withdrawn route may be replaced, as a light wallet does, within the same 120 s. The record does not prove that this was that run's path.
