# Grants that are paid ahead
**The problem.** A cut-off valley of 33,000 people got no round until a boat brought one. A kiosk that paid by hand from a float was then paid over by the agency.
A send could already have [a due date](optional-fields.md), and nothing wrote or read one.

| Question | Options | Chosen |
|---|---|---|
| Who keeps to the date | The rule, the ledger, or the payee's wallet | The wallet. A clock in the rule would let two devices reach two verdicts, and the ledger is out of reach on the day. So a false clock gets a grant early, and a receive still counts only once. |
| How a phone in 1970 learns the day | A signed time that certified nodes flood; the node's clock in every report; or a field of the wallet's statement | The statement, which names the latest of her due dates that the node's clock has reached. With a flood, one kiosk with a wrong clock would release the round for all 400,000. A clock in every report costs every wallet bytes for ever. A full node has no statement, so it goes by its own clock or a state root. |
| A closed account's grants | Leave them until their day; forward the sum with the latest date; or one send for each date | One send for each date, in a checkpoint of its own. The first fails an heir in the cut-off valley. The second locks up money that was hers to spend. The split reads no clock, so a repeated closing keeps its ids. |
| Whose date a light wallet believes | Anybody's; the agency's alone; or also a payer's that was closed to her | The last. Believing anybody lets a customer lock a stall's takings away until 2090. |
| A forwarded grant that outruns the standing of its closing | Claim it, or wait | Wait for ten minutes, for at most 16 sends. That order is the usual one in a boat file, whose statements follow its bundles. A cheat gains only that delay. |
| A round that is run again with no date | Pay at once, refuse, or keep the programme's date | Keep it, and say so in the dry run. The date is on the chain, so that outlasts the books. |
| The check for a repeated file | By the day of signing, or by the due date | By the due date. Otherwise June and July, paid on one afternoon, are each a repeat, while June paid again in June under another name is not. |
| Whose clock allows a recall | The agency's, or the earlier of that and the state root's | The earlier. A recall closes an account for good. |

**Found by reading.** A cut-off kiosk names only 16 of a wallet's final payments at a time, oldest first. Grants that are not due would have filled that list for weeks, and hidden every later one. They now come last.
A leaf shows at least 32, in order of id, so the agency may have only eight programmes ahead.

**Traffic** (virtual time, `a_grant_that_waits_adds_no_traffic`). At first an idle wallet with a grant that was not due exchanged 82,590 bytes an hour with its kiosk, against 68,866 without one. It named the grant in every query, as it does each open payment.
It no longer watches a final grant until it has claimed it, and the two now agree to within 5%. It wakes once a minute to look at its clock.

A first version of the kiosk's list looked at only 64 of a wallet's final payments, so more rows than that for one address would still have hidden the rest. It now stops after 16 that have no date.

## Measured
The question for a second machine was whether any new call reads too much at 400,000 accounts. These are seconds, from one run of `pay_ahead` in `bench/console.py`: a dev build on 8 cores, with an empty register and one round ahead.
A row that says "of three" has the worst of three calls.

| Call | 1,000 accounts | 400,000 accounts |
|---|---|---|
| Signing a notice | 0.03 | 0.02 |
| Reading it, of three | 0.004 | 0.006 |
| A dry run with a due date | 0.07 | 9.0 |
| Paying that round | 0.5 | 56 |
| One account's grants that are not due, of three | 0.004 | 0.08 |
| The donor's statement | 0.04 | 6.0 |
| Closing balances | 0.02 | 1.8 |
| A recall's check | 0.006 | 0.9 |

The whole benchmark passed with a register of 1,000 households. Two runs with one of 400,000 were stopped while the register was still being filled, so the reports' times lack the reading of names.
