# One type for small files
**The problem.** A review of the design counted seventeen modules that used `RecordLog` directly, each with rules of its own. Five took a read error or a bad record for an empty file.
The writers had drifted too: if its file would not open, the notice deleted it, the disputes set no retry, and the write-off gave up. The files beside the key had no checksum at all.

**The decision.** A small file reads as `Stored`: absent, a value, or damaged. A write gives `Written`: done, or no room. Neither can be ignored without the code saying so.
`ValueFile` and `ListFile` do that in the data folder, and `checked_file` for files that are found by their paths.

| Option | Why it was taken or not |
|---|---|
| Damage always becomes a wait | Safe, but one flipped bit in a kiosk's `disputes.log` would make a whole valley Risky. |
| **A value is written twice, and only worse damage becomes caution** | Taken. A flipped bit then changes no answer. It doubles files of some hundred bytes, and `disputes.log`, and adds no sync. |
| Every record of a list twice | Only `winners.log`, whose records are final verdicts. A lost note or request makes the till more cautious, and a voucher or a tag comes again. |
| Sync all dirty files together in a flush | Not built. No small file is on the path of saving a payment. |
| A checksum at the end of the files beside the key | A file that is cut short would pass for an old one, which has none. So it comes first. |

Replacing a value no longer opens the old file first. That saves a sync of the folder, and leaves no empty file behind on a full disk, so an empty file can now mean damage.

**What a type cannot do.** A list that has lost its end looks like an older list. That is the case of a restored folder, and only the guard can show it.

**The sweeps.** `crates/device/tests/small_files.rs` damages every file that a folder lists, in 17 ways, and refuses each write of the till's calls.
`regressions/damaged_files.py` does the like on real processes, with the files beside the key.
