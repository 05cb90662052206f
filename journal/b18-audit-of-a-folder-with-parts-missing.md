# B18: the audit passed a folder with parts missing or repeated

**How it showed.** Found by a tester, who doctored an export in many ways. The audit passed it with a decision repeated, with a decision taken out, and with `missing-sends.csv` or `decisions.csv` deleted.

**Cause.** Each decision was checked alone. Both files may be absent from a true export: earlier builds wrote no `missing-sends.csv`, and `decisions.csv` comes with the first decision.

**Fix.** Two decisions about one loss fail the audit, as `approve-loss` never writes them. If `missing-sends.csv` is absent, the audit prints the rows that the blocks give, so deleting it hides nothing and an earlier build's export still passes.

**What has no cure.** A decision is made after the export, and paid later still, so the evidence has no trace of it. A folder with its last decision taken out is, byte for byte, the folder before that decision, which must pass.
Taking one out pays nobody. What the agency has paid is in the postings of a later export.

**Tests.** `an_audit_accepts_only_the_agencys_own_decisions_within_a_loss` and `a_claim_is_listed_for_as_long_as_its_send_is_missing` in `crates/agency/tests/losses.rs`. `an_audit_fails_if_a_decision_has_been_taken_out` is expected to fail.

**Cost.** None.
