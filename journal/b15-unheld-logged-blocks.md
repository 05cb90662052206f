# B15: a restored light wallet did not hold the last blocks in its wallet log

**How it showed.** Seed 2114 of the deterministic simulation failed at 369bbeb6, since a wallet that called itself restored did not hold two blocks of its owner's. They were safe in her wallet log.

**Cause.** She had got her earlier blocks back as a leaf, after an old disk, and a new ledger key voided that leaf. A certified node that was behind then ended the restoring.
The check took the end of the restoring to mean that she had a new leaf.

**The check.** Beyond the restoring it now allows such blocks only while she has no leaf, cannot sign and is told no balance. With that alone the seed passes at that commit.

**A precaution.** The reader of that change suspected that she could be told a balance without those blocks. The seed does not show that. A light wallet now withholds its answers whenever its wallet log
has blocks that it cannot hold, and no test fails without this.

**Cost.** Her balance is withheld until a leaf of the new key, or those earlier blocks, have come.
