# A PIN allowed any order, and some orders needed none

**Found by** independent tests of the wallet's pages and of the clients. After a refused payment the next needed no PIN. Grants and a higher limit
never did. After a lost disk, an owner with a PIN could not pay an earlier price again.

**Cause.** An unlock was only a time. The console signed without it. A locked wallet looked the order up and ignored `distinct_from`.

**Fix.** An unlock holds a hash of one order, which `pin-needed` names. The console's gate asks for one on each call that would need two people,
when it is about to run. Raising the limit or writing off a loss does too. Pages and commands ask for the PIN where they make any call.

Sending the PIN with each order would need no state, but would break programs that call `unlock`. For those, an unlock that names no order goes to the last one refused, or else to the next.

**Tests.** `a_pin_allows_one_payment_and_guessing_it_is_slow`, which had required the fault, `browser/sales.test.js`, and the cases
`agency_pays_grants_without_its_pin` and `owner_with_a_pin_cannot_pay_a_price_again_after_a_lost_disk`. The dialog has no test on the console, and the PIN none with staff.

**Cost.** A script that pays grants from a wallet with a PIN must unlock each call.

## What an independent test of the fix found
An unlock that named no order went to the last refused one, even a day later. A refusal now counts for a minute. Test: `unlock_goes_to_an_order_that_was_abandoned_a_day_ago`.
