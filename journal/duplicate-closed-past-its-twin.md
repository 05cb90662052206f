# Closing a duplicate's duplicate excluded the original
**Found by** an independent test of the operator's tools. A household had three records, and the third looked only like the second. Both were excluded, and the third was closed to the first. The household left the rounds, and nobody was asked.

**Cause.** An exclusion counts as a duplicate's if a line of exclusions leads to the original. That line was followed only through accounts that closings had joined.

**Fix.** It is followed through any excluded account.

**Test.** `closing_a_duplicate_straight_to_the_original_excludes_it`.

**Cost.** None is known.
