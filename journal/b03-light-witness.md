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

## An owner who started long ago
**How it showed.** The author of the fix above found it, and left an expected failure. The witness got its route over 120 s after her start, and held back a run that was long or needed unsettled money. She no longer heeded announcements, and signed.

**Cause.** The witness left the run to its owner or to a kiosk, with no sign that either was still there.

**Invariant.** A witness holds a block back only while its owner is its neighbour.

**Fix.** `is_being_delivered` has that condition, and the block is due as soon as her link goes down. An owner who is a neighbour has asked the witness herself. One who has started elsewhere, while her old link still seems to be up,
is within her 120 s and heeds the announcement. A busy payer who stays among her payees still delivers her own run, which is what the road needs.

**Tests.** `a_long_run_stops_an_owner_who_started_over_two_minutes_ago`, and the two after it. All three failed before.
Two tests in `advice.rs` needed a stall that holds back a dead payer's run. Their payer now hangs with her link up, and they require what they did.

**Cost.** No format or message changed. When a payer has gone, each of her witnesses sends her run, unless the node has it by then. `road` was not run with this change.
Such a run can reach the ledger up to 90 s before sources that are held back, and waits for them there.

## A gateway that failed to upload
**How it showed.** It was found by reading, and then reproduced with 14 payers at one witness. A gateway confirmed their blocks and died before it had uploaded them. One payer could sign over hers, though the witness had a route through another gateway.
With one payer there is no fault, since the witness's open query names her block, and the next gateway says that it lacks it.

**Cause.** A query names only eight blocks that are not due. The rest kept the dead gateway's word until their next turn.

**Fix.** When its route comes to pass through another gateway, or comes back, a witness drops that word. It announces those blocks, and asks about them at once.

**Tests.** `nor_does_any_of_a_crowd_whose_blocks_that_gateway_has_lost` failed before. The test before it has the single payer.

**Cost.** A change of gateway causes one query and an announcement from each witness of a block that is not final yet. Such a block's owner waits up to 20 s more if she starts just then.

## What remains
An announcement is hearsay, which holds an owner up only in the first 120 s after her start. After that only the block stops her, so she can sign while it crosses the road: two round trips of the witness's, and one more for each further page of 1,024 blocks.
`a_block_that_is_still_on_a_slow_road…` is expected to fail. Take two runs, in each of which she started three minutes ago, and the ledger names the block that she holds.

1. Her disk is old, and her witness's announcement has arrived ahead of her block.
2. Her disk is sound, and a liar has sent the same announcement, as he will every 3 s for ever.

She hears the same in both, so a wait that is long enough for the first lets one key stop every phone that has not signed since its start. Until the announcement arrives, the first is also just like a witness that is out of reach.
A signed tip in place of the announcement could not be faked, and would shorten the window to one crossing of the road. It needs a new message, and was not built.

A gateway that keeps its route and silently fails to upload stops answering for the ledger after 20 s. Until then its blocks are as far out of reach as if the road were cut.
