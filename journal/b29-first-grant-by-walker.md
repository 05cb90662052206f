# B29: a first grant never arrived by walker

**How it showed.** Somebody beside the gateway paid a resident of a cut-off hamlet. A walker went between them for a month, and he never heard of it, unless he signed a block.

**Cause.** A walker fetched only the leaves of the accounts whose unsettled blocks she carried.

**Fix.** A wallet that does not reach the ledger notes each light neighbour that it meets, as an *errand*. When a gateway next answers, it fetches the leaves of those who are
no longer linked to it, eight to a query and only on a route that is not congested. It already offered each neighbour his own leaf, which lists his unclaimed payments.

**Tests.** `a_walker_brings_a_payment_to_a_payee_who_signs_nothing` and `a_walker_brings_a_grant_in_one_round_trip_though_her_battery_dies`, in `crates/device/tests/weeks`.

**Cost.** About 1 KB of radio for each person met, at most 256, on each trip. The light wallet's log has two new kinds of record, `Errand` and `ErrandEnded`, of about 70 bytes, so an
older version cannot read it. No message changes.

**Still open.** The payee must meet a wallet that itself reaches a gateway. Passing errands on would need a new message, and every wallet of a large partition would then
fetch everybody's leaf when it heals. That was not tried. `a_walker_brings_a_grant_to_a_payee_whom_she_never_meets` is expected to fail.

**What was tried against it** (`crates/device/tests/weeks/hostile.rs`). One message of made-up offers displaced all of a walker's errands, so one neighbour's offers may now add only 16 a day.
The blocks up to one leaf filled a report, and the errands after it were ended unanswered, so neighbours' leaves are now asked for first. Wallets that stay connected run no errands.
