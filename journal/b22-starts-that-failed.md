# Nodes that never started or signed again

| Seen | Cause | Fix |
|---|---|---|
| SIGBUS at every start. | A bad sector was read through the memory map. | A file is checked when it is opened. An unreadable page reads as zeros, and is repaired or cut like any damage. |
| A sound node forgot that it had caught up. | A kill between the two renames that close a segment. | A start finishes the second. |
| A wallet never signed. | Its wallet log was of another network. | The start is refused if the first block's signature does not hold. |
| A disk that filled during a merge filled the memory, at every start. | What could not be written stayed on the heap, and the merge went on. | No slice goes in while the disk is full, at a start either. A bundle of over 262,144 blocks is refused if there is no room for `admitting`. |

**Tests.** The four cases of B22 in `regressions/disks.py`, and `a_disk_that_fills_during_a_merge_does_not_fill_the_memory`.

**Cost.** A file with a bad page is held on the heap while it is open. A paused merge keeps its bundle in memory, and the node begins no reconciliation.

**What remains.** A start still finishes a merge before it opens the API if the disk has room. Doing that afterwards would not help a phone that a flood has run out
of memory: it would fail again seconds later. That needs a cap on the flood.
