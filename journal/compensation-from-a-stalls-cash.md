# Compensation spent what was owed to a stall
**Found by** reading, and reproduced on real processes while another writer held the books. A stall had handed in 30.00, which was all of the reserve, and compensation paid 20.00 of it.
The lead was that an old disk pays twice. It does not, since each turn plans on the agency's whole chain.

**Cause.** The call read what stalls are owed once, before it knew that the wallet may sign, and took that off a later balance. Meanwhile an old disk could catch up, or a cash-out could become final.

**Fix.** Each turn first requires the agency's whole chain, and then takes the reserve as grants do: the lower of the balances before and after reading what is owed.

**Tests.** `old_disk_compensates_from_a_stalls_cash` and `compensation_spends_cash_that_is_handed_in_meanwhile`.

**Cost.** What is owed is read once for each thousand payments, and once more at the end.
