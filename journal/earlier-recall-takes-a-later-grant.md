# A recall from before the upgrade took a later grant
**Found by** an independent test of the operator's tools. A recall of 7.00 waited for the quota during the upgrade. A new round paid that account 50.00, and the recall took that too.

**Cause.** An earlier order states no sum, and was given the largest.

**Fix.** Its last checkpoint shows when it was given, so it gets the sum of the unclaimed grants that were anchored by then.

**Test.** `nor_does_it_take_a_later_grant`. The finder's case passes too, but needs a build of a973a480, which CI lacks.

**Cost.** While such an order waits, each start of the agency's node reads the unclaimed sends once.
