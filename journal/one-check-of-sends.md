# One function decides every send of the agency's
**The problem.** Grants, lost grants and compensation each had a check of their own, and ordinary payments had none. So [a thief was paid](grant-to-a-stolen-phone.md) on four paths, and [a stall's cash was spent](grant-signed-again-from-a-stalls-cash.md) on one.
A round also paid a phone that was reported lost, while its closing waited for a second person.

**The rule.** `Device::allow_send` refuses a send whose money would end at a stopped phone, or that the final balance less the stalls' cash does not cover. A run skips the first kind, and ends at the second. Dry runs read the same `StoppedPhones` and `spendable`.

| Question | Options | Choice |
|---|---|---|
| How does the device know what stalls are owed? | The console tells it a figure, which is stale at once and needs sound books. Or it reads the chain. | The chain. `CashBook` moved to the wallet crate, and the console reads the device's copy. The books only say which voided sums a bank's file has paid. Without them those count as owed. |
| Does a lapsed order stop payments? | No, and a thief is paid. Or yes, with its own name. | Yes. The phone is as stolen as before, and only that payee waits. |
| Can a person overrule a stop? | Never, or by confirming a round's row. | By confirming. No order can be withdrawn, and anybody can report a neighbour's phone as lost. It covers only a stop that the plan had. |
| How does an emptied agency hear of orders? | Gateways keep and relay `Held`. But then nothing shows that a list is whole or fresh, the agency may be several links from a gateway, and a light gateway keeps nothing. Or it asks along its route, and the ledger signs the answer with a challenge. | It asks. A relay keeps one question for each link. |
| Who waits for that answer? | Every start, for good: a cut-off agency could pay nothing. | A disk that has lost its chain or its log of orders waits for good. Any other waits for two minutes at most, and only with a route to the ledger. |

**Cost.** One round trip at each start of the agency's node, beside its head query, and one more for each 32 orders. The register's statuses are derived once more for each plan, and for each thousand payments of compensation.
A false report of a lost phone holds a neighbour's row until an officer decides. An emptied agency whose uplink fails between the answer to its head query and this one waits for the uplink, and cannot overrule.

**The simulation** then failed 2 of 150 seeds with the agency's node, since its officer did not do what the refusals say. In 2305843017633727221 a payee's order had lapsed, and in 2305843017633727173 a top-up needed cents that a stall was owed.
Once the faults have ended, she now gives such an order again, and mints for such a top-up. No check has changed.

**What remains.** An old disk with no route to the ledger cannot know of an order that it has lost. A closed relay passes no such question on.

**Tests.** `device/tests/issuing.rs` compares random orders, reports, hand-ins, lost disks and three kinds of send with a model. `regressions/stolen_phones.py` has the console's side.
