# The promises, checked a fifth time

Two rounds on release builds, with every node its own process, on fresh random seeds, against P1 to P93 of [the list](../docs/promise-list.md). "Held" means that no violation was seen.
Each history run was judged by `bench/history.py` and by a second checker, which shares no code with it. None was repeated or left out. Both rounds read the source.

## At cb9be45
30 history runs made 855,966 calls and 19,805 saved payments. None went missing or was paid twice, and every run settled, in 100 s at worst. 57 promises held, 13 were broken and 23 were not checked.
The runs broke P2 and P16 (the fork with no cure), P31 (unchecked payees), and P18, P19, P47 and P52 in ways that looked like the known B15, B13 and B16. Aimed cases found five new bugs:

| | Promises | Bug | At cea6f77 | At 369bbeb |
|---|---|---|---|---|
| A | P2, P16 | A light witness with a route held a saved payment back for 45 s, and its wiped payer signed over it. | passes | passes |
| B | P2, P16 | So it did with a run of over 32 blocks. | fails | passes |
| C | P2, P55, P93 | After a new ledger key, a walker never brought out a dead payer's saved payment. | fails | passes |
| D | P38 | A walker with a slow route in town ran no errands. | fails | passes |
| E | P11, P45, P47, P64 | After an equivocation and a new key, a light victim's lost payments stayed `waiting` (seed 493773824). | fails | passes, but see finding 3 |

## At cea6f77 and 369bbeb
29 history runs (20 and 9) made 778,454 calls and 18,627 saved payments. None went missing, none was paid twice, and no final verdict changed.
Every run settled, in 102 s at worst. The load average was 24 to 174, on 32 cores.

### Findings
None loses money. The first two were repeated in a small case, whose control passed.

| | Promises | What happened | Builds |
|---|---|---|---|
| 1 | P11, P22 | The ledger is rebuilt from a backup or its mirror, and the gateway later loses its disk. A phone that then starts on an old disk cannot pay or tell its balance until its owner overrules, since nobody has its last signature. That is [a cost of B1's fix](b01-replaced-ledger-key.md). | cea6f77, and not cb9be45. The case was not run on 369bbeb. |
| 2 | P57, P64 | After a new ledger key, a full node that only a walker reaches still has its payments as provisional after 7 trips. With no new key it takes 4. A road ends it. The cause was not found. | 369bbeb and cb9be45 |
| 3 | P11, P64 | After an equivocation and a new key, a light wallet kept two provisional entries for 300 s (964074365). Seen once, and not reduced. | 369bbeb |
| 4 | P45 | A full phone whose disk was full during a change of key called an honest payment a cheat's, in one answer (114190301). It was clean 6 s later. Not reduced. | 369bbeb |

### Each promise
These held on both builds: P1, P3 to P10, P14, P15, P17 to P21, P23 to P30, P32 to P37, P39 to P41, P44, P46, P48, P53, P54, P56, P59, P71, P75, P79 to P82, P84 and P85.
P8 to P10 are void by design in an equivocation, and were judged there only after the new key.

These were not checked: P12, P13, P42, P43, P49 to P51, P58, P62, P63, P65, P66, P68 to P70, P72 to P74, P86 and P88 to P92.

| | Result | Notes |
|---|---|---|
| P2, P16 | **broken** | At cea6f77: B, and one fork in 461267269, by the fault `hidden`, which [has no cure](b03-old-disk.md). That fault did not occur at 369bbeb. |
| P11 | **broken** | Findings 1 and 3, and E at cea6f77. |
| P22 | **broken** | Finding 1. Held in the history runs. |
| P31 | **broken** | At cea6f77 light wallets paid an unenrolled address 17 times, in 6 runs, and always said that the payee was unchecked. That is [the known limit](no-cure-offline.md). Not seen at 369bbeb. |
| P38 | **broken** at cea6f77 | D. |
| P45 | **broken** | Finding 4, and E at cea6f77. |
| P47 | **broken** at cea6f77 | E. |
| P52 | **broken** | As the other rows. |
| P55, P93 | **broken** at cea6f77 | C. |
| P57 | **broken** | Finding 2. Held by circuits. |
| P60, P61, P83 | held | 13 lost disks, 4 restores and 3 snapshots in the history runs. But see finding 1. |
| P64 | **broken** | Findings 2 and 3, and E at cea6f77. Held over 44 new keys in the history runs. |
| P67 | held | A true export after each run. No doctoring. |
| P76 | held | 22 draws of a damaged, lost or old file. No archives. |
| P77 | held | 116 full disks, and 62 kills on one. Receipts only through P2. |
| P78 | held | 533 power cuts, which drop or tear unsynced bytes and drop unsynced folder entries. Not `bundles/`. |
| P87 | held | 99 tries, 98 of them refused. |

### The history runs
*Current* is `bench/history.py` as at cea6f77, and *saved* is the earlier copy of it. *Extended* is not in the repository. It adds power cuts, damaged wallet logs, single lost files,
kills on a full disk, a new key while a village is cut off, payments to oneself and to cheats, and claims by hand.

| Build | Seed | Script | Flags | Saved | Settled in | Violations | By the second checker |
|---|---|---|---|---|---|---|---|
| cea6f77 | 302770053 | extended | `--mesh lGl,lfl,lFl --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill --gap 1.5` | 727 | 14 s | none | none |
| cea6f77 | 52883141 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 575 | 16 s | none | none |
| cea6f77 | 558795730 | extended | `--mesh lGl,lll,lGl --power --claim --self-pay --rich 30000 --cheats 3 --faults double-spend,replay,old,empty,after-saved --also key-cut,damage,lose-file --gap 1.5` | 630 | 18 s | P31 | none |
| cea6f77 | 343058330 | extended | `--mesh fGf,fFf --power --self-pay --claim --pay-cheats --rich 20000 --faults double-spend,replay,village,kill,old,empty,burst --also key-cut,full-disk,full-kill,damage --gap 1.5` | 549 | 14 s | none | none |
| cea6f77 | 303256243 | current | `--mesh llGl,lfll,lFlG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 10` | 1419 | 8 s | none | none |
| cea6f77 | 141529629 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old --also walker,key-cut,blackout --gap 2` | 327 | 75 s | P31 | none |
| cea6f77 | 340937378 | saved | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --gap 2` | 642 | 20 s | none | none |
| cea6f77 | 11992541 | extended | `--mesh lGl,lfl,lFl --power --faults restart,kill,replay,village,old,empty --also role,full-disk,full-kill,saved-blackout --gap 1` | 496 | 10 s | none | none |
| cea6f77 | 338859471 | extended | `--mesh lG,lf,fl,Fl --power --cheats 0 --faults old,empty,after-saved,slow,flap,pause --also lose-file,wallet-damage,damage --gap 1` | 735 | 8 s | none | none |
| cea6f77 | 593473556 | extended | `--mesh lGl,lFG --power --claim --faults ledger-restore,ledger-disk,old,empty,kill --also ledger-snapshot,ledger-key,full-disk --gap 2` | 706 | 14 s | none | none |
| cea6f77 | 461267269 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 692 | 10 s | P2, P16 | P16, P2 |
| cea6f77 | 645309273 | extended | `--mesh GfF,fFf,ffG --power --self-pay --claim --pay-cheats --rich 20000 --cheat-deadline 8 --faults kill,double-spend,replay,old,empty,ledger-kill,ledger-disk --also ledger-key,blackout,lose-file --gap 2` | 495 | 6 s | none | none |
| cea6f77 | 288205962 | current | `--mesh lGl,lFl,lfl --faults old,empty,after-saved,kill,double-spend --also walker,damage,role --gap 2` | 595 | 10 s | none | none |
| cea6f77 | 225524710 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,uplinks --also full-disk,full-kill,role,ledger-key --gap 1` | 589 | 22 s | P31 | none |
| cea6f77 | 303615001 | saved | `--mesh lGl,lfl,lFG --loss 0.05` | 447 | 16 s | none | none |
| cea6f77 | 790380690 | extended | `--mesh lGl,lfl --power --claim --rate 1 --faults ledger-restore,ledger-disk,old,empty,after-saved --also lose-file,wallet-damage,ledger-key --gap 1.5` | 133 | 10 s | none | none |
| cea6f77 | 412496079 | extended | `--mesh lGl,lll,lFl --power --claim --faults old,empty,kill,pause,slow --also walker,role,key-cut --gap 2` | 500 | 98 s | P31 | none |
| cea6f77 | 206462924 | extended | `--mesh GG,GG,GG,Gl --power --faults kill,pause,uplinks,ledger-kill,ledger-disk,ledger-restore,double-spend,empty,old --also ledger-snapshot,ledger-key,blackout --gap 1.5` | 668 | 12 s | none | none |
| cea6f77 | 942111636 | extended | `--mesh lGl,lll,llG --power --cheats 0 --faults burst,after-saved,old,empty,slow,flap,village --gap 1.5` | 677 | 8 s | P31 | none |
| cea6f77 | 580386118 | extended | `--mesh lGl,fff,lFl --power --claim --pay-cheats --rich 20000 --cheats 3 --faults double-spend,replay,old,empty,slow,flap --also full-disk,damage --gap 1.5` | 570 | 14 s | P31 | none |
| 369bbeb | 467703502 | extended | `--mesh lGl,lfl,lFl --power --faults old,empty,after-saved,kill,village --also role,full-disk,full-kill,wallet-damage --gap 1` | 639 | 24 s | none | none |
| 369bbeb | 905454922 | current | `--mesh lGl,lfG --faults ledger-restore,ledger-disk,replay,old --gap 3` | 755 | 8 s | none | none |
| 369bbeb | 757548211 | current | `--mesh lGl,lFG --faults kill,old --also ledger-snapshot --gap 3` | 604 | 59 s | none | none |
| 369bbeb | 41378307 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old,burst --also walker,key-cut,blackout --gap 2` | 434 | 18 s | none | none |
| 369bbeb | 877561898 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 895 | 92 s | none | none |
| 369bbeb | 630275912 | saved | `--mesh lGl,lfl,lFG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 10` | 1437 | 12 s | none | none |
| 369bbeb | 54089192 | extended | `--mesh fGl,lFf --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill,key-cut --gap 1.5` | 627 | 16 s | none | none |
| 369bbeb | 114190301 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,uplinks,old,empty --also full-disk,role,ledger-key,damage --gap 1` | 337 | 102 s | P45 | none |
| 369bbeb | 928088490 | current | `--mesh lGl,lFG --faults ledger-restore,old,empty --also ledger-snapshot --gap 3` | 727 | 10 s | none | none |

### The other runs
Each has its own checks, and none is in the repository. In *valleys*, forged valleys with cheats merge under kills, and two light wallets then lose their disks. *Equivocation* adds rival checkpoints and a new key.
In *walker*, only a walker reaches a hamlet. In *idle*, all is final, and then a fault hits the ledger and the disks of five phones. The letters are the cases above.

| Build | Case | Seed | Draw or arguments | Result |
|---|---|---|---|---|
| cea6f77 | valleys | 263518432 | sides AB, per 3, cheats 1, size 300, grant 50000, recv 0.95, rekey False | held |
| cea6f77 | A |  | road empty | held |
| cea6f77 | B |  | 50 empty fade | **failed** |
| cea6f77 | walker | 949368857 | third c, rekey 1, cheat True, drown True, n 30 | held |
| cea6f77 | valleys | 148333332 | sides AB, per 3, cheats 1, size 300, grant 5000000, recv 0.95, rekey False | held |
| cea6f77 | idle | 902643205 | ledger none, n 40, cheat True, a old-blocks, b old-blocks, f old+kills, F old-wallet, G old-blocks | held |
| cea6f77 | idle | 544216875 | ledger restore, n 150, cheat True, a old, b empty, f old, F old, G old-blocks | **failed** (finding 1) |
| cea6f77 | idle | 359187026 | ledger none, n 2, cheat True, a old-wallet, b empty, f old-wallet, F old-blocks, G old | held |
| cea6f77 | C |  | key drown 3 | **failed** |
| cea6f77 | D |  | 0.9 | **failed** |
| cea6f77 | equivocation | 900963217 | sides AB, per 6, cheats 0, size 5000, grant 50000, recv 0.6, rekey False | held |
| cea6f77 | valleys | 151133708 | sides AB, per 2, cheats 1, size 300, grant 5000000, recv 1, rekey False | held |
| cea6f77 | walker | 991582871 | third F, rekey None, cheat False, drown True, n 30 | held |
| cea6f77 | finding 1 |  | restore a+G | **failed** |
| cea6f77 | finding 1 |  | mirror G | held |
| cea6f77 | finding 1 |  | none G | held |
| cea6f77 | idle | 352435791 | ledger none, n 40, cheat True, a old+kills, b empty, f old, F old+kills, G old-blocks | held |
| cb9be45 | finding 1 |  | mirror G | held |
| cea6f77 | idle | 499127695 | ledger key, n 150, cheat True, a old+role, b old-wallet, f old-wallet, F empty, G old | held |
| cb9be45 | finding 1 |  | restore a+G | held |
| cea6f77 | idle | 555390695 | ledger key, n 40, cheat True, a empty, b old, f old-wallet, F old, G none | held |
| cea6f77 | idle | 596527279 | ledger key, n 150, cheat True, a old+role, b old-blocks, f empty, F empty, G none | held |
| cea6f77 | finding 1 |  | none a+G | held |
| cea6f77 | finding 1 |  | mirror a+G | **failed** |
| cea6f77 | equivocation | 493773824 | sides AB, per 2, cheats 3, size 300, grant 50000, recv 1, rekey False | P11, P47 |
| cea6f77 | idle | 178718261 | ledger restore, n 2, cheat True, a old+role, b old-wallet, f empty, F old, G old | **failed** (finding 1) |
| cea6f77 | idle | 453501322 | ledger restore, n 2, cheat True, a old+kills, b old, f old-wallet, F old, G empty | **failed** (finding 1) |
| cea6f77 | valleys | 190757399 | sides AB, per 3, cheats 3, size 40, grant 2000, recv 0.6, rekey False | held |
| cea6f77 | idle | 576962661 | ledger restore, n 40, cheat True, a old+role, b empty, f empty, F old, G old-wallet | held |
| 369bbeb | B |  | 50 empty fade | held |
| 369bbeb | C |  | key drown 3 | held |
| 369bbeb | equivocation | 493773824 | sides AB, per 2, cheats 3, size 300, grant 50000, recv 1, rekey False | held |
| 369bbeb | D |  | 0.9 | held |
| 369bbeb | A |  | road old | held |
| 369bbeb | idle | 154990085 | ledger restore, n 2, cheat True, a old+role, b old+kills, f old, F old+kills, G none | held |
| 369bbeb | walker | 523456478 | third F, rekey 1, cheat False, drown False, n 120 | **failed** |
| 369bbeb | valleys | 294511642 | sides ABC, per 6, cheats 0, size 300, grant 2000, recv 1, rekey False | held |
| 369bbeb | idle | 685391812 | ledger restore, n 40, cheat True, a old+kills, b old, f old-blocks, F old, G none | held |
| 369bbeb | equivocation | 964074365 | sides AB, per 3, cheats 3, size 40, grant 5000000, recv 1, rekey False | P11 |
| 369bbeb | idle | 190274895 | ledger key, n 150, cheat True, a old, b old, f old, F old, G empty | held |
| 369bbeb | walker, 6 trips | 523456478 | third F, rekey None, cheat False, drown False, n 6 | held |
| 369bbeb | walker, 6 trips | 523456478 | third F, rekey 1, cheat False, drown False, n 6 | **failed** |
| 369bbeb | walker, 6 trips | 523456478 | third F, rekey None, cheat False, drown False, n 120 | held |
| cb9be45 | walker, 6 trips | 523456478 | third F, rekey 1, cheat False, drown False, n 120 | **failed** |
| 369bbeb | walker, 6 trips | 523456478 | third F, rekey 1, cheat False, drown False, n 120 | **failed** |
| cb9be45 | walker, 6 trips | 523456478 | third F, rekey 1, cheat False, drown False, n 6 | **failed** |

## The runs at cb9be45
| Seed | Script | Flags | Saved | Settled in | Violations | By the second checker |
|---|---|---|---|---|---|---|
| 152047344 | extended | `--mesh lGl,lfl,lFl --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill --gap 1.5` | 688 | 12 s | none | none |
| 314824033 | extended | `--mesh lGl,lll,lGl --power --claim --self-pay --rich 30000 --cheats 3 --faults double-spend,replay,old,empty,after-saved --also key-cut,damage,lose-file --gap 1.5` | 457 | 18 s | P47 | none |
| 348736687 | saved | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --gap 2` | 629 | 6 s | none | none |
| 450652746 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 610 | 10 s | none | none |
| 685854044 | extended | `--mesh GfF,fFf,ffG --power --self-pay --claim --pay-cheats --rich 20000 --cheat-deadline 8 --faults kill,double-spend,replay,old,empty,ledger-kill,ledger-disk --also ledger-key,blackout,lose-file --gap 2` | 484 | 12 s | none | none |
| 734762837 | extended | `--mesh lGl,lfl,lFl --power --faults restart,kill,replay,village --also role,full-disk,full-kill,saved-blackout --gap 1` | 616 | 25 s | none | none |
| 896696225 | extended | `--mesh lGl,lfl,lFG --power --pay-cheats --claim --rich 30000 --cheats 2 --cheat-deadline 10 --faults kill,double-spend,replay,ledger-kill,old --also key-cut,ledger-key --gap 2.5` | 425 | 8 s | none | none |
| 931117356 | current | `--mesh llGl,lFll,llfl --faults old,empty,after-saved,kill,double-spend --also walker,damage --gap 2` | 571 | 68 s | P31 | none |
| 433276778 | extended | `--mesh lGl,lfl,lFG --power --faults ledger-kill,ledger-disk,ledger-restore,kill,replay --also ledger-snapshot,ledger-key,full-disk,blackout --gap 2` | 661 | 16 s | none | none |
| 537499495 | current | `--mesh llGl,lfll,lFlG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 10` | 1679 | 20 s | P31 | none |
| 69975307 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old --also walker,key-cut,blackout --gap 2` | 430 | 98 s | P18, P31 | P18 |
| 821044259 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 719 | 8 s | none | none |
| 285567573 | extended | `--mesh lG,lf,fl,Fl --power --cheats 0 --faults old,empty,after-saved,slow,flap,pause --also lose-file,wallet-damage,damage --gap 1` | 482 | 8 s | none | none |
| 648098845 | saved | `--mesh llGl,lfll,lFlG` | 490 | 14 s | none | none |
| 930166818 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,uplinks --also full-disk,full-kill,role,ledger-key --gap 1` | 461 | 67 s | none | none |
| 229781710 | extended | `--mesh fGf,fFf --power --self-pay --claim --pay-cheats --rich 20000 --faults double-spend,replay,village,kill,old,empty,burst --also key-cut,full-disk,full-kill,damage --gap 1.5` | 566 | 14 s | P19 | P19 |
| 371493105 | current | `--mesh lGl,lFl,lfG --loss 0.1 --also full-disk,role` | 596 | 57 s | none | none |
| 915982337 | extended | `--mesh lllG,llll --power --self-pay --claim --pay-cheats --rich 20000 --cheat-deadline 6 --faults double-spend,replay,village,kill,old,empty --also key-cut,saved-blackout --gap 2` | 323 | 96 s | P31 | none |
| 279370255 | extended | `--mesh lGl,lll,lFl --power --claim --faults old,empty,kill,pause --also walker,role,key-cut --gap 2` | 533 | 24 s | P31 | none |
| 615035960 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --self-pay --rich 20000 --faults double-spend,replay,old,empty,burst --also full-disk,key-cut,lose-file --gap 1.5` | 391 | 96 s | none | none |
| 876632178 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,after-saved,cut --gap 1.5` | 793 | 10 s | P2, P16 | P16, P2 |
| 227587040 | extended | `--mesh GG,GG,GG,Gl --power --faults kill,pause,uplinks,ledger-kill,ledger-disk,ledger-restore,double-spend,empty,old --also ledger-snapshot,ledger-key,blackout --gap 1.5` | 719 | 10 s | none | none |
| 288472 | extended | `--mesh lGl,fff,lFl --power --claim --pay-cheats --rich 20000 --cheats 3 --faults double-spend,replay,old,empty,slow,flap --also full-disk,damage --gap 1.5` | 563 | 12 s | none | none |
| 346810892 | extended | `--mesh lGl,lfl,lFl --power --faults old,empty,after-saved,kill --also role,full-disk,full-kill,wallet-damage --gap 1` | 449 | 14 s | none | none |
| 116616383 | extended | `--mesh lGl,lll,llG --power --faults none --cheats 0 --rate 20 --self-pay` | 2202 | 4 s | none | none |
| 52655277 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --self-pay --rich 20000 --also full-disk,full-kill,role,key-cut,blackout,saved-blackout,lose-file` | 521 | 100 s | none | none |
| 570700739 | saved | `--mesh lGl,lfl,lFl --loss 0.05` | 723 | 18 s | none | none |
| 994187028 | extended | `--mesh lGl,lfl,lFG --power --claim --faults ledger-restore,ledger-disk,old,empty,after-saved --also ledger-snapshot,ledger-key,full-disk --gap 1.5` | 703 | 10 s | none | none |
| 429339769 | current | `--mesh lGl,lfG --faults ledger-restore,ledger-disk,replay --gap 4` | 760 | 10 s | none | none |
| 597527613 | extended | `--mesh lGl,lFG --power --faults ledger-restore,ledger-disk,kill --also ledger-snapshot --gap 3` | 561 | 14 s | none | none |

- Valleys, which all held: 999447019, 354281054, 125854670, 610274190, 837490272, 271802481, 161585796, 534809047, 982702904, 906750079, 417729786, 739086833, 493773824. A mistake in the script ended one more before it was judged.
- Equivocation: 438504193, 455635768, 493773824, 915504993. Only 493773824 failed, three times of three (E).
- Walker: 21010092, 991671430, 344115536, 659633555, 378613068, 717267168, 747169796, 99440068, 78293627, 58299686. Only 378613068 failed (C).

## Since this check
It was not repeated after [the waits for a signature](b01-waits-for-a-signature.md), the last fixes of a stall's check, of grants for a send and of settled blocks for a cut-off node.

Findings [2](b06-key-from-a-light-wallet.md) and [3](b16-dead-branch-that-she-holds.md) have since been fixed. Finding 4 was [a mistake of the judge's](b30-money-from-before-a-fork.md).
