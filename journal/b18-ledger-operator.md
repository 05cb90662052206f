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

## A repeated backup called a rotten one whole
A tester found this by reading. A backup into the same folder read only its last entry, and then said that it had all checkpoints. If an earlier one had rotted, only
`restore` found out, when the ledger's own disk was gone. Each backup now makes the check that `restore` makes, and replaces a corrupt copy, unless that has more checkpoints than the database.
The test is `a_repeated_backup_mends_an_old_entry_that_has_rotted`.

**Cost.** Every backup reads the whole backup and checks one signature for each entry, so its time grows with the history. It reads no more of the ledger's database than before.

## A backup whose last entry had rotted was replaced by an older one
**How it showed.** A tester found it. The last entry of a backup had rotted, and the database had gone back to a snapshot. `kestrel backup` set the backup aside, and made one with fewer checkpoints and fewer gateways.

**Cause.** Opening a copy reads its last entry. That error took a path of its own, which compared nothing.

**Fix.** What can still be read is compared as for any backup: its key, its length and its newest sound entry. Its gateways go into the new one. Tests: `a_backup_whose_last_entry_has_rotted…` in `ledger/tests/database.rs`,
and `a_backup_with_a_rotten_last_entry_is_replaced_by_less` in `regressions/ledger.py`. A second tester zeroed the last page, so that the length could not be read. The entry after the database's last is now looked for then (`nor_is_one_whose_last_page_has_rotted`).
A file in which no such entry can be read has nothing to compare, and is still set aside.

**Cost.** None for a sound backup.
