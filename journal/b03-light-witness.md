# B2, B3: a payer signed over her saved payment while a light witness held it back

## How it showed
A tester found two cases on real processes. In both, the witness had a route to the ledger before the payer started on an empty or old disk.
- A certified phone in a cut-off village had confirmed one payment, and its battery then went flat. The road healed, and the witness left the block to that phone for 45 s.
- A payer made 50 payments while the road faded. The witness left that long run to her for 45 s, and 17 of them were lost.

The ledger named her old head, she signed after 6 or 12 s, and she was a cheat for good.

## Cause
Both waits are in `is_being_delivered`, and keep [the road from congesting](congestion-on-the-road.md). Neither asked whether the wallet was the block's witness.
Reading found a third: on a congested route a witness waits up to 23 s before it first asks about a block. A block can also wait for an answer to the last query, or for room in the next.

## Fix
**Invariant.** While a node with a route holds back a block for which it has signed a receipt, the ledger's answer does not let that block's owner sign.

- A light witness [announces](b03-batched-witness.md#behind-a-crowd) the account of each witnessed block that no gateway has confirmed, whatever the reason. It begins 4 s after the receipt or a change of route, and at once if the route is congested
  or it is leaving the block to somebody else. It stops after nine answers in a row that still lack the block. Light wallets now pass announcements on, and full nodes take them from light wallets.
- A witness no longer leaves a run of up to 32 blocks to a certified node, unless the run needs money from other unsettled blocks. A block stops its owner however long ago she started, and an announcement does not.
- A head query is closed by an announcement that begins within 120 s of it, where that was 12 s.

| Option | Why not |
|---|---|
| A witness holds nothing back. | Each payee in range of a busy payer would send her whole run. It also leaves the waits for an answer and for room in a query. |
| The witness sends the signed tip, and the ledger names it. | Full nodes would have to keep and pass on blocks that they cannot root, and any such block would stop its owner with no limit. It was not built. |

## Tests
`device/tests/light/light_witness.rs` has all three waits, both disks, and roads of light wallets and full nodes. Five of its tests failed before the fix.
The deterministic simulation now counts a block as in reach if a node of either role has witnessed it while it had a route to the ledger, and still has one.

## Cost
- No format changes. An older build skips the announcement, so it protects nobody on a route that has one.
- Nothing is sent while gateways confirm blocks within 4 s on a prompt route. Otherwise each link of the route carries 260 bytes every 3 s, or at most twice a second, in the urgent lane.
- An owner who starts while her block is held back waits until it has arrived, and up to 20 s more. On a congested route, that is any start soon after a payment.
- More accounts are in the filter, so more starts wait needlessly: one in 2,048 for each. With 200 phones that [held up two orders of 677](cost-of-the-fixes.md#two-orders-of-677-that-were-not-saved). A phone that has not signed since its start repeats its head query more often.
- After a heal, each witness sends its short runs in one more query. `road` was not run on this build.

## What remains
- An announcement is hearsay, which holds an owner up only in the first 120 s after her start. If the witness gets its route later than that, and the run is long or needs unsettled money, she can sign during the 45 s, as she could before the heal.
  The test is `a_long_run_stops_an_owner_who_started_over_two_minutes_ago`. To heed a later announcement would let one liar stop every phone that has not signed, again and again.
- These follow from reading, and have no test. A witness does not announce a block that a gateway has confirmed and then failed to upload, until another node says that it lacks it.
  A full witness announces nothing while its circuit is still opening, and leaves to the batch a block that it witnessed over 45 s before it had a route.
