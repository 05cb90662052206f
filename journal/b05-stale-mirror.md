# B5: a stale mirror ended a restore's wait for a gateway

**How it showed.** A tester suspected it, and the test below confirmed it. A gateway had been given up, and had linked again later. The main copy was restored with
`--gateway` for it, beside a mirror from in between. The ledger did not wait for that gateway, so it could sign a number twice.

**Cause.** `kestrel restore` does not see the mirror. It noted the gateway at the lowest version that the main copy allowed, and the mirror's higher "given up" won the merge.

**Fix.** While a copy has the note of a restore, every gateway that it awaits stays awaited, and is written to both copies with a later version.

**Test.** `a_mirror_that_has_given_up_a_gateway…` in `crates/ledger/tests/database.rs`.

**Cost.** After a restore, a gateway that was given up since the backup has to be given up again, as it does without a mirror.
