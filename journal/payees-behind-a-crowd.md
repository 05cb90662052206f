# A payer behind a crowd could not look her payees up

Our own runs of `kestrel sim road` and `long-outage` found this. [The cure for a full road](backpressure.md) had caused it.

## Seen
In both scenarios an aid officer pays 50 strangers a second from a light wallet, four links from a kiosk. Her orders got 503 `checking-payee` until the driver gave up, after 10 s.

## Cause
A wallet that is short of processor time [does not ask through every neighbour](overload.md#decision). Since a neighbour's overload came to count as her own, that held behind any crowded relay too.
Her road is full of her own payments, so her one payee query is often replaced before its answer comes. The answers through her other neighbours had made up for that.

## Fix
Only her own late timers stop her from asking around for a payee. Slow checks still wait, since on aid day every wallet has one.
`a_payer_behind_an_overloaded_relay_finds_her_payees_by_another_way` fails without that.

## Every run
All are release builds, and shared the machine with builds, at loads of 100 to 300 on 32 cores. The two with the fix had the highest loads, extra logging, and asked around with late timers too.

| Scenario | Build | Missed | Of which the officer's, about | Saved, p99 |
|---|---|---|---|---|
| `road` 3655545590 | 3118440a | 11 of 8,429 | 0 | 5 s |
| | aa5a8f52 | 81 | 70 | 10 s |
| | With the fix | 58 | 35 | 8 s |
| `long-outage` 2263442093 | aa5a8f52 | 266 of 12,266 | 245 | 335 s |
| | With the fix | 109 | 70 | 9 s |

That run of aa5a8f52 also failed, since 12 of about 1,000 look-ups at once took over 4 s on the settled mesh.

## On an idle machine
`road` 3655545590, three runs of each build in turn on 32 cores. All held every promise. The later build has all the fixes up to this one, so this is their joint cost.

| | a973a480 | With the fixes |
|---|---|---|
| Missed, of 8,429 | 9, 8, 10 | **53,** 15, 9 |
| Saved, median | 0.31, 0.36, 0.31 s | 0.41, 0.41, 0.40 s |
| Saved, p99 | 2.3, 2.7, 2.5 s | 6.8, 3.9, 5.0 s |
| Final, median | 38, 51, 30 s | 45, 49, 40 s |
| KB a payment, over all links | 84, 114, 85 | 90, 92, 94 |
| Processor time | 1,912, 2,214, 1,976 s | 2,075, 2,147, 2,146 s |
| The largest light heap | 16.2, 16.5, 15.2 MB | 18.2, 18.0, 18.3 MB |

**So the fix is only partial.** The first run's misses were in the minute of the officer's burst and the heal. We infer that her payee query is still replaced after 5 s, when its answer takes longer. [The cause](witness-requests-fill-the-link.md) was on her own link.

## Cost
Behind a crowd, a slow look-up of a payee sends one query to each neighbour, and another each time that its wait has doubled.
