# B15: a change of role dropped a proof that the lattice could not hold yet

**Seen.** A review of [the import of the light log's proofs](b15-change-of-role.md#the-balance-was-then-withheld-for-good) suggested it, and a test with whole devices showed it.
A light wallet claims a provisional payment, and starts as a full node. A new ledger key has voided the checkpoint with the payer's earlier blocks. The node told a balance without the payment, and did not take it in when those blocks came.

**Cause.** The import ran once, and silently left out each run whose parent was missing.

**Fix.** The proofs are kept until all their runs are in, and tried again when the lattice has grown. Meanwhile her balance waits as it does for a receive that has come back without its send, and she can overrule that after two minutes.

**Test.** `a_proof_that_the_lattice_cannot_hold_yet_is_not_dropped`, both when the blocks come and when they do not.

**Cost.** If the blocks never come, each start begins that wait again, since it reads the light log again. She can trade meanwhile.
