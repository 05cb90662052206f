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

## The stall, and the slow start
They had one cause. A confirmed payment became final only once its send was among the wallet's evidence, which took all the blocks from there to its payer's leaf.
The officer's did not fit in any report. The agency's did, and at the start a thousand wallets fetched them. Her own leaf now settles it, since it covers her claim.
We had suspected slower re-asking. Our first three directed tests passed, since their payers' chains were short enough to fetch.

| Also found | Change |
|---|---|
| A far stall took 141 s to claim 1,000 payments, 256 for each leaf of hers. | One leaf of their payer's settles them all: about 50 s. |
| 27 of 1,000 look-ups at once took over 4 s, mostly in villages with no full node. | A look-up fetches no signature. |
| The check took two accepted payments for lost in a crash. | By reading, they were in the log, and `dump` left out confirmed sends. It prints them now. |

## The last runs
At 469627b9, release build, up to four at once on 32 cores. These are all the runs of that build.

| Run | Passed | Ready, s | Settled, s | Saved, p99 | The same in its first minute, and its last |
|---|---|---|---|---|---|
| `road` 52361 | yes | 34 | 4 | 3.0 | 9.3, 1.1 |
| `road` 275364 | yes | 45 | 14 | 2.6 | 8.8, 1.1 |
| `road` 293914 | yes | 41 | 7 | 5.5 | 9.9, 1.5 |
| `road` 419625 | yes | 44 | 26 | 4.3 | 6.9, 1.7 |
| `road` 52361, with a shortcut for every wallet, and asking around after 0.4 s | yes | 42 | 8 | 2.4 | 2.4, 1.1 |
| `long-outage` 7301 | **no** | 43 | 74 | 2.8 | 9.2, 2.1 |

The fifth row suggests that the slow orders are those of wallets near a dead gateway, which have no shortcut. It was not kept, since its cost to a catchment is unmeasured. Even a quiet minute takes over 1 s, because [a payee must be looked up](payment-path.md#the-floor).

`long-outage` had four breaches. Three look-ups of about 1,000 got 503 on the settled mesh, which is not traced. One payment was `waiting` and shown as `unfunded`. Its advice was cut from our copy, and by reading was Refuse, which the check allowed only for a proved verdict.

Earlier, with six cores each, seeds 52361 and 930562 [collapsed](overload.md#a-cut-in-a-large-mesh), and two more runs were stopped for lack of time. On seven, `long-outage` settled in 141 s with 135 breaches.

## Each aim
| Aim | Reached | Attempts |
|---|---|---|
| The road passes on 52361 and three fresh seeds | **Met** | Shortcuts: 146 breaches. Look-ups at the nearest node: never settled. Her own leaf, and unsigned look-ups: four of four. |
| Its p99 to saved is 1 s | 2.6 to 5.5 | Less work for a busy payer: 3.5. Shortcuts for all, and early asking around: 2.4. |
| A far stall claims 1,000 in 60 s | **Met**, about 50 | Whole leaves of her own: 141. The payer's leaf. |
| `long-outage` settles in 90 s | **74**, but the run fails | Shortcuts: 151. Steps: over 200. Her own leaf, on seven cores: 141. All the changes: 74. |
| Twice the peak: recovery in 60 s | **Met** with 1,000 phones, 14 | [One run](overload.md) |
| A quarter of the cores: recovery in 60 s | 70 with 1,000 phones, 111 with 2,500 | Before: never. Local health: 117. Wallets stay with their nodes: 70. |
| A healed cut is final in 30 s | 32.4 with 1,000 phones | [Bundles](healing.md): 48. Steps: over 45. Broken links named: 46. No floods while distances count: 32.4. |
| Stale routes die out | **Met** | [Three hold-downs](healing.md#stale-routes), and then naming the broken link |
