# Proved payments waited again on an old disk

**Found by** an independent test under recorded load.

**How it showed.** Three links from the gateway, a stall restarted on an old disk. An income and a send that had been `applied` were `waiting`, with status 200, and `balance` was 0.

**Cause.** A confirmation ended the wait for her returned claims, and the budget for proofs shrinks with the square of the route's length, so no large proof was fetched.

**Fix.** A disk that is known to be old fetches proofs at once, with the budget of a route of one link. Until it has, or for two minutes, the balance and each earlier `waiting` verdict get 503. That outlasts a restart.
An earlier `waiting` verdict is also withheld, on both roles, while a returned claim lacks its send.

**What failed.** The first version treated an empty disk alike. In `returning_uplink.rs`, 250 wallets that were restored at once then told no balances within two minutes. An empty disk now gives way when its route is congested.

**What that left open.** The verdict waited again once the two minutes or the 512 KB were used up, behind a congested route on an empty disk, and for a proof of over 128 KB. Behind a link that delays by 3 s it did so on an old disk too.

**The cause of that last one.** A node divides its cap on a proof by the congestion that the wallet reports. The wallet asked for 128 KB, got none, took the proof to be too large, and never asked again. A cut-off node now keeps to the size that the wallet names, which the wallet's own budget bounds.

**The second fix.** No bound may change an answer. The light log records how far the owner's chain had got on the lost disk. While a payment up to there is only confirmed, its proved verdict is not known: a look-up gets 503, and its history entry has `verdict: null`.
No timer, restart or overrule ends that. We did not withhold the entry, since a stall with a new phone would then see no history until the road opened.

**Cost.** Up to 512 KB after each lost disk. The owner may sign meanwhile, and new payments are shown. A client must allow `null` there.
Once the bounded wait is over, `balance` leaves that money out, as it does all confirmed money, so it can be lower than before the loss. `shown` is right. Withholding `balance` for longer is what starved the village.

**Tests.** The five `proved_payments_do_not_wait_again…`, `a_verdict_whose_proof_is_too_large_to_come_back…`, and the cases `proved_payments_wait_again_on_an_old_disk` and `large_proof_waits_again_after_a_lost_disk`.
The test of an empty disk behind a congested route now checks `shown` in place of `balance`.
