# The agency asks its kiosks through the ledger
**Problem.** In a trial of six weeks the agency's list of kiosks did not change when one died, and the ledger's had no names, versions or disk space. Every list of households was a file that a person had to send.
The agency and its kiosks have no link to each other: each dials only the ledger.

| Option | Outcome |
|---|---|
| Kiosks push reports, and the ledger stores them for the agency. | The ledger would need a mailbox, quotas and a place in its backups, for data that the kiosks keep anyway. |
| The ledger passes one roll call to all its gateways. | Any enrolled key can dial the ledger, so a thousand answers could fill the agency's uplink. |
| Put health and lists in blocks. | Every full node would keep them for good, and nothing could be erased. |
| **The agency asks each kiosk by name, and the ledger relays one answer to each query.** | Chosen. The ledger stores nothing, the agency sets the pace, and old books heal by asking again. |

The first three were reasoned about, and not built.

**Pages.** A kiosk's whole list is about 800 KB, and all sixty are 48 MB, or 40 minutes of the agency's uplink (calculated). So the agency keeps a cursor in the transaction that adds a page.
We first meant it to be a count and the last address. A kiosk on an old disk can have another household before that same address, which would be skipped. The cursor is now the hash of the last encrypted record, which is random.

**The wait after a start.** Lists are not fetched in the first ten minutes unless a person asks. After a lost disk the order of lists decides seniority, and a backup has erasures that a kiosk may not have heard of.
The wait also leaves the earlier tests as they were, since they expect a list to arrive only when it is carried. No test sits through it on real processes: they end it by asking.

**Measured.** Sixty kiosks with 17 households each, as processes of a dev build on loopback, on a busy machine, in one run. The list of kiosks took 6 ms, all 1,020 records were fetched in 17 s, and seven killed kiosks showed as silent after 31 s.
The time is that of the kiosks' look for queries once a second, three kiosks at a time. [The calls at 400,000 households](erasure.md#measured) are listed with erasure.

**What remains.** Both ends need an uplink of their own, and a boat file carries no health. A thief of a kiosk's key now gets records into the register with nobody looking, up to twice its quota.
