# Closing a phone cuts off those behind it (open)

**Found by** [the eleventh check from outside](promise-check-11.md). An heir's only road to the ledger led through the closed phone, and nobody hears a closed key.
`bench/closings.py` has since linked that phone's neighbours, which hides it. `a_phone_whose_only_relay_is_closed…` shows it, and is expected to fail.

No cure was built. A closed key cannot be trusted to relay only what others say. As a neighbour it gets back its budgets, its routes, and its word as a witness,
and dismissing it is the only remedy for [keys that flood](b27-two-keys.md). The tests of a stolen key require that it has no link.

A cure needs two kinds of closing, so that a lost phone may go on relaying, or a link that carries only sealed circuits between two open keys.
Until then those phones trade among themselves as any cut-off village does, and a walker or another neighbour settles their payments.
