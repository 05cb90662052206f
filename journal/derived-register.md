# The register depended on the order of arrival
**Found by** independent tests of the agency's tools, of the console and of a newcomer's week. A new phone was closed to the stolen one. A cheat who was closed enrolled again and was paid.
Records and bank accounts were dropped. Duplicates were missed across keyboards, prefixes and word order, and two Devanagari names were one. Grants spent what a held-back stall was owed.

**Causes.** Statuses, twins and heirs' copies were stored as lists arrived, and then patched. Names shared their folding with programmes, where it is hashed and cannot change. The reserve kept back only what was payable.

**Fix.** Version 5 of the books stores records, corrections and decisions. `index.rs` derives each account's details into a table for searching, and `statuses.rs` derives statuses in memory,
over only the rows that share a key or have a closing or decision. Deriving all 400,000 for each call was rejected by estimate, not by measurement. A decision names the twins that it saw, so a later list can reopen it.
A kiosk still keeps its first record, and now tells the clerk. The reserve keeps all that is owed since the upgrade.

**Backdating.** Seniority by the kiosk's clock let a thief of its key outrank any record. Now the enrolling kiosk's record comes first, by the chain, and a record that is dated before one already read from its kiosk comes last.
Honest lists only grow, so their order still does not matter, unless the kiosk lost its disk between two: that looks exactly like the thief. Holding every account with two records for a decision would have let him stop all of a kiosk's grants.
He can still date a new account back to his kiosk's last list, and so make a later household doubtful.

**A test of this fix** found that a decision cleared twins which nobody had been shown, and that a household closed to a neighbour's phone was merged with it against a decision.
A decision to pay now names one twin, which the page sends, and it keeps two accounts apart in a closing. The cases are in `regressions/decisions.py`.

**Tests.** `agency/tests/register.rs` and the twelve reported cases. The shuffle has partial lists, lists from before a renewal, corrections and closings. Decisions come at a fixed point, since each is about the twins known then.
The migration is tested on books that a973a480 wrote, against the answers that it gave.

**Cost.** The migration rebuilds the index, and each call derives statuses. Neither was measured at full size.
Two bank accounts from one kiosk count as none. A bank account that version 4 erased stays blank until it is corrected.

**A lead that stands by design.** A round pays a phone that is reported lost until somebody stops it, or else anybody could stop a neighbour's grant. The replacement's row is a fault, so the round first needs a person's word.
