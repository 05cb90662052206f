# Closing a phone cut off those behind it

**Found by** [the eleventh check from outside](promise-check-11.md).

**How it showed.** An heir's only road to the ledger led through the closed phone, so she never got her money. `bench/closings.py` then linked that phone's neighbours, which hid the bug.

**Cause.** Nobody heard a closed key, since dismissing it is the only remedy for [keys that flood](b27-two-keys.md).

**Fix.** A closed key's new link is not a neighbour's. It carries only what no relay is trusted with in any case: routes, standings, and other accounts' queries, reports and circuits.
Its blocks, offers, receipts, floods, distances and own queries are still dropped. Its route counts only if that leads to the ledger ([or to a certified node](closed-relay-to-a-kiosk.md)), and no open neighbour has a way round it.
A closed full node passes circuits on, as a light wallet does. The link in `bench/closings.py` is gone.

We did not use the floor under routes, though that would give the key less power. Every device of the catchment would pay for the floods of the phones behind it.

**Cost.** A link that is up at the closing ends, and is dialled again after 10 s. A closed key can use one link's share of a relay for worthless queries.
Where the ledger is out of reach, it can claim a false route for a minute or two, which delays sales there. It is then ignored for five minutes, and for twice as long each time, up to an hour.

**A closed gateway** was left out at first, which cut off its whole catchment. The ledger now takes such a link too, unless it has yet to compare its checkpoints after a start.
That gateway answers nothing itself, so all its phones' queries and circuits cross the uplink until it is replaced. That load was not measured. The test is `the_phones_behind_a_closed_gateway…`.

**What remains.** A key that was enrolled beyond its kiosk's quota relays for nobody at a full node. The first version let it, which `stolen_kiosk_enrols_without_limit` caught.

**Tests.** In `device/tests/closing.rs`: `a_phone_whose_only_relay_is_closed…` for both roles, `an_heir_behind_her_old_phone…`, `a_closed_relay_is_not_used_while…` and `a_closed_key_s_false_route…`. The tests of what a stolen key cannot do are unchanged.
