# The road, its long outage, and overload

## The aims
`kestrel sim road` should pass with a p99 to saved of 1 s, and `long-outage` should settle within 90 s. After twice the peak, or a minute on a quarter of the cores, a catchment should recover within 60 s.

## The first runs
Both ran at once on an idle machine with 32 cores, once wallets had shortcuts. Both failed.

| | Settled in | Saved | p99 to saved in each minute | Breaches |
|---|---|---|---|---|
| `road`, seed 52361 | 13 s | 8,036 of 8,583 | 7.6, 3.0, 130, 1.2 s | 146 |
| `long-outage`, seed 7301 | 151 s | 11,926 of 11,985 | 8.2, 3.2, 406, 1.9, 1.8, 2.0, 2.1 s | 278 |

## Causes
Most were traced on roads of 40 or 100 phones with the same aid officer.

| Seen | Cause | Change |
|---|---|---|
| The breaches that we read were 503s from the settled mesh. | By reading: each of 1,000 wallets is asked about a stranger's payment at once, and each look-up went to a gateway. | The nearest node is asked first. The send itself proves that it is to somebody else. |
| The officer's wallet stopped answering. | Each answer replayed her whole chain to fill in `disputed`: 58% of her processor time. | That is done only for a payment that a node has called disputed. |
| Then 35% went to asking whether her proof would fit. | The quick bound took each block for another account. | It counts accounts. |
| A stall was supplied 940 KB of her chain. | Eight requests on each link each brought the same stretch. | One request a payer. Among 40 phones, a wallet then heard 2 to 4 KB/s of offers and supplies, where it had heard 5 to 10. That run also had confirmations. |
| Floods took 6 KB/s a phone as the gateways returned. | By reading: a flooded check stayed open for 20 minutes, until the ledger had answered. | It lapses after 60 s. |
| Three full nodes behind light villages caught up at under 30 blocks a second. | Not traced. | None here. A backlog has since come to cross circuits in steps. |
| About 60 orders waited over 3 s just after the gateways died. | Their payees were being looked up, most likely along routes to dead gateways. | None. |

[Cut-off wallets also ask less](cut-off-valley.md).

## A lasting shortage of processor time
Two roads of 100 phones ran by accident on a machine that gave each one's light wallets about 1.4 cores. After a minute without their gateway, neither settled in the next 150 s: queries and floods took 4 to 11 KB/s a phone, and 40% of orders were not saved.
We did not repeat them on an idle machine. So a mesh that stays short of processor time can probably still collapse. `bench/overload.py` measures the recovery once a shortage ends.

## After the changes
All three aims are still missed. These are all the runs, at 042c0bdb. Two or three roads at a time shared 28 cores, and the catchment had the other four.

| Run | Result |
|---|---|
| `road`, seed 52361 | **Failed.** 8,574 of 8,583 orders were saved, with a p99 of 3.5 s (it was 130 s). The full nodes agreed within 40 s of the end. One stall, paid 200 times, still showed provisional payments after 120 s on an idle mesh. That is new, and is not traced. The last questions were therefore not asked. |
| `long-outage`, seed 7301 | The full nodes agreed, with all final, within 80 s of the end (it was 151 s). The run had not ended 200 s after it, and was stopped. |
| `road`, seed 481907 | Stopped for lack of time, before its gateways returned. |
| `road`, seed 930562, with neighbours asked about a payee after 0.4 s | **Failed** to settle in 120 s before the first payment, so that design is unmeasured. Seed 52361 took 98 s to get ready, where it had taken 41 s. Neither is traced. |
| `overload.py`, 1,000 phones on four cores | **Collapsed.** 120 phones had not joined when the minute on one core began. Back on four, the wallets used 3.4 cores for the next five minutes, and most payments were not even saved. `double` began in that state, so it says nothing. |

With gateways up and no burst, the road's p99 to saved is 1.2 s.
