# One damaged page in an old round stopped the books after an upgrade
**Found by** an independent test of the fixes. The earlier build served households, cash-outs and staff from such books, and the new one answered `books-damaged` to all three.

**Cause.** Two migrations build an index of all the rounds' rows, and a migration is all or nothing. The indexes of the log, the proposals and a kiosk's enrolments had the same effect.

**Fix.** A migration leaves out an index whose table cannot be read. Nothing is deleted or repaired, so the damage is still reported: a backup and a round's report are refused, and a restore is allowed.
Without its index, the search for [overpayments](b08-late-send-after-its-grant.md) reads round by round, and takes a damaged round for a lost one.

**Test.** `books_with_a_damaged_page_in_an_old_round_open_after_the_upgrade`, on books of versions 4 and 8.

**Cost, and what remains.** The migration starts again for each such index. Until a backup is restored, each dry run and each list of cash-outs reads all the rounds, and a grant for a missing send in the damaged round holds nothing back.
An independent test found that the index can be built though the list of rounds, or a long reference in it, is damaged. Dry runs, cash-outs and compensation were then refused. That search now falls back in the same way whenever it meets damage (`a_damaged_list_of_rounds_does_not_stop…`), so only the next backup reports it.
Damage to the register itself still stops the upgrade, since that must copy it.
