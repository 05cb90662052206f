# The ledger could not be restored from a folder that had the books too
**Found by** an independent test of the operator's tools. `kestrel restore` said that no node had run in the ledger's new folder.

**Cause.** Any folder with `books.backup` was taken for a backup of the books alone.

**Fix.** If it has both, the data folder decides: only the agency's gets the books. That costs nothing.

**Test.** `ledger_is_not_restored_from_a_folder_that_has_the_books_too`.
