# The promises, checked a tenth time

This check used real processes and fresh random seeds, against [the list](../docs/promise-list.md). The Rust source was not read. The builds were adc36089, a209c8aa and 921e1da9, in that order.
**Nothing after 921e1da9 was checked,** and it had only 6 runs. Scripts judged the records. Which of their reports are real, known or mistaken is model-labelled.

There were 36 runs. The 16 that `bench/history.py` recorded on those builds had 338,181 calls, 557 faults and 30,850 saved payments, of which 22,400 only made long chains. All of those runs settled within their limit.
No saved payment vanished, none was paid twice, and no final verdict changed. **One run showed money that did not exist.**

## Findings
| | Promises | What happened | At 921e1da9 |
|---|---|---|---|
| 1 | P23, P34, P161 | **Two honest light wallets claimed five of their own outgoing sends** (547025583). Each send had been confirmed and not proved, and each wallet had restarted on its own disk. One was shown 52.82 where she had 27.75. They spent that money, so six sends ended `unfunded` with no cheat's money behind them. The four that were traced were repaid from later income. Three small cases did not bring it back. | Its authors report a fix. It did not come in three such runs, which is weak evidence: before, it came in one of four with `heap`. |
| 2 | P21 | Beside a cut-off kiosk, a light wallet with about 7,000 blocks answered no call for 40 s, until it was killed (320554639). Calls timed out again in 547025583, at a load average of about 500. Beside that run, the build from before confirmations took 8 s at worst, on another seed. | **Open,** and not traced. No call timed out, but a status or wallet still took 5.5 s at a load average under 100, with a whole core in use. |
| 3 | P11, P22 | A full phone signed 191 blocks and was rolled back about a second later. No client had been told of them, and no other dump has them. It then waited for a later block of its owner's until the run ended, 340 s on (865535677). Probably a peer had only the signed head. On a copy of its disk an overrule ended the wait, and it paid. | **Open:** once. The known issues had this only for a light wallet that has forked. |
| 4 | P24 | On an old disk, payments that a light wallet had proved were `waiting` again. The two that were traced were confirmed, and shown as applied (547025583). | Follows from confirmations |
| 5 | P53 | A gateway accepted payments `unchecked`: for under two seconds just after its uplink returned (614625886), and while it held a later root and its uplink was cut (628741835, 241320185). In the last run so did a full phone, once within two seconds of the load's start. | The second is [as documented](../docs/wallet.md#on-a-full-node-that-is-behind), and the first probably is. The full phone was not traced. The judge allows none of them. |
| 6 | P132 | Honest money was `outdated` in three answers after clocks had jumped by many hours (803426297), and in one during finding 1's run. A stall that had restarted called three rejected payments `maybe-claimed`, for requests that had offered the day (714164185). | The first two were not traced. The last is [as documented](../docs/batches.md). |
| 7 | P31 | Light wallets with no certified node steadily in reach paid an unenrolled address, and said that it was unchecked. A wiped phone in a cut-off hamlet told no balance three times, and did not see two sales (444956058). | Known limits |
| 8 | P32 | An order for 8.55 got 422, since money was "kept to repay a rejected payment" and 7.92 was left. Within half a second her wallet showed 9.15, and nothing owed (210483657). | **Open:** once, and not traced |

Until 921e1da9 the stock judge did not know `shown`, so it reported P17, P34 and P44 to P46 for confirmed payments. The table calls those "the judge's". The same checks passed on `shown`, except in finding 1's run.
Its replacement was read. It holds `shown` to the old bounds, and adds that a confirmation is never final. It is looser in one way: a `balance` that is too low passes on any node whose `shown` is right. Nor does it hold `shown` to P23, as this check did.
This check's own test of `maybe-claimed` at first counted each wallet's opening grant, and was corrected.

## The new promises
| | Seen |
|---|---|
| Confirmations | 2,021 payments were seen confirmed, and none of those answers was final. 963 were accepted on a confirmation, and 5 of those ended rejected. No page accepted more confirmed money than the highest limit that its owner had set, or showed two rivals as applied. |
| Compaction | Wallet logs were replaced 165 times. After that and a kill, 3,280 earlier keys were retried, and each got its first payment. |
| The day's clock | 240 payments were saved for requests that offered the day, through kills, lost disks and changes of day. In 4,782 answers no till accepted too little, or counted a payment for two requests. All money was claimed in the end. |
| Slices | Merges and admissions were killed and wiped, and every dump obeyed the rule. Whether those bundles went in slices was not observed. |
| `wait` | 3,167 answers, each after its condition. |

## Not exercised
[The list](../docs/promise-list.md#not-exercised) has the promises that no check has touched. **No power was cut:** `bench/history.py` has no such fault, and a kill leaves the page cache.
Nor was any of these tried: a lying certified node, two kiosks that confirm rivals, a kill inside a compaction, 60 gateways, an upgrade, or the ninth check's scenes for rest, disputes, codes, the PIN and cash.

## The runs
`stock` is `bench/history.py`, `travel` is `bench/travel.py`, and `sim` is `kestrel sim`. The other drivers were throwaway scripts, and are not kept.
`conf` is `stock` with light wallets that spend most of what they are shown, the checks above, and no closings. Its first two runs crashed on reaching the closings, and their records were judged afterwards.
Its `outage` cuts all uplinks for a minute or so, and `compact-kill` kills a wallet whose log has just been replaced. `day` moves all clocks on by 8 to 25 hours, and has orders answer requests.
`heap` cuts the uplinks for most of the run, and pays everybody from the end of a chain of 3,200 sends. `own` to `own3` are the small cases of finding 1, and `strand` that of finding 3.
No seed ran twice. The load average was about 31 to 742 on 32 cores.

| Build | Seed | Driver | Flags | Saved | Settled in | Violations |
|---|---|---|---|---|---|---|
| adc36089 | 784137534 | travel | `--faults old --steps 6` |  |  | did not start: the copy of the tools lacked a file |
| adc36089 | 940860632 | travel | `--faults empty --steps 6` |  |  | did not start, likewise |
| adc36089 | 564526842 | sim | `light-disks` | 700 |  | none |
| adc36089 | 237192746 | sim | `merge` | 1,239 |  | none |
| adc36089 | 945414683 | sim | `light-chaos --phones 18` | 342 |  | none |
| adc36089 | 614625886 | stock | `--mesh lGl,l,lFll,l,lfl,lG --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 631 | 20 s | **failed:** P53 (finding 5) |
| a209c8aa | 115284876 | sim | `merge-wipe` | 1,665 |  | none |
| a209c8aa | 862895708 | conf | `--mesh lG,lllFlll --cheats 0 --faults kill,pause,cut,restart --also outage,compact-kill --gap 3 --rate 10 --seconds 100` | 442 | 7 s | **failed:** P31; the judge's |
| a209c8aa | 510904516 | conf | `--mesh lllGl,lllFlll --cheats 2 --also outage,compact-kill,ledger-key --gap 2.5 --rate 10` | 527 | 13 s | **failed:** the judge's |
| a209c8aa | 463144415 | travel | `--faults old --steps 6` | 52 | 15 s | none |
| a209c8aa | 320554639 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,668 | 9 s | **failed: P21** (finding 2); the judge's |
| a209c8aa | 865535677 | sim | `far-bulk` | 5,094 |  | **failed: P11, P22** (finding 3) |
| a209c8aa | 803426297 | conf | `--mesh lGf,lFf,lfl --cheats 2 --also day,outage --gap 2.5 --rate 8` | 552 | 31 s | **failed:** P31, P132 (finding 6); the judge's. No requests. |
| a209c8aa | 444956058 | travel | `--faults empty --steps 6` | 52 | 15 s | **failed:** finding 7 |
| a209c8aa | 238570981 | sim | `drain` | 2,336 |  | none |
| a209c8aa | 888566366 | stock | `--no-notaries --mesh lGl,l,lfl,l,lFl,lG --also ledger-snapshot,ledger-key,walker` | 683 | 13 s | **failed:** P31; the judge's |
| a209c8aa |  | strand |  |  |  | the overrule ended finding 3's wait |
| a209c8aa | 547025583 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,586 | 27 s | **failed: P23, P34, P161** (finding 1), **P21** (2), P24 (4), P132 (6), and P45 on repayments and others, not all traced |
| a209c8aa | 714164185 | conf | `--mesh lGl,llFfl --cheats 2 --also day,outage --gap 3.5 --rate 6` | 403 | 16 s | **failed:** `maybe-claimed` (finding 6) |
| before confirmations | 469043596 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,794 | 30 s | none. The driver's judge crashed, so the stock one read the record. |
| a209c8aa | 218199467 | sim | `gateway-storm --phones 18 --gateways 18` | 158 |  | none |
| a209c8aa | 777452251 | sim | `sleepy` |  |  | stopped by hand to make room, and not judged |
| a209c8aa |  | own |  |  |  | finding 1 did not come |
| a209c8aa |  | own2 |  |  |  | likewise |
| a209c8aa | 176778334 | conf | `--mesh lG,llfFlll --cheats 0 --faults kill,cut,alone --also heap --gap 3 --rate 8 --seconds 60` | 3,569 | 9 s | **failed:** the judge's |
| a209c8aa | 628741835 | stock | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0` | 618 | 29 s | **failed:** P53 (finding 5); the judge's |
| a209c8aa |  | own3 |  |  |  | likewise |
| a209c8aa | 121245638 | conf | `--mesh lG,llfFlll --cheats 0 --faults kill,cut,alone --also heap --gap 3 --rate 8 --seconds 60` | 3,632 | 6 s | **failed:** the judge's |
| a209c8aa | 744183821 | sim | `sleepy` | 195 |  | none |
| a209c8aa | 673729879 | conf | `--mesh lGl,llFfl --cheats 0 --faults kill,old,empty,after-saved,pause --also day,outage --gap 4 --rate 8 --seconds 90` | 483 | 8 s | none |
| 921e1da9 | 804689841 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,873 | 11 s | none. The driver's adapter for `shown` clashed with the new judge, and was taken out to judge the record again. |
| 921e1da9 | 210483657 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,771 | 62 s | **failed:** P32 (finding 8), judged again likewise |
| 921e1da9 | 241320185 | stock | `--mesh lGl,l,lFll,l,lfl,lG --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 650 | 18 s | **failed:** P31, P53 (finding 5) |
| 921e1da9 | 348453014 | sim | `merge-wipe` | 1,210 |  | none |
| 921e1da9 | 864834985 | sim | `far-bulk` | 3,872 |  | none |
| 921e1da9 | 559520320 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,762 | 6 s | none |
