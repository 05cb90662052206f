# A node hung up on a new ledger key's checkpoint

**Found by** sweeps of the deterministic simulation, in seeds 90005905 and 2305843009377100486. The second passes at 7ce9adbd, with no fix, so it could not be traced.
Its links lose 23% of messages and reorder 33%, and it has a new ledger key, like [the first](staged-scenes.md#the-sweep).

**Cause.** A node that follows no handover takes a checkpoint of an unknown key for a forgery, and bans the peer for half a minute. The handover goes first, in the same lane, so only a simulated link can lose it or let it be overtaken.
`nor_does_a_node_whose_link_has_lost_the_handover` shows that, and is expected to fail. To excuse it would excuse every forged checkpoint.

**Not fixed.** A wrong guess was that a real link can do the same, to a node that has put off following a handover because its disk is full in a merge.
`a_node_whose_lattice_has_yet_to_follow_a_new_key_does_not_hang_up_on_its_checkpoints` passes without the guard that we added for that, so the guard is gone. The test stays as the control.

A sweep for more such seeds found none in 708 that have a new key and unreliable links. It found 2305843009377130505, a fault of the simulation: its rival checkpoint has no heads, and nor had the real one, so they were the same.
