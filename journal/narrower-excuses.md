# The checks' excuses hid bugs

A review of the known faults listed what the three checkers let pass. Every excuse that remains is counted in the output.

| Passed before | Now |
|---|---|
| A 404 for a final or saved payment, or a final one turning provisional, after a lost disk | `history.py`: only another's payment, on an old disk with no steady road to the ledger. `kestrel sim`: only on such a disk. |
| Any time-out before the mesh settles | Thirty seconds of them from a running node fail. |
| Any balance of an honest owner who ever forked | Bounded from the last block before the fork. |
| Any withdrawal near a gateway, and the fall of the balance | Only with a cheat behind the payment. No fall is excused. |
| Unchecked acceptance after the first 5 s | Each first acceptance is judged while the road is whole, also for finally spent money. |
| A light history that lacks rejected payments, or any after a lost disk | Only on a cheat's phone, or incomes from before the run. The drivers first wait while a page says `incomplete`. |
| Honest money called Risky, and orders given up | Both fail. An order may be given up only within 150 s of a fault on its road. |
| Any `shown` in `kestrel sim` | Judged like `balance`. |
| 90 s for a check, 20 s for a link, and any link of the ledger's | 62 s, 10 s, and only before the ledger may sign. |
| A payment that vanishes, waits again or is flagged, at any time near a lost disk or a fork | Only if that node went down afterwards, or after the fork's second block was ordered. |
| Any undumped disk as the witness | Only one that had a neighbour at the time. |

`bench/history_answers.py` adds the checks of an independent test's stricter judge: a shown balance is one that the chain had, a final balance never goes back, and nothing is lost or owed with no fork behind it.
That judge's checks of the till, notes and changes were not taken over, since this load makes no such calls.

The eleventh check's four sends that were "applied on no node's word" spent a grant that the agency's signature had confirmed. That is by design, and has its own counted excuse.

Two expected failures that had been replaced by tests which close the account first are back beside those. A stolen key's spending before any closing has no such test, since no node can tell the thief from the owner.
