# Five answers that were still wrong
Each was a row of the known issues, and each has a test that fails on 07bc53bf or names the new refusal.

## A kiosk on old books kept an erased record
[The check from outside](promise-check-18.md) found that the agency said for ten minutes that every kiosk had confirmed. There were three causes.

| Cause | Fix |
|---|---|
| Only a page of the list showed the old books. | Every answer already says whether the kiosk has the last record that was read. If it has not, all its erasures count as unconfirmed at once. |
| No page was fetched for ten minutes after a start. | Books that have an erasure do not wait. The wait is for lost books, which have none. |
| A silent kiosk was asked again only after a minute. | An open query is repeated every 10 s. By calculation that is about 1 KB/s of the uplink while all sixty are silent. |

Sending the order during the wait, with no page, was the other option. It would erase the record, but only a page can confirm that.
`history_office.py` had been changed to ask for the lists before the old disks come. That line is gone again, and seed 818206 then passed in one run of 150 s on a dev build.
The agency still knows only what it has last heard. A kiosk that goes back between two rounds counts as confirmed for up to a minute, and one with no uplink until its next file.

## Hundreds of grants that were not due hid a later one
A light wallet keeps 256 unclaimed sends. A programme may now pay one account ahead in 16 rows, so eight programmes take half of that room. With more, none of that account's rows is paid, and the dry run says why.
A limit over all programmes would need a look-up in each for every payee. The case now also pays the 128 grants that are allowed, and then a round that is due.
An heir gets one send for each due date of each account that is closed to it, and that is not limited.

## A boat file was refused though its payments were in
An agency that has met no peer cannot tell whether a kiosk is closed, so it cannot take a list. Refusing the whole file first would be simplest, but then an agency that restarts while its uplink is down could pass no payments between valleys.
So the call succeeds, counts the blocks, and sets `list_left_out`. The wait of 20 s has moved from the command to the node, so the page has it too.

## A missing checkpoint was called a large merge
It has its own refusal, `boat-lacks-checkpoints`.

## An old disk told other accounts' stale balances
Those waited only for the first peer, on the ground that they are never better than the peers' word. But a light neighbour's answer is only about the owner's chain.

| Option | Outcome |
|---|---|
| Wait for all that the owner's own balance waits for. | A node that meets the ledger days after its start would tell no balance and no fork for a whole merge. So would one whose owner's last block is lost. |
| Wait for six seconds. | It leaves a hole: a gateway whose owner never signs gets no block back, so nothing shows that its disk is old while the checkpoints are on their way. |
| **Wait until the ledger has answered or the peers have had their time, and then for the checkpoints that were named before the owner could first sign.** | Chosen. |

A full node that starts far behind, with the ledger in reach, now answers 503 for other accounts until it has caught up. With no ledger in reach it does so for about six seconds.
