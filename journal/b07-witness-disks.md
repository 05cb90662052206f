# A witness lost saved payments to its own disk handling

| Seen | Cause | Fix |
|---|---|---|
| A light witness signed receipts for a deleted file. | An error after a compaction's rename was taken for harmless. | Such an error stops the node (`ReplaceError::Fatal`). |
| An idle light wallet's log grew by 45 KB a flush. | After a harmless failure it appended the whole compacted log, and tried again at once. | It keeps only what was unwritten, and tries again after another 3 MB. |
| A file named `20270105.log` made a start delete `blocks.log`. | Any number was taken for a missing segment. | An active segment that follows the closed ones is always believed. What is not is set aside, never deleted. |
| Adding or dropping `--light` stranded a saved payment. | Each role reads only its own log. | The start is refused while the other log has unsettled payments (`device/src/role_change.rs`). |
| A kill while a corrupt log was cut left it passing for whole. | The cut came before the record of it. | The file `log.cut` is made first. |
| One bad page took all three copies of a wallet log's record. | They are adjacent. | A fourth copy goes on a later page. |

Two more were fixed from reading alone, and have no test, since they need a real power cut: after a failed sync the pages are written again, so
that the next start's sync is a real one; and every folder that a start creates is synced.

**Tests.** The five cases of B7 in `regressions/disks.py`, `device/tests/witness_disks.rs`, and `store/tests/recovery.rs`.

**Cost.** The wallet log is a third larger. Files that are set aside take room until somebody deletes them. A full node in a busy mesh nearly always
holds a provisional send, so it can seldom become a light wallet in the same folder. Old folders open as before.
