# Nodes that never started or signed again

| Seen | Cause | Fix |
|---|---|---|
| SIGBUS at every start. | A bad sector was read through the memory map. | A file is checked when it is opened. An unreadable page reads as zeros, and is repaired or cut like any damage. |
| A sound node forgot that it had caught up. | A kill between the two renames that close a segment. | A start finishes the second. |
| A wallet never signed. | Its wallet log was of another network. | The start is refused if the first block's signature does not hold. |
| A disk that filled during a merge filled the memory, at every start. | What could not be written stayed on the heap, and the merge went on. | No slice goes in while the disk is full, at a start either. A bundle of over 262,144 blocks is refused if there is no room for `admitting`. |
| A phone that ran out of memory in a merge died again at each start. | Each start took up the same bundle. | [Caps](b27-two-keys.md) keep a flood out. And a start that finds that the last three died while they finished a large bundle gives up the rest, and keeps all that is in the log. A folder that an older build has let a flood into gives it up at once. |
| It then opened its API, and died a second later. | The bundle was still in `bundles/`, and was unpacked again. | That copy is dropped too. So is any large bundle that a start finds whole, and dies unpacking. |

**Tests.** The four cases of B22 in `regressions/disks.py`, `a_disk_that_fills_during_a_merge_does_not_fill_the_memory`, and in `device/tests/merge`, `a_phone_whose_start_died…`, `a_bundle_that_two_runs…` and `a_start_gives_up_at_once…`.
By hand: the build before the caps died of the flood of B27 under a limit of 500 MB, with 975,000 blocks in its log. This one starts on that folder at the first try, with all of them.

**Cost.** A file with a bad page is held on the heap while it is open. A paused merge keeps its bundle in memory, and the node begins no reconciliation.

A start that is killed while it finishes or unpacks a bundle looks the same as one that ran out of memory. At first a single killed start gave up an honest merge, and it now takes three in a row
(`two_killed_starts_in_a_row…`). A bundle that is given up is fetched again. Until then the heads that it left have no proof, are not passed on, and count as untraced.

A review found that a start which had no room to write the bundle's last slice counted as a killed one, so the fourth such start gave the merge up. Now the markers stay only if the merge has been given up
(`starts_on_a_full_disk_do_not_count_as_killed_ones`).

**What remains.** A start still finishes a merge before it opens the API if the disk has room. A phone that has too little memory for an honest bundle fails three more starts before it gives that up, and dies again when it next fetches it.
