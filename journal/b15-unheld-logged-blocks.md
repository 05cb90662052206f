# B15: a light wallet could tell a balance without the last blocks in its wallet log

**How it showed.** Seed 2114 of the deterministic simulation failed at 369bbeb6, since a wallet that called itself restored did not hold two blocks of its owner's. They were safe in her wallet log.
The reader of a change to that check saw that she could be told a balance without them.

**Cause.** She had got her earlier blocks back as a leaf, after an old disk, and a new ledger key voided that leaf. A certified node that was behind then ended the restoring.

**Fix.** A light wallet withholds its answers while its wallet log has blocks that it cannot hold.

**Test.** The simulation's check now allows such blocks, beyond the restoring, only while she has no leaf, cannot sign and is told no balance. There is no directed test, and later changes deal that seed afresh.

**Cost.** Her balance is withheld until a leaf of the new key, or those earlier blocks, have come.
