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

## Cost
Behind a crowd, a slow look-up of a payee sends one query to each neighbour, and another each time that its wait has doubled.
