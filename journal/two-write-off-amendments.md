# One amendment of the write-off undid another

**Found by** reading the code, as a lead of an independent test.

**How it showed.** The agency says that one written-off loss is still owed. Its folder is restored, and before it has heard of that amendment it says the same of another loss. One of the two was then no debt again, on every device.
That was shown on devices in a test, and not on real processes.

**Cause.** Of two signed lists, devices keep the one that reinstates more cents, though the other may reinstate different ones.

**Fix.** When the agency's node meets such a pair, it signs a list with the debts of both, which replaces each.

**What remains.** A neighbour of the agency's node, such as the ledger, must have the earlier amendment. One that only a distant phone has kept is replaced on its way, if it is the smaller.

**Test.** `an_amendment_of_the_write_off_on_an_old_disk…`.
