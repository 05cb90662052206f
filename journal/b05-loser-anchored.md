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

## A cheat's hour is strict
**How it showed.** A review of the fix found two more ways to stretch the hour. Waiting sends were forced one a checkpoint, so each one before the fork added a second. And a rival that was postponed was not waiting,
so no hour ran for it, and each fork of an accomplice's added an hour.

**Fix.** The invariant: a cheat's send is anchored within his hour and ten seconds of when it was first held up, as fast as checkpoints have room. A wait now begins when a send is waiting *or postponed*, and ends only when it is anchored or has lost.
Ten intervals after the hour, all of a cheat's sends that are left are forced in one checkpoint, in causal order, and none is postponed (`Forcing::AtOnce`).

Forcing them all at the hour would have been simpler. But an honest account may stand between two of them, and its send is decided only once the first is anchored. The ten intervals let that money through in any ordinary case.

**Tests.** In `ledger/tests/deadline.rs`: `a_cheat_s_hour_is_no_longer_for_many…` and `a_ring_of_cheats_has_only_one_hour`, which were expected to fail; `…for_an_accomplice_with_whom_he_takes_turns`; and
`the_rival_of_a_postponed_send…`. Their rig now goes on at once after a full checkpoint, as the driver does. The rule's random test and the deterministic simulation allow the new forcing, the latter only after that time.

**Cost.** A send that is forced at once is judged without money that is still waiting or postponed, and the lien forfeits that if it comes. A restart can lose up to 20 minutes of the wait of an account that was not yet known to cheat,
as before. No format has changed.

## A rival that beat a receive had an hour of its own
**How it showed.** A tester found it. The cheat's winning rival was a receive behind a waiting send. Just before the hour ended he showed a lower rival, a waiting send, and the victim waited for nearly two hours.

**Cause.** Only sends were timed, so the new winner had no wait to take over.

**Fix.** In an account that is held up, the winner of every fork that is not anchored is timed, whatever its kind. The simulation's check counts in the same way. Test: `a_rival_that_beats_a_receive…` in `ledger/tests/deadline.rs`.

**Cost.** One more note in the database for each such fork. No format has changed.

## The checks of forcing at once were too weak
A review found that they excused more than the policy allows. The simulation now lets such a send fall short only by the postponed money that its account has claimed, and counts each use of the exception.
The rule's random tests have their old draws again, and run a second time with forcing at once. An outcome may then change only at or after a forced send that moved less, and each send that is due must be anchored.

## A cheat who was exposed late had no grace
**How it showed.** A review found it. A wait counts from before its account is known to cheat, so sends that had waited for over an hour were forced together as soon as the fork was seen. A send that needed money which an honest account
paid back out of an earlier one was then rejected, and the lien forfeited that money.

**Fix.** Sends are forced together only once this process has known their account as a cheat's for ten intervals. Until then they are forced one a checkpoint. Test: `a_cheat_who_is_exposed_after_his_hour…` in `ledger/tests/deadline.rs`.

**Cost.** Each accomplice who is first exposed after the hour, and each start of the ledger, can add ten seconds to a victim's wait. No format has changed.
