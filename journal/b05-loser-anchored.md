# B5: a restored ledger anchored the money for whose loss it had rejected a send

**How it showed.** In seed 32742 a cheat showed the winning rival of a fork only to the ledger. The ledger rejected a send whose money had lost, and then lost its disk,
and its database went back to a snapshot. A gateway brought the checkpoints back, but nobody had the rival. The ledger anchored the loser, and the send stayed rejected.

**Cause.** A checkpoint could reject a send before any had anchored the rival: if that was a waiting send, or, as in the seed, found no room in the checkpoint. Only the database
kept the rival, and gateways can restore only what checkpoints anchor.

**Fix.** The invariant: a send that is not forced is rejected only on facts that are anchored. A proposal leaves out an `unfunded` send that follows a claim of a loser, unless
it also anchors the rival (`lattice/src/rule/postpone.rs`). It leaves out the account's later blocks too, and any other send that is not covered without their money.
Nothing changes when the rival is in the same checkpoint, which is the usual case. To send the rival to the gateways first would not have been enough: in the seed the ledger had
announced it, and died before it was fetched.

**Tests.** `a_rejected_send_s_money_never_wins…` and `a_rival_that_waits_holds_up_only…` in `ledger/tests/settlement.rs`. The rule's random test and the deterministic simulation
now check the invariant at every checkpoint, with or without a lost disk, and `rival-not-anchored` is the planted bug.

Both checks allow one thing that they did not: a receive may be anchored before its source, and an overdue send may go on waiting, if a postponed send is in its past.
Two tests of the database's evidence needed a rejection on a rival that was not anchored. They now sign that checkpoint by hand, as an earlier version would have.

**Cost.** A rival that is a waiting send keeps the postponed sends provisional for the cheat's hour, and each lower rival that he shows starts the hour again.
`kestrel settlement force` on the rival ends that. A proposal that postpones a send is worked out at least twice. No format has changed.
