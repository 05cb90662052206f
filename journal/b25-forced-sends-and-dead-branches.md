# Forced sends and a long dead branch made every start slower

One key signed 100,000 blocks, and the ledger then signed 200 checkpoints of one block each.

| The blocks | A start took, before and after the checkpoints | Cause | Fix |
|---|---|---|---|
| Waiting sends, forced one at a time | 28 ms and 1.3 s | Each forced send rewound the account, and a replay played it forward after each checkpoint. | A replay counts the checkpoints, and plays accounts forward once at the end, as a merge does for each slice. |
| A losing branch above the anchored height | 43 ms and 0.24 s | Each checkpoint went through all the account's losers from its first new anchor on. | It stops at the first place after the new anchors that follows no block which it has just killed. |

A start now takes as long after those checkpoints as before.

**Tests.** `waiting_sends_that_are_forced_one_at_a_time`, `a_dead_branch_that_is_longer_than_the_winning_one` and `a_long_losing_branch_behind_waiting_sends` in `lattice/tests/start_cost.rs`.

**Cost.** None was found. A running node still plays the waiting sends forward once for each checkpoint that reaches it alone and forces one of them, which took about 6 ms for 100,000.

**What was tried against the fix.** The random tests that compare a replay with the live lattice and with the plain rule were run once with 60,000 cases, and with 15,000 for snapshots and eviction. They found no difference.
