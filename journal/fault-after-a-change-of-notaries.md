# The ledger stops if it fails just after a change of notaries

Both bugs are open. An independent test of [the fix beside them](retired-too-soon.md) found them, too late for a cure to be tested. The build before that fix has them too.
The causes were only read. Nothing is lost while the old notaries' disks are kept, and `docs/notaries.md` now says how long that must be.

| Trigger | Seen | Cause | Way out |
|---|---|---|---|
| The ledger loses power just as it stops listing two replaced notaries, and the operator stops those. | It stays `listening`, and lists all six. | It drops them before any notary has stored the end of the change. | Start one of them. |
| All four are replaced, and the database is lost before the newcomers are filled. No gateway is in reach. | It stays `behind`, and answers 503 for final payments. | The change waits for the database to have the history, and not for the newcomers. | Appoint the old ones again. |

The cases of `regressions/roster_changes.py` show both, and are expected to fail.

The same test saw a newcomer behind round trips of 600 ms get none of its 27 entries in two minutes, most of them under load. That would widen the second gap. Its proxy was not ruled out.
