# A witness lost saved payments to its own disk handling

| Seen | Cause | Fix |
|---|---|---|
| A light witness signed receipts for a deleted file. | An error after a compaction's rename was taken for harmless. | Such an error stops the node (`ReplaceError::Fatal`). |
| An idle light wallet's log grew by 45 KB a flush. | After a harmless failure it appended the whole compacted log, and tried again at once. | It keeps only what was unwritten, and tries again after another 3 MB. |
| A file named `20270105.log` made a start delete `blocks.log`. | Any number was taken for a missing segment. | An active segment that follows the closed ones is always believed. What is not is set aside, never deleted. |
| Adding or dropping `--light` stranded a saved payment. | Each role reads only its own log. | The start is refused while the other log has unsettled payments (`device/src/role_change.rs`). |
| A kill while a corrupt log was cut left it passing for whole. | The cut came before the record of it. | The file `log.cut` is made first. |
| One bad page took all three copies of a wallet log's record. | They are adjacent. | A fourth copy goes at least 4 KiB later. |

Three more were fixed from reading, and were later reproduced on the build from before, with a library that makes the system call fail or records it.
- A failure to reopen the log after the rename lost a saved payment as the first row did (`light_witness_cannot_reopen_its_log`).
- After a failed sync, the next start signed a receipt for pages that were only in the cache. They are now written again, so that its sync is a real one. The case plays the kernel's part, and zeroes
  what was not written again (`witness_trusts_pages_whose_sync_failed`).
- Only the last folder that a start created was synced. Now all are. The case looks at the calls, since it cannot cut the power (`new_folders_are_not_synced`).

**Tests.** The cases of B7 in `regressions/disks.py`, `device/tests/witness_disks.rs`, and `store/tests/recovery.rs`.

**Cost.** The wallet log is larger (see below). Files that are set aside take room until somebody deletes them. A full node in a busy mesh nearly always
holds a provisional send, so it can seldom become a light wallet in the same folder. Old folders open as before.

**Review.** The tests fail with the check of roles, the salvage of a damaged log, the rule for stray files or the fourth copy switched off.

The new records and sync marks had been added under format 5. The build before them cut a witness's log from 5,421 bytes to 1,440, and the payment that it
kept was gone. The format is now 6, and a folder of format 5 is [marked](../docs/disk-format.md#versions) at its first start, which replays the whole log once. This was checked
with that build on real processes, in both directions: a ledger, a gateway, a full and a light payer, and a full and a light witness.

## The last page of the wallet log
The fourth copy at first waited until the file had reached its next page, so a bad last page took the newest records and their idempotency keys. Each sync now pads the file and writes the
fourth copies first. We rejected a second file, which would cost every payment a second sync. `a_wallet_log_loses_nothing_to_its_last_page` failed before, and a test beside it damages any 4 KiB, at three starts in a row.

It costs 4 KiB for each sync of the wallet log, which is one for each payment or batch of claims: 2 MB a day at a stall that is paid 500 times. Readers always skipped bytes that are no record, so the format is the same.

## What was tried against the wallet log
A payee chooses the 32 bytes of its address, and those can be a sound record. If a power cut tore the entry around it, reading found that record, and the wallet never started again.
Such an entry is no longer written (`an_entry_that_holds_a_record_of_its_own…`).

After 10,000 payments with a sync each, the log had 52 MB, and took 0.26 s to read from memory on a busy machine. Reading now passes over zeros 64 at a time, and takes 0.10 s. Both grow in proportion, since the log is never compacted.
