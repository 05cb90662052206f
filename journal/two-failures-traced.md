# Two failures that had not been traced

## Seed 1500010162 once lost a light wallet's block
That was on a build which was never committed, so it cannot be replayed, and **its cause is not known**. The seed passes today.
We ran the 3,000 seeds from 1500008500 in its place. None lost a block, and four failed in another way.

**How those showed.** A checkpoint anchored a block that "was no unsettled winner", or a receive "before its source". Seed 2305843009377117003 did the same.

**Cause.** The check was wrong. The notaries had chosen an entry, and the database then failed. The ledger rightly stored that same entry later, and the check judged it by the blocks that had arrived in between.

**Fix.** The check keeps what the ledger held when it signed. The test is `an_entry_that_is_stored_late_is_judged_by_what_its_signer_held`.

## `a_node_catches_up_though…` failed if the mesh idled first
The gateway closes the node's circuits, since another device with its key is linked there, and only a probe gets through. A node probes after 90 s without progress, and not while the last heartbeat says that it is level.
Heartbeats come every 25 s, so the wait depends on their phase: 95 or 96 s after 0 or 200 idle seconds, and 103 s after 10, 60 or 61. The test allows 100 s.

That is as designed. The test is unchanged, and `a_node_with_a_twin_catches_up_at_any_phase_of_the_heartbeats` holds five phases to the true bound.
