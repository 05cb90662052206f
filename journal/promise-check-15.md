# The promises after the round's last fixes

These runs are of 39e44c7d. One product change came later: [an heir's waiting top-up](repaid-victim-forced.md#her-own-top-up-gave-her-the-hour).

## The record
An independent test recorded three fresh seeds (76101, 76202 and 76303), with 186,518 calls, 4,774 saved payments and 348 faults. Its checker caught all 30 lies that were planted in the records. No saved payment was lost.

| Result | Promises |
|---|---|
| Broke, and was not traced | P53, once. A light stall showed `accept` and `unchecked` 7 s after its road had returned, and the payment was final 0.2 s later. Its check had probably ended during the cut. |
| Broke in known ways | P21, since a notary exits on a full disk (two seeds); P34, while a receive is anchored before its send (two seeds); P47, on a closed phone; P132, as `outdated`; P203, since notes go with a disk; and so P52 |
| Held | P1 to P11, P15 to P20, P22 to P33, P35 to P40, P44 to P46, P48, P49, P54, P59, P60, P67, P71, P75, P77, P84, P85, P89, P90, P94, P110 to P113, P116, P117, P121, P130, P131, P143, P160, P162, P164, P206, P213, P214, P225, P229, P238 |
| Not exercised | The other 117 |

A second independent test recorded seed 77419 at dda3c639, after that last change, on a very busy machine: 1,466 saved payments and 121 faults. No saved payment was lost, and it saw the kinds above, with two differences:
- P53 broke 27 times. In the two that were traced, the check had ended `unchecked` a minute earlier, and the advice became `accept` 8 to 9 s after the heal. Those payments were final 0.7 and 5.9 s later.
- P164 broke on one node, which was not repeated. A full phone called final incomes `maybe-claimed` and Risky for 17 s, while its stand-in ran.

## Offline trade
`bench/travel.py` accepted all 409 sales on seeds 770113, 770529 and 771907, and 284 of them were cut off. Every balance was right afterwards.

## Seeds
A sweep of the deterministic simulation at 466cab10 was cut short at 2,250 fresh seeds. Seed 2305843018743694173 failed: 24 wallets with a lying relay had not settled after 300 s. It looks like the open bug B26, and was not traced.

## `long-outage`
Seed 660913 ran once with 1,013 processes, on a machine that also ran two small tests and a build at low priority. **It failed,** with 10 breaches where [48 were seen before](look-ups-behind-leaves.md), on another seed.
The five that it printed are look-ups that answered 503 on the settled mesh. Its 13 other checks held. Of 12,270 payments, 12,261 were saved, and every node was right 62 s after the last fault.

## `road`
Seed 660271, three runs of each build in turn, on 32 cores that ran nothing else. All six held every promise, each by its own build's checker. Why more orders are missed was not traced.

| | a973a480 | 39e44c7d |
|---|---|---|
| Missed, of 8,440 | 3, 3, 4 | **7, 10, 9** |
| Saved, median | 0.34, 0.35, 0.33 s | **0.37, 0.36, 0.37 s** |
| Saved, p99 | 3.1, 3.2, 2.7 s | **3.9, 3.7, 3.1 s** |
| Final, median | 37, 54, 41 s | 38, 50, 47 s |
| KB a payment, over all links | 110, 100, 94 | 93, 89, 90 |
| Processor time | 2,308, 2,181, 2,003 s | 2,198, 2,093, 2,061 s |
| The largest light heap | 17.3, 19.1, 16.7 MB | 19.3, 18.2, 17.8 MB |
