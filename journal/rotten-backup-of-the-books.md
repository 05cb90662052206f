# One bad bit in the books' backup stopped every later backup

**Found by** an independent test of the operator's tools.

**How it showed.** A bit of `books.backup` flipped. Each daily backup to that folder then failed, so the only backup stayed unreadable until a person moved it.

**Cause.** The node must open the earlier backup, to see that the books have all that it has. If it could not, the command gave up.

**Fix.** The command then asks for a backup that replaces nothing. Once that is whole, it renames the unreadable file, and says so. Damaged books still give no backup.

**Cost.** A signature cannot tell damage from another network's backup, so that is set aside too. Nothing is deleted.

**Test.** `rotten_backup_of_the_books_stops_later_backups`.
