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

**`road` is better, and is not cured.** These are all the runs, on an otherwise idle machine with 32 cores unless the row says so. All but the last two had counters built in.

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

## What remains
- Seed 31007 misses its limit. Full phones catch up over circuits in steps of 45 s, so the last block must be signed well before the limit. We did not find who signed the last ones in that run,
  nor run that seed on a build from before the fixes.
- That the stall's leaves held up the earlier runs was inferred from their pace, 64 blocks in 15 s. The last fix has not been shown to shorten a run: it may cost more than it saves on a full link.
- A road that is short of processor time collapses: routes to the dead gateways live on, answers take a minute, and floods add to that. The checker then also rejects balances, as it did in earlier runs that did not settle.
- The p99 to saved on the road is 7 s. Most slow orders are in the first 30 s, just after the gateways die.

## An honest payment is Risky while its run is held back
**Seen.** A tester had a payer make 300 saved payments to a light stall in a burst, two links from a gateway, and killed her phone. In four runs of four the last was `failed` and Risky for 91 to 96 s, and then became final.
With 20 payments it never failed, and on a build from before the fix it did for about 5 s. Nothing is lost, and the advice errs on the safe side.

**Cause.** The fix that leaves a long run to its owner (0fb50c78). `is_being_delivered` held the run back even if it paid this wallet's owner, and its payer had gone. `Checks::of` took the gateway's lack of it for a failure.

**Fix.** A check has not failed while the wallet itself holds back what the node lacks. It stays `pending`, for at most the 60 s of any check, and is never `unchecked`, which would be accepted.
A payee also delivers the run herself once its payer has delivered none of it for 15 s, and up to 20 s more on a congested route. That does not depend on whether the payer was a neighbour.

**Tests.** `a_payment_is_not_risky_for_long_because_its_payer_has_died_after_a_long_run` had 94 s. `a_stall_waits_until_she_has_delivered…` allows no Risky moment, and
`a_long_run_that_never_reaches_the_gateway…` shows that the wait ends in a failure.

**Cost.** The stall is told to wait until she has delivered the run. A payer who stalls for 15 s has her run sent by each of her payees.
