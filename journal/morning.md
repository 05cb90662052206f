# A morning of restarts

## The problem
A third of 2,500 phones restart within a minute. The p99 until an owner could pay was 81 s, where 15 is wanted. Virtual time had given 11 s.

A route of 40 links then loses a relay every 4.5 s. The floor is the 6 s that every start listens for. A head query to the far villages takes about 5 s, and two in five meet a restart and are partly repeated.

We suspected a regression, and there was none. The benchmark on virtual time linked a restarted phone up again in no time, and asked only whether she might sign.
With one second off the air, and a wait for her balance too, it shows two causes.

## 1. Every restart withdrew the routes behind it
A thousand wallets lost the ledger for a moment. Each took that for a heal, and sent its watch over the trunk road again.

A device whose next relay's link ends now tells nobody anything worse for 2 s. It sends queries round that relay if it can, and otherwise keeps them (`light/src/route.rs`).
A restarted process was back in 0.2 to 1.5 s. The cost is that a true cut is known 2 s later.

| `one_gateway`, seed 1, one run each | May sign, p99, s | Watches inward on the trunks, KB/s | Messages from each phone |
|---|---|---|---|
| 700 phones, before | 15.7 | 3.0 | 770 |
| after | 11.2 | 0.1 | 407 |
| 2,500 phones, before | 21.0 | 13.2 | 571 |
| after | 9.0 | 0.9 | 304 |

## 2. Her balance waited for the kiosk's circuit
On real processes nearly every owner could now sign within 15 s, but some were told no balance for 46 s. A wallet's disk may be old, so it first needs a report under the state root that its head query was told of.
It asked only its nearest node for that, whose circuit kept breaking. A node that knew itself behind even held the watch.

The second such query now goes to the gateway, and the watch then comes back. A node that lags holds only the watches that await a verdict.

| `catchment.py --valley`, 700 phones in a row of seven villages, seed 5; one run each on a full machine | Median, s | p99, s |
|---|---|---|
| The first cure | 8.0 | 42.0 |
| The query to the gateway too, with circuits ahead of reports and retried every 2 s | 7.1 | 23.8 |

The change to what is held was not measured by itself. [whole-catchment.md](whole-catchment.md) has the larger runs.

## What failed
| Tried | Result |
|---|---|
| A query that a new route has led round a loop is sent on at once. | No change on virtual time |
| A wallet keeps to its shortcut for 5 s after that has gone. | 1,376 B/s inward, against 1,414 |
| The watch stays at the gateway once it has the root. | We think that this helped to fill the trunks on the next aid day, at 6,667 phones. |

## What remains
- A circuit takes about three round trips to bring its first checkpoint, and one of 15 links lasts 12 s. So a payment's p99 to final is about 40 s during such a minute. A circuit that resumes was not built.
- A head report that named her leaf would spare the second long round trip. But no leaf lists a payment that was rejected with nothing recovered, so that needs its own proof of safety.
