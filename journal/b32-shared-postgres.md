# B32: one suite broke the PostgreSQL server under the others

**How it showed.** It was found by reading `./test`, and has not been seen in CI. With the ledger's `postgres` suite run five times beside one run of `settlement`, two tests of `settlement` failed
with "no standby confirmed the commit".

**Cause.** `postgres` names a standby that does not exist, and then cancels every wait for it. That setting is the whole server's. Its own tests took turns, but `./test` runs several suites at once on a machine
with eight cores or more, and `database`, `settlement` and `kestrel`'s `ledger` use the same server. The last also requires that the server names no standby.

**Fix.** `./test` runs `postgres` alone, after the others. A plain `cargo test` runs one suite at a time anyway. No test has changed.

**Cost.** About 2 s.
