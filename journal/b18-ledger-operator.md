# B18: the ledger's commands told the operator wrong

| How it showed | Cause | Fix |
|---|---|---|
| A ledger whose every commit failed said `signing`. | One good read cleared `unavailable`. | It stays `unavailable` until a commit succeeds, or there is nothing left to commit. |
| `restore` kept a corrupt database, and called it whole. | Only the last entry was checked. | It runs SQLite's `integrity_check` and verifies every entry, in the backup too. |
| `backup`, `restore`, `postings` and `create-ledger` ignored `data` in the configuration file, and its `database` beat `--data`. | A required group of flags ignores defaults, and the URL was always preferred. | The place on the command line wins, and otherwise the file's is used. |

**Tests.** `a_ledger_that_cannot_commit_says_signing`, `restore_keeps_a_corrupt_database` and `the_config_file_cannot_name_the_database` in `regressions/ledger.py`, and
`a_ledger_whose_commits_fail_is_unavailable_until_one_succeeds` in `ledger/tests/settlement.rs`.

**Cost.** `restore` reads the whole history once more.

**Attacks on the fix.** Of 400 flipped bits in a database, `restore` kept 22 that changed a posting, since SQLite has no checksums. It now checks the postings
against the signed entries, and the balances against the postings (`a_restore_sets_aside_a_database_whose_postings_or_balances_have_rotted`).
