# A killed backup could not be opened, and `postings` printed a damaged sum

## The killed backup
**Found by** an independent review of what the code assumes of SQLite. After a backup was killed, `restore` and the next `backup` failed with "attempt to write a readonly database".

**Cause.** Changing the journal mode is a commit with a rollback journal. Every opening began with a read-only connection, which cannot roll that back.

**Fix.** One connection does it all. The read-only one kept a refused database's write-ahead log untouched, so checkpointing on close is off until the format has been checked.

**Tests.** `killed_backup_can_be_neither_restored_nor_updated` and `kill_while_adopting_a_backup_as_mirror_stops_every_start`. It costs nothing.

## The damaged sum
**Found by** an independent test of the operator's tools. With one flipped bit, `kestrel postings` listed 777.77 as 941.61 and succeeded.

**Cause.** It printed the table of postings, which has no checksum. **Fix.** It prints the postings of the signed entries, and fails at an entry that is damaged.

**Test.** `postings_prints_a_damaged_sum`. **Cost.** One signature check for each checkpoint and one hash for each block, which was not measured.

## The shortened backup
**Found by** a second test of the operator's tools. `backup --through 2` replaced a backup of 5 checkpoints, whose last entry had rotted, by one of 2.

**Cause.** Only the notes were salvaged from the rotten copy. **Fix.** The new copy reaches at least its last number. **Test.** `ranged_backup_shortens_a_rotten_one`. It costs nothing.

## Backups that do not open, or name other keys
**Found by** a third test of the operator's tools. `--through` still shortened a backup that had lost its last page. A flipped bit in the network's keys made a backup "another network's" for good.

**Fix.** A backup that does not open is replaced by a whole one. A database with other keys, whose first entry this network's ledger has signed, is damaged.
So is one whose format number or schema differs, but not both. It is set aside, unless its entries can be read and the database does not continue them.

**Tests.** `a_repeated_backup_mends_a_flipped_bit_in_the_format_or_the_schema`, `ranged_backup_shortens_one_that_has_lost_its_last_page` and `backup_with_a_rotten_key_is_never_set_aside`. It costs nothing.
