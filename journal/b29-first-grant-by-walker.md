# B29: a first grant never arrived by walker

**How it showed.** Somebody beside the gateway paid a resident of a cut-off hamlet. A walker went between them for a month, and he never heard of it, unless he signed a block.

**Cause.** A walker fetched only the leaves of the accounts whose unsettled blocks she carried.

**Fix.** A wallet that does not reach the ledger notes each light neighbour that it meets, as an *errand*. When a gateway next answers, it fetches the leaves of those who are
no longer linked to it, eight to a query and only on a route that is not congested. It already offered each neighbour his own leaf, which lists his unclaimed payments.

**Tests.** `a_walker_brings_a_payment_to_a_payee_who_signs_nothing` and `a_walker_brings_a_grant_in_one_round_trip_though_her_battery_dies`, in `crates/device/tests/weeks`.

**Cost.** About 1 KB of radio for each person met, at most 256, on each trip. The light wallet's log has two new kinds of record, `Errand` and `ErrandEnded`, of about 70 bytes, so an
older version cannot read it. No message changes.

**What was tried against it** (`crates/device/tests/weeks/hostile.rs`). One message of made-up offers displaced all of a walker's errands, so one neighbour's offers may now add only 16 a day.
The blocks up to one leaf filled a report, and the errands after it were ended unanswered, so neighbours' leaves are now asked for first. Wallets that stay connected run no errands.

## A payee whom the walker never meets
**Cause.** An errand stayed with the wallet that had met the payee, so that wallet had to reach a gateway itself.

**Fix.** Cut-off wallets pass lists of errands on (`light/src/wallet/errand_lists.rs`), over up to eight links or walkers. Nothing proves an entry, so a list replaces the last one from its sender, and the
neighbours' lists are merged in turns. Made-up entries then take only the share of the link that they came by. A wallet does not run the list of a neighbour that reaches the ledger together with it,
so a village whose uplink returns fetches nothing. Only leaves with unclaimed payments are passed back.

**Tests.** `a_walker_brings_a_grant_to_a_payee_whom_she_never_meets`, `a_grant_comes_by_two_walkers_in_a_row…`, `made_up_lists_neither_keep_a_grant…` and, as a guard on the cost,
`a_village_that_comes_in_reach_of_the_ledger_together_runs_no_errands`.

**Cost.** Where the ledger is out of reach, each meeting costs 40 bytes for each account in the list, at most 10 KB each way. A key that keeps changing its lists costs a link under 400 KB in the first hour,
and by the limits about 4 MB a day. A walker fetches up to 1,024 more leaves of 1 KB on a trip. There is a new message, `Errands`, a new item, `NewerLeaf`, and a new record in the light wallet's log.

**Limits.** A list has 256 accounts, the nearest first. In a larger village a walker serves those around the people whom she meets.
