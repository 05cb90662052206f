# A restarted kiosk behind a closed relay could not sign

**Found by** [an independent test](beside-the-ledger.md) of the fix for closed relays.

**How it showed.** In a cut-off hamlet, a kiosk's only link was to a closed phone. After a restart it waited for `neighbours` for good, and its owner could not overrule that.

**Cause.** After each start a neighbour or a certified node must agree that the owner holds her last block. A closed key is [no neighbour](closed-relay.md), and the kiosk was itself the only certified node.

**Fix.** Two minutes after the start, an owner whose only links are to closed keys can overrule that wait. It lasts for this start only. Her guard, a proved later block and a claimed route still stop her afterwards.
We did not take the closed key's answer, since its thief could then make an old disk fork with no word from the owner.

**Cost.** An owner on an old disk who has lost her guard too, and overrules, forks. She is first shown her last known payment, as for any overrule.
Until a peer has answered, the node still tells no other account's balance, and does not say "Hand it over". A customer in range is such a peer.

A device with no link at all still cannot overrule, nor can one whose store has yet to catch up. Any open phone in range ends the former's wait.

**Tests.** `a_kiosk_that_restarts_behind_a_closed_relay_pays_once_its_owner_overrules` and `an_overrule_behind_a_closed_relay_does_not_end…` in `device/tests/closing.rs`, and `restarted_kiosk_behind_a_closed_relay_cannot_sign` on real processes.
