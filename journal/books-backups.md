# A backup replaced the only copy of the books
**Found by** an independent test of the agency's tools, and a review. After a lost disk the daily backup overwrote the good one. Damaged books with staff could not be restored. New books refused calls that came together.

**Causes.** The command replaced its file unseen. Only the staff's table was checked for damage. Several connections turned a new file to WAL at once.

**Fix.** The command sends the earlier backup to the node, which refuses unless its books have every row's key. An id in the books would miss an old disk of the same books, and a list of
backups' hashes would not know those from before the upgrade. Damage is `PRAGMA integrity_check`, or a file with no page. New books are renamed into place whole, and a restore empties the log before it moves it.
The first try used a POST that needed only the token, which `one_person_mints_and_pays` rightly refused. The earlier backup is now the body of the GET.

**A second independent test** flipped a bit in a name, which the backup copied, and put back a disk that lacked only changes in place. The check now reads every text, and derives every household again.
Bank accounts, corrections and decisions have a second copy in an index, which `integrity_check` compares, since the bundled SQLite has no page checksums. A trigger gives each change in place a random id that a backup must find.
The log, rounds, proposals and kiosks have such a copy too, and the schema is compared with a new one. An approval and each report first check the tables that they read.

**Tests.** `agency/tests/backups.rs`, the reported cases, and `regressions/books_disks.py`, which kills the node or the command at each sync of a backup and of a restore.

**Cost.** Each backup also uploads and decrypts the last one, and reads every row. All rows take twice their room. Neither was measured.
