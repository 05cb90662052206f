# A payment's date was only its payer's word

**Seen.** A phone whose battery had run flat started in 1970, and paid a stall. Her history and the agency's `payments.csv` both dated that sale 1970.

**The stall.** Her wallet log has each payment's arrival, so her history shows that, and the payer's date too if it is over an hour away.
A payment that came while she was catching up has no arrival to show: after a restore, her whole history would be dated that day.

**The export.** No block says when it was settled.

| Option | Why not |
|---|---|
| A minute in each checkpoint | An audit could check it, and every node would agree. But it changes the checkpoint's hash, the bundles, the notaries and the ledger's database, and earlier checkpoints would have none. |
| The signed state roots | A node keeps only the latest, and the last checkpoint may have none yet. |
| The dates of the other sends in the checkpoint | There may be no others. |
| **The exporting node's own clock** | Chosen. |

A full node notes the last checkpoint of each minute, in 20 bytes. An export copies the dates of its checkpoints to `labels.json`, and the audit requires `settled_by` to follow from those, as it does the currency.
A record says "by then", so a lost one makes a date later and never earlier. What a node had before the upgrade, or got while it caught up from an empty disk, has no date.

**Cost.** Up to 29 KB a day on a full node. Two nodes' exports can differ in that column, and an audit cannot confirm it.

**Test.** `sale_is_dated_1970_at_the_stall_and_in_the_export` in `regressions/calendars.py`.
