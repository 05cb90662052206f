# B31: a test's limit was raised to fit

**How it showed.** A review of the history found that commit 159c42f had raised the limit of
`a_relay_beside_the_road_that_passes_queries_and_drops_circuits_is_passed_over` from one hour to four, without saying so.

**Cause.** The search for an honest circuit is random, and its worst recorded run took 6,335 s. That is a fault of the product (B26).

**Fix.** The limit is one hour again. That test passes, but only because of the salts that it happens to draw. So
`such_a_relay_is_passed_over_within_an_hour_whatever_salts_are_drawn` repeats it for 300 other starts, and was expected to fail until B26 was fixed.
Both are in `crates/device/tests/light/circuits.rs`.

The attacks that still work were `#[ignore]`d, so nothing noticed if they rotted. They now run, as expected failures.

`refetch` watches for 35 s again, and `power-cuts-bulk` pauses six downloads. [The review](b30-review-of-the-checks.md#what-had-been-changed-to-fit) has the rest.

**Cost.** CI takes longer.

## Limits that were raised for the back-off
A review found that commit e5e68c2 had raised these, when floods began to [back off](b26-floor-under-routes.md#road). Each old limit was tried again.

| Limit | Was | Became | Now takes | Test at the old limit |
|---|---|---|---|---|
| A starved full node's payment is final | 150 s | 240 s | up to 185 s | `so_do_they_on_a_full_node_within_150_s`, expected to fail |
| A payment to it is final, beyond the time that state roots may take | 150 s | 240 s | | Restored, and it passes |
| Its bundles stop moving | 200 s | 300 s | over 200 s | `a_starved_full_node_is_quiet_200_s…`, expected to fail |
| A later check behind a false distance | 15 s | 20 s | 15 to 20 s | `behind_a_false_distance_a_certified_node…`, expected to fail |

Those three are the cost of the back-off. Twelve wallets that flood widen the full node's window by 80 s, and every flood waits for a random part of 5 s.
To meet the old limits a node would have to flood sooner, and without the back-off a congested mesh carried over four times as many floods.
