# A lost database and a fresh roster signed numbers again

**Found by** an independent test of the operator's tools. The agency appointed four new notaries, and the ledger lost its disk before they took over. On an empty database it signed checkpoint 3 again.

**Cause.** An empty database and empty notaries look like a new network. Nothing named the notaries that knew better.

**Fix.** The roster's file lists the rosters that it replaces. The agency's command takes them from the old file, and from a copy beside its key, in case the new file has another name.
A ledger that knows no configuration asks them all. It begins afresh only after a quorum of each has said that it knows nothing, except for rosters that its database knows to be replaced.
The signed roster did not change, so neither did a notary's disk.

**Tests.** `new_roster_and_lost_database_sign_numbers_again`, and `a_lost_database_and_a_roster_that_never_took_over_sign_no_number_again_whoever_answers`, which tries every set of old notaries in reach.

**Cost.** Notaries that were appointed and discarded before the first start hold that start up, until the agency appoints with `--forget-earlier`.
If the agency has lost both files as well, only a gateway in reach can tell.

## Two changes at once
**Found by** the model of the protocol. Two rosters that are begun in one epoch have no order. If each gets two of the old notaries, neither takes over, and nothing becomes final until there is a new ledger key.

A ledger began a change on one old notary's answer, so a crash in the middle of one change and a start with another roster sufficed. It now hears a quorum first, which includes any two that have the earlier change.
The test is `a_ledger_that_has_heard_no_quorum_begins_no_change_of_the_roster`.

Two running ledgers could still do it. Letting the higher serial number win is unsafe: the lower may have taken over, with a third notary that has since forgotten it.

**Fix.** No ballots for rosters were needed, since nobody has to choose between the two. A configuration is later than another if it has added and retired all the rosters that the other has.
Any two have a *join*, which needs a quorum of each roster that neither has retired, and ends with the latest. Configurations on notaries' disks are read as they were.

**Tests.** `two_changes_of_the_roster_at_once_do_not_split_the_notaries`. `configurations_that_get_a_quorum_form_one_chain_and_each_fences_those_before_it` draws 2,000 histories of five rosters.
The exhaustive model still has only one change of the roster.

**Cost.** A change that was begun and overtaken must now be finished too, so a quorum of its notaries must run until the ledger no longer lists them.
