# The promises, checked an eleventh time

The figures here are for the build of 7abafaa8. A few fixes came later, and e25bcf7f had [only four runs](#four-runs-on-e25bcf7f), of which two failed.
Every run used real processes and a fresh random seed, against [the list](../docs/promise-list.md). No Rust was read, except the names of tests.
Scripts judged the records. Which of their reports are real, known or mistaken is model-labelled.

There were 27 runs, and **8 failed.** The 13 that `bench/history.py` recorded had 320,385 calls, 556 faults and 26,113 saved payments, of which about 16,600 only made long chains.
The 14 of `kestrel sim` saved 35,640, and all passed. No saved payment vanished, none was paid or claimed twice by an honest owner, no final verdict changed, and no balance was too high.

## Findings
| | Promise | What happened | State |
|---|---|---|---|
| 1 | P24 | A light wallet came back on an old disk, ten seconds after a heal. Five provisional payments that it had proved were `waiting`, in `shown` too, over about 3 s of answers (931507631). Each was final when next asked for, the first 7 s later. | **Open.** `promises.md` excuses it after a crash, and the user's rule does not. The tenth check saw its like. |
| 2 | P34 | A shown balance fell by honest money for about a second, twice, each time a few seconds after the wallet's gateway had restarted. In 231017542 `confirmed` fell by 1.87, the sum of two payments from a cut-off village, while `at_risk` kept it. In 476531281 `shown` fell from 3.71 to the proved 1.13. | Both fit [a withdrawal](../docs/wallet.md#proved-confirmed-or-waiting). The judge still reports the second, since `GET /v1/accounts` holds no evidence of one. |
| 3 | P3 | A light wallet's `final_balance` lacked a claim of one cent for 6 s after the ledger had it, and the run then ended (476531281). Its state root was one behind. Its `balance` was right, and it had nothing provisional. | **Open:** once. The sum was an earlier checkpoint's. How long it stays was not seen. |
| 4 | P53 | A full phone called two honest payments `unchecked` and accepted them, on one page, a second after its links returned (184920980). It had a route to the ledger. A second later they had no check. | **Open.** A root that overtook its checkpoint would explain it, but no status shows one. |
| 5 | P132 | 33 payments for requests that offered the day were `maybe-claimed` (733755156). Each stall had restarted since its request. After another restart 24 were final and "Hand it over". | The first is a known limit. The second is true of these payments, but `wallet.md` says "Risky, even if final". |
| 6 | P31 | Light wallets with no certified node steadily in reach paid an unenrolled address 10 times, and said that it was unchecked. | A known limit |
| 7 | P116 | An heir could not spend for 180 s (342410837). The closed phone was the only relay between her and the ledger, and nobody hears a closed key. A copy of her disk, linked to a copy of the gateway, spent both balances in 7 s. | The test was wrong. Closing a phone does cut off whoever has no other road. |

## Changes to the judge
**They have had no full independent review,** though a reader's remark narrowed the third excuse. All records were judged with them.

It allows three things more, each from `wallet.md`:
- A full node may accept `unchecked` if it holds a later root alone. Its own status, just before or after, must show that root and no route to the ledger. No steady path may lead there, and no steady neighbour may have more checkpoints.
  Of the tenth check's 48 such answers, three still fail.
- A confirmed payment may be accepted `unchecked` only if the agency pays it.
- A wallet's `shown` balance may lack what it still counts against its limit and for no other reason, if that much was confirmed on this disk, has counted so ever since, and a gateway can have spoken meanwhile. This was added after finding 2.

It is stricter in these:
- P23 binds `shown`, and so does P3 in the end.
- A confirmation must fit the payment's amount, be on a light wallet or a stand-in, and come only when the cuts let a certified node speak, or from the agency (P160).
- `shown` money must be proved or confirmed (P161), so a `balance` that is too low no longer hides behind it. Confirmed money counts against the limit (P162).
- `shown` goes back to `waiting` only if a gateway can have spoken, or the payment has a fork in its past (P166). It was not checked before.
- No wallet claims a send that pays somebody else (P38).

The doctor has 17 new lies, and catches all 108. The old judge missed 12 of the 17 under their promise, though most also trip another check. The other five guard the new excuses.

For finding 7, `closings.py` links the stolen phone's neighbours if it is their only road. Its draws, limits and checks are the same. The next run on that mesh closed such a relay, and its closings passed (476531281).

## The new promises
| | Seen |
|---|---|
| Confirmations | In the `conf` runs 1,179 payments were seen confirmed. 539 were accepted so, and 27 of those ended rejected. None of the 27 was free of a cheat's money. |
| Withdrawals | Four payments with no fork in their past went back to `waiting`, each when a gateway can have spoken. |
| The agency's sends | Of 730, 31 were seen confirmed, and **only 2 accepted unchecked on that.** None was claimed twice, through old and empty disks. No run made a point of showing an old grant again. |
| Compaction | 1,644 keys were retried after a compaction and a kill, and each got its first payment. |

## Not exercised
- **No relay or certified node lied.** The program has no such mode, and only the Rust tests do that. One run's links spoiled 3% of the packets and replayed 5% (637114508).
- **No power was cut here.** Others did that on many machines, on an earlier build. [They report](whole-valley.md) that `kestrel sim power-cuts` kept every promise,
  and that a whole catchment lost no saved payment, though most of its phones could not sign 120 s after they had started.
- Nor was PostgreSQL, an upgrade, or a mesh of over 54 processes.
- The Rust tests, browser tests and regression cases that the list names were matched by their names, and not run or read. One may cover only a part of its promise.

## The runs
`stock` is `bench/history.py`, and `sim` is `kestrel sim`. `conf` is [the tenth check's](promise-check-10.md#the-runs) throwaway driver, and `aid` is a new one. Neither has closings.
In `aid` the agency's node is in a cut-off village. It makes as many sends as the last flag says, and then pays light wallets. No seed ran twice. The load average at the runs' ends was 80 to 210, on 32 cores.

| Seed | Driver | Flags | Saved | Settled in | Violations |
|---|---|---|---|---|---|
| 487108729 | stock | `--mesh lGl,l,lFll,l,lfl,lG --also ledger-snapshot,ledger-key,notary,two-notaries,damage,role,needless-overrule,full-disk,walker` | 1,019 | 29 s | **failed** P53 under the old judge, 26 times. The new one allows these. |
| 978717258 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,restart,old,after-saved,replay,double-spend,alone,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,721 | 8 s | none |
| 231017542 | aid | `--mesh lG,lllll --cheats 0 --faults kill,pause,old,empty,after-saved,alone,uplinks,village --gap 3 --seconds 100 640` | 1,312 | 16 s | **failed:** P31; P34 (finding 2), which the judge now allows; and P46 on two mints, which the driver had wrongly left in |
| 684927595 | sim | `grants` | 392 |  | none |
| 590767100 | conf | `--mesh lllGl,lllFlll --cheats 2 --also outage,compact-kill,ledger-key --gap 2.5 --rate 10` | 839 | 70 s | none |
| 707910928 | sim | `light-disks` | 721 |  | none |
| 342410837 | stock | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0` | 544 | 14 s | **failed:** P31, P116 (finding 7) |
| 828497920 | sim | `far-bulk` | 4,827 |  | none |
| 156269926 | sim | `sleepy` | 186 |  | none |
| 637114508 | aid | `--mesh lGl,llFlll --cheats 1 --garble --faults kill,pause,old,empty,after-saved,alone,uplinks,village,double-spend --gap 3 --seconds 100 3200` | 4,134 | 16 s | none |
| 723520490 | stock |  | 813 | 10 s | none |
| 476531281 | stock | `--mesh G,l,f,l,l,F,l,l,l,f,lll --faults hidden,stale,after-saved,old,empty,long-pause,one-way --cheats 0` | 601 | 10 s | **failed:** P3 (finding 3), P34 (finding 2) |
| 802024869 | aid | `--mesh lG,llllll --cheats 0 --faults kill,old,empty,after-saved,alone --gap 3 --seconds 140 3200` | 4,277 | 16 s | **failed:** P31 |
| 323304275 | conf | `--mesh lGl,llfFlll --cheats 2 --faults kill,pause,flap,old,empty,after-saved,double-spend,village,partition --also heap,compact-kill --gap 3 --rate 8 --seconds 120` | 4,168 | 4 s | none |
| 436504295 | sim | `light-chaos --phones 18` | 312 |  | none |
| 318843765 | sim | `merge-wipe` | 1,629 |  | none |
| 733755156 | conf | `--mesh lGl,llFfl --cheats 2 --also day,outage --gap 3.5 --rate 6` | 396 | 22 s | **failed:** P132 (finding 5) |
| 684464871 | sim | `two-ledgers --phones 18 --gateways 12` | 19,884 |  | none |
| 184920980 | stock | `--no-notaries --mesh lGl,l,lfl,l,lFl,lG --also ledger-snapshot,ledger-key,walker` | 454 | 12 s | **failed:** P31, P53 (finding 4) |
| 175543553 | sim | `gateway-storm --phones 18 --gateways 18` | 162 |  | none |
| 138408576 | sim | `light-village` | 792 |  | none |
| 920869110 | sim | `hasty-old` | 282 |  | none |
| 413190852 | sim | `ledger-backup` | 2,595 |  | none |
| 706502681 | sim | `returning-valley` | 3,086 |  | none |
| 566409496 | sim | `lost-sender` | 201 |  | none |
| 931507631 | aid | `--mesh lG,llllllll --cheats 0 --faults kill,old,alone,cut --gap 2 --rate 3 --seconds 140 3200` | 3,835 | 8 s | **failed:** P24 (finding 1), P31 |
| 296323206 | sim | `forgetful` | 571 |  | none |

## Four runs on e25bcf7f
None lost a saved payment or changed a final verdict.

| Seed | Driver | Flags | Saved | Violations |
|---|---|---|---|---|
| 325617302 | sim | `light-disks` | 693 | none |
| 971018324 | stock | `--mesh lGl,lFll,lfl,lG --also ledger-snapshot,notary,damage --seconds 80` | 695 | none |
| 951658229 | aid | `--mesh lG,llllllll --cheats 0 --faults kill,old,alone,cut --gap 2 --rate 3 --seconds 120 3200` | 3,769 | **failed:** P160 |
| 449979540 | conf | `--mesh lG,llfFlll --cheats 2 --faults kill,pause,cut,old,empty,after-saved,replay,double-spend,village --also heap,compact-kill --gap 3 --rate 8 --seconds 100` | 3,698 | **failed:** the driver's own P34 |

- In 951658229 a cut-off wallet showed four of her own sends as applied, with no node's word, just after a grant that the agency's signature had confirmed. She may spend such money, so the new check is probably too strict. It was left so. Twelve grants were accepted unchecked, and none was claimed twice.
- In 449979540 a wallet showed 0.00 where she had at least 0.01, five seconds after a heal. That fits finding 2, and the stock judge allows it. **43 confirmations of honest payments were withdrawn** in that run.

## Where each promise comes from
These are the documents as they were when each promise was listed.

| Source | Promises |
|---|---|
| architecture.md | P94, P95, P96 |
| architecture.md ("nothing leaves unsynced") | P78 |
| architecture.md 6; promises.md 3 | P23 |
| architecture.md 6; user's rule | P24 |
| architecture.md 7 | P25, P26 |
| batches.md | P164 |
| books.md | P147, P151 |
| brief | P14, P12, P13 |
| brief ("when groups reconnect") | P11 |
| brief 1; user's rule | P2 |
| brief 1; wallet.md | P1 |
| brief 2 | P3 |
| brief 3 | P5 |
| brief 3; promises.md | P6 |
| brief 4 | P7, P8 |
| brief 5 | P9 |
| brief 5; promises.md | P10 |
| brief; architecture.md | P4 |
| bundles.md | P165 |
| closing.md | P116, P117, P118 |
| compensation.md | P68 |
| contract.md | P27, P29, P30, P31, P33, P34, P37, P39, P40, P41, P97, P98, P143, P113 |
| contract.md; journal (B25) | P163 |
| contract.md; wallet.md | P38, P80, P82 |
| contract.md; wallet.md; promises.md | P28 |
| debts.md | P110, P114, P115 |
| disk-format.md | P87 |
| grants.md | P125, P126 |
| ledger.md | P59, P60, P64, P83, P148, P63, P65, P86, P88, P91, P92 |
| ledger.md; operators-guide.md | P61 |
| light-wallets.md | P54, P55, P133, P134, P140, P93, P101, P102 |
| light-wallets.md, invariant 4 | P56 |
| light-wallets.md, invariant 5 | P58 |
| light-wallets.md; carried-bundles.md | P57 |
| light-wallets.md; mobile.md | P135 |
| mobile.md | P141, P144 |
| notaries.md | P120, P121, P122 |
| openapi | P43 |
| openapi; promises.md (a restored light wallet may lack older ones) | P47 |
| operators-guide.md | P67, P66, P69 |
| promises.md | P32, P36, P52, P62 |
| promises.md 5 | P35 |
| protocol.md | P81, P150 |
| protocol.md; notaries.md | P149 |
| protocol.md; wallet.md | P79 |
| standing.md | P111, P112 |
| threat-model.md | P75, P77, P72, P73, P74 |
| threat-model.md; brief | P71 |
| threat-model.md; disk-format.md | P76 |
| user's rule | P15, P16, P17, P22 |
| user's rule; brief 5 | P18 |
| user's rule; disk-format.md; openapi | P20 |
| user's rule; promises.md | P19, P21 |
| versions.md | P70 |
| wallet.md | P45, P48, P84, P89, P99, P100, P130, P131, P132, P142, P145, P146, P162, P42, P49, P50, P51, P90, P166, P167 |
| wallet.md; contract.md | P160, P161 |
| wallet.md; light-wallets.md | P53 |
| wallet.md; openapi | P46 |
| wallet.md; promises.md | P44 |
| wallet.md; threat-model.md | P85 |

Where a document excused what the brief or the user's rule forbids, the stronger promise stands. The excuses were:
- P2: "a wallet whose only knowing neighbour is out of reach" (promises.md).
- P16: a neighbour out of reach (promises.md); "can fork by accident" (README); "settles for a certified node that is cut off" (threat-model.md).
- P17: only "a node that started empty" waits, and only for one peer (contract.md).
- P18: "only a crash of that node makes it provisional again" (promises.md).
- P22: "stranded wallets" (journal).
- P24: "only a crash makes it wait again" (promises.md).
- P28: a light wallet looks only at its last 64 blocks (light-wallets.md).
- P31: on a light wallet "the address's checksum must do" (light-wallets.md).
- P53: `ripple` (threat-model.md).
- P83: "What the wait cannot cover".
- P98: a light wallet with no route.
