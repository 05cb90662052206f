# A balance dipped when the road opened

**Found by** the eleventh check of the promises, in which 43 honest confirmations were withdrawn in one run, and made a case by an independent test under recorded load.

**How it showed.** A cut-off kiosk had confirmed a payment. When a gateway came into reach, `shown` went from 3.02 to 0.01, and stayed there while the kiosk was out of range.

**Cause.** The wallet withdrew a confirmation at the gateway's first report that it lacked the payment or its money. A gateway lacks all the money of a village that has been cut off.

**Fix.** Only an objection withdraws a confirmation: a warning, a dispute, or another block in the send's place. Money that the gateway only lacks stays in the balance.
What the withdrawal protected still holds: the advice is Wait, the money counts against the limit, and it can be spent only beside a cut-off node.
A node that holds a winning block without its signature, as in the middle of a large bundle, now names that block as the head, since a later head looked like a rival.

A grace period of a minute was the alternative. It would only have moved the dip for a stall that has left its kiosk behind.

**Cost.** Confirmed money whose distant source has lost stays in `shown`, frozen, until the kiosk's blocks reach the ledger. It would also have stayed had its owner made no trip.

**Tests.** `honest_confirmed_money_stays_shown_when_the_road_opens`, and the case `balance_dips_when_the_road_opens`. `a_trip_to_a_gateway_withdraws…` became `…freezes…`, and now also requires that an order for that money is refused.
