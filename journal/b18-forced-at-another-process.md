# B18: `settlement force` at a second process was acknowledged, and not carried out

**How it showed.** A tester of the operator's tools gave the order at a listening process on PostgreSQL. The send was still waiting 40 s later, though the other process was signing.

**Cause.** A signing process read only the gateways' notes with each request.

**Fix.** It reads the forced sends with them. Test: `a_send_that_is_forced_at_another_process_is_anchored` in `ledger/tests/deadline.rs`.

**Cost.** None: it is the same query, and such a note is deleted once its send is anchored.
