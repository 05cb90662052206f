# B15: a restored light wallet did not hold the last blocks in its wallet log

**How it showed.** Seed 2114 of the deterministic simulation failed at 369bbeb6, since a wallet that called itself restored did not hold two blocks of its owner's. They were safe in her wallet log.

**Cause.** She had got her earlier blocks back as a leaf, after an old disk, and a new ledger key voided that leaf. A certified node that was behind then ended the restoring.
The check took the end of the restoring to mean that she had a new leaf.

**The check.** Beyond the restoring it now allows such blocks only while she has no leaf, cannot sign and is told no balance. With that alone the seed passes at that commit.

**A precaution.** The reader of that change suspected that she could be told a balance without those blocks. The seed does not show that. A light wallet now withholds its answers whenever its wallet log
has blocks that it cannot hold, and no test fails without this.

**Cost.** Her balance is withheld until a leaf of the new key, or those earlier blocks, have come.

## An overrule was offered that could not end the wait
**How it showed.** A tester's light wallet was restored from a leaf, and paid. The ledger's key was then replaced without the side that had her earlier blocks. She was offered an overrule, was told that it had worked, and still could not pay.
The status did not say what she needed, and her last known balance was one from before those blocks.

**Cause.** An overrule gives up a later block that a neighbour has shown. It does nothing about blocks in her own wallet log that cannot be held.

**Fix.** None is offered or taken in that wait. The page, `kestrel status` and the log say that she needs a node with her earlier blocks, and no last known balance is told.

**Test.** `no_overrule_is_offered_that_would_leave_her_waiting…`, in which she pays again once a gateway has those blocks.

**Cost.** None. She could not pay before either.

**What remains.** She cannot pay until those blocks are in reach (`she_can_pay_though_no_node…`, expected to fail). An overrule that drops her logged blocks was not built.
Her next block would take a sequence number that she is known to have signed, so she would be a cheat as soon as that side came back, and her saved payment could be lost.
