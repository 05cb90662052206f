# A service stopped scanning or starting, and the reports' other leads
**Found by** a review of what the code assumes, and by independent tests of the agency's and the operator's tools, which had only read the last five.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A kiosk could not scan once an update was installed. | It ran its own path, whose file was deleted. | It runs `/proc/self/exe`. | `installing_an_update_stops_a_running_kiosk_scanning` |
| A certificate that root accepted left the key unreadable. | The new file was root's. | It keeps the old one's owner. | `accepting_a_certificate_as_root_takes_the_key_from_the_service` |
| An account was closed to a corrected heir. | The correction had rotted in the agency's log, and the order before it still counted. The next order also cut off all after the damage. | Only the orders after the damage count, and the log is rewritten with those. | `damaged_log_brings_a_corrected_heir_back` |
| A mirror on a failed disk stopped the ledger's start. | Only a missing or corrupt copy was provided for. | The ledger starts without it. | `a_ledger_starts_though_its_mirror_can_be_neither_opened_nor_made` |
| The ledger's unit required that disk, and no step made its folder. | | The unit only wants it, and the manual makes it. | None: CI has no systemd. |
| The app did not sync `network.json`. | | It does. | None: it needs a phone's power cut. |
| A database URL's `hostaddr` was ignored. | It was not copied. | It is. | `each_server_keeps_its_own_address` |

**Cost.** After such damage, the earlier orders that had not reached the ledger must be given again. A ledger without its mirror says so only in its log, and relies on its notaries.

## Leads that were mistaken, or need no fix
- `sslmode=prefer` uses no TLS, as the manual says.
- `replace-ledger` starts the waits of sends again. A longer wait rejects nothing.
- A crash can use a proposal up and not run it. The log says that it was approved, which is true.
- A twin's twin, and a twin that was closed, are known: `a_twins_twin_and_a_twin_that_is_closed_count_as_the_same_household`.

## What held
- A new ledger key carried out only the corrected order, and no recall of an account in use (`regressions/closing_orders.py`).
- The ledger's backup and restore, killed at each sync or given a wrong source (`killed_or_misdirected_backup_or_restore_loses_the_ledger`).
