# A replacement phone dropped the agency's corrections
**Found by** an independent test of the console, as [a lead](console-leads.md), and then reproduced. The agency corrected a household from nine members to three. It reported a lost phone, said nine again, and was paid for nine.

**Cause.** A correction belonged to one account, and an heir with a record of its own took nothing from the closed one.

**Fix.** Where the heir repeats the members or the place of the closed account's record, it gets that account's corrected value. The two must have one name and no conflicting ID numbers, or the heir must report a lost phone and have the name or the ID number.
Any other value is a later statement, and counts. A bank account is never inherited.

**Test.** `replacement_phone_drops_a_correction`.

**Cost.** Version 9 of the books rebuilds their index once. A household that has really grown back to its first figure needs another correction.
