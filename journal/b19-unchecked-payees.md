# B19: a light wallet paid an address that nobody had enrolled

**How it showed.** Two links from a gateway, the order got 201 and became final, and nobody could claim the money.

**Cause.** The wallet asked about a payee only next to a full node, and only while answers were prompt.

**Fix.** It asks along any route to a certified node, and signs nothing for 1 s and two round trips of 0.7 s a link, or more under congestion.
A route that has brought no answer counts as two links, so a false claim holds a payment up for 3.8 s at most. A neighbour needs no look-up, since a link
needs an enrolled key. Where nobody answers it signs, or offline trade would end. The page then warns before Pay, the answer has `payee_unchecked`,
and `kestrel pay` says so.

**Tests.** `advice::a_payee_is_checked_along_any_route_...` in the device's `light` suite; `promises.py light_wallet_pays_nobody`; `last-inch.test.js` for the warning.

**Cost.** The first payment to a stranger who is out of range takes one more round trip to the gateway, and gets 503 if that is over 2 s. The page asks
while she reads the screen. No format changed.
