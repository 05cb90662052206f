# A ledger signed without notaries

**Found by** independent tests of the ledger (B5, B6 and N3). With no notaries, which was the default, a ledger on a snapshot or a memory image could sign a number twice.
One that lost its disks could lose a checkpoint whose state root a gateway had, and then stopped for good.

**Cause.** A checkpoint was released before anybody else had stored it, and an old database looks like a crash.

**Fix.** `Settlement` always has notaries, and `kestrel ledger` refuses to start with no roster, before it opens the database. The roster is `notaries.json` beside the network's file unless it is named.
That deleted the commit with no vote, the confirmation of head queries by a write to a shared database, and the simulator's `notaries = false`.
Listening for gateways stays for the first take-over, since empty notaries cannot vouch for an old database.

Notaries inside the ledger's process would have kept old scripts running. They would also share its disks and its memory image, and so cure nothing. `bench/with-notaries` serves such scripts.

**Tests.** `a_ledger_that_gains_notaries_hears_its_gateways_one_last_time_and_can_then_lose_its_database` has the refusal and the upgrade, and `regressions/upgrade.py` starts from an earlier release's folders.
Every rig now starts four notaries. The tests of listening, and those that need an equivocation, empty all four first. So does the deterministic simulation of devices, at each start.
`restored_ledger_stops_for_good` is N3's case with notaries.

**Cost.** Four more processes, and [two round trips](notaries.md#the-cost) for each checkpoint. With two notaries away, nothing becomes final.

## The deadline ran with no link
**Found by** a review of the operator's tools. A ledger with no link to any gateway counted that time towards a send's deadline, though no money could reach it.
It now counts none while it knows gateways and none is linked. The test is `time_with_no_gateway_linked_does_not_count`.

## Waiting sends slowed every ballot
**Found by** two attacks on light wallets, on a busy machine, once their ledger had notaries. Beside a cheat's 120,000 waiting sends, finality took over 12 s.

**Cause.** Each answer of a notary needs the settlement's lock. The ledger's status sorted all waiting sends twice under that lock, three times a step, and a step that outlasted its interval was followed by the next at once.

**Fix.** The status takes no time, and the next step waits up to a second for an open ballot. **Test.** `treadmill_open_queries_about_a_long_waiting_chain_do_not_silence_a_gateway`, which failed only on an overloaded machine.
On a core that three busy loops shared, it took 52 s before and 40 s after, in one run each.
