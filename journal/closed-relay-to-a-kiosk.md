# A stall behind a closed relay accepted spent money

**Found by** an independent test of [the fix for closed relays](closed-relay.md).

**How it showed.** With the uplink down, a stall two links from a gateway was told to accept, unchecked, money that the gateway knew to be spent.

**Cause.** A closed key's route counted only if it led to the ledger. So the stall took herself for cut off.

**Fix.** A route to another's certified node counts too, unless an open neighbour has as good a way round. Two more paths led to the same answer:
- A closed kiosk still announced itself as certified, which hid the gateway behind it. It now stops once it has its standing.
- An idle route was ignored for five minutes whenever it was not the selected one, as in the hold-down after an uplink fails. It is now ignored only once queries through it have failed.

**Tests.** `a_stall_behind_a_closed_relay_asks_a_certified_node_that_is_cut_off`, and `stall_behind_a_closed_relay_accepts_spent_money` on real processes.

**Cost.** In a hamlet a closed key can claim a false route to a kiosk, which delays sales until it is ignored, as with a false route to the ledger.

**What remains.** No heartbeat or flood crosses a closed link. A thief who makes the stall's only relay drop her queries cuts her off, as he could by switching it off.
