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

**Cost.** A rival that is a waiting send keeps the postponed sends provisional for the cheat's hour.
`kestrel settlement force` on the rival ends that. A proposal that postpones a send is worked out at least twice. No format has changed.

## What was tried against the fix
Three attacks worked, and are fixed.
- **Each lower rival started the cheat's hour again,** since a wait was kept by block id. The winner of a fork now takes over the longest wait on the branches that it has beaten,
  also across a restart (`a_lower_rival_does_not…` and `a_rival_further_back…` in `ledger/tests/deadline.rs`). The simulation's check counts a send's wait in the same way.
  The cost is that a cheat's newest rival may be forced as soon as the ledger sees it.
- **A send whose hour had ended was itself postponed** if it followed a claim of a postponed send, and two accomplices could supply such sends without end. A send that is forced alone now waits
  for no money (`a_cheat_s_hour_does_not_wait…`). The cost is that it is judged without the postponed money, which the lien then forfeits.
- **A ring of cheats made a proposal start again for each member,** which is quadratic. After eight attempts a proposal now relies only on rivals that are anchored already,
  so other victims may wait for one more checkpoint (`a_ring_of_cheats_does_not_make…` in `lattice/tests/start_cost.rs`).

Two are open, each with a test that is expected to fail.
- A cheat's waiting sends are forced one a checkpoint, so each one before the fork adds a second. Forcing a whole run at once would not stop two keys that pay each other in turn.
- A rival that is postponed is not waiting, so no hour runs for it. Each fork of an accomplice's then adds an hour. A cure would time the postponed send, and force all that holds it up.
