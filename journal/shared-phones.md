# Keeping two records apart lost what was known of one
**Found by** an independent test of [the fix to merges](closing-merges.md), which had caused the first three. [Comparing excluded records](exclusions-that-ended.md) had widened the last.

| Seen | Cause | Fix |
|---|---|---|
| An excluded household was closed to its new phone, whose ID number had a typing error. That phone was paid. | An heir that was not merged knew nothing of the closed record. | It is compared under an excluded record's details too, so a person is asked. |
| Correcting the heir's ID number did the same. | The same. | The same. |
| A duplicate's replacement was paid beside the original, once it had been cleared of a neighbour. | That decision parted it from its old phone's ID number. | An heir that has reported a lost phone keeps those details, until a person sets the two apart. |
| A closing to an excluded neighbour's phone ended her exclusion. | An exclusion took back the decision that they are two households. | It does so only if they have one name or ID number. |
| A cleared household was held back as `paid-twin` of an excluded neighbour. | Any excluded twin counted as a possible duplicate. | Not one with another name and another ID number. |

A second independent test found that those fixes had caused three more.

| Seen | Cause | Fix |
|---|---|---|
| A household was paid once both its old and its new account were excluded. | Each exclusion named the other account, and so passed for a duplicate's. | That takes a line of duplicates that ends in an account which is not excluded. |
| A paid record was excluded, and the spouse's let in. The programme paid again. | Spouses differ in name and in ID number. | The hold is lifted only if another paid household gives that phone number too. |
| A duplicate was closed to a senior neighbour, and its original became doubtful. | He was filed under its details. | He is compared under them, and not filed. |

A third test found our first form of two of those too coarse. A chain of two duplicates excluded their original, and a paid namesake lifted the hold (`regressions/served_or_refused.py`).
Where a village shares one number, a spouse's record still cannot be told from a neighbour's, so [the hold is no longer lifted](spouse-on-a-shared-number.md).

**Tests.** `regressions/shared_phones.py`.

**Cost.** A later household that takes in an excluded one's account waits for one decision. The last hold still applies if either has no ID number, and a person must then confirm that row.
