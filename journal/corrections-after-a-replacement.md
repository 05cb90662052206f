# A replacement phone dropped the agency's corrections
**Found by** an independent test of the console, as [a lead](console-leads.md), and then reproduced. The agency corrected a household from nine members to three. It reported a lost phone, said nine again, and was paid for nine.

**Cause.** A correction belonged to one account, and an heir with a record of its own took nothing from the closed one.

**Fix.** Where the heir repeats the members or the place of the closed account's record, it gets that account's corrected value. The two must have one name and no conflicting ID numbers, or the heir must report a lost phone and have the name or the ID number.
Any other value is a later statement, and counts. A bank account is never inherited, nor is a correction to no members.

An independent test found that our first form also took the correction of a stall, and of a namesake whom an officer had told apart. It lost one behind a phone with no record, or beside a closed duplicate. All four are fixed.

**Tests.** `replacement_phone_drops_a_correction`, and four cases in `regressions/heirs_records.py`.

**Cost.** Version 9 of the books rebuilds their index once. A household that has really grown back to its first figure needs another correction.
