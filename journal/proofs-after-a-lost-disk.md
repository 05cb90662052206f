# Proved payments waited again on an old disk

**Found by** an independent test under recorded load.

**How it showed.** Three links from the gateway, a stall restarted on an old disk. An income and a send that had been `applied` were `waiting`, with status 200, and `balance` was 0.

**Cause.** A confirmation ended the wait for her returned claims, and the budget for proofs shrinks with the square of the route's length, so no large proof was fetched.

**Fix.** A disk that is known to be old fetches proofs at once, with the budget of a route of one link. Until it has, or for two minutes, the balance and each earlier `waiting` verdict get 503. That outlasts a restart.
An earlier `waiting` verdict is also withheld, on both roles, while a returned claim lacks its send.

**What failed.** The first version treated an empty disk alike. In `returning_uplink.rs`, 250 wallets that were restored at once then told no balances within two minutes. An empty disk now gives way when its route is congested.

**Still open.** Behind a link that also delays by 3 s, an old disk may show the owner's own send as `waiting`. Waiting on while the route is away did not cure that, and nor did waiting for the send to be judged after its income.

**Cost.** Up to 512 KB after each lost disk. The owner may sign meanwhile, and new payments are shown.

**Tests.** The five `proved_payments_do_not_wait_again…`, two of which are expected to fail, and the case `proved_payments_wait_again_on_an_old_disk`.
