# The promises, checked an eighth time

This check used real processes and fresh random seeds, against [the list](../docs/promise-list.md). The Rust source was not read. The builds were optimised dev builds of 8688099a, a38102ed and a7e35a50, in that order.
**Nothing after a7e35a50 was checked.** That includes two later fixes to grants, e11154bb and 7646973b, whose bugs this check did not find.

There were 31 runs. The 24 recorded ones had 513,133 calls, 919 faults and 17,172 saved payments, and all of them settled.
No saved payment vanished, none was paid twice, and no final verdict changed. Honest phones' forks rejected 8 saved payments, and 8 of those were made whole.
All 405 named grants and 81 mints moved exactly once, though forks rejected 55 of the agency's blocks. All 12 closings reached their heirs.

## Findings
| | Promises | What happened | At a7e35a50 |
|---|---|---|---|
| 1 | P53, P100, P132 | A gateway or certified phone shows a fresh payment as `unchecked` and "hand it over". It can last a second, even before the first fault (994214693). In 979178595 a gateway that had been cut off, and had lost no disk, called eight honest payments `maybe-claimed` and Risky. One payment that a cut-off gateway accepted so ended short (762282825), as it might have without this. | **Open, and new:** 8 of 12 runs, against none of the 12 earlier ones. The guess is 34c42ab5. |
| 2 | P110 | A light stall that had never crashed listed two final repayments with `repays: null` and "hand it over", for at least 19 s. After the heal both were right. Perhaps it knew them only from a leaf. | **Open:** once, in 762282825 |
| 3 | P134 | Honest payments are `unanswered` and Risky with no liar. In 933253073 the village had had no path to the ledger for over 30 s, and a walker went to and fro. A control with only a walker passed. | **Open:** 4109c389 did not cure that seed. Also in 333102482, with no cut of that length. |
| 4 | P113 | A payee's history showed a rejected payment as owed, long after its repayment was final. It happened on full and light nodes, in 6 runs. | Cured by 24f15065: in no run since |
| 5 | | On an old disk, repeating `kestrel mint` for a mint that came back from peers prints "No other device has it yet" (531775730). | Not looked at again |
| 6 | P2, P16, P31 | Forks after a lost disk, with a neighbour or the ledger out of reach. Light wallets paid an unenrolled address in 3 runs, and said that it was unchecked. | Known limits |

Three reports look like mistakes of the judge, which was left unchanged. P45 came twice for an old, final, accepted payment whose payer was by then in arrears, and both payers did have short sends.
P111 came once from the stale view of a closed phone, which nobody talks to.

## Each promise
[The list](../docs/promise-list.md) has each result. At a7e35a50 these were broken: P2, P16, P31, P53, P100, P110 (advice only), P132 and P134.
These were not exercised: P12, P13, P42, P43, P49 to P51, P58, P62, P63, P65, P66, P69, P70, P72 to P74, P78, P86, P88, P90 to P93, P101, P102, P115, P118 and P126. The others held, some only in part.

For 530 of 3,804 payments with a note, the payee's last history lacked it. Lost disks, long roads and the short runs may explain that, so it was not judged. With no fault, all 36 came.

## Orders given up on a 503
Clients wait 15 s for most orders. They gave up on 793 of 6,814 (11.6%) at 8688099a, 67 of 2,897 (2.3%) at a38102ed, and **413 of 8,736 (4.7%) at a7e35a50**. Of those last, 399 had the code `not-ready`.
A review of 4dd88e3a had 12.0%. The mixes of faults differ, and runs with the default faults alone range from 1.6% to 17.9%, so this shows no gain.

## The runs
`stock` is `bench/history.py`. `extra` is a throwaway script over it, which is not kept. It adds requests with notes, reads standings and debts, and checks those.
`agency` also runs the agency's node, kills it, rolls it back and makes it fork, while it pays grants, closes the cheats and compensates. The stock judge knows neither grants nor closed phones, so those
runs do not judge a balance's upper bound, the agency's own balance, or a closed phone's last history and links. The first three were judged before the script allowed for all that, and 8688099a had no `compensate`.
A typing error crashed the script's judge on two records, which were judged again. Two seeds were run again, once each, after fixes for what they had found.
The load average was about 20 to 125 on 32 cores. The `extra` and `agency` recorders timed themselves, and never stalled for a second.

| Build | Seed | Driver | Flags | Saved | Settled in | Given up | Violations |
|---|---|---|---|---|---|---|---|
| 8688099a | 659780718 | stock | defaults | 887 | 17 s | 17.9% | none |
| 8688099a | 979178595 | extra | `--mesh lGf,lFl,lfG --faults hidden,stale,old,empty,double-spend,replay --gap 2 --seconds 80` | 531 | 11 s | 3.1% | P2, P16, P113 |
| 8688099a | 531775730 | agency | `--mesh lGl,lFl --cheats 0 --faults kill,old,ledger-kill,ledger-restore --gap 5 --seconds 70` | 892 | 4 s | 2.2% | none; P17, P34, P46 and P125 were the driver's mistakes |
| 8688099a | 933253073 | extra | all extra faults | 885 | 33 s | 17.7% | P113 |
| 8688099a | 905131478 | extra | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend --also ledger-snapshot,ledger-key,notary,two-notaries --gap 2` | 671 | 8 s | 8.8% | P31 |
| 8688099a | 290648003 | extra | `--mesh llGl,lfl,lFl,lGl --cheats 4 --faults double-spend,replay,hidden,old,empty,kill --gap 1.5` | 700 | 15 s | 20.7% | P113 |
| 8688099a | 187956379 | stock | `--no-notaries --mesh lGl,lfl,lGF --also ledger-snapshot,ledger-key` | 638 | 12 s | 15.0% | none |
| 8688099a | 221013910 | sim | `sleepy` | 184 |  |  | none |
| 8688099a | 521276558 | travel | `--faults old` |  |  |  | did not start: the copy of the tools lacked a file |
| 8688099a | 382523455 | extra | `--faults none --also walker --cheats 0 --mesh lllGlll,lllllll,lllGlll,lllFlll` | 750 | 42 s | 0.0% | none |
| 8688099a | 324770760 | travel | `--faults old` | 132 | 15 s |  | failed: 1 honest sale `untraced`, and 11 payers shown no balance. Both lost sends were repaid. |
| a38102ed | 730177528 | agency | `--mesh lGl,lFl,lfG --cheats 4 --faults double-spend,replay,ledger-kill,ledger-restore --also notary --gap 4 --seconds 80` | 660 | 6 s | 0.0% | P113; P32 was a right refusal |
| a38102ed | 178069998 | agency | `--mesh lGl,lFl --cheats 2 --faults replay,kill,old --also ledger-key,ledger-snapshot --gap 3 --seconds 80` | 552 | 6 s | 8.8% | P113; P32 was a right refusal |
| a38102ed | 784720629 | sim | `light-chaos` | 345 |  |  | none |
| a38102ed | 766193838 | agency | `--mesh lGl,lFl --cheats 2 --faults replay --gap 8 --seconds 110` | 996 | 10 s | 0.5% | P2, P16, P113 |
| a38102ed | 306244081 | stock | defaults | 888 | 14 s | 1.6% | P31 |
| a7e35a50 | 641729036 | travel | `--faults old --steps 8` | 77 | 15 s |  | failed: 9 payers shown no balance. No sale was Risky. |
| a7e35a50 | 187167143 | stock | defaults | 919 | 14 s | 4.3% | P53 |
| a7e35a50 | 762282825 | extra | all extra faults | 747 | 18 s | 0.6% | P53, P110 |
| a7e35a50 | 994214693 | extra | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend --also ledger-snapshot,ledger-key,notary,two-notaries --gap 2` | 680 | 16 s | 1.1% | P53 |
| a7e35a50 | 185722709 | extra | `--mesh llGl,lfl,lFl,lGl --cheats 4 --faults double-spend,replay,hidden,old,empty,kill --gap 1.5` | 699 | 16 s | 12.5% | P2, P16, P45, P53 |
| a7e35a50 | 288336259 | agency | `--mesh lGl,lFl,lfG --cheats 4 --faults double-spend,replay,ledger-kill,ledger-restore,kill --also notary,ledger-key --gap 4 --seconds 100` | 846 | 14 s | 6.0% | P2, P16, P45, P53, P111 |
| a7e35a50 | 901061437 | extra | `--mesh lGl,lll,lFf --cheats 0 --faults hidden,stale --gap 1` | 688 | 18 s | 5.1% | P2, P16, P31, P53 |
| a7e35a50 | 979178595, again | extra | `--mesh lGf,lFl,lfG --faults hidden,stale,old,empty,double-spend,replay --gap 2 --seconds 80` | 559 | 14 s | 4.0% | P53 |
| a7e35a50 | 933253073, again | extra | all extra faults | 626 | 16 s | 12.4% | P134 |
| a7e35a50 | 868818330 | extra | `--mesh lGl,lFl --cheats 0 --faults none --seconds 20` | 112 | 4 s | 0.0% | none |
| a7e35a50 | 482604600 | extra | `--mesh lGl,lFG --cheats 0 --faults uplinks --gap 8 --seconds 50` | 377 | 6 s | 0.0% | none |
| a7e35a50 | 606717673 | stock | defaults | 1101 | 25 s | 2.8% | none |
| a7e35a50 | 333102482 | extra | all extra faults | 768 | 20 s | 2.5% | P53, P134 |
| a7e35a50 | 438763088 | sim | `sleepy` | 187 |  |  | none |
| a7e35a50 | 749381755 | sim | `notaries` | 28706 |  |  | none |
