# A commit is confirmed from the standby's position

## The problem
PostgreSQL's COMMIT succeeds when its wait for the standby is cancelled, and says so only in a warning. The ledger watched for that warning. With `client_min_messages = error` it never comes.
With that setting, no standby, and an operator who cancelled hung commits, a payment was final in 14 s. A fail-over would have lost its checkpoint.

## Options
| Option | Result |
|---|---|
| Set `client_min_messages` in each session | It cures this case, and still takes silence for a confirmation. |
| Read `pg_replication_slots`, which any role may | It needs slots, and does not say which standby is synchronous. |
| **Read `flush_lsn` of the synchronous standbys in `pg_stat_replication`** | Chosen. It replaces the query that followed each commit, so it adds no round trip. The role needs `pg_read_all_stats`, and a ledger without it refuses to start and says what to grant. |

The position that is compared is the primary's flushed one just after the commit. That may include another session's later writes, so the ledger asks again for up to 3 s.

## SQLite, found in the same reading
- `wal_checkpoint(FULL)` was used to make earlier commits durable, and it gives up without an error while another connection is busy. Failing then would have broken backups of a busy ledger, so the write-ahead log is synced directly.
- A backup stayed in WAL mode, which cannot be read from a read-only disk. It now ends as one file, and only a writer switches it back.
