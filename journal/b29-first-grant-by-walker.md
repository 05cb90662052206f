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

**Fix.** Cut-off wallets pass lists of errands on (`light/src/wallet/errand_lists.rs`), over up to 16 links or walkers. Nothing proves an entry, so a list replaces the last one from its sender, and the
neighbours' lists are merged in turns. Made-up entries then take only the share of the link that they came by. A wallet does not run the list of a neighbour that reaches the ledger together with it,
so a village whose uplink returns fetches nothing. A leaf is passed back if it has an unclaimed payment, or is over 12 hours newer than its owner's.

**Tests.** `a_walker_brings_a_grant_to_a_payee_whom_she_never_meets`, `a_grant_comes_by_two_walkers_in_a_row…`, `made_up_lists_neither_keep_a_grant…` and, as a guard on the cost,
`a_village_that_comes_in_reach_of_the_ledger_together_runs_no_errands`.

**Cost.** Where the ledger is out of reach, each meeting costs 45 bytes for each account in the list, at most 12 KB each way. A key that keeps changing its lists costs a link under 400 KB in the first hour,
and by the limits about 4 MB a day. A walker fetches up to 1,024 more leaves of 1 KB on a trip, and each resident up to 256 twice a day, which can take a quarter of the room for carried blocks. There is a new message, `Errands`, a new item, `NewerLeaf`, and a new record in the light wallet's log.
Thirty linked wallets with no full node hear 229 KB each in ten hours of trade, against 224 KB before (`weeks/cost.rs`, one run).

**Limits.** A list has 256 accounts, the nearest first. In a larger village a walker serves those around the people whom she meets.

## The other suspicions about walkers
| Suspicion | Outcome |
|---|---|
| A newcomer who cannot sign never gets a first grant. | Reproduced and fixed, as above: `a_newcomer_gets_her_first_grant_by_walker_and_spends_it`. |
| Four walkers in turn leave most of a hamlet's money `outdated` and unclaimed, though one comes every day. | Reproduced: on 5 of 12 days, over half of the money. Each brought a new root, and no leaf for a payer whose head had not moved. Such leaves now come back with the errands, and spread to all whose money rests on them (`four_walkers_in_turn…`). A walker's first visit still brings [a bare root](b17-wrong-advice.md). |
| A walker who cannot take all leaves sends waiting at the ledger. | Reproduced and [fixed](b12-walkers.md#accounts-that-have-paid-each-other): `a_walker_who_takes_part_of_a_hamlet_s_trade_leaves_no_send_waiting`. |
| A flow's 1 MB a day cannot keep a full node up to date. | [Fixed](b12-walkers.md): `one_flow_keeps_up_with_a_mesh_at_full_load`. |
| A leaf without its blocks leaves a payment provisional until the payee signs. | Reproduced and [fixed](b16-leaf-without-its-blocks.md). |
| Trade seizes up because a proof of over 128 KB is not sent. | That was [one of two causes](b29-trade-seizes-up.md), and both are fixed. |
