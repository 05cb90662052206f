# Waiting for finality while the ledger is in reach

**Found by** an independent test under recorded load, and a review of the known issues.

**How it showed.** A stall was told "Hand it over" for spent money when its link dropped for 12 s, just as its road returned, or while a rival was on its way to another gateway.

**Cause.** The advice went by checks alone, and no check can see those rivals. A stall also counted as cut off within seconds of losing its link.

**Fix.** While the ledger is in reach, or was in the last minute, the advice on a new payment is Wait until it is final, for at most 60 s. Then the checks decide.
The owner keeps those waits, so one piece of code serves full nodes and light wallets. Claims are not delayed.
A payment that is still unclaimed when the ledger comes in reach waits too. One that was accepted before does not.

A neighbour's claim of a route counts as reach, because the route comes seconds before any proof of it, and that was the gap.

At first a phone that fell asleep in town and woke in a village waited the whole minute, which held up 4 of 91 cut-off sales in `bench/travel.py`. After an hour's sleep it now waits 20 s.

**Tests.** `crates/device/tests/light/finality_wait.rs`, for both roles. On real processes: `full_stall_accepts_spent_money_with_a_route_to_the_ledger`,
and `resting_stall_accepts_spent_money`, whose control had been eased to 2 s and has its 12 s again.

The device tests' mesh now begins a minute after its links to the ledger have gone. Otherwise this wait would hide a broken check from every test that requires a payment not to be accepted.
Tests that need the earlier timing use `Mesh::just_cut_off`. The test of two gateways was expected to fail, and now passes. It looks at the advice and no longer at the claim.

**Cost.**
- A connected stall waits for finality, and not only for its check. Beside a gateway whose uplink has a delay of 0.3 s, the median of 15 sales went from 0.09 s at a973a480 to 1.3 s, and the longest from 0.45 s to 2.7 s. That was one run of a debug build, on a very busy machine.
- If the ledger is linked and signs nothing, or a liar claims a route to it, each sale waits 60 s.
- A sale in the first minute after a cut waits for the rest of that minute.
