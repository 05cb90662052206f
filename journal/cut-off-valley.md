# A valley that trades with no gateway

## The problem
600 phones have no gateway, and make 12 payments a second. A payee in another village should be told within 10 s at p99, and the median phone should use under 3 MB of radio in 20 minutes.

`VILLAGES=6 PHASES=valley SECONDS_PAID=1200` in `one_gateway` measures it on virtual time. Bytes are those of messages, sent and heard, without headers.
It is kind in one way: each payment is one cent of settled money, so no proof of funds has to follow other people's chains. Each figure is one run, with seed 1.

## Each step, over the first two minutes
| | Told in another village, median and p99 | Queries and bare reports, B/s heard by a phone | Lists of errands | Circuits on the first road, inward |
|---|---|---|---|---|
| Before | 5.6, 13.1 s | 1,048 | 997 | 5,858 |
| Blocks are pushed up circuits, and reports are shorter | 4.5, 8.6 s | 911 | 997 | 3,060 |
| A long list of errands is charged as several | 4.5, 8.6 s | about the same | 949 | 3,060 |
| A block that a cut-off kiosk has confirmed is asked about every 120 s, and not after 5, 10, 20 s and so on | 4.4, 8.2 s | queries fall from 453 to 236 | 949 | 3,070 |

The floor for the circuits is one copy of 24 blocks a second, or about 3 KB/s on a road that all of them cross. So a tree without a ledger would gain little with six full nodes, and it was not built.

The last step now applies only to a wallet that watches eight blocks or more, and was measured without that condition. With fewer queries, a kiosk in one test had been idle for 10 s when a neighbour came and went within a second.
A node takes that for a pause that has cost it a link, and waits 10 s.

## Twenty minutes
| | Told in another village, median and p99 | Median phone | p99 phone |
|---|---|---|---|
| Before | 14.8 s, and over 1% not at all | 1.9 MB | 87 MB |
| After all four steps | 6.2 s, and over 1% not at all | 1.0 MB | 67 MB |

"Not at all" means not within 30 s of the last payment. Two causes were left, and neither shows in two minutes.

| | Told in another village, median and p99 | Busiest road | Median phone | p99 phone |
|---|---|---|---|---|
| The same, run again later | 6.3 s, and over 1% not at all | 19.0 KB/s, which is full | 1.0 MB | 66 MB |
| A cut-off node puts no cap on a proof | 6.3, 20.2 s | 19.0 | 0.8 | 64 |
| In place of that, its confirmation stands in for the proof; and stranded blocks are asked about at a fixed total rate | 5.6, 11.7 s | 17.7 | 0.7 | 57 |
| Also, queries are not padded with idle blocks | **4.9, 9.0 s** | 12.0 | **0.6** | 40 |

- **Payees who were never told.** Their payers were stalls, whose chains of hundreds of blocks exceeded a report's cap on a proof. The last two rows count a payee as told when her page shows the payment.
- **A full road.** Each witnessed block, and each payer's tip at a stall, had a query of its own every 120 s. So the queries grew with the backlog, and each named eight blocks where one was due.
  A wallet now asks about eight such blocks in 120 s, however many it has. We had guessed that the cap was the only cause.

The cost: a wallet with over eight watches no longer hears at once of a rival to a block that it only witnesses. It still gets the proof of the conflict, and the node lists any rejected payment to its owner.

When the uplink returns, the 14,257 payments are final on both phones in 90 to 120 s. That was before a backlog crossed circuits in steps.
