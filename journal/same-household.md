# The officer says whether a closing joins two households
**Problem.** The register inferred a merge from names, numbers and reports of lost phones, in about 110 lines. [The last repair](closing-merges.md) still dropped a household that was closed to a namesake.
It also called a widow a duplicate for having "the same ID number" as her husband, whose details she was compared under. And `kestrel close`, which cannot be undone, asked nothing.

| Option | Outcome |
|---|---|
| A better inference | A namesake's phone and a replaced phone hold the same bytes. |
| Refuse a closing with no answer | A stolen phone would stay open because of a script's missing flag, or damaged books. |
| With no answer, always ask | Every script of 0.2 would hold its household back, and lost books would ask again about every replaced phone. |
| **Store the answer. With none, merge only records that name one person** | Chosen. |

"One person" is one ID number, with one name or a report of a lost phone, where nobody has told the two apart. An answer outranks that, and can be changed.
"Another household" only keeps the records apart. Whether its grants should go to a neighbour's phone is still a decision, since a cheat can be closed to a victim.

**Old books.** Asking about all earlier closings would hold back every replaced household that has no ID number. A simpler rule for them would err both ways.
So the old inference runs once more, when the migrated books first get the chain's closings, and its merges are stored as answers. That keeps its code, in `earlier_merges.rs`.

**The reason for a question** is now worked out from the two records that are shown. If they share nothing, it is `heir` or `closed-account`.

**The command** shows both accounts and asks, if its input and its errors are both on a terminal. Elsewhere it closes at once, as `kestrel pay` pays. Requiring `--yes` everywhere would have stopped existing scripts from closing a stolen phone.

## A second household on one key
The first record counted, and the second was "known already". Holding the whole account would let any kiosk stop any grant. A list of its own would have needed its own search, decisions, corrections and comparison with duplicates.
So the second gets an ordinary entry, under a hash of the account and its identity. It is never the senior of two twins, so its own later phone takes over, and the shared entry is what is asked about.

**Costs.** A replacement with no ID number takes one more click if the order gave no answer, or the books are lost. A merge that 0.2 made wrongly stays until an officer corrects it.
Two households on one key have one row, so reports name only the first, and excluding the first holds both. "Camp, north" is no longer in a round for "North Camp", and the page says so.
