# B2: a ledger that knew that it might lack anchors still said where a chain ends

**How it showed.** A tester of the operator's tools found it in two forms, on real processes.
- The ledger and the agency lost their one machine while a kiosk was away. The restored ledger, which waited for that kiosk, answered the agency's head query. The agency signed over a final grant, and its account became a cheat's.
- One of two ledger processes was cut off from PostgreSQL, and said `unavailable`. It answered a wiped wallet with a stale head, and she signed over a payment that the other process had anchored.

**Cause.** The ledger put head queries off only once it had been shown a later checkpoint or root. Having read its database once counted for ever.

**Fix.** The invariant: the ledger names a head only while it has no reason to think that anchors exist which it lacks. It puts head queries off while it has the note of a restore, and on a shared
database unless it has read that, and was level with it, in the last 3 s. A ledger that merely listens after a start still answers.

A gateway answers for the ledger when there are more head queries than it may pass on, which would have got round that. It now does so only within 5 s of the ledger's last answer to one.

**Tests.** `nor_does_a_restored_ledger…`, `nor_does_a_busy_gateway…` and `nor_does_a_ledger_process…` in `device/tests/light/waits.rs`, and `a_process_counts_its_reads…` in `ledger/tests/postgres.rs`.

**Cost.** After a restore, or while PostgreSQL is down, no wiped wallet can sign without an overrule, and any other that starts waits its 120 s. A gateway's first burst of over 16 head queries waits one round trip to the ledger.
No format has changed.

## What was tried against the fix
A second tester found three things, on real processes.

| Find | Fix | Test |
|---|---|---|
| A gateway took any new checkpoint for word from the ledger, even a lost one that a passing phone brought. Of 24 wiped phones, 7 and 10 forked in two runs. | Only the ledger's answer to a head query counts. While it gives none, flooded head queries are all passed on, within the floor's budgets. | `nor_does_a_busy_gateway…` |
| A process on a deposed primary had nothing to commit, so its reads went on counting. | Only commits count. While head queries wait, each read ends in an empty commit. | `a_process_counts_its_reads…` |
| With the fix, a phone behind a process that had lost its database waited 98 s, though the other process was signing. | Such a process offers a route that is one link longer. | `a_process_that_has_lost_its_shared_database…` |

**Cost.** On PostgreSQL an idle ledger answers a head query up to a second later, and commits once for it.

**What remains.** A phone on an *old* disk does not know that it is, so beside a restored ledger it signs after its 120 s. That is [the case with no cure](b03-old-disk.md): all that know better are out of reach.
