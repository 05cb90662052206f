# Look-ups wait behind other people's leaves

`kestrel sim long-outage` failed because, on the settled mesh, some look-ups answered 503 `looking-up` after their 4 s. No answer was wrong.

## Cause
We logged every query of seed 521080904, at 4727a333 on a shared machine. 48 of about 1,000 look-ups failed, all in the last three villages.

Each wallet has carried blocks of other accounts during the outage. Once those are final, it fetches their accounts' leaves, to take back to cut-off neighbours.
It puts that off while its route is very slow, so all begin just as the backlog ends, which is also when the scenario calls the mesh settled.
Those 150 wallets fetched 1.9 MB of leaves in that minute, in reports of up to 17 KB. A look-up waits for its own wallet's open query, and then behind the others' reports.

## The choice
1. **A village that regains the ledger together fetches no such leaves.** A wallet already dropped the errands of the neighbours who came in reach with it. If that leaves none, nobody is left to take a leaf to.
   The lists must have been kept for a minute. Without that condition a mesh that was only starting counted too, which voided the premise of a test about old disks.
2. **Any other wallet asks for four such leaves at a time, and for none while a look-up waits.** Errands now follow look-ups too. After the first change only 13 wallets fetched any, but one busy stall asked for sixteen a query, and each answer took 6 to 8 s.

We had proposed a query of its own in the urgent lane. That lane's budget is 32 queries and then 6 a second, and 150 look-ups share one road, so most would still have queued (calculated). It was not built.
A lower threshold of congestion would keep a wallet on a long route from ever fetching leaves.

`a_look_up_takes_under_4_s_just_after_a_backlog` is still expected to fail. Its wallet has left sixteen payers behind, and its link carries 400 B/s, so one query for eight errands takes over 4 s.

## Every run
Each ran on 8 cores of its own, which the 1,013 processes nearly fill. About 980 wallets each look up one stranger's payment at once. The scenario's check is unchanged.

| Build | Seed | Look-ups that failed | Their p95 |
|---|---|---|---|
| 07bc53bf | 172129417 | 16 | 2.9 s |
| 07bc53bf | 3823452299 | 6 breaches | |
| Development: 1, and a look-up joins a query for leaves | 3945908296 | 1, at that stall | 1.7 s |
| The same | 190090945 | 8, not traced | 1.7 s |

These are release builds. The first ran on 12 cores of a shared machine, and the others on 8 whose hosts withheld 4 to 20% of the processor time.

| Scenario | Build | Seed | Result | p99 to saved |
|---|---|---|---|---|
| `long-outage` | 4dc918ef | 686212857 | Passed. The slowest look-up took 2.3 s. | 5.5 s |
| `long-outage` | 4dc918ef | 596164921 | Passed | 4.5 s |
| `long-outage` | 4dc918ef | 4182154234 | Passed, though the p99 of its worst minute was 461 s, which was not traced | 6.4 s |
| `long-outage` | 3daae852 | 3097549576 | **Failed** with 11 breaches | 387 s |
| `road` | 4dc918ef | 1018032845 | Passed | 6.9 s |
| `road` | 4dc918ef | 2400875438 | **Failed: it did not settle in 120 s.** Its host withheld the most. No answer was wrong. | 349 s |
| `road` | 07bc53bf | 1971056395 | Passed, on an earlier machine | 3.8 s |

The failed `road` looks like the runs on 4 cores below, so we infer that it was short of processor time. That was not traced. A third seed, and one of 3daae852, were ended before their verdicts.

## The time to saved on the road
In `road` (seed 2921784681, development build, 8 cores), 1,533 of 8,468 saved payments took over 1 s.

| Why | Payments | Their median | Over 3 s |
|---|---|---|---|
| Answered at the first try, or a repeat of it. 839 were the aid officer's, who pays 50 a second. | 1,317 | 1.5 s | 10 |
| The payee had to be looked up first. Half came in the half minute after the gateways died. | 202 | 3.3 s | 112 |
| The payer's phone had been killed. | 14 | 5 s | 10 |

So the p99 is set by look-ups of payees, which a shopper who reads a request does not need. The scenario pays bare addresses. **The aim of 1 s is missed, and no design was tried for it.**

## Balances that left out a grant
On too few cores, `road` reported such balances. **That was the check's fault.** It took the least possible balance to be the grant less the account's sends in the ledger's last dump. A run that never settles ends with sends that the ledger lacks.
We had guessed that it read `balance` where it should read `shown`, but both were reported.

Two runs of 07bc53bf on 4 cores each (seeds 991884585 and 632749796) did not settle. Of their 14,902 balances, 1,725 were under that bound. None was under the grant less what its owner had ordered, or under half of the grant.
For a run that has not settled, the check now also subtracts the orders that the ledger lacks. Such a run still fails. A third run, on 2 cores, did not get as far as the first payment.
