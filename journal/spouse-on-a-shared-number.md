# A household was paid again under a spouse's record
**Found by** reading the register, and then reproduced on real processes. A paid record was excluded, and the spouse's was let in in its place. A paid neighbour had their phone number too, and the programme paid the household again.

**Cause.** [An earlier fix](shared-phones.md) lifted the hold `paid-twin` wherever another paid household gave that number, so that an excluded neighbour would not hold back a latecomer.
The spouse and the latecomer leave the same records and decisions, so no rule can pay one and hold the other. The order of events does not help, since a kiosk's list can come at any time.

**Fix.** That exception is removed. The row is held back, and a person decides.

**Test.** `spouse_is_paid_again_where_neighbours_share_the_number`, which also confirms the row and sees it paid once.

**Cost.** The latecomer's row needs a confirmation, in each programme that had paid the excluded neighbour before it. `excluded_neighbour_holds_back_a_cleared_latecomer` is unchanged, and is now expected to fail.
