# The promises, checked a fourth time

Two rounds on release builds, with every node its own process, on fresh random seeds, against P1 to P78 of [the list](../docs/promise-list.md). No run was repeated or left out.
"Held" means that no violation was seen. Each record was judged by `bench/history.py` and by a second checker, which shares no code with it. Both rounds read the source.

## At a1996c31
35 runs made 1,146,608 calls and 34,294 saved payments. None went missing, and every run settled, in 106 s at worst. 54 promises held, 15 were broken and 9 were not exercised.
The broken ones were P2, P16 to P19, P31, P34, P43 to P47, P49, P52 and P64. Beside the known forks and unchecked payees, they came from seven bugs, which have all had fixes since:

| Promises | Bug |
|---|---|
| P2, P16 | A wiped full phone signed over its saved payment while a circuit's batch held the witness's copy back. |
| P18, P34 | Adding or dropping `--light` took "final" back. |
| P17, P18 | A restored ledger denied a payment that it had shown as final. |
| P43 to P47, P49, P52, P64 | After a new ledger key, a light wallet's history kept "final, hand it over" for a payment that had lost. |
| P43 to P47, P64 | So did a full node's, if its page was open during the switch. |
| P19 | After a power cut a saved payment was not saved again. |
| P31, P84 | The retry of an order to an unenrolled address lacked `payee_unchecked`. |

The small case of each was run again at e5bd9652, and passed.

## At e5bd9652
46 runs made 1,486,666 calls and 40,114 saved payments. None went missing and none was paid twice. No final verdict changed, unless the operator was made to void checkpoints.
Every run settled, in 6 to 100 s. In 25 neither checker raised an alarm. The load average was 55 to 180, on 32 cores.
61 promises held, 11 were broken and 6 were not exercised. Of the 120 cases of `regressions/run`, 118 passed, and the two listed forks failed as expected.

### Findings
Each was first seen in a run. The first seven were then repeated in a small case, whose control passed. None loses money. The causes are from reading the source.

| | Promises | What happened | Cause | Seeds |
|---|---|---|---|---|
| 1 | P18 | A light wallet on a lost disk hears the ledger, and loses that route before the proofs come. It shows final payments as provisional until the route is back. | The report of a certified neighbour that is behind ends the wait, though the ledger has named a newer root. | 111990257 |
| 2 | P17 | A gateway on an old disk gets its chain back, without the send that one of its receives names. It answers 404 for that payment, and tells a balance without it. | Catching up looks only at the chain and the checkpoints. | 438246738 |
| 3 | P6, P47, P49 | A light wallet on a lost disk gets every applied payment back into its history, and no rejected one that it had claimed, even if money was recovered. Its losses no longer count against the limit. | It seems to fetch old sends only for receives that are not yet judged final. | 530376116, 900218508, 415500932, 360167330 |
| 4 | P19 | A saved payment to the owner is not saved again if it flips while her disk is full. | It stays saved only while its sum is unchanged. | 530376116 |
| 5 | P19 | On a full disk the payer's history says saved, and a retry then gets 202. | The history goes by the payee's claim, and the retry by the wallet log, which has no room. | 88107411 |
| 6 | P43 | The changes do not report that a final payment has since been claimed, or that its payer has forked. | The history stops following a final payment. | most extended runs |
| 7 | P47 | Pages miss a payment that is claimed between them, if the node also restarts. | Its earlier place is only in memory, and `next` does not name the run. | 958945687, and unexamined alarms in 382673258 and 128491738 |
| 8 | P43 | Three flips came as `payment` and not as `flip`, on a cheat's full phone. Not repeated. | They seem to have happened while it withheld provisional verdicts. | 987105131 |

### Each promise
These held, with nothing to add: P1, P3, P5, P7, P15, P20, P21, P22, P24, P25, P26, P27, P28, P29, P30, P32, P33, P34, P36, P37, P40, P41, P45, P46, P50, P53, P54, P56, P71.

| | Result | Notes |
|---|---|---|
| P2 | **broken** | Two saved payments were lost to the forks of P16. None went missing. |
| P4 | held | Except in one dump of a run with a forced equivocation (737237281). |
| P6 | **broken** | Finding 3. A look-up by id still gives the verdict. |
| P8 | held | Except where the operator was made to void checkpoints. |
| P9 | held | As P8. |
| P10 | held | As P8. |
| P11 | held | Every run settled, in 6 to 100 s. |
| P12 | not exercised | Too large for this check. |
| P13 | held | One merge of two sides, each with 10,000 dependents of a double spend, gave the rule's verdicts in 2.5 s. That the work is incremental was not measured. |
| P14 | held | Up to 24 gateways. |
| P16 | **broken** | Two forks, in 205375824 and 342343828. Both came from the fault `hidden`: [the only witness was cut off](b03-old-disk.md). |
| P17 | **broken** | Finding 2. |
| P18 | **broken** | Finding 1. |
| P19 | **broken** | Findings 4 and 5: the flag only, on a full disk. |
| P23 | held | Except on a light wallet during a forced equivocation (737237281). |
| P31 | **broken** | Light wallets paid an unenrolled address 19 times, in 7 runs, and always said that the payee was unchecked. That is [the known limit](no-cure-offline.md). How long each had been out of reach was not examined. |
| P35 | held | As P8. |
| P38 | held | One alarm, in 544783170: the run ended 13 s after the last cent was paid, before its payee had heard of it. No later claim was observed. |
| P39 | held | Also 50 ms to 1 s after a start. |
| P42 | held | False tokens in the runs. A small case: 74 calls with no token, and a foreign Origin and Host. No browser. |
| P43 | **broken** | Findings 6 and 8. |
| P44 | held | Also after a forced equivocation. |
| P47 | **broken** | Findings 3 and 7. The alarm in 544783170 is that of P38. |
| P48 | held | As P8. |
| P49 | **broken** | Finding 3. Otherwise held, in the runs and in a small case on both roles. |
| P51 | held | A small case: a wrong passphrase, and a restore from the phrase. That the API never gives the key out was not exercised. |
| P52 | **broken** | As the rows above. Dumps held, except in a forced equivocation (737237281). |
| P55 | held | As far as P2 and P11 show. |
| P57 | held | By circuits, and two runs with a walker. |
| P58 | not exercised | No bound was reached. In the runs that sampled it, a light wallet had at most 11 MB of heap and 5.3 MB of disk. |
| P59 | held | As P8. |
| P60 | held | 8 lost disks. |
| P61 | held | 2 restores and 3 snapshots, and the regression cases. |
| P62 | not exercised | No failover. |
| P63 | not exercised | Some runs had a `--cheat-deadline` of 5 to 15 s, and the money added up, but nothing looked at when a send was forced. |
| P64 | held | 18 lost keys and 8 forced equivocations. Every last history was the ledger's. |
| P65 | held | Small cases: a missing and an empty folder, and folders of formats 2 and 4, which a node, a light wallet, the ledger and `dump` left unchanged. |
| P66 | held | A small case: a mint and 900 grants, each run twice at once and cut short four times by a kill of the agency's node. |
| P67 | held | A true export after every run. All 77 doctored exports failed the audit. |
| P68 | held | Only by the regression cases. |
| P69 | held | Every `sh` block of the guide, in order, on another loopback address and with a pause after each start. |
| P70 | held | Half the phones began on a1996c31 in 85499259. A small case: versions 2 and 9 beside 3, and each end said who is too old. |
| P72 | held | A key of another network and 3,000 random datagrams got no link. In two runs every link also delivered changed, shortened and replayed packets. Reading was not exercised. |
| P73 | not exercised | Needs a lying peer. |
| P74 | not exercised | Needs a lying peer. |
| P75 | held | As far as P44 and P53 show. |
| P76 | held | 8 damaged logs, 19 damaged wallet logs, 5 single files lost or old, and 1 draw of damage to an archive or cache. |
| P77 | held | 90 full disks. Receipts only through P2. |
| P78 | held | 161 power cuts, by a library that keeps only the synced contents of a phone's files. Not folder entries, and not the ledger's disk. |

### The changes and the pages
In the 27 extended runs, clients polled `/v1/changes` 74,447 times, and read 82,986 pages of `/v1/history`, of 1 to 50 payments each.
- At the end, 49,137 of their entries were compared with the last histories. Verdict, finality, sum, stage, `saved` and advice always agreed. The 646 that differed are finding 6.
- None of 7,829 readings listed a payment twice. Three whole readings missed one over a restart (finding 7).
  One more lacked an old grant, on a cheat's full phone that seems to have been going over to its stand-in (14064279).
- Of 552 flips, 549 were called one (finding 8).
- In 27 of 189,565 comparisons under load, a poller had other advice than the history. In those that were examined, the advice had just changed back, or the event was about 12 s late behind a burst, which is [a known cost](b17-stale-advice-in-the-stream.md).
- The phones of 85499259 that ran a1996c31 are left out of these counts. They showed the stale advice and the missed payment that have been fixed since.

**Not explained.** A light wallet's check of a payment with no cheat in its past was sometimes `failed`, so that it was called risky: 39 payments in 19027500, some for 8 s or more, while the ledger was restarting. Six small cases did not show it. [One cause](b17-check-failed-by-a-late-node.md) has been found since.

### The runs
*Current* is `bench/history.py`, and *saved* is that script as at 30086d5. *Extended* is the current one with the clients above and further faults and requests, and is not in the repository:
power cuts, single lost files, wrong clocks, long bursts, payments to oneself, claims by hand, meddling with packets (`--meddle`) and an older build (`--older`).
With `equivocate` the operator wrongly overrules a ledger on a snapshot, and then names a new key with both sides. That voids checkpoints by design, so the alarms of those four runs are expected, and were not each examined.
The two last columns leave out the checks of the changes and the pages.

| Seed | Script | Flags | Saved | Settled in | Violations | By the second checker |
|---|---|---|---|---|---|---|
| 205375824 | current | `--mesh llGll,llfll,lFlll,llGll --faults hidden,stale,after-saved,empty,old,kill,cut` | 620 | 14 s | P2, P16 | P2, P16 |
| 252425972 | current | `--mesh lGl,lfl,lFl --faults kill,replay,double-spend,restart,village --also role,full-disk --gap 1` | 678 | 16 s | P31 | P31 |
| 530376116 | current | `--also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 764 | 13 s | P19, P47 | P19 |
| 737237281 | extended | `--mesh lGl,lfl,lFl,lGl --faults kill --also equivocate --cheats 2 --gap 4 --claim --cheat-deadline 15` | 796 | 8 s | P4, P8, P9, P10, P23, P35, P52, P59 | P8, P9, P10, P48 |
| 900218508 | saved | `--mesh lGl,lfl,lGF,lGl --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --gap 2` | 616 | 18 s | P47 | none |
| 958945687 | extended | `--mesh lGl,lfl,lFl --faults old,empty,after-saved,replay,kill --also lose-file,power,saved-blackout,wallet-damage,full-disk --claim --self-pay --gap 1` | 744 | 16 s | none | none |
| 536495889 | extended | `--mesh lGl,lll,llG --faults kill,replay --also equivocate,power --cheats 3 --gap 3 --claim --cheat-deadline 15 --rich 30000` | 755 | 18 s | P8, P9, P10, P35, P59 | P8, P9, P10, P48 |
| 77468059 | extended | `--mesh lGl,lfl,lFl --faults double-spend,replay,cut,uplinks --also cheat-rollback --claim --self-pay --rich 30000 --cheats 4 --gap 4 --meddle` | 651 | 12 s | none | none |
| 122258192 | extended | `--mesh lGf,lFl,fll --faults double-spend,replay,kill,restart,old,empty --also cheat-rollback,role,power --claim --self-pay --rich 30000 --cheats 4 --cheat-deadline 5 --segments 32` | 660 | 61 s | none | none |
| 19027500 | current | `--mesh lGl,lfl,lGF,lGl --faults replay,double-spend,ledger-restore,ledger-disk,ledger-kill --also ledger-key,ledger-snapshot --gap 4` | 805 | 12 s | none | none |
| 544783170 | saved | none | 731 | 16 s | P38, P47 | P38 |
| 987105131 | extended | `--mesh lGl,lll,lfl --faults kill,cut,double-spend,replay --also big-burst,away,power --rich 100000000 --gap 3 --self-pay` | 2140 | 65 s | P31 | P31 |
| 574238029 | current | `--mesh llGl,lFll,llfl --faults old,empty,after-saved,kill,double-spend --also walker,damage --gap 2` | 600 | 12 s | none | none |
| 286603145 | extended | `--mesh GfF,fFf,ffG --faults kill,double-spend,replay,old,empty,ledger-kill,ledger-disk --also ledger-key,cheat-rollback,power,archive-damage --segments 32 --self-pay --claim --cheat-deadline 8 --rich 20000 --cheats 4 --gap 2` | 630 | 8 s | none | none |
| 318414755 | extended | `--mesh lGl,lll,lGl --faults double-spend,replay,old,empty,after-saved --also ledger-key,damage,lose-file --claim --self-pay --rich 30000 --cheats 3 --gap 1` | 647 | 18 s | none | none |
| 85499259 | extended | `--mesh lGl,lfl,lFl --faults kill,restart,replay,double-spend,cut,uplinks --gap 2 --older a1996c31` | 763 | 16 s | none | none |
| 226779970 | current | `--mesh llGl,lfll,lFlG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 12` | 1324 | 10 s | none | none |
| 382673258 | extended | `--mesh lGl,lfl,lFl --faults kill,cut,double-spend,replay,village --also power,blackout,saved-blackout,wallet-damage,skew --self-pay --claim` | 773 | 100 s | P31 | P31 |
| 229718264 | extended | `--mesh GfF,fFf,ffG --faults kill --also equivocate,power --segments 32 --cheats 2 --gap 3 --claim --cheat-deadline 15` | 766 | 8 s | P8, P9, P10, P35, P59 | P8, P9, P10, P48 |
| 342199038 | current | `--mesh lGl,lll,lGl --faults old,empty,kill,replay --also role,ledger-key --gap 1` | 434 | 10 s | none | none |
| 415500932 | saved | `--mesh llGll,llfll,lFlll,llGll --loss 0.1` | 708 | 18 s | P47 | none |
| 14064279 | extended | `--mesh llGl,llll,llll --faults old,empty,after-saved,double-spend,replay,village --also cheat-rollback,power --self-pay --claim --cheat-deadline 8 --rich 20000 --cheats 4` | 605 | 74 s | P31 | P31 |
| 928121119 | extended | `--mesh lGl,lfl,lFl --faults replay,double-spend,uplinks,kill --also full-disk,cheat-rollback --claim --rich 30000 --cheats 4 --gap 1` | 702 | 32 s | P31 | P31 |
| 432446720 | extended | `--mesh lGl,lfl,lFl --faults restart,kill,replay --also role --claim --self-pay --gap 1` | 587 | 14 s | none | none |
| 758297933 | current | `--mesh llGll,lflll,lllFl,llllG --faults flap,slow,one-way,village --gap 6 --loss 0.05 --rate 10` | 1194 | 8 s | none | none |
| 111990257 | extended | `--mesh lG,lf,fl,Fl --faults old,empty,after-saved,slow --gap 1 --cheats 0` | 725 | 28 s | P18 | P18 |
| 128491738 | extended | `--mesh lGl,lfl,lGF,lGl --faults replay,double-spend,ledger-restore,ledger-disk,old,empty --also ledger-key,ledger-snapshot,power --claim --gap 2` | 671 | 18 s | none | none |
| 285148957 | current | `--mesh GGGG,GGGG,GGGG,GGGG,GGGG,GGGG --faults kill,pause,uplinks,ledger-kill,ledger-disk,double-spend,empty,old --seconds 90` | 506 | 6 s | none | none |
| 17585053 | extended | `--mesh lGl,lll --faults old,empty,kill --also big-burst,away --rich 100000000 --gap 2 --cheats 0` | 3017 | 8 s | P31 | P31 |
| 342343828 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 685 | 10 s | P2, P16 | P2, P16 |
| 911627638 | saved | `--mesh llGl,lfll,lFlG` | 686 | 12 s | none | none |
| 168124672 | extended | `--mesh lGl,lll,llG --faults kill,old,empty --also equivocate --cheats 0 --gap 2` | 720 | 16 s | P8, P10, P35, P59 | P8, P10, P48 |
| 360167330 | current | none | 866 | 16 s | P47 | none |
| 223530492 | extended | `--mesh llGl,lfll,lFlG --also power,role,full-disk --claim --self-pay --meddle` | 1236 | 12 s | none | none |
| 134302219 | current | `--mesh llGl,llfl,lFll --faults kill,old,empty,replay,after-saved --also walker,role --gap 2` | 344 | 10 s | none | none |
| 71100515 | extended | `--mesh lGl,lFl,lfG --faults none --cheats 0 --rate 15` | 1820 | 12 s | none | none |
| 615257103 | current | `--mesh lGl,lGl,lFl --faults ledger-restore,ledger-disk,old,empty --also ledger-snapshot,full-disk --gap 2` | 489 | 30 s | none | none |
| 88107411 | extended | `--mesh fGf,lFl,fff --faults old,empty,after-saved,kill,replay --also big-burst,role,full-disk --rich 100000000 --gap 2` | 3475 | 10 s | P19 | P19 |
| 56017668 | current | `--mesh lllG,llll,llll,llll --rate 4` | 386 | 94 s | P31 | P31 |
| 258899014 | current | `--mesh llGll,llfll,lFlll,llGll --faults double-spend,kill,cut,uplinks,old,restart --also ledger-key,damage --gap 2` | 581 | 18 s | none | none |
| 261287827 | extended | `--mesh lG,lf,fl,Fl --faults old,empty,after-saved,slow --gap 1 --cheats 0` | 696 | 16 s | none | none |
| 472204906 | extended | `--mesh lG,lf,fl,Fl --faults old,empty,after-saved,slow --gap 1 --cheats 0` | 792 | 8 s | none | none |
| 484215179 | extended | `--mesh lG,lf,fl,Fl --faults old,empty,after-saved,slow --gap 1 --cheats 0` | 675 | 12 s | none | none |
| 893564713 | extended | `--mesh lG,ll,fl,Fl --faults old,empty,after-saved,kill,slow,flap --gap 1 --cheats 0` | 593 | 8 s | none | none |
| 438246738 | extended | `--mesh lG,ll,fl,Fl --faults old,empty,after-saved,kill,slow,flap --gap 1 --cheats 0` | 707 | 10 s | P17 | none |
| 813153633 | extended | `--mesh lG,ll,fl,Fl --faults old,empty,after-saved,kill,slow,flap --gap 1 --cheats 0` | 747 | 12 s | none | none |

Some first tries at the small cases showed nothing. That of finding 4 passed until its payment was made to lose provisionally. That of finding 1 passed 11 times with only three payments, whose proofs came with the ledger's answer.
That one, and the cases of the failed check, each failed once to set up, through mistakes in the scripts.

## Since this check
The flip on a full disk, the late claim in the changes, the pages across a restart and [the stale certified node](b15-stale-certified-node.md) are fixed. So are [the lost losses](b16-losses-after-a-lost-disk.md),
[the receive without its send](b15-answers-before-catching-up.md#a-receive-came-back-without-its-send), [the history that said saved](b13-history-and-retry.md) and [the withheld flip](b15-withheld-flip.md).
The check was not repeated after those fixes, or after the reserve of disk was removed.
