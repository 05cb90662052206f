# B29: a walker whose route was slow never ran an errand

**How it showed.** A tester found it on real processes. A walker's round trip to the gateway took 1.8 s on an idle route. She brought nothing back, so a resident never got a payment that was final at the ledger.

**Cause.** Errands stayed off a congested route, and any round trip of over 1.5 s counts as congestion. The same test kept a wiped wallet from fetching the old payments to her.

**Fix.** Both now go less often on a slow route. After one such query is answered, the next waits for twice the round trip's excess over 1.5 s, and at most 20 s (`Queries::is_background_due`).

**Tests.** `a_walker_whose_route_is_slow_runs_her_errands` and `a_wiped_wallet_whose_route_is_slow_gets_back…`, in `device/tests/light/errands.rs`.

**Cost.** A congested route now carries those queries, of up to eight leaves, one page or 16 sends each. Only walkers and restored wallets have any. `road` was not run on this build.

**What remains.** From reading: when a round trip takes over 6.5 s, a carrier still does not fetch the leaf of a block that it has delivered, unless that account is also an errand.
