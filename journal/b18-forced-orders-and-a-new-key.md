# B18: `replace-ledger` dropped the agency's orders to force a send

**How it showed.** A tester suspected it, and the test below confirmed it. An order that the old ledger had accepted, and had not yet carried out, was unknown to the new one. The send went on waiting.

**Cause.** The orders are notes in the database, and the new database got only checkpoints.

**Fix.** The orders in every side's database are written to the new one. A gateway's folder has none.

**Test.** `a_new_ledger_key_keeps_the_agencys_order_to_force_a_send` in `crates/kestrel/tests/ledger/deadline.rs`.

**Cost.** None. How long each send has waited is still not kept, which can only delay a deadline.
