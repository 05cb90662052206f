# The promises, checked a seventh time

After the round's last fixes, on release builds, with every node its own process, on fresh random seeds, against [the list](../docs/promise-list.md). "Held" means that this check saw no violation.
Each history run was judged by `bench/history.py` and by the second checker of [the sixth check](promise-check-6.md), whose scripts these are. No seed was repeated or left out. The source was read.

All 30 history runs reached their end, 16 at 208f513 and 14 at 4640001. They made 831,343 calls and 17,297 saved payments, under 23 new ledger keys and over 150 pauses.
None went missing, none was paid twice, and no final verdict changed. One saved payment was rejected in an honest owner's fork. Every run settled, in 115 s at worst. The load average was 11 to 165, on 32 cores.

## Findings
| | Promises | What happened | Known? |
|---|---|---|---|
| 1 | P2, P16 | A full phone on an old disk forked while a neighbour or the ledger was out of reach, in a run with the fault `hidden`, and her saved payment lost (111200956). | B3: [no cure offline](b03-old-disk.md) |
| 2 | P31 | Light wallets paid an unenrolled address 13 times, in 7 runs. None had had a certified node in reach for 30 s, and each said that the payee was unchecked. | [The known limit](no-cure-offline.md) |
| 3 | P55's kind: trade while cut off | A walker shows a new ledger key to a cut-off village's full node, which holds it back. A full node from another cut-off valley then brings 30,000 payments and no checkpoint. The first node takes any large bundle as its cue to follow the key, and light payees then answer 404 for signed payments. Twice in two tries, at 4640001. It passes with no new key, and passed when those phones had paid each other since the visit. | [B6](b06-key-from-a-light-wallet.md#what-remains), by a **new trigger** |

The second checker also reported P89 once (550135118). A light wallet on an old disk listed an old, rejected payment as new for a fresh request, and let it answer that. Its advice was "Do not hand over", so the promise's words held. It resembles B9, and was not reduced.

## Each promise
These held in the history runs: P1, P3 to P11, P14, P15, P17 to P30, P32 to P41, P43 to P50, P53 to P57, P59 to P62, P64, P71, P75 to P85, P87 and P93. P52 is broken as P31 is.
P62 had one run with replicas. P73 and P74 held weakly, in two runs with lying peers. P89 and P90 were checked by the API only, and P67 only with true exports.
Small cases at 4640001 held for P42, P51, P63, P72, P86, P88, P91 and P92.

**Not checked:** P12, P13, P58, P65, P66, P68, P69, P70, doctored exports for P67, and the pages. The case of P66 and P68 was stopped at its time limit, and the small case of P49 and P50 was not reached.
The sixth check broke P58 (B25), and P11 and P22 after a rebuilt ledger (B1). Neither case was run again, and both are still known issues.

## The cases of the last fixes
| Build | Case | Result |
|---|---|---|
| 208f513 | Walker 523456478 with a new key, with a certified node, and with an uncertified one | All final after the fourth visit, in both. With the uncertified one, both light wallets still waited to sign when the case ended. |
| 208f513 | A walker shows a full node a new key: once; and is paid there; 13 times, 12 of them with 20% loss; before a second node brings 300 to 30,000 payments between two accounts (4 runs) | held |
| 4640001 | The same, before a bundle from another valley | **failed** twice, and held in two controls (finding 3) |
| 208f513 | Two pauses before an order, four before an order, two before spent money arrives | held |
| 4640001 | A pause of 70 s in a backlog, on a lattice and on a stand-in | held |
| 208f513, 4640001 | An old disk is ready before it learns that it is old: a light wallet, then a full phone | held |
| 4640001 | Equivocation 122174747, and idle 647160409 | held |
| 208f513 | A plain run of 40 s (875584808), and `history.py doctor` on it | held; 70 of 70 lies were caught |

The fixes for [a void leaf](b03-answer-with-a-void-leaf.md) and [a second ledger process](b03-second-ledger-process.md) were read, and had no case of their own.

## The history runs
| Build | Seed | Script | Flags | Saved | Settled in | Violations | By the second checker |
|---|---|---|---|---|---|---|---|
| 208f513 | 912148396 | extended | `--mesh lGl,lfl,lFl --cheats 1 --faults old,empty,replay,village,uplinks,pause --also clock --gap 1.5` | 592 | 10 s | P31 | none |
| 208f513 | 299280761 | extended | `--mesh lGl,lFG --postgres single --twin --faults kill,old,empty,double-spend,replay,ledger-kill,ledger-disk,ledger-pause,uplinks --also pg-crash,pg-pause,twin --gap 2` | 697 | 10 s | none | none |
| 208f513 | 798141165 | extended | `--mesh lGl,lll,lFl --power --claim --faults old,empty,kill,pause,slow --also walker,role,key-cut --gap 2` | 423 | 26 s | P31 | none |
| 208f513 | 83536226 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 713 | 40 s | none | none |
| 208f513 | 366608311 | current | `--mesh lGl,lfl,lFl --faults pause,old,empty,village,flap,after-saved --gap 1` | 654 | 26 s | none | none |
| 208f513 | 359894854 | extended | `--mesh fGf,fFf --power --self-pay --claim --pay-cheats --rich 20000 --faults double-spend,replay,village,kill,old,empty,burst --also key-cut,full-disk,full-kill,damage --gap 1.5` | 475 | 16 s | none | none |
| 208f513 | 262486549 | extended | `--mesh lGl,lFG --power --claim --faults ledger-restore,ledger-disk,old,empty,kill --also ledger-snapshot,ledger-key,full-disk --gap 2` | 599 | 24 s | none | none |
| 208f513 | 565531188 | extended | `--mesh lGl,lfl,lFl --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill --gap 1.5` | 608 | 93 s | none | none |
| 208f513 | 993065247 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 707 | 12 s | none | none |
| 208f513 | 645199129 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old --also walker,key-cut,blackout --gap 2` | 492 | 14 s | P31 | none |
| 208f513 | 385318815 | extended | `--mesh lGl,lll,lFl --liars 2 --cheats 1 --faults old,empty,after-saved,replay,pause --also ledger-key --gap 3` | 635 | 34 s | none | none |
| 208f513 | 963273060 | saved | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old,pause --gap 2` | 617 | 16 s | none | none |
| 208f513 | 73192523 | extended | `--mesh lGl,lFG --segment-blocks 25 --power --cheats 1 --faults old,after-saved,ledger-restore,replay,pause --also archive-damage,ledger-key --gap 2` | 689 | 12 s | none | none |
| 208f513 | 355921937 | extended | `--mesh lG,lf,fl,Fl --power --cheats 0 --faults old,empty,after-saved,slow,flap,pause --also lose-file,wallet-damage,damage --gap 1` | 406 | 8 s | none | none |
| 208f513 | 638286542 | extended | `--mesh lGl,lFG --postgres replicated --twin --faults kill,old,double-spend --also pg-crash,pg-pause --gap 3` | 651 | 18 s | none | none |
| 208f513 | 825466089 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,uplinks,old,empty,pause --also full-disk,role,ledger-key,damage --gap 1` | 515 | 107 s | P31 | none |
| 4640001 | 452553508 | extended | `--mesh lGl,lfl,lFl --cheats 1 --faults old,empty,replay,village,uplinks,pause --also clock --gap 1.5` | 670 | 14 s | none | none |
| 4640001 | 948783796 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 669 | 24 s | P31 | none |
| 4640001 | 189844934 | extended | `--mesh lGl,lll,lFl --power --claim --faults old,empty,kill,pause,slow --also walker,role,key-cut --gap 2` | 599 | 24 s | none | none |
| 4640001 | 893404762 | current | `--mesh lGl,lfl,lFl --faults pause,old,empty,village,flap,after-saved --gap 1` | 451 | 20 s | P31 | none |
| 4640001 | 31326322 | extended | `--mesh lGl,lFG --postgres single --twin --faults kill,old,empty,double-spend,replay,ledger-kill,ledger-disk,ledger-pause,uplinks --also pg-crash,pg-pause,twin --gap 2` | 394 | 22 s | none | none |
| 4640001 | 572957537 | extended | `--mesh fGf,fFf --power --self-pay --claim --pay-cheats --rich 20000 --faults double-spend,replay,village,kill,old,empty,burst --also key-cut,full-disk,full-kill,damage --gap 1.5` | 399 | 20 s | none | none |
| 4640001 | 650902855 | extended | `--mesh lGl,lfl,lFl --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill --gap 1.5` | 549 | 63 s | none | none |
| 4640001 | 208864188 | extended | `--mesh lGl,lFG --power --claim --faults ledger-restore,ledger-disk,old,empty,kill --also ledger-snapshot,ledger-key,full-disk --gap 2` | 576 | 10 s | none | none |
| 4640001 | 111200956 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 752 | 10 s | P2, P16 | P2, P16 |
| 4640001 | 717974109 | extended | `--mesh lGl,lll,lFl --liars 2 --cheats 1 --faults old,empty,after-saved,replay,pause --also ledger-key --gap 3` | 615 | 16 s | none | none |
| 4640001 | 942912811 | saved | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old,pause --gap 2` | 486 | 30 s | none | none |
| 4640001 | 526204575 | extended | `--mesh lGl,lFG --segment-blocks 25 --power --cheats 1 --faults old,after-saved,ledger-restore,replay,pause --also archive-damage,ledger-key --gap 2` | 671 | 18 s | none | none |
| 4640001 | 550135118 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old --also walker,key-cut,blackout --gap 2` | 401 | 115 s | P31 | P89 |
| 4640001 | 925668834 | extended | `--mesh lG,lf,fl,Fl --power --cheats 0 --faults old,empty,after-saved,slow,flap,pause --also lose-file,wallet-damage,damage --gap 1` | 592 | 56 s | none | none |

## Since this check
It was not repeated after the second fixes of the agency's payouts, [the fix of a look-up that hid a payment](b16-rejected-while-away.md#asking-about-a-payment-hid-it), or [the last of an old disk's first verdicts](b15-stale-certified-node.md).
Its runs showed neither of the two bugs that those last two fixed.
