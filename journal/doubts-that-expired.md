# A full node's doubts ended with a link or a timer

**Found by** an independent test of merges on real processes, and a review of the known issues (B17).

**How it showed.** A stall was told "Hand it over" for money that a backlog had spent: 30 s after the link to that backlog broke, 120 s into a
healthy merge one link from the bridge, and after half an hour of a stalled download. One passing test even required it.

**Cause.** The waits were bounded so that a liar could not stop trade. But the end of a wait also erased its reason, so losing knowledge improved the advice.

**Fix.** Time now bounds only which payments a doubt can reach.
- A broken link keeps the accounts that the backlog touches in dispute.
- After 30 minutes `Lattice::close_disputes` freezes the disputes at the blocks then held. Those payments are Risky (`unanswered`) until the missing blocks come or they are final.
- `Lag::give_up` does the same for a backlog that nobody has described.
- A download at a useful rate extends every wait, and not only the bridge's.

So a liar can spoil the payments that are provisional in one half hour, and no later one until it has been quiet for as long.

**Options.** Waiting for as long as the node knows that it is behind would let one false offer stop a village for good. Turning each disputed block into a named
dispute would miss a payment that is signed after the link broke, and an honest account's dispute would never end, since no rival comes.

**Tests.** In `crates/device/tests/light/behind.rs`: `a_broken_link_ends_no_dispute…`, `nor_does_one_whose_backlog_has_no_checkpoint`, which used to require acceptance,
and `spent_money_is_not_accepted_after_half_an_hour…`, which was expected to fail. On real processes: `broken_link_in_a_merge…` and `stall_beside_the_bridge…`.
`a_false_list_makes_a_stall_wait_once…` now expects Risky for the payment that the list reached, and acceptance of the next.

**Cost against a973a480.** An honest payment that such a wait held up is Risky and unclaimed, where it was accepted. Beside the bridge, new payments wait for the whole merge.

**What remains.**
- A restart forgot these doubts, and a stand-in's ended with its wait. Both were [cured later](durable-doubts.md).
- Any whole large bundle counts as the awaited one, even another peer's. This was only read.
- A payment that is first seen after the wait has run out is judged as in a cut-off village. That is the price of bounding a liar.
