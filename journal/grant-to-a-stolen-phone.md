# A round paid a stolen phone whose closing waited
**Found by** an independent test of the operator's tools. The day's quota of closings was used up, and a round paid a phone that the agency had ordered closed. The thief spent the grant, and the owner's new phone was then held back as already paid.

**Cause.** A waiting order held a row back only if its heir was in the same file.

**Fix.** A row is held back as `closing-waits` while the account that would get its money is ordered closed to another phone. Once that is closed, the same file pays, and the ledger forwards the grant.

**Test.** `round_pays_a_stolen_phone_whose_closing_waits`.

**Cost, and what remains.** The household waits for the closing, unless a person confirms the row or pays the new phone. An order with the agency as heir holds nothing back, since the console cannot tell it from a recall, which a grant is meant to end. `so_does_it_if_the_agency_is_the_heir` is expected to fail. The device does know which orders are recalls, but that cure was not tried.

## Compensation
An independent test of this fix found that compensation paid such a phone too. A run is now refused as `closing-waits` while any of its payees is to be closed to another phone (`compensation_pays_a_stolen_phone_whose_closing_waits`).
The other payees of that run wait too, and its dry run does not say so.

A second independent test found three gaps, which are open, and no cure was tried:
- A closing to the agency holds no compensation either (`compensation_pays_a_phone_whose_closing_to_the_agency_waits`).
- An agency that has lost its folder and guard learns of waiting orders only over a direct link to the ledger. Through a kiosk it catches up without them, and pays. That has no test in CI.
- An order that has lapsed, since its heir was closed first, refuses every run until it is given again (`lapsed_order_stops_compensation`). This fix caused that. We kept the fix, since a new order ends the wait, and a thief's spending is final.

All of these have since been fixed by [one check of every send](one-check-of-sends.md).
