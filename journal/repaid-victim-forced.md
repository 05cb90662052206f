# Repaying a victim got her honest payment forced

**Found by** an independent test of the core.

**How it showed.** A trader's purchase had bounced on a cheat's money. While her hamlet was cut off, the cheat repaid her in town. She then spent a neighbour's honest 20.00, and a walker brought that send to the ledger without its source.
After an hour the ledger forced it, so it was finally rejected, and neither she nor the stall had the money.

**Cause.** The repayment ended her excuse, so she was in arrears, and any arrears gave an account the cheat's hour.

**Fix.** Arrears that come only from short sends give none. The hour is there so that a cheat's waiting rival cannot hold up his victim's verdict, and such a cheat owes for a lost send.

**Cost.** If an account that owes only for short sends claims invented money, its send waits until the agency forces it, like that of any account in good standing.

**What remains.** An owner who has forked on an old disk, and is cut off when her loser comes to town, still has the hour. Her blocks are those of a cheat.
The hour could be kept to forks that are undecided, which would spare her later sends. But the payees of every proven cheat would then wait for the agency, which `a_cheat_who_is_exposed_after_his_hour…` forbids.

**Tests.** `a_victim_who_has_not_heard_that_she_is_repaid…`, and `regressions/forced_victims.py`. `nor_has_an_owner_who_has_not_heard…` is expected to fail.
The simulation's check now also fails if an account that is only short is forced after the hour.

## Her own top-up gave her the hour
**Found by** that regression case, which failed once on a very busy machine. The run was not kept, so its cause was deduced, and then shown on virtual time.

**Cause.** When she hears that she is repaid, her wallet tops up her short send. That top-up waits behind her waiting purchase, and so counted as a repayment that lacks money.
If it reached the ledger a checkpoint before the neighbour's send, she had the cheat's hour, which was already over.

**Fix.** A waiting top-up of a final short send counts as that short send does. The simulation's check says the same. The cost is the one above.

**Test.** `nor_has_she_once_her_top_up_waits_behind_her_purchase`.

An independent test of this fix showed both that cause and the cure on real processes. It also found that an heir who tops up her old phone's short send still got the hour, since only her own sends counted.
Those of the accounts that are closed to her now count too (`nor_has_her_new_phone_once_it_tops_up…`).

## What is still open
Another independent test found that an heir who confirms a purchase that the closing has rejected gets the hour too, if that repayment waits behind an honest send. The send that it names is lost and not short, so it is not spared.
Her honest purchase was forced in five runs of five. Sparing such repayments too was not tried, and CI has no test of it.
