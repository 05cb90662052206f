# The first run had dead ends

**Found by** independent tests of the clients and of the wallet's pages.

| It showed as | Cause | Fix |
|---|---|---|
| A restored key stopped asking for its voucher after a restart. | Only the call that took the phrase began the search. | Every start searches, unless the key is marked as unused. |
| The page wiped a certificate that `kestrel key accept` had stored. | It wrote back what it had read at its start. | It merges with the file, under its lock. |
| An owner who made a wallet by mistake could not go back. | No step removed a stored key. | "Start again" renames the key file. It is not deleted, since a kiosk may have enrolled it. |
| A restart showed other words than those on her paper. | The new key was only in memory. | It is kept in `KEY.draft`. A copy from a backup is not reused. |
| SIGTERM killed the process. | The handlers came with the node. | The first run has its own. |

**Cost.** None to a running node. **Tests.** `browser/join.test.js`, two cases of `clients_cases.py`, and `first_run_page_dies_by_sigterm`.
