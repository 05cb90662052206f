# The register depended on the order of arrival
**Found by** independent tests of the agency's tools, of the console and of a newcomer's week. A new phone was closed to the stolen one. A cheat who was closed enrolled again and was paid.
Records and bank accounts were dropped. Duplicates were missed across keyboards, prefixes and word order, and two Devanagari names were one. Grants spent what a held-back stall was owed.

**Causes.** Statuses, twins and heirs' copies were stored as lists arrived, and then patched. Names shared their folding with programmes, where it is hashed and cannot change. The reserve kept back only what was payable.

**Fix.** Version 5 of the books stores records, corrections and decisions. `index.rs` derives each account's details into a table for searching, and `statuses.rs` derives statuses in memory,
over only the rows that share a key or have a closing or decision. Deriving all 400,000 for each call was rejected by estimate, not by measurement. A decision names the twins that it saw, so a later list can reopen it.
A kiosk still keeps its first record, and now tells the clerk. The reserve keeps all that is owed since the upgrade.

**Tests.** `agency/tests/register.rs` and the twelve reported cases. The shuffle has no decisions or renewals. The migration test builds version 4 from its schema, not from the old program's files.

**Cost.** The migration rebuilds the index, and each call derives statuses. Neither was measured at full size. Seniority now trusts kiosks' clocks, so a thief of a kiosk's key can backdate a record and make another doubtful, or outrank its details.
Two bank accounts from one kiosk therefore count as none. A bank account that version 4 erased stays blank until it is corrected.
