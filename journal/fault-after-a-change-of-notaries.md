# The ledger stopped if it failed just after a change of notaries

**Found by** an independent test of [the fix beside these](retired-too-soon.md). Both cases are in `regressions/roster_changes.py`.

## The old notaries were retired before the newcomers were filled
**How it showed.** All four notaries were replaced, and the database was lost before the newcomers had the history. No gateway was in reach.
The ledger stayed `behind`, and answered 503 for final payments. Their only copies were on notaries that it no longer listed, and whose disks the operator was free to wipe.

**Cause.** The change waited for the database to have the history, and not for the newcomers.

**Fix.** It ends only when a quorum of the new roster lacks no entry. The ledger signs under the joint configuration meanwhile, so the rules for a vote are unchanged.
An entry that has rotted in the database, and that no notary has, does not hold the change up, since it could then never end.
Nor does a first roster wait, since until it takes over each start needs every gateway.

**Cost.** If several notaries are replaced at once, a quorum of the old ones must run until enough newcomers are filled, and a further change waits for that too. If one of four is replaced, the other three are a quorum at once.
A notary is sent past entries only between ballots. So one on a slow line may get none while the ledger is busy, and the change then lasts until a quiet time.

**Tests.** `the_listed_notaries_refill_a_database_that_is_lost_during_a_change_of_the_roster`, `a_rotten_entry_holds_up_a_change_of_the_roster_only_while_a_notary_can_supply_it`,
`one_dead_notary_is_retired_before_its_successor_is_filled` and the case `database_is_lost_before_the_new_notaries_are_filled`.

## Unlisted notaries were needed again after a power cut
**How it showed.** The ledger lost power just as it stopped listing two replaced notaries, and the operator stopped those. It then stayed `listening`, and listed all six.

**Cause.** It dropped them as soon as it had ended the change in its own memory. Every notary still had the joint configuration, which needs a quorum of the old roster.

**Fix.** It lists them, and keeps its links to them, until a quorum has stored the end of the change. Their votes no longer count.

**Cost.** They are listed for one more round trip.

**Tests.** `a_ledger_that_loses_power_in_any_round_of_a_change_needs_only_the_notaries_that_it_listed` and the case `unlisted_notaries_are_needed_again_after_a_power_cut`.

## A distant notary was never filled
**Found by** an independent test of the first fix, which made it worse: a change to two such notaries never ended, and no other roster could follow it.

**Cause.** Entries were read for a notary only while it had no open request. Behind a round trip of over half a second, its next report is due as soon as it answers.

**Fix.** They are also read while it is asked for a report, and go with the next request. It costs nothing.

**Test.** `an_idle_ledger_fills_notaries_however_distant`.
