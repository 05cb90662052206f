# The fixes congested the road

**How it showed.** A benchmark of [what the fixes cost](cost-of-the-fixes.md) found it. `kestrel sim road --seed 12788` no longer settled, and 8% of its orders were not saved.
With 200 phones, the p99 to saved went from 0.5 s to 6 s.

**How the causes were found.** A build with counters and switches logged every query. With no floods the road failed just as before. With no floods, look-ups, errands or paging, nearly all orders
were saved and it still did not settle. So the floor was not the cause, and its policy is unchanged.

## Causes and fixes
The tests are in `crates/device/tests/light/congestion.rs`.

| Cause | Fix | Test |
|---|---|---|
| The look-up of a payee ([B19](b19-unchecked-payees.md)) waited for the wallet's last query, and then behind everybody's on the links to the gateway. A round trip there takes 5 s with 200 phones, and up to 50 s on the road. | It is a *payee query* of its own, which the first certified node answers. Relays send a few a second in the urgent lane. | `a_payee_is_looked_up_at_once…`, `a_flood_of_payee_queries…` |
| Since [B12](b12-walkers.md#accounts-that-have-paid-each-other), a wallet sent the whole chain of each source that it had not asked about. The aid officer's payees each sent up to 40 KB of hers, again and again. | A source goes unasked only if a send needs its money. | `a_payee_does_not_send_her_payer_s_chain…` |
| The officer delivered 64 blocks a round trip, each with its own signature, since each send was due by itself. | Her tip stands for the sends before it, and brings a page of 1,024. | `a_busy_payer_delivers_a_page…` |
| Every wallet that held a long run of hers delivered it when a gateway lacked it, and a check brought the run up to its next signature. | A run of over 32 blocks does not go with a check unasked. A wallet that has not moved leaves it to its owner for 45 s, or 90 s while she makes progress. | `a_village_that_carries…`, `a_long_run_whose_owner_has_gone…`, `a_check_does_not_bring…` |
| A stall learnt of 32 final payments from each leaf, and of the next only when those claims were anchored. Once the officer's pages were anchored whole, that took minutes. | A leaf shows up to 256, within the budget for large proofs. | `a_stall_claims_a_heap…` |
| Lists of errands ([B29](b29-first-grant-by-walker.md)) changed with every hop, and each link carried 16 of them: 390 KB for each wallet. | A link waits 2 s more for each eight entries. It is now 73 KB. | `the_lists_of_errands…` |

A wallet also took any node's word for how much of her chain the node on her route had, and could deliver it all again (`another_node_s_answer…`). That was found by reading.

The urgent lane was once rejected, since anybody could fill it. Each relay therefore has a budget for it, and whoever uses that up makes a look-up only as slow as it was.
The answer to a payee query counts for no check and for no route, or a relay could pass only those.

## Cost
- No format changes. A query's label now says whether it is urgent, by its top bit.
- Anybody can put under 5 KB/s in the urgent lane of each link on a route.
- Where the first certified node is cut off and denies a payee, the refusal takes a second round trip.
- A long run whose owner has gone reaches the ledger up to 90 s later, unless its carrier has a new link. Its payees [wait for less](#an-honest-payment-is-risky-while-its-run-is-held-back).
- In a large cut-off village, an errand takes up to a minute to cross a link, where it took 2 s. A new neighbour gets the list at once.
- A wallet with a heap of unclaimed payments gets leaves of up to about 25 KB, where they were 4.

## Runs
With 200 phones (seed 4711, one run, at a load of about 50) the p99 to saved is 0.91 s, and the median 0.23 s. That build lacked the fixes for long runs and for leaves.

**`road` is better, and is not cured.** These are all the runs of the first attempt, on an otherwise idle machine with 32 cores unless the row says so. All but the last two had counters built in.

| Build | Seed | Roads at once | Settled within 120 s | Saved | Median radio |
|---|---|---|---|---|---|
| Before | 12788 | 3 | no | 7,877 of 8,467 | 2.3 MB |
| Without the fixes for long runs and leaves | 12788 | 2 | in 87 s | 8,450 | 1.3 MB |
| | 31007 | 2 | no | 8,423 of 8,447 | 1.9 MB |
| | 31007 | 1, on a shared machine at a load of over 800 | no | 2,968 | 7.5 MB |
| Without the fix for leaves | 31007 | 2 | no | 8,426 | 1.5 MB |
| | 52361 | 2 | no | 8,553 of 8,583 | 1.8 MB |
| All fixes | 12788, 31007, 52361 | 3, which used up the processors | none | 8,066, 6,502, 3,587 | 3.9, 11.1, 11.7 MB |
| | 12788 | 1 | **in 95 s**, and every promise held | 8,433 | 1.6 MB |
| | 31007 | 1 | **no**: four full phones lacked 128 blocks | 8,418 | 1.5 MB |

## The second attempt
A build that logged each claim, query and session showed who signs late. It is the stall that the aid officer pays most. She has up to 1,000 payments to claim, and her round trip takes 15 to 30 s even on an idle road,
since each relay takes a whole message of 25 KB before it sends any of it on. The full phones were only waiting for her last claims.

| Cause | Fix | Test |
|---|---|---|
| Her query left after the first 64 claims of a leaf, and the rest lost a round trip. | It waits until she has signed them all. | `each_round_trip_of_a_far_stall…`: 3 round trips, where it took 8 |
| Her next leaf mostly showed payments that she had just claimed. | The node first shows those of which it holds no claim. | the same |
| Her own blocks waited behind the checks of all her payments, 64 a query. | Her head has a place in each query. | `a_stall_s_own_payment_does_not_wait…` |
| A neighbour supplied the officer's whole chain with each payment, which filled the stall's link. | The request names the last block of that chain that is held. | `a_busy_payer_s_chain_is_not_supplied_again…`: 175 KB, where it was 867 |
| A trickle of late claims used up a circuit's early sessions, and full phones then caught up in steps of 30 s. | A session also starts once no news has come for 10 s. | `full_nodes_behind_circuits_agree_soon…` |
| A restarted wallet waited for its gateway to have the ledger's root (cb9be453), and a new root alone causes no report. It withheld its balance for 120 s. A run with 100 phones found that. | It asks again after 1 s, and then after twice as long each time. | `a_restarted_wallet_tells_its_balance_soon…` |

**Cost.** No format changes. One key that pays every 10 s can cause a session on each circuit that often, where it was every 30 s. A restarted wallet sends up to seven more queries while its gateway is behind.

These are all the runs, one at a time on an idle machine with 32 cores, with the logging built in. Time to final is on the payer's phone, and includes the 120 s without gateways.

| Build | Seed | Settled within 120 s | Saved | Median radio | To final, median and p99 |
|---|---|---|---|---|---|
| Only the last fix above, and that of the next section | 31007 | in 95 s | 8,405 of 8,447 | 1.8 MB | 72 s, 154 s |
| | 52361 | **no** | 8,572 of 8,583 | 1.5 MB | 67 s, 142 s |
| All the fixes | 31007 | in 86 s | 8,417 | 1.6 MB | 82 s, 156 s |
| | 52361 | **no** | 8,564 | 2.2 MB | 70 s, 145 s |
| Those, and the two changes that were undone | 52361 | **no** | 8,575 | 1.6 MB | 89 s, 168 s |
| | 707057 | in 60 s | 8,471 of 8,486 | 1.3 MB | 79 s, 157 s |
| | 287250 | in 74 s | 8,369 of 8,411 | 1.6 MB | 69 s, 157 s |

Runs of one seed vary widely, so these do not show that the fixes shorten the road. Only the directed tests show what each does.

**Undone.** A stall with over 64 provisional payments of one payer asked for that payer's leaf, which settles them all at once, and sent none of them unasked. In the directed test she then claimed 1,000 in 47 s.
But seed 52361 still failed, and a stall accepted a payment that the gateway lacked. The likely cause is that the new leaf was beyond the head in the gateway's earlier answer, which `Checks::of` takes for a node with no opinion.

## What remains
- Seed 52361 misses its limit, since the stall is still claiming. `a_far_stall_claims_a_heap_of_a_thousand_payments_within_a_minute` is expected to fail.
- For two minutes after the gateways return, one of a gateway's links is offered 22 to 30 KB/s of small reports and carries 20. Answers there take 30 s or more. A gateway's budget counts only the bytes of evidence. Pacing its later reports was not tried.
- A road that is short of processor time collapses: routes to the dead gateways live on, answers take a minute, and floods add to that. The checker then also rejects balances, as it did in earlier runs that did not settle.
- The p99 to saved on the road is 5 to 8 s. Most slow orders are in the first 30 s, just after the gateways die.

## An honest payment is Risky while its run is held back
**Seen.** A tester had a payer make 300 saved payments to a light stall in a burst, two links from a gateway, and killed her phone. In four runs of four the last was `failed` and Risky for 91 to 96 s, and then became final.
With 20 payments it never failed, and on a build from before the fix it did for about 5 s. Nothing is lost, and the advice errs on the safe side.

**Cause.** The fix that leaves a long run to its owner (0fb50c78). `is_being_delivered` held the run back even if it paid this wallet's owner, and its payer had gone. `Checks::of` took the gateway's lack of it for a failure.

**Fix.** A check has not failed while the wallet itself holds back what the node lacks. It stays `pending`, for at most the 60 s of any check, and is never `unchecked`, which would be accepted.
A payee also delivers the run herself once its payer has delivered none of it for 15 s, and up to 20 s more on a congested route. That does not depend on whether the payer was a neighbour.

**Tests.** `a_payment_is_not_risky_for_long_because_its_payer_has_died_after_a_long_run` had 94 s. `a_stall_waits_until_she_has_delivered…` allows no Risky moment, and
`a_long_run_that_never_reaches_the_gateway…` shows that the wait ends in a failure.

**Cost.** The stall is told to wait until she has delivered the run. A payer who stalls for 15 s has her run sent by each of her payees.

**Open.** The stall judges each payment's progress apart, and asks about 64 a round trip. With 1,500 payments that outlasts the 60 s, and `nor_is_the_last_of_1500_from_a_payer…` is expected to fail. Judging it once for each payer was not tried.
That now takes a payer who stays linked, or a stall that is not her witness, since [a witness delivers at once when she has gone](b03-light-witness.md#an-owner-who-started-long-ago).

## Three fresh seeds at 369bbeb6
Release build, one run at a time, on an otherwise idle machine with 32 cores. These are all the runs; none was repeated.

| Seed | Passed | Broken promises | Settled (limit 120 s) | Orders saved | Median radio | To final, median and p99 | To saved, p99 |
|---|---|---|---|---|---|---|---|
| 640213 | yes | 0 of 12 | 97.6 s | 8,319 of 8,387 (27 refused) | 1.68 MB | 62 s, 182 s | 7.7 s |
| 918377 | yes | 0 of 12 | 109.3 s | 8,383 of 8,438 | 1.80 MB | 92 s, 170 s | 7.1 s |
| 275549 | yes | 0 of 12 | 49.7 s | 8,410 of 8,469 | 1.71 MB | 81 s, 170 s | 7.7 s |

Orders neither saved nor refused: 41, 55 and 59. Misses (not saved within 10 s): 45, 58 and 66.
The closest run had 11 s to spare. Seed 52361, which failed before, was not run, so this does not show that it is cured.
