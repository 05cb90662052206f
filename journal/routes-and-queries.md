# Routes and queries

## The problem
The first light wallets held and gossiped everybody's unsettled blocks, and found a full node by a hop count that any key could forge. With 1,000 phones along a road,
20 of them full, they filled 29 cores and never agreed. A wallet ten links from a gateway could never sign, and a full node that was behind was a dead end.

## The shape
| Option | Why or why not |
|---|---|
| Each wallet answers for its neighbours from what it holds, and asks further if it must | That was the first design. Every relay stored the accounts behind it, and nothing that it said could be trusted. |
| A circuit from each wallet to a full node | A relay would keep flow control and a tunnel for hundreds of wallets, to carry a few hundred bytes now and then. [Full nodes use circuits](circuits.md), since they move megabytes. |
| One signed question and its signed answers, relayed along a route | Chosen. A relay needs no trust and keeps only the query. It can check the answer's signature, so it sees for itself which neighbour lies. |

Routes are a path vector. Babel's signed sequence numbers were weighed on paper. They end stale routes in one wave, but a liar can still claim a low metric
for the newest number, and feasibility then forbids the honest route until the origin signs another. Signing one every few seconds would cost each phone
over 10 MB a day. The price of the path vector is that a path can lie too, and that stale routes need a hold-down.

## Telling congestion from a lie
This took four versions. The test is `kestrel sim road`: 1,000 phones, six gateways, links of 20 KB/s. All wallets start at once from their keys, so about 170
of them ask through each gateway's three links. Each figure is from one run with seed 101, on a machine that was doing other work.

| Version | What happened |
|---|---|
| 1. A timeout replaces the query, and the neighbour is avoided. | After 120 s, 162 wallets could not sign yet and 266 had provisional payments. Reports took longer than the timeouts, so most were thrown away on arrival. Every relay blamed its honest next hop: 615,000 route announcements. |
| 2. A query is kept until it is answered. An overdue one is *hedged* through the other neighbours, and a link's cost rises only if a hedge wins. | 58,000 announcements, and 19 wallets were left. Reports of 20 KB still queued for over a minute. |
| 3. The same, but each neighbour's queries may be hedged every 2 s, also through routes that look like loops. It was meant to stop an attack on one stall's queries. | Far worse: 630 MB of reports in 30 s, on 1,289 busy links. A hedge became overdue at the next relay and was hedged again, so each query flooded the mesh. |
| 4. Each useless hedge doubles the pause. A query is not hedged while answers to earlier ones keep coming. A hedge can be hedged only once more. | See below. |

The second version is the forwarding plane of Named Data Networking (Yi and others, "A case for stateful forwarding plane"), with hedged requests as in Dean and Barroso's
"The tail at scale". Its point is that silence alone proves nothing, and that only a comparison between two links does.

## Bytes
| Found | Cure |
|---|---|
| Each new wallet fetched the agency's chain of 1,000 grants: first as a proof of funds, and once that was settled, as the blocks up to the agency's leaf. | The cap on a proof falls with the square of the distance while the ledger is in reach, since finality will soon do as well. It also covers the blocks that go with a settled send. |
| The cap reacts only to congestion that a wallet has seen, so the first wave of large proofs was unbounded. | The large proofs that one neighbour must relay have a budget that is less than a link carries. |
| A node cannot see that a link far from it is full, and kept sending further reports. | The wallet can, by its round trip. It tells the node how long to pause, and stretches its own timers. |
| A cheat's proof with an aggregate signature took up to 32 KB, and each wallet fetched it from all its neighbours at once: 95 MB in 30 s. | The other neighbours are asked after 2 s. |

## Stale routes
A limit on announcements was added against a flapping liar, and it delayed withdrawals too. When all gateways died, routes to them then lived on for over two
minutes and grew to 50 links, and queries circled until the machine's load was 850. Bad news is now never delayed, and after a loss each worse route must stand for 0.5 s before it is
taken. The same fault then cost 0.3 MB of announcements in all, against 125 MB.

## Wrong guesses
- We took the processor for the bottleneck, since it had been. With relays that hold nothing it was the radio, on a few dozen links.
- We tuned timeouts and penalties for an hour, on 200 phones. No setting could work, because a late answer was thrown away.
- We expected downloads to fill the links. After the gateways came back it was uploads: many payees each brought one busy payer's chain, and hedges multiplied that.
- The deterministic simulation, with 30 wallets, showed the first collapse in one seed of a thousand, and none of the others.
