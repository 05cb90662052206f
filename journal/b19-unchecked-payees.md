# B19: a light wallet paid an address that nobody had enrolled

**How it showed.** Two links from a gateway, the order got 201 and became final, and nobody could claim the money.

**Cause.** The wallet asked about a payee only next to a full node, and only while answers were prompt.

**Fix.** It asks along any route to a certified node, and signs nothing for up to 1.5 s. A neighbour needs no look-up, since a link
needs an enrolled key. Where nobody answers it signs, or offline trade would end. The page then warns before Pay, the answer has `payee_unchecked`,
and `kestrel pay` says so.

**Tests.** `advice::a_payee_is_checked_along_any_route_...` in the device's `light` suite; `promises.py light_wallet_pays_nobody`; `last-inch.test.js` for the warning.

**A second try.** The first version waited 1 s and 1.4 s a link, and more under congestion, up to a minute. A relay decides both, so a liar could hold up every
first payment to a stranger for that long, with 503 after 2 s. `routes::a_false_route_is_avoided_...` showed it. The wait is now fixed, and shorter than an
order's 2 s. The wallet goes on asking after it, a late answer counts, and no other payment waits while one answer is overdue. Three tests in `advice` cover that.
Also, the ledger's key links without being enrolled, so a wallet next to the ledger paid its address unasked (`advice::a_link_to_the_ledger_...`).

**Cost.** Measured on virtual time, from the order to the signature, with links of 10 ms. No format changed.

| The payee | Wait |
|---|---|
| is in range or known, or there is no route to a certified node | none |
| is a stranger, and the ledger is 3, 11 or 41 links away | 0.05, 0.21 or 0.81 s: one round trip |
| is a stranger, and the route is slower than that, or false | 1.5 s, and the payee is unchecked; then none until an answer comes, or for a minute |

The page asks while she reads the screen, so she seldom waits. A program that calls the API does. The links of the `road` scenario take 25 ms, and a fifth of its
payments may go to any village. By calculation, a first payment from 18 links out or more then misses the aim of 1 s to saved, and from 30 links out its payee is
unchecked unless the page has asked first. So expect a p99 of up to 1.7 s in a minute in which the routes are long or congested. `road` was not run with this change.

**A third try.** The history check showed that a fixed wait takes a slow honest road for a silent one. A payment now waits for three times as long as the faster of the last two certified answers through its next hop took,
between 1.5 s and 60 s, and its client gets 503 meanwhile. An overdue look-up excuses others only until the next certified answer. The length that a route claims still counts for nothing.
This replaces the last row of the table and the estimate under it: on a slow road a first payment to a stranger waits for its answer. A relay that delays real answers can stretch that to 60 s.
One slow answer does not count, since it may have gone round a liar (`routes::a_false_route_is_avoided_...` showed that). So a next hop that has yet to bring two keeps the 1.5 s. The tests are `light_wallet_pays_nobody_over_a_slow_road`, and the three in `advice` that name a slow road. The one with a single answer is expected to fail.
