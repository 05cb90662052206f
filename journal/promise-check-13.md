# The promises and the large runs after the last fixes

## The promises
An independent test of the core wrote a load and a checker, in which no lie was planted. We ran them again at 7084c373, and after the last fix at 945d0a1b.
Each time that was three records of its own and one of `bench/history.py`, of 130 s each and with about 2,000 payments in all. They had kills, pauses, cuts, double spends, old, empty and full disks, and faults of the ledger and its notaries. All settled.

| Result | Promises |
|---|---|
| Broke after a lost guard, which is known | P16, P98 |
| **Broke once, at 945d0a1b, and is not traced** | P47: in the end, a cheat's second phone did not list one `unfunded` payment to him. |
| Held wherever else they were judged | P1 to P5, P7 to P11, P15, P16, P18 to P40, P44 to P50, P53, P54, P59, P67, P75, P84, P85, P89, P90, P98, P110 to P113, P130, P143, P160 to P162, P164, P206, P213, P214, P225 |
| Not exercised, or not shown to be | All others, among them those of the books, the pages, upgrades, stand-ins, liars and scale. |

`bench/travel.py` accepted all 425 sales at 945d0a1b, 288 of them cut off, on seeds 318559, 909758 and 1000341.

## Large runs
All are release builds, and shared the machine with other work. Earlier runs of the first two are [with the fix that they led to](payees-behind-a-crowd.md).

**`road`** (7084c373, seed 1898376996) held every promise. It missed 52 of 8,518 orders, about 30 of them the officer's, and 19 on phones that had just restarted.

**`long-outage`** (7084c373, seed 3236550525) **failed.** It settled, and no answer was wrong. But of about 1,000 look-ups at once, 26 answered 503 after their 4 s, most at the road's far end.
It [had failed so before](road-after-shortcuts.md#the-last-runs), and we left its check as it is. It missed 102 of 12,381 orders.

**`halves` at full size** (3cd85018, seed 12299). The sides agreed in 345 s, with 228 MB of heap, and had warned of every doomed payment within 12 s. Their dumps were equal, and all 8.75 million blocks passed `bench/rule.py`, in 11 minutes.

**A catchment of 2,500 phones** (a173a4d3, `--valley --seed 88421 --seconds 30 --limit 300`, on 18 cores). No answer was wrong. Times are the median and the worst.

| Phase | Until | Time | Misses |
|---|---|---|---|
| Cold join | it can pay | 37, 86 s | 0 |
| `aid` | final | 26, 45 s | 0 |
| `morning` | it can pay | 15, 92 s | 0 |
| `cut` | final, from the heal | 44, 59 s | 0 |
| `move` | final | 18, 48 s | 0 |
| `power` | it can pay | 11 s, and 100 s at p99 | **2** |
| Audit | | | **2** |

The misses are not traced. Every phone's log said within 170 s of the phase's start that it might sign. During the audit a separate client got a balance from every phone, which was equal to its final one. So the driver may be at fault.
6,667 phones, `bench/overload.py` and the sixty gateways were not run again.

## Seeds and planted bugs
Of 7,000 fresh seeds at f8565fc2, seven failed. One was [a fault of the check](check-of-doubts.md). The other six are open, and listed in `seeds.rs`.
- In five a doubt ends with no evidence in that step, three times just after a link has broken. We read two of those. In one the ledger had just said that it had nothing more, and in the other its neighbours had the node's digest.
  So the evidence had probably come, and a dead link only prolonged the doubt.
- In one a light wallet lacks its owner's payment to herself, just after a power cut and a flipped bit.

All 102 planted bugs were run at a173a4d3, with at most 1,500 seeds each. Four got away: `report-altered`, `accept-before-comparing`, `restart-forgets-doubts` and `confirmed-spending-frees-limit`.
