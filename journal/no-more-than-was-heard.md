# No answer claims more than was heard

Five wrong answers came from taking the passing of time, or an old answer, for knowledge.

## A road that returns just before the minute ends
A check ended `unchecked` during a cut. The road returned, and the wait for finality ran out a few seconds later, before the gateway's answer. The stall was told "Hand it over" for spent money.

The check and the minute now begin again when a neighbour first claims the road again. That happens once for each payment, or a road that flaps would stop trade, so the longest wait is two minutes.
Using the return of heartbeats as the signal was rejected: they also begin to count some time after an ordinary start, and would have doubled a wait with no cut.

**A wrong guess.** The test first delayed the gateway by 8 s for good, and a full stall accepted all the same. Its route to itself had ended the test's wait for the road, so the delay hid the road's return.
A stall that has not heard of the return is simply cut off.

## Short naps
A wake-up under 4 s late was taken for a busy processor, so five naps of 3 s used up a check with 6 s awake.

| Option | Result |
|---|---|
| Treat any wake-up over half a second late as a pause | A pause begins the whole wait again. One late wake-up in the last second would double a check of 60 s on a busy phone. Not built. |
| Take off only the lateness | A nap may begin a second before the wake-up. By calculation the five naps still count as 11 s awake, which is over the 10 s that a link gets to return. |
| **Take off the lateness and the second before it** | Chosen. A busy processor loses about as much time as it was late. |

Naps put a wait off by 30 s at most, since a device that is late every time would otherwise end no check. So a phone that naps for longer than that within one check, and never for 4 s, can still end it early.

## A relay that lets one answer through
Each answer on the route put off the wallet's flood for another 120 s, so a liar could keep her settled balance out of date for over ten minutes. After a silence of a minute that no crowd explains, the route now gets 30 s for the next five minutes.
The directed test then settles within its 300 s, and the tests of crowds and of needless floods pass unchanged.

Meanwhile the balance names its checkpoint, and is called stale. The first rule for that needed an open query, and an idle wallet whose renewals are withheld has none for two minutes. A missing renewal now counts too.

## Confirmed money that the gateway lacks
A gateway cannot tell a cut-off village's money from money that has lost or is on no disk. The wallet already refused to spend it there, yet counted it in the balance. The page now shows it apart.
`shown` keeps its meaning, since programs read it and [it once dipped whenever the road opened](balance-dips-when-the-road-opens.md).

## A closed phone
Nobody links to it, so it showed a send that the closing had rejected as applied, for good. To answer 503 for its history would hide that, so each unsettled payment is listed with no verdict.

## Every step of a conversation paid the back-off
With no routes at all, `payments_become_final_on_every_wallet_whatever_the_routes` came to take 362 s against its 360, once other changes had shifted the random waits. Which change did so was not traced.
Its twelve wallets make a crowd of over eight, so each flood waited for up to 65 s, though the one before it had been answered.

| Option | That test's slowest case | A restore with no routes (limit 1,200 s) |
|---|---|---|
| As it was | 362 s | 1,133 s |
| The shorter patience for a route that is gone, too | over 360 s | not run |
| Idle time counts towards the back-off | 299 s | over 1,200 s |
| The same, only for a watch that asks nothing new | 307 s | over 1,200 s |
| **After an answered flood, up to 16 askers are no crowd unless the mesh is busy** | 162 s | 145 s |

An answer shows that the mesh has room. The cost is that nine to sixteen wallets behind a liar flood as often as eight do, within the same budgets.
