# A bad mirror stopped a sound ledger, and TLS shut it out of PostgreSQL

**Found by** an independent test of the operator's tools.

## The mirror
With a mirror that was read-only, full, or had one bad page of notes, every start exited. One that filled while the ledger ran stopped finality.
Only a mirror that could not be opened was given up, and opening neither wrote nor read the notes.

The mirror dates from before the notaries, when it was the only second copy. Now three notaries have each entry first. So `SpareMirror` gives the mirror up at its first
error, whenever that comes, names it in the log, and repeats the call on the main copy. Opening a copy reads its notes, so either copy with a bad page there is rebuilt from the other.

Trying the mirror again each second was the other option. A failing disk can take seconds for each error, and that would hold up every checkpoint.

**Tests.** `regressions/bad_mirrors.py`, and `a_ledger_goes_on_when_its_mirror_fails…`. **Cost.** After a passing error the ledger has no mirror until it restarts.

## TLS
The default `sslmode` had become `prefer`. The driver's `prefer` gives up if the server offers TLS and then fails the handshake, or admits the client only by a `hostnossl` line.
libpq's tries again without TLS, and now the ledger does too. `prefer` never checked a certificate, so an impostor gains nothing.

**Tests.** The first two cases of `regressions/postgres_tls.py`.
