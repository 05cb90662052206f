# B21: a large entry was never committed over a slow line

**How it showed.** With 3.2 Mbit/s to PostgreSQL and a backlog of 20,000 blocks, the same commit failed for ever and nothing settled.

**Cause.** The server ends a transaction that is idle for 5 s, so that a frozen process cannot keep the lock. A transaction counts as idle while the server is still reading
a message, and the entry was one message. Reads had a flat 10 s, however large they were.

**Fix.** Entries, postings and notes are sent and fetched in pieces of 256 KiB or 2,000 rows, and the client times out only on a lack of progress. The 5 s stay, so a frozen process
loses the lock as soon as before. A large entry is put together in a temporary table, in the same transaction.

**Tests.** `a_backlog_is_never_committed_over_a_slow_line` and `one_long_lost_branch_is_never_committed_over_a_fair_line` in `regressions/ledger.py`. `ledger/tests/database.rs` reads back
what was written in pieces. The ledger's other endless waits are in [B5's entry](b05-ledger-signs-twice.md).

**Cost.** A full checkpoint takes about 30 more round trips. The ledger's role needs the right to make temporary tables, which PostgreSQL grants by default.
A line below about 0.5 Mbit/s is still too slow for a piece.
