# An old disk forked over a block that a neighbour could only name

**Found by** the deterministic simulation, in seed 2002017223. Later changes dealt that seed afresh, so it passed with no fix.

**How it showed.** Just after a new ledger key, a neighbour told an owner on an old disk of a later block of hers, with no proof. She left, met a phone that knew no better, and signed over it.

**Cause.** The neighbour had the block without its signature, and the new key had voided the checkpoint that anchored it. A claim without proof holds an owner only for seconds, and only while that link lasts.

**Fix.** Such an answer now brings the new key. A device that lacks that key's repeats, and has not heard the ledger or signed since its start, then waits for the ledger as it does after a lost disk. That outlasts a restart, and she can overrule it.
The void checkpoint is still not believed, so the thief of an old key can do no more than any neighbour.

**Cost.** Between hearing of a key that voids checkpoints and getting its repeats, a lying neighbour can make a cut-off owner overrule once after each start. A light wallet already had to do so once for the new key.

**Test.** `a_block_that_a_neighbour_can_only_name_after_a_new_key_stops_an_old_disk`, for both roles, with controls.
