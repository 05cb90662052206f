# An owner whose repayment was forced stayed in arrears

**Found by** the deterministic simulation, in [seed 3061003002](last-sweep.md#an-owner-who-stays-in-arrears).

**Seen.** The ledger forced her repayment while the source of an earlier income was missing, so it moved nothing. She stayed in arrears however much she earned, until that source came.

**Cause.** A wallet did not top up a forced send while the lien might yet take the same cents for its payee. But a repayment is never excused, so she had a debt that she could not pay.

**Fix.** Early top-ups already give each such cent one payer: the wallet pays, and the agency gives back what the lien takes later. That now covers all of a forced repayment or retry.

**Test.** `a_forced_repayment_is_paid_again_and_its_forfeit_goes_back` in the model, with which the Rust must agree. It fails without the change.

**Cost.** If the source comes while the payer is away, its money goes back to her, and her payee waits for her wallet. Before, the agency paid it to the payee.
