# A walker left a lost sale behind

**Found by** an independent test of the core, on real processes (`regressions/carried_losers.py`). A phone paid a cut-off light stall and drowned, and its owner paid again in town.
A walker who held the payer's newer leaf never took the stall's block. So the ledger never heard of the loss, and the solvent payer never repaid it.

**Cause.** A wallet refused an offered chain if any held leaf covered its sequence number, whichever block was anchored there.

**Fix.** It takes an offered block whose place it knows to be taken by another. If the supply rests on nothing that it holds, it keeps the signed runs as a witness does, for up to 64 chains of 16 KB.

The report suggested taking every covered block that is not shown to be anchored. But nearly all of those are anchored, and each wallet that a new leaf reaches would fetch them again from its budget for carrying.
My first fix took only proved losers, and counted on the errand for such an offer to fetch the proof. It did not: with a leaf three blocks ahead the walker never learnt what was anchored there.
So an unproved block is taken if the offer has earned an errand, which is only while the wallet is cut off, and 16 times a day for each neighbour.

**Cost.** A walker fetches up to that many blocks that turn out to be anchored.

**Test.** `walker_who_holds_the_payers_newer_leaf_carries_her_lost_sale`.
