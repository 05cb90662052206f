# An order that waited was carried out after its reason had ended

**Found by** [an independent test](regressions-of-the-agencys-fixes.md) of the agency's fixes. An order was checked when it was given, and could then wait for days.

| How it showed | Test |
|---|---|
| The ledger was off. The heir was reported lost, and the order then handed the balance to it. | `waiting_order_hands_a_balance_to_an_heir_stolen_since` |
| A longer notice had a recall shown as `lapsed`. A ledger that started before the agency carried it out. | `recall_that_is_shown_as_lapsed_is_carried_out` |
| By reading: a recall that waited for the quota took the grant of a phone that was reported lost since. | `waiting_order_ignores_a_change`, which tries every change |

**Fix.** The agency's node withholds an order while it would refuse to give it. The ledger already had a state for an order that waits for the agency's word, and records that one.

| Option for a lost heir | Outcome |
|---|---|
| Send the order to the heir's replacement. | Nobody has approved that heir, and a kiosk's thief could name one. |
| Close the account to the agency. | That cannot be undone, and the register then drops the household. |
| Close the account, and hold its money there. | It stops both thieves. But it needs a new term in stored orders and in the ledger's entries, and a second order to release the money. |
| Withhold the order. | Chosen. It is what a fresh check does, with `heir-stopped`. |

For recalls, the first idea was to show `lapsed` only on the ledger's word. That is true, and still takes the grant. A recall is never urgent, so the ledger now carries one out only while the agency's node is linked and has listed what it withholds.

**Cost.** The old phone stays open while its order is withheld, so a false report of the heir delays a closing until an officer decides. An order from before a restart goes to the ledger once the agency may sign, about six seconds later.
Recalls wait while the agency's node is off. **What remains.** A ledger that holds an order and is cut off from the agency cannot hear of a report, and the order is shown as `no-uplink` meanwhile.
