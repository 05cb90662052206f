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
| 4. Each useless hedge doubles the pause. A query is not hedged while answers to earlier ones keep coming. A hedge can be hedged only once more. | Every wallet could sign after about 35 s, and every phone was right 50 s after the last fault. The light wallets used 2.7 cores. |

The second version is the forwarding plane of Named Data Networking (Yi and others, "A case for stateful forwarding plane"), with hedged requests as in Dean and Barroso's
"The tail at scale". Its point is that silence alone proves nothing, and that only a comparison between two links does.

## Getting round a liar
The test is the deterministic simulation, on the one seed in thirteen whose plan has a lying relay. That key has up to four links, claims to be the ledger, and drops, replays or
alters three messages in four. The hard cases are lines of 25 to 30 wallets, in which it draws most routes. A seed fails if any wallet is still behind after 300 s.
The counts are of such failures, scaled to 200,000 seeds of all kinds. Each row is a different range of seeds, and the counts are small, so only large steps mean anything.

| Change | Failures | What the rest showed |
|---|---|---|
| A link's *cost* rises until the route that answered is the cheaper, and is announced. | 10 | Two liars drove the honest links to the cap on cost, where the liars won again. |
| A slower neighbour is *demoted*, as with BGP's local preference. Nothing is announced. | 6 | A query for proofs on a long route was given 103 s, and its wallet replaced it first. So it was never overdue. |
| No query gets over 30 s. Any second copy has its hop limit halved. | 6 | Every relay behind the liar gave up at about the time that his neighbour hedged. They fell back on a lesser node, whose answer ended the query that was about to find the true route. |
| A failed route has 10 s of grace. A copy can be copied only once more. | 3 | Where three relays in a row were drawn, the third could not hedge, and so never learned. |
| A neighbour that is given up, or forges a report, is demoted too. | 1 | An audit pinned a query to the liar by using up its hops. |
| A query that cannot be copied is *moved*, whenever its route changes. | 1.3 | Moved queries wandered while routes oscillated, and fed the liar new ones to alter. |
| It is moved only as a hedge. | 0 in 400,000 | The road no longer settled. See below. |
| A neighbour is demoted only if it answers nothing, and has not withdrawn its claim. | 2 | |

**The simulation and the road pulled apart.** With 1,000 honest phones, demotion itself was the fault. The copies of a query often merge further on, so one answer came back by two links at once, and the
later copy looked four times as fast. Devices that prefer long routes oscillate, as BGP does under conflicting policies, and when the gateways died their stale routes grew to over 100 links. These are single runs of the first minutes of `road`, seed 202.

| Demotion | Every wallet can sign after | Route announcements in the worst 10 s after the gateways die |
|---|---|---|
| On any lesser answer, failure or lost race | 115 s, on a busy machine | 87,000. In a whole run with it, 133 wallets were left behind. |
| Never | 38 s | 22,000 |
| Only if the claim stood, or the race was lost by 2 s | 40 s | 69,000 |
| The same, by 20 s | 54 s | 88,000 |
| Only if the claim stood, and never for a race | 51 s | 9,000 |
| The same, and for a race if the loser answers nothing. Chosen, since a silent liar must be left in seconds. | 41 s | 30,000, and 200 in the next |

A whole run of the chosen version (855b43f4, seed 303, beside other tests) kept every promise, with a p99 to saved of 0.50 to 0.74 s in each minute, 3.9 cores and at most 14.5 MB of heap.
The median wallet used 1.0 MB of radio in 360 s, and the busiest 19.9 MB. But it missed its 120 s: one wallet still had a provisional payment, and the full phones, which catch up over circuits in 45 s steps,
lacked up to 400 of 18,351 blocks. The median time to final was 98 s, against 63 s for version 4. The cause of that is not known.

So a liar who drops only some queries keeps his place, and each of those is rescued by a hedge. It would be better to keep routes at their shortest, and let demotion steer only the queries. That was not built.

**Storms.** In a third of those seeds one key kept a whole line 20 to 80 s behind, without meaning to. It passed on each query that it got, altered, so that each was new to the honest
relays. They sent it on several links as routes flapped, and some copies came back to the liar. Once more than one came back for each that left, the storm fed itself: 98,000 queries in 250 s.
The cure was to bound the copies of one query by construction, whatever causes them. A real attacker can still flood at its budget.

**What is not solved.** Relays learn one at a time, and an honest neighbour whose route a liar has drawn looks just like the liar. So there is no bound on the time that several liars can cost.
These would give one, and were weighed only on paper:

| Option | Against |
|---|---|
| Flood a query when its route has failed, with a fair share for each asker (Perlman's robust flooding) | Every relay must check the asker's enrolment, and keep the report for copies that come late. A cut-off road of 1,000 wallets must not flood, so it needs proof that the ledger is in reach. |
| Signed routes, with each hop's signature (as in BGPsec) | Two colluding keys still make a short cut, and one key can still drop what it draws. |
| Ignore a forger's routes altogether. This was built. | A wallet whose only neighbour had once forged a report could never use it again. Its route is now the last resort. |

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
- We took a short first demotion, of 10 s, to be kinder to honest neighbours. Wallets ask about once a minute, so each query met the liar anew.
- The deterministic simulation, with 30 wallets, showed the first collapse in one seed of a thousand, and none of the others.
