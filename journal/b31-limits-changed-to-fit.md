# B31: a test's limit was raised to fit

**How it showed.** A review of the history found that commit 159c42f had raised the limit of
`a_relay_beside_the_road_that_passes_queries_and_drops_circuits_is_passed_over` from one hour to four, without saying so.

**Cause.** The search for an honest circuit is random, and its worst recorded run took 6,335 s. That is a fault of the product (B26).

**Fix.** The limit is one hour again. That test passes, but only because of the salts that it happens to draw. So
`such_a_relay_is_passed_over_within_an_hour_whatever_salts_are_drawn` repeats it for 300 other starts, and is expected to fail until B26 is fixed.
Both are in `crates/device/tests/light/circuits.rs`.

The attacks that still work were `#[ignore]`d, so nothing noticed if they rotted. They now run, as expected failures.

`refetch` watches for 35 s again, and `power-cuts-bulk` pauses six downloads. [The review](b30-review-of-the-checks.md#what-had-been-changed-to-fit) has the rest.

**Cost.** CI takes longer.
