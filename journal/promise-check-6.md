# The promises, checked a sixth time

At 7ae947d, on a release build, with every node its own process, on fresh random seeds, against P1 to P93 of [the list](../docs/promise-list.md). "Held" means that this check saw no violation.
Other tests of the same build broke some promises that held here, in cases of their own, which are not in this entry.
Each history run was judged by `bench/history.py` and by a second checker, which shares no code with it. No seed was repeated or left out. The source was read.

Of 44 history runs, one did not reach its end, by a mistake in the script. The others made 1,044,026 calls and 28,708 saved payments. None went missing, none was paid twice, and no final verdict changed.
Eight saved payments were rejected, in three forks of honest owners. Every run that ended settled, in 106 s at worst. The load average was 45 to 236, on 32 cores.

## Findings
| | Promises | What happened | Known? |
|---|---|---|---|
| 1 | P18 | A light wallet starts on an old disk in a village that is cut off. Her blocks come back, so it knows that the disk is old, and it holds a newer state root. A certified node that is behind reports, and that ends the wait: a final payment is provisional again (490448239). A small case repeats it, also at cb9be45. It passes if that node is level, or the phone is a full node. | **New.** B15's entry excuses only a disk that nothing has shown to be old. |
| 2 | P2, P16 | Three owners forked after an old or empty disk, while every copy of their last blocks was out of reach. Two were by the fault `hidden` (782283768). The third needed only a cut road, since her last receive had gone to the ledger and to no neighbour (490448239). | B2, B3: [no cure offline](b03-old-disk.md) |
| 3 | P11, P22 | The ledger is rebuilt from its database, and five phones, the gateway among them, start on old disks. None could pay or tell its balance in 130 s (338260074). | B1: [the waits for a signature](b01-waits-for-a-signature.md#what-remains) |
| 4 | P31 | Light wallets paid an unenrolled address 9 times, in 5 runs. None had had a certified node in reach for 30 s, and each said that the payee was unchecked. | [The known limit](no-cure-offline.md) |
| 5 | P58 | 12,000 payments and claims left a light wallet a wallet log of 26 MB. | [B25](b25-wallet-log-grows.md) |

By reading, the cause of 1 is in `device/src/finality.rs`. A light wallet compares a report with the root in the answer to its head query, and not with the newer root that its old disk awaits.
In one form of that case the certified node had the payment as final, and lacked only a later checkpoint. The wallet still called it provisional. That was seen once in two tries, and not reduced.

### Mistakes in the checks
- `bench/history.py` takes a 503 with `signed` for an order that signed nothing, and so reported P17 after a full disk (426988565). With that corrected, the record has no violation.
- It also takes a look-up of a payment for a listing of it, and so reported P47 for a wiped light wallet (423633035). With that corrected, only P31 is left.
- The second checker compared a payment with the limit after its payee had spent part of it (591612808). Her provisional money was within the limit.
- In 697953731 the script restored a backup that listed no gateway, and said that none was newer. `kestrel restore` rightly refused, and the run had no ledger from then on. 781904207 has the same flags, and names the gateways.
- Of two ledger processes one can lag, which the judge takes for a lost checkpoint. A trial of 30 s (59690097) showed that. In runs with `--twin` it therefore passes over a status that the other process's next answer is ahead of.

## Each promise
These held in the history runs: P1, P3 to P10, P14, P15, P17, P19 to P21, P23 to P30, P32 to P41, P44 to P48, P53 to P56, P59, P71, P75, P79 to P82, P84 and P85.
P8 to P10 are void by design in an equivocation, and were judged there only after the new key. The balances of an account that has forked are not judged.

| | Result | Notes |
|---|---|---|
| P2, P16 | **broken** | Finding 2. |
| P11, P22 | **broken** | Finding 3. Held in the history runs. |
| P12 | held at a fifth of the size | Two valleys of a million blocks agreed in 25 s, for 367 KB. The full size was not run. |
| P13 | held | One loser and 20,001 dependents, among 269,008 other blocks: agreed in 4.2 s, with 1.4 s of processor time. |
| P18 | **broken** | Finding 1. |
| P31 | **broken** | Finding 4. |
| P42 | held | 855 calls with no token, a false one, a cookie, or a foreign `Origin` or `Host`. No browser was used. |
| P43 | held | Every phone's stream in 34 runs, against its history: over 110,000 events and 700 flips. |
| P49, P50 | held | In those streams, and in a small case on both kinds of phone, with a loss and a crash. |
| P51 | held | A wrong passphrase, a restore from the phrase, and a search of every `GET` for the key. |
| P52 | **broken** | As the other rows. |
| P57, P93 | held | Circuits; walkers in 3 history runs and 2 cases. The fifth check's finding 2, a full node behind a walker, was not drawn. |
| P58 | **broken** | Finding 5. Her heap grew from 12 to 21 MB. The relay's stayed at 7 MB, and its log under 1 MB. |
| P60, P61, P83 | held | 14 lost disks, 9 restores, 6 of them into PostgreSQL, and 4 snapshots. |
| P62 | held | Four fail-overs of three servers, two by a kill and two by a freeze. Settlement resumed in 14 to 18 s. A single server was also crashed or frozen 13 times. |
| P63, P92 | held | With a deadline of 25 s and with none. A stop did not count, late money was forfeited, and nine runs of the forfeits' files paid it once. |
| P64 | held | Over 40 new keys in the history runs, and 4 equivocations. |
| P65 | held | Five folders with no ledger, a later database, and folders of formats 2 and 4. |
| P66, P68 | held | One mint, 600 grants, a shared cap and a decision, each run twice at once over 20 kills of the agency's node. Losses that move on were not tried. |
| P67 | held | A true export after each run, and one edited `losses.csv`. Its known gaps were not tried. |
| P69 | held | Once, on another loopback address. |
| P70 | held | Pretended versions 2 and 4. Payments in three mixes with cb9be45, on the same folders. |
| P72 | held | Changed, cut, replayed and random packets beside each true one, and three keys that are not enrolled. |
| P73, P74 | held, weakly | In 6 runs, enrolled keys passed the nodes' own messages between them, changed, repeated, dropped or misdelivered. Nodes soon hung up on them, so in two they took a new key every 4 s. No aimed attack was tried, and B26's are still known issues. |
| P76 | held | 44 damaged, lost or old files, 12 of them archives or snapshots, which needed the test flag `--segment-blocks`. |
| P77 | held | 79 full disks, and 37 kills on one. Receipts only through P2. |
| P78 | held | 526 power cuts, which drop or tear unsynced bytes and drop unsynced folder entries. Not `bundles/`, and not PostgreSQL's disk. |
| P86, P88 | held | A small case, with `--wait-for-gateways` too. |
| P87 | held | 121 tries, 108 of them refused. |
| P89, P90 | held by the API | Over 2,200 answered requests and 16,000 look-ups of orders, in 34 runs. The page was not checked. |
| P91 | held | The replaced key ran on beside the new one, and anchored payments. It forged none. |

## The history runs
*Current* is `bench/history.py` as at 7ae947d, and *saved* is the earlier copy of it. *Extended* is not in the repository. To the faults of [the fifth check](promise-check-5.md) it adds PostgreSQL,
a second ledger process (`--twin`), lying peers, damaged archives and wrong calendars. From its third run on it also records each phone's event stream, requests and look-ups of orders.

| Seed | Script | Flags | Saved | Settled in | Violations | By the second checker |
|---|---|---|---|---|---|---|
| 338666337 | extended | `--mesh lGl,lll,lGl --power --claim --self-pay --rich 30000 --cheats 2 --faults double-spend,replay,old,empty,after-saved --also key-cut,damage,lose-file --gap 1.5` | 499 | 18 s | P31 | none |
| 643562384 | extended | `--mesh lGl,lfl,lFl --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,saved-blackout,wallet-damage,lose-file,full-kill --gap 1.5` | 686 | 22 s | none | none |
| 307736896 | current | `--mesh lGl,lfl,lFl --also ledger-snapshot,ledger-key,damage,role,needless-overrule,full-disk` | 813 | 61 s | P31 | none |
| 727606460 | extended | `--mesh fGf,fFf --power --self-pay --claim --pay-cheats --rich 20000 --faults double-spend,replay,village,kill,old,empty,burst --also key-cut,full-disk,full-kill,damage --gap 1.5` | 394 | 14 s | none | none |
| 432373843 | extended | `--mesh lGl,lfl,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,uplinks,old,empty --also full-disk,role,ledger-key,damage --gap 1` | 473 | 25 s | P31 | none |
| 233087391 | extended | `--mesh lGl,lll,llf --power --claim --pay-cheats --rich 30000 --faults kill,replay,double-spend,village,old --also walker,key-cut,blackout --gap 2` | 427 | 106 s | P31 | none |
| 358107969 | saved | `--mesh lGl,lfl,lGF --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --gap 2` | 634 | 14 s | none | none |
| 901376901 | extended | `--mesh lGl,lfl,lFl --power --faults restart,kill,replay,village,old,empty --also role,full-disk,full-kill,saved-blackout --gap 1` | 530 | 16 s | none | none |
| 822974503 | extended | `--mesh lGl,lfF --liars 2 --claim --faults kill,old,empty,after-saved,double-spend,replay --gap 3` | 715 | 14 s | none | none |
| 497691768 | extended | `--mesh lG,lf,fl,Fl --power --cheats 0 --faults old,empty,after-saved,slow,flap,pause --also lose-file,wallet-damage,damage --gap 1` | 656 | 24 s | none | none |
| 426988565 | extended | `--mesh lGl,lFG --power --claim --faults ledger-restore,ledger-disk,old,empty,kill --also ledger-snapshot,ledger-key,full-disk --gap 2` | 542 | 14 s | P17 (false alarm) | none |
| 782283768 | current | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 755 | 4 s | P2, P16 | P2, P16 |
| 793986990 | extended | `--mesh lGl,lll,lFl --liars 2 --cheats 1 --faults old,empty,after-saved,replay --also ledger-key --gap 3` | 626 | 14 s | none | none |
| 136253504 | extended | `--mesh GfF,fFG --power --self-pay --claim --pay-cheats --rich 20000 --cheat-deadline 8 --faults kill,double-spend,replay,old,empty,ledger-kill,ledger-disk --also ledger-key,blackout,lose-file --gap 2` | 419 | 14 s | none | none |
| 167662662 | extended | `--mesh lGl,lFG --postgres single --claim --faults kill,old,empty,double-spend,ledger-kill,ledger-disk,ledger-pause --also pg-crash,pg-pause,ledger-key --gap 2` | 638 | 8 s | none | none |
| 844070906 | current | `--mesh lGl,lFl,lfl --faults old,empty,after-saved,kill,double-spend --also walker,damage,role --gap 2` | 693 | 12 s | none | none |
| 652239700 | extended | `--mesh fGf,fFl --liars 3 --cheats 1 --faults kill,old,empty,burst,double-spend --also ledger-key --gap 3` | 706 | 16 s | none | none |
| 147520642 | extended | `--mesh lGl,lFG --postgres single --twin --faults kill,old,empty,double-spend,replay,ledger-kill,ledger-disk,ledger-pause,uplinks --also pg-crash,pg-pause,twin --gap 2` | 626 | 27 s | none | none |
| 892465717 | current | `--mesh lGl,lfl,lFG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 10` | 1648 | 12 s | none | none |
| 693513673 | extended | `--mesh lGl,lfG --postgres single --faults old,empty,replay,ledger-kill --also pg-restore,pg-crash --gap 3` | 699 | 8 s | none | none |
| 525775074 | extended | `--mesh lGl,lfl --liars 2 --cheats 0 --faults none` | 737 | 12 s | none | none |
| 680008592 | extended | `--mesh lGl,lfl --power --claim --rate 1 --faults ledger-restore,ledger-disk,old,empty,after-saved --also lose-file,wallet-damage,ledger-key --gap 1.5` | 109 | 14 s | none | none |
| 362335842 | extended | `--mesh lGl,lll,lFl --power --claim --faults old,empty,kill,pause,slow --also walker,role,key-cut --gap 2` | 619 | 26 s | none | none |
| 378230099 | extended | `--mesh lGl,lFG --postgres replicated --twin --faults kill,old,double-spend --also pg-crash,pg-pause --gap 3` | 837 | 4 s | none | none |
| 503015460 | extended | `--mesh fGf,fFl --segment-blocks 30 --power --cheats 1 --faults kill,old,empty,double-spend,replay --also archive-damage,lose-file,blackout --gap 1.5` | 666 | 10 s | none | none |
| 90741659 | extended | `--mesh GG,GG,GG,Gl --power --faults kill,pause,uplinks,ledger-kill,ledger-disk,ledger-restore,double-spend,empty,old --also ledger-snapshot,ledger-key,blackout --gap 1.5` | 673 | 12 s | none | none |
| 657163323 | saved | `--mesh lGl,lfl,lFG --loss 0.05` | 554 | 35 s | none | none |
| 121093572 | extended | `--mesh lGl,lll,llG --power --cheats 0 --faults burst,after-saved,old,empty,slow,flap,village --gap 1.5` | 1057 | 10 s | none | none |
| 715012083 | extended | `--mesh lGf,fFl --segment-blocks 20 --power --claim --pay-cheats --rich 20000 --faults kill,old,empty,double-spend,ledger-kill,ledger-disk --also ledger-key,full-disk --gap 2` | 270 | 14 s | none | none |
| 114532045 | extended | `--mesh lGl,fff,lFl --power --claim --pay-cheats --rich 20000 --faults double-spend,replay,old,empty,slow,flap --also full-disk,damage --gap 1.5` | 432 | 27 s | none | none |
| 26365703 | extended | `--mesh lGl,lFG --postgres single --twin --claim --pay-cheats --rich 20000 --cheat-deadline 8 --faults double-spend,replay,old,empty,ledger-disk --also pg-restore,ledger-key,twin --gap 2` | 597 | 10 s | none | none |
| 340541925 | extended | `--mesh lGl,lFG --segment-blocks 25 --power --cheats 1 --faults old,after-saved,ledger-restore,replay --also archive-damage,ledger-key --gap 2` | 732 | 10 s | none | none |
| 423633035 | extended | `--mesh llG,lll --power --self-pay --claim --pay-cheats --rich 20000 --cheat-deadline 6 --faults double-spend,replay,village,kill,old,empty --also key-cut,saved-blackout --gap 2` | 402 | 100 s | P31, P47 (false alarm) | none |
| 77128484 | extended | `--mesh lGl,lfG --postgres replicated --twin --faults kill,empty,replay,ledger-kill,ledger-disk --also pg-crash,pg-pause,twin --gap 3` | 714 | 16 s | none | none |
| 579230787 | extended | `--mesh lGl,lfl,lFl --power --claim --faults none --self-pay --rate 15` | 1804 | 12 s | none | none |
| 490448239 | extended | `--mesh lGl,lfl,lFl --cheats 1 --faults old,empty,replay,village,uplinks --also clock --gap 1.5` | 658 | 8 s | P2, P16, P18 | P2, P16, P18 |
| 814527409 | extended | `--mesh fGl,lFf --power --self-pay --claim --faults kill,old,empty,after-saved,replay,double-spend --also blackout,wallet-damage,lose-file,full-kill,key-cut --gap 1.5` | 735 | 20 s | none | none |
| 548464824 | current | `--mesh lGl,lFG --faults ledger-restore,old,empty --also ledger-snapshot,ledger-key --gap 3` | 696 | 10 s | none | none |
| 881793034 | extended | `--mesh lGl,lfF --liars 2 --fresh-liars --cheats 1 --faults kill,old,empty,replay --gap 4` | 701 | 14 s | none | none |
| 591612808 | extended | `--mesh lGl,lll,lFl --power --rate 0.5 --claim --pay-cheats --rich 20000 --faults replay,double-spend,old --also role,ledger-key --gap 1.5` | 160 | 14 s | none | P49 (false alarm) |
| 112511864 | extended | `--mesh lGl,lFG --power --faults ledger-restore,replay --also ledger-snapshot --gap 2` | 811 | 16 s | none | none |
| 623537995 | extended | `--mesh fGl,lFl --liars 2 --fresh-liars --cheats 1 --faults old,empty,double-spend --also ledger-key --gap 4` | 761 | 20 s | none | none |
| 697953731 | extended | `--mesh lGl,lFG --postgres single --twin --faults replay,ledger-kill --also pg-restore,ledger-key --gap 2` | | | did not reach its end |  |
| 781904207 | extended | `--mesh lGl,lFG --postgres single --twin --faults replay,ledger-kill --also pg-restore,ledger-key --gap 2` | 804 | 6 s | none | none |

## The other runs
*Valleys*, *equivocation*, *walker* and *idle* are as in the fifth check. *Merge* is `bench/merge.py`.

| Case | Seed | Draw or arguments | Result |
|---|---|---|---|
| equivocation | 462914555 | sides ABC, per 3, cheats 0, size 1500, grant 2000, recv 1 | held |
| equivocation | 535966258 | sides ABC, per 3, cheats 3, size 40, grant 50000, recv 0.6 | held |
| equivocation | 156002820 | sides AB, per 3, cheats 3, size 300, grant 50000, recv 1 | held |
| equivocation | 370688839 | sides AB, per 3, cheats 1, size 40, grant 5000000, recv 0.95 | held |
| valleys | 974781177 | sides ABC, per 3, cheats 1, size 40, grant 5000000, recv 0.95, rekey True | held |
| valleys | 992582295 | sides AB, per 6, cheats 3, size 300, grant 5000000, recv 0.6, rekey False | held |
| walker | 383635535 | third c, rekey 1, cheat False, drown False, n 120 | held |
| walker | 776811128 | third c, rekey 1, cheat False, drown True, n 6 | held |
| idle | 399807713 | ledger none, n 2, cheat False, a old, b old, f old, F old-wallet, G none | held |
| idle | 812988957 | ledger key, n 150, cheat True, a old-wallet, b old+kills, f old, F old, G empty | held |
| idle | 830283341 | ledger key, n 2, cheat True, a old+kills, b old, f old-blocks, F old, G old-wallet | held |
| idle | 338260074 | ledger rebuilt, n 2, cheat True, a old+kills, b old+kills, f old+kills, F old, G old | **failed** (finding 3) |
| merge | 382085232 | `cascade --scale 0.05` | held |
| merge | 450257612 | `ridge --scale 0.2` | held |
| finding 1 |  | the certified node lacks the payment's checkpoint: twice, and once at cb9be45 | **failed** |
| finding 1 |  | it lacks only a later checkpoint | **failed** once, held once |
| finding 1 |  | it is level, twice; or the phone is a full node | held |

The small cases of the table of promises have no seeds. Four were corrected and run a second time. One had taken the ledger's address for its key (P51), and one had compared SQLite's side files (P88).
One had found no old folders to try (P65), and one had paused the ledger while a restarted phone waited for its answer (P49, P50). The first two tries of finding 1 waited in vain for a state root, and were not judged.
