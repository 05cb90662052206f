# Notes that did not come, and histories that passed for whole

**Found by** an independent test of the clients. The cases are in `regressions/notes_and_histories.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A quiet till did not count final payments while others traded. | Flooded searches for other payees used up a neighbour's one budget for notes. | Those searches have a budget of their own. |
| A till did not count a payment whose payer had crashed before writing its note. | Only a repeated order restored the note, and the page stops at finding the order. | Finding the order restores it. The home screen does that for each unanswered order. |
| After a lost disk, the retry of a paid order got 422, which means unpaid. | The sale's remainder was checked before `maybe-paid`. | `maybe-paid` comes first if the sale has a forgotten payment of that amount. |
| `kestrel history` and the home screen showed a partial history with no warning. | Neither read `incomplete`. | Both say so. |
| A history near its bound was called complete while it grew. | An overflow was taken to end the refilling. | It is incomplete while any send is still to be fetched. |

**Cost.** A neighbour can have twelve messages about notes read each second, where it had four.

**What remains.** One link carries about four relayed notes a second, and more are delayed. A payer who crashes and never looks at her order again sends no note.
