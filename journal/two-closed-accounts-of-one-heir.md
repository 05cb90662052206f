# One run paid two closed accounts of one heir
**Found by** an independent test of the operator's tools. A household had been enrolled twice, and both accounts were closed to its new phone. A file that had been saved before that paid both, with no fault.

**Cause.** Earlier payments were sought among all the accounts that share the money, but rows of the same file only among the payee's heirs.

**Fix.** Of the closed accounts whose money ends at one heir, and whose own heirs have no row, only the first in the file is due. The others are held back as `heir-listed`.

**Tests.** `a_file_with_two_closed_accounts_of_one_heir_pays_only_the_first`, and `a_closed_heir_is_paid_though_its_earlier_phone_comes_first` for the rule that it must keep.

**Cost.** If two households really share an heir, a person confirms the second row. So she does if the first row has a fault.
