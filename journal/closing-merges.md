# A closing merged two households unasked
**Found by** an independent test of the fixes to the books. Amal's account was closed to Bilal's phone. She became `replaced` and left every round, and a decision to pay her got 404.
That happened if six households had one phone number, or if Bilal had once reported a lost phone that no record matched.

**Cause.** The register merged any two that looked alike, unless a decision had set them apart. But nobody is asked about the fifth and the sixth with one number, or about two strangers.

**Fix.** A merge now needs a reason, and [the books' manual](../docs/books.md#households) lists them. A shared number counts only if one of the two was the first to give it, since the register has then asked about that pair.
A report of a lost phone is used up by a decision to pay. Different ID numbers outweigh any one reason, which also keeps namesakes apart.

**Tests.** `no_closing_takes_a_household_out_of_the_rounds_unasked` closes random pairs of different households, and `a_closing_joins_two_records_if…` has the table of reasons. On real processes: the two `closing_merges…` cases.

**Costs, and what remains.** An officer is asked once more if a replacement has another spelling and shares only a common number. The same holds if a lost phone alone had joined the two, and somebody later decides to pay the heir.
Deriving the statuses reads each compared record once more, which was not measured.
Namesakes are still merged if either has no ID number and nobody has set them apart. So is a stranger, if the heir's report of a lost phone is still open and no ID numbers differ. Both look just like a replaced phone.
