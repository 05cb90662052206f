# What independent tests found in the fixes

Three tests read the fixes and attacked them on real processes. The first one's finds are fixed, and are in the entries of the till, the register and the closing orders.
These are the other two. Causes were read in the code. The open ones are expected failures in `regressions/after_recovery.py`.

| Seen | Cause | State |
|---|---|---|
| No earlier notary started after the upgrade. | Its store demanded the latest format. | Fixed |
| A guard of format 9 was taken for an empty one. | The new decoder needed a whole sector. | Fixed: `a_guard_of_format_9_stops_an_old_disk` |
| A restart ended the wait for finality. | The wait was only in memory. | Fixed by [durable doubts](durable-doubts.md) |
| A truthful "Yes" and late tags paid 90.00 for 60.00, and `kestrel debts` offered both repayments. | The answer repays the loser that was retried. The tags then show that the other is unpaid. | [Fixed](spare-payments.md) |
| The second half of a sale discharged the first. | `has_room_for_one` took an unknown amount for no room. | Fixed: the owner is asked |
| Retired notaries' folders passed for a quorum. | Any roster that was ever recorded counts. | Open |
| After lost books, one file paid a duplicate. | The check for lost records ignores paid accounts that are in the file. | [Fixed](after-lost-books.md) |
| After lost books, grants spent a stall's cash. | The reserve covers only accounts that a kiosk enrolled or the register has. | [Fixed](after-lost-books.md) |
| A new key never signed with `--forget-earlier`, or waited for retired notaries. | It inherits the old key's rosters. | Open |
| A refused call froze the bank's file. | The accounts are recorded before the refusal. | [Fixed](after-lost-books.md) |
| A voided cash-out left the wrong sum owed. | Its retirement is repeated under the new key. | [Fixed](voided-cash-outs.md) |

## Checks that they found weaker
[A second reading](second-reading-of-the-checks.md) says which still are.
- The deterministic simulation checks discharges, but its owners answer from the oracle.
- No checker judges the wait for finality. The simulation's bound on compensation allows an heir's whole income for each debtor.
- The simulation of devices has notaries that always answer and start empty. `bench/history.py` always gives `--trust-notaries`, and excuses a 409 for any send that ends short.
- A test of PostgreSQL lost its check of a failing read.
- The rigs read a payee's code whenever an order gets `unchecked-payee`, so they would miss a needless refusal.
- The seeds of the long lines may fail with any of four symptoms, where each had one.

Two later changes have had no second reader. `kestrel sim` accepts a 409 that names a short send, which the contract now allows.
The browser tests allow "Hand it over" 75 s, since their 60 s raced the wait for finality.

## Trade and settlement at 4929103f
These are single runs on a shared machine.
- `bench/travel.py --seed 270109`: all 141 sales were accepted, 98 of them cut off, and nobody was unpaid.
- `kestrel sim long-outage`, seed 1170447008: it settled 29.8 s after the last fault, with 12,120 of 12,136 payments saved and 18 missed. The p99 to saved was 5.4 s.
  It failed, as it does at a973a480, because look-ups got 503 afterwards (15 times). Every other check held.

`kestrel sim road --seed 270109` ran three times on each release build, in turn, on 32 idle cores. Every check held in all six, with 63 to 69 counted excuses in each new run. Times are in seconds.

| Commit | Run | Saved, median / p99 | Final, median / p99 | All right after | Wall | CPU |
|---|---|---|---|---|---|---|
| a973a480 | 1 | 0.314 / 4.15 | 58.2 / 131.3 | 8.7 | 302 | 2151 |
| a973a480 | 2 | 0.315 / 4.30 | 49.2 / 131.7 | 9.2 | 302 | 1994 |
| a973a480 | 3 | 0.305 / 3.58 | 56.9 / 132.0 | 14.2 | 311 | 1943 |
| 4929103f | 1 | 0.397 / 6.00 | 69.2 / 131.3 | 47.6 | 340 | 2266 |
| 4929103f | 2 | 0.395 / 5.06 | 50.9 / 132.9 | 9.7 | 313 | 2163 |
| 4929103f | 3 | 0.390 / 4.76 | 65.6 / 130.8 | 23.8 | 328 | 2177 |

Saving is 26% slower at the median, and processor time is up 9%. Neither was traced to a single fix. The guard adds a sync to each payment, and a cut-off payer now asks for a voucher.
