# B15: a full node that knew that it was behind denied an enrolled account

**How it showed.** A tester of the clients found it on real processes. A resident was enrolled while a valley was cut off. While the valley's full node downloaded the backlog, it refused an order to that resident with 422
`unknown-payee`, and answered 404 for the account, for almost a minute. A client takes either as final.

**Cause.** The node took an account that it did not hold for one that does not exist, whatever it knew that it lacked.

**Fix.** While it [knows that it is behind](b17-full-node-that-is-behind.md), both answers are 503 `not-ready`. That has no time limit, since the order could not be paid in either case.
A certified node then gives a light wallet no answer about such a payee, where it used to deny her. While it waits for a backlog, a payment that it does not hold is 503 too, and its status has `caught_up: false`.

**Tests.** `a_node_that_is_behind_denies_no_payee_and_no_payment` and the two after it in `device/tests/light/behind.rs`.

**Cost.** Once a walker has brought a newer state root, a cut-off full node answers 503 for an address that nobody has enrolled, where it said 422. A light wallet that can ask only such a node gets no denial either.
It [waits until that node has caught up](b19-payee-after-a-newer-root.md).
