# B6: a node dropped all its links when it learnt of a new ledger key

**Seen.** In [the second check of the promises](promise-check-2.md), nodes lost working links for a few seconds after `replace-ledger`, and had no witness meanwhile.

**Cause.** A new key makes out of date all that both ends of a link have said of checkpoints, and who the ledger is. The node closed the link to make both forget that.

**Fix.** The ends now restart the protocol on the same connection (`device/src/restarts.rs`). A `Restart` in each lane separates the old messages from the new, and the rest is the code of any new link.
We rejected correcting each protocol's state in place: one end can drop blocks when the other does not, and every later protocol would need the same care.

**Tests.** `links_stand_while_a_new_ledger_key_spreads` and `a_neighbour_that_keeps_restarting_its_link_loses_it` in `device/tests/stolen_ledger_key.rs`.

**Cost.** A new message, `Restart`, which an older build takes for an offence. The handover waits behind whatever the bulk lane already holds. Circuits and routes are still rebuilt.

**A delay that remains.** A tester saw two gateways that had not heard of a new key after 8 s. The old ledger had been killed a moment before. A restarted node ends its old links with a stateless reset, which
only the same key can make, so those gateways waited out the 10 s after which a silent link is dead. They heard the new key 9.9 s after its start when that followed the kill at once, and 0.1 s after it when the old ledger
was stopped cleanly, or was killed 11 s earlier. We left this: a reset that any key could make would let a stranger end links.
