# Closings in a circle stopped all settlement

**Found by** an independent test of the operator's tools. One side of an equivocation closed x to y, and the other y to x. After `replace-ledger` the ledger signed 3,338 checkpoints in a minute, and anchored no payment.

**Cause.** The ledger refuses a closed heir, but a handover repeated both sides' checkpoints unchecked. Forwarding goes before payments, and never ended.

**Fix.** A handover leaves out the `close` that would complete a circle, of any length. That account stays open and inherits, so no money is stranded, and its forwarding is listed in `conflicts.csv`.
The ledger also forwards nothing round a circle that an earlier version has anchored. Settlement then goes on, but that money stays in the closed accounts, and the agency must replace it with a grant.

**Cost.** A key that one side had closed can spend again until the agency closes it to a third.

**Tests.** `crates/ledger/tests/closing/circles.rs`, and the case `closings_in_a_circle_stop_all_settlement`.
