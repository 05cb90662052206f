# B6: `replace-ledger` dropped anchors that only the database had

**How it showed.** With the ledger on PostgreSQL, a payment that was final ended `lost` after a new ledger key, and `conflicts.csv` was empty.

**Cause.** The command read only SQLite, and took a folder without it for a gateway's. The ledger's block log is not synced before a release, so it can lack the
last checkpoints. A database that contradicted the log beside it was also passed over in silence.

**Fix.** `--side-database URL` names the old database. A folder in which a ledger has run is refused without its database, unless the operator gives
`--even-if-incomplete`. Such a folder is known by having an API token and no wallet log, so older folders need no marker. A database whose last checkpoint no side
has becomes a side of its own, which also lets a mirror or a backup be one.

A side that the operator does not bring cannot be read. The command now lists the old ledger's gateways so that they can be checked. A side that is missed all the same
still needs the second `replace-ledger` that [ledger.md](../docs/ledger.md#after-an-equivocation) describes. Until then a payment that only the old key vouches for is dropped there, since it looks
just like a forgery by a thief of that key. `a_payment_stays_final_on_a_side_that_the_agency_has_missed` is expected to fail. The test beside it shows that the
second `replace-ledger` brings the payment back, even from an archive. It also found that such a side's export still failed, since it included the dropped blocks. It now leaves them out.

**Why no format can cure a missed side.** Its node holds a payment under the old key's checkpoint, and then hears a handover that does not cover it. In one run nothing contradicts the payment.
In another the payer has spent the same money on the side that the agency did bring, and that is final under the new key. The node has the same messages in both until it meets the rival, and the agency has the same
in both until somebody brings it the missed side. If the node keeps the payment final, the second run has both halves of a double spend final, and a thief of the old key can cause that run at will.
Keeping payers' signatures ([B1](b01-replaced-ledger-key.md)) would stop such a payment from disappearing, but it would still have to become provisional.

**Tests.** `regressions/ledger.py a_new_key_drops_what_only_postgresql_has`, and `a_new_key_keeps_the_checkpoints_that_only_a_database_has` in `kestrel/tests/ledger/equivocation.rs`.

**Cost.** One more flag for PostgreSQL.
