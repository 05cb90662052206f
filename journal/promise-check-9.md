# The promises, checked a ninth time

This check used real processes and fresh random seeds, against [the list](../docs/promise-list.md). The Rust source was not read. The builds were 669f5696, 4e726638, ab6226eb and 181ade4d, in that order.
**Nothing after 181ade4d was checked,** and only its 6 runs had the thinner uplink. Scripts judged the records. Which of their reports are real, known or mistaken is model-labelled.

There were 50 runs. The 30 that `bench/history.py` recorded had 425,401 calls, 866 faults and 9,838 saved payments, and all of them settled within their limit.
No saved payment vanished, none was paid twice, and no final verdict changed.

## Findings
| | Promises | What happened | At 181ade4d |
|---|---|---|---|
| 1 | P17 | A light wallet on an old disk told a balance that lacked two payments which she had claimed, where it should have answered 503 (188084812). Her later blocks had come back beyond a gap, without the sends that they claim, and she was killed before the gap was filled. A small case showed it twice in two runs, and three controls without the gap or the kill did not. | Fixed by 181ade4d: the same case now gets 503. |
| 2 | P140 | With two gateways in reach, a cheat paid light stalls at both ends of a road within a second. Both were told `passed` and "Hand it over" in four tries of four, and the loser's advice was withdrawn 0.3 to 2.1 s later (132370104). With one gateway no light stall accepted a loser, but two full stalls did. | Allowed by [the limit](../docs/wallet.md#the-limit). The known issues speak only of stalls that are cut off. |
| 3 | P132 | A stall that woke from a pause of 31 s called two honest payments `outdated` and Risky. The one that was traced was accepted a second later (367729443). | As documented for a proof that a newer leaf has passed. Not run again. |
| 4 | P47 | After the heal, a wiped phone answered 410 `left-history` for a recent payment to her, although a restored phone is to get its latest 7,168 back (837366917). | Not traced: it may only have been early. |
| 5 | P2, P16, P31 | A wiped phone (837366917) and a gateway on an old disk (732677730) forked while their witnesses were cut off. Each repaid the one saved payment that lost. Light wallets with no certified node steadily in reach paid an unenrolled address, and said that it was unchecked. | Known limits |
| 6 | P132 | In a mesh with no cheat and no fork, a light stall showed an honest payment as `failed` and Risky, twice within a second, and as final 3 s later (928639011). A relay had just restarted twice, and the gateway's links had just healed. | **Open:** once, and not traced |

The eighth check's findings 1 to 3 did not come again.

Two kinds of report were the checks' own mistakes, and the checks were left unchanged. The stock judge knows no codes, so it reports P1, P81 and P82 for phones that meet only by code.
And one `wait` gave 204 for a payment that it had shown as applied, because a new ledger key had just made that wallet withhold all verdicts.

## The new promises
| | Seen |
|---|---|
| Resting links | 20 spent payments reached stalls that had been idle for over 70 s, also after a dead uplink, gateway, link or relay, after a pause, and by code. None was seen accepted. Some stalls were first asked 6 or 12 s late, so as not to wake them. 26 phones lost a disk after such a rest, and none forked. |
| Disputes | Of 79 sales that a merge rejected, none was still accepted 5 s after its bundle began, at the bridge, its neighbour or two light stalls. After a restart of the bridge, light stalls called honest money `disputed` until the merge ended, 10 to 14 s later. |
| `wait` | 3,700 answers, each after its condition or its time. |
| Codes | 122 payments were saved by code. 60 restarts, 34 of them on old disks, caught up by code with no fork. All 60 repeats were known, and all 120 damaged or misdirected codes were refused. |
| PIN | Eight orders on one unlock signed one payment. The PIN and its wait outlasted kills and lost disks. |
| Cashing out | The bank paid each stall exactly what it had handed in, with no reference twice, while the agency was killed, rolled back and wiped. |

Clients gave up on 1,080 of 10,945 orders (9.9%) on a 503 in the `load` and `stock` runs, nearly all `not-ready`. The last check had 4.7%, with other meshes and faults, so the two cannot be compared.

## Not exercised
[The list](../docs/promise-list.md#not-exercised) has the promises that no run touched. Nor was any of these tried: a congested road, so signed heads only ran unobserved; a ledger's memory image or second process, which the read index is for;
whether a note is sealed, or is always delivered; the 20 minutes between an idle wallet's watches; a lying peer; an upgrade; a camera; or more than 28 processes. That shortcuts were taken follows from the meshes, and was not measured.

## The runs
`stock` is `bench/history.py`, `travel` is `bench/travel.py` as of 669f5696, and `sim` is `kestrel sim`. The other drivers were throwaway scripts, and are not kept.
`load` is `stock` with `wait` calls, requests and notes, and without the closings. `idle`, `idledisk`, `twice` and `qr` use its recorder and judge for one scene each, and their `--faults` are that scene's variants.
`dispute` merges 220,000 new blocks over 20 KB/s, `cash` cashes out, `pin` tries the PIN, and `income` is the small case of finding 1. That case ran again after the fix, and no seed ran twice.
The load average was about 6 to 280 on 32 cores.

| Build | Seed | Driver | Flags | Saved | Settled in | Violations |
|---|---|---|---|---|---|---|
| 669f5696 | 373202985 | idle | `--mesh lGl,l,lFl,l,lfl --cheats 4 --faults plain,relay,link --no-notaries` | 45 | 0 s | none |
| 669f5696 | 229361610 | twice | `--mesh lFl,l,l,G,l,l,lFl --cheats 6 --no-notaries` | 271 | 4 s | two full stalls accepted a loser for under a second (finding 2) |
| 669f5696 | 540474153 | load | `--mesh Gl,l,lFl,l,lfl,l,lFll,l --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 401 | 68 s | P143 once, a mistake of the check |
| 669f5696 | 641124721 | dispute | `settled` |  |  | none; 23 doomed sales |
| 669f5696 | 787897199 | qr | `--mesh lGll,lFlf,llll --cheats 0 --faults kill,old` | 81 | 6 s | none but the judge's, below |
| 669f5696 | 717446000 | load | `--mesh G,l,l,F,l,l,f,l,l,F,l,lll --faults empty,old,after-saved,kill,ledger-kill,ledger-restore --cheats 0 --gap 1.5` | 417 | 41 s | none |
| 669f5696 | 949052604 | idledisk | `--mesh lGl,llFl,lllf,llll --cheats 0 --faults old,empty` | 41 | 0 s | none |
| 669f5696 | 880969541 | stock | `--mesh lllGl,lflll,lFlGl` | 767 | 10 s | none |
| 669f5696 | 634990284 | idle | `--mesh lGl,l,lfl,G,llll --cheats 4 --faults gateway,uplink,code --no-notaries` | 46 | 8 s | none |
| 669f5696 | 494722750 | travel | `--faults empty --steps 6` |  |  | did not start: the copy of the tools lacked a file |
| 669f5696 | 476784405 | dispute | `restart` |  |  | none; 6 doomed sales |
| 669f5696 | 595791934 | load | `--no-notaries --mesh lGl,l,lfl,l,lFl,l,lGl,ll --also ledger-snapshot,ledger-key,walker` | 557 | 12 s | none |
| 669f5696 | 522331882 | idle | `--mesh lGl,l,lFl,l,llll --cheats 4 --faults sleep,relay,link --no-notaries` | 43 | 0 s | none |
| 669f5696 | 837366917 | travel | `--faults empty --steps 6` | 57 |  | **failed:** findings 4 and 5. Wiped phones that were cut off told no balance twice, and did not see a sale once. |
| 669f5696 | 990337186 | load | `--mesh lGl,l,F,l,lfl,l,lFl --cheats 4 --faults double-spend,replay,hidden,old,empty,kill,slow,flap` | 495 | 28 s | none |
| 669f5696 | 720673231 | sim | `light-chaos --phones 18` | 345 |  | none |
| 669f5696 | 222018876 | idle | `--mesh lGl,l,lGl,l,llll --cheats 4 --faults uplink,code --no-notaries` | 36 | 0 s | none |
| 669f5696 | 389713132 | idledisk | `--mesh lGl,llFl,lllf,llll --cheats 0 --faults old` | 41 | 0 s | none |
| 4e726638 | 132370104 | twice | `--mesh lll,F,l,G,l,f,l,G,F,lll --cheats 5 --no-notaries` | 236 | 2 s | finding 2 |
| 4e726638 | 170140451 | load | `--mesh lGl,l,lfl,l,lFl,l,lll,G --also damage,role,full-disk,notary,two-notaries,ledger-snapshot` | 387 | 10 s | P31 |
| 4e726638 | 188084812 | load | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0 --gap 1.5` | 432 | 35 s | **P17**, P31 |
| 4e726638 | 940052399 | dispute | `settled restart` |  |  | none; 21 doomed sales |
| 4e726638 | 210537801 | load | `--mesh lGl,lFl,lll,llll --faults kill,replay --also walker --gap 3 --seconds 150` | 752 | 33 s | none |
| 4e726638 | 748289591 | load | `--mesh lGl,lfl,lGl,lFl --faults empty,old,after-saved,uplinks,village,kill --cheats 0 --gap 1.2` | 398 | 10 s | none |
| 4e726638 | 488442401 | idledisk | `--mesh lGl,ll,lf,ll,Fl --cheats 0 --faults old,empty --also damage` | 45 | 0 s | none |
| 4e726638 | 712859362 | load | `--mesh lGl,l,lFl,l,lGl,lll --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,empty,after-saved,double-spend --also ledger-snapshot,ledger-key,notary,two-notaries` | 378 | 8 s | P31 |
| ab6226eb | 942509896 | cash |  |  |  | none; 83 rows, 10 faults |
| ab6226eb |  | income | `kill` |  |  | none |
| ab6226eb |  | income |  |  |  | none |
| ab6226eb |  | pin |  |  |  | none. Two orders reused a key by the driver's mistake. |
| ab6226eb | 492284876 | load | `--mesh Gl,l,lFl,l,lfl,l,lFl,lG --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 579 | 14 s | none |
| ab6226eb | 367729443 | load | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0 --gap 1.5` | 390 | 14 s | finding 3 |
| ab6226eb |  | income | `gap kill` |  |  | **P17** |
| ab6226eb |  | income | `gap slow kill` |  |  | **P17** |
| ab6226eb |  | income | `gap slow` |  |  | none |
| ab6226eb | 646437199 | idle | `--mesh lGl,l,lFl,l,llll --cheats 4 --faults code,relay --no-notaries` | 35 | 0 s | none but the judge's |
| ab6226eb | 516183594 | load | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0 --gap 1.5` | 439 | 14 s | P31 |
| ab6226eb | 916425243 | stock | `--mesh lGl,l,lfl,l,lFll,lG --no-notaries --also ledger-snapshot,ledger-key` | 611 | 14 s | none |
| ab6226eb | 186196663 | qr | `--mesh lGll,lFlf,llll --cheats 0 --faults kill,old` | 85 | 6 s | none but the judge's |
| ab6226eb | 142680824 | load | `--mesh lGl,l,F,l,lfl,l,lFl --cheats 4 --faults double-spend,replay,hidden,old,empty,kill,slow,flap` | 489 | 12 s | none |
| ab6226eb | 886409684 | sim | `sleepy` | 178 |  | none |
| ab6226eb | 727137283 | sim | `grants` | 380 |  | none |
| ab6226eb | 125057266 | sim | `light-disks` | 699 |  | none |
| ab6226eb | 167327169 | travel | `--faults old --steps 6` | 60 |  | none |
| 181ade4d | 732677730 | load | `--mesh lGl,l,lFl,l,lfl,lG --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 540 | 32 s | P2, P16 |
| 181ade4d |  | income | `gap kill` |  |  | none |
| 181ade4d | 975727572 | cash |  |  |  | none; 98 rows, 8 faults |
| 181ade4d | 928639011 | load | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0 --gap 1.5` | 435 | 26 s | **P132** (finding 6) |
| 181ade4d | 973480391 | dispute | `settled` |  |  | none; 29 doomed sales |
| 181ade4d | 673687025 | load | `--mesh lGl,l,lfl,G --no-notaries --seconds 70 --also ledger-snapshot,ledger-key` | 366 | 12 s | none |
