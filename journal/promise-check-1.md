# The promises, checked again at 3614354

[The list](../docs/promise-list.md) was checked from outside, on real processes and without reading the source, so each cause here is inferred.
There were 32 runs of `bench/history.py`, with 910,083 calls and 24,559 saved payments. The build was optimised, with debug assertions, and the machine was overloaded.
`history.py doctor` caught all 65 planted lies. Of the 17 older cases in `regressions/promises.py`, 15 pass, and the two that have no cure fail.

## Findings
**F11. A final payment is provisional again while the node knows that it has not caught up** (P18, P24, P82; B15). 17 runs, 296 violations, on every kind of node.
After an empty, old or damaged disk, or a return to an earlier role, the first peer's answer is enough for the node to tell `waiting` or provisional. A retried order does so before any peer has answered.
All but 10 came before the node was first seen to say `may_sign`, so the wait that balances have should cover them.
Cases: `wiped_wallet_makes_final_provisional`, `wiped_full_phone_makes_final_provisional`, `retry_makes_final_provisional`.

**F12. A light wallet pays an address that nobody has enrolled, though somebody can be asked** (P31; B19). It gives the answer 1.5 s, and no time at all while an earlier one is overdue.
Of 271 such orders that were decided, 77 were signed, all marked `payee_unchecked`. For 11 of them a path to a certified node had stood for 30 s. The others came during or soon after a fault, and include those with no cure.
Case: `light_wallet_pays_nobody_over_a_slow_road`, which needs no fault.

**F13. The second full phone of one key never catches up** (P3, P11, P57). In run 7009 it was behind light wallets, and the only gateway had a direct link to the first. It got no circuit, and stayed at checkpoint 2 of 39.
The build of 30086d5 does so too. Behind only one light wallet it does catch up. Case: `second_phone_of_one_key_never_catches_up`.

**F14. A node drops all its links when it learns of a new ledger key** (P41). All 3 runs with a new key show it. As far as the samples show, the links are back within 5 s. Nothing was lost. No document says that this happens, and there is no small case.

**F15. What has no cure.** All 5 forks, each of which cost one saved payment, came from the fault `hidden`: the only witness was cut off from before the lost disk until after the owner had signed.
Two nodes on old disks gave stale answers after their wait had ended, because those in reach knew no better: the 10 later violations of P18 and P24, and the one of P17 (runs 7028 and 7031).
In 7028 the village's road had been back for 2 s. In both, the node held a state root that was later than the checkpoints in reach.

## What changed in the script
No check was removed or relaxed, and the judge still reports F15 as violations. The default faults are the same.
- `--also` draws further faults: `ledger-snapshot`, `ledger-key`, `damage`, `role`, `full-disk` and `needless-overrule`. A damaged log counts as a lost disk, and a snapshot as a restore.
  Like a restore, a snapshot is spared if a gateway knows of a checkpoint that only the ledger holds. That did not happen.
- There are checks for P79 and P81 to P85, each with a planted lie. P31 now says whether a certified node was in reach.
- The additions had two faults of their own. The judge took an overrule's answer for a wallet's, and stopped (7013, 7016). And P83 expected a new key's ledger to wait for gateways that had never linked to it (7012).
  Those records were judged again, and were not run again.

## The runs
Every record is judged here by the script as it now stands. Only runs from 7011 on tried old tokens.

| Seed | Flags | Processes | Saved | Settled in | Violations |
|---|---|---|---|---|---|
| 7001 | none | 54 | 804 | 23 s | P24 (1), P31 (5) |
| 7002 | `--loss 0.05 --rate 10` | 54 | 1176 | 16 s | P24 (3), P31 (7) |
| 7003 | `--faults hidden,stale,after-saved,empty,old,kill,cut --mesh llGll,llfll,lFlll,llGll` | 25 | 697 | 23 s | P18 (12), P24 (22), P31 (3) |
| 7004 | `--faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --mesh lGl,lfl,lGF,lGl --gap 2` | 17 | 566 | 14 s | P18 (3) |
| 7005 | `--mesh GfF,fFf,ffG --cheats 2` | 14 | 668 | 8 s | P2 (1), P16 (1) |
| 7006 | none (the script as at 30086d5) | 54 | 865 | 15 s | P31 (3) |
| 7007 | none (the script as at 30086d5) | 54 | 731 | 14 s | P2 (1), P16 (1), P31 (2) |
| 7008 | `--loss 0.1 --mesh llGll,llfll,lFlll,llGll` | 25 | 940 | 24 s | P31 (2) |
| 7009 | `--mesh lllG,llll,llll,llll,llll --rate 4` | 25 | 507 | 301 s | P3 (23), P11 (1), P18 (38), P31 (2) |
| 7010 | `--faults burst,after-saved,empty,old,replay,double-spend,flap,slow --mesh llGl,lfll,lFlG --rate 12` | 17 | 1635 | 12 s | P31 (1) |
| 7011 | `--mesh lGl,lfl,lGF,lGl --faults double-spend,kill,uplinks --also ledger-snapshot --gap 3` | 17 | 758 | 12 s | P31 (1) |
| 7012 | `--mesh llGll,llfll,lFlll,llGll --faults double-spend,kill,cut,uplinks,old,restart --also ledger-key --gap 2` | 25 | 582 | 22 s | P31 (1), P41 (10) |
| 7013 | `--mesh llGll,llfll,lFlll,llGll --faults kill,cut,pause,replay --also damage,needless-overrule` | 25 | 811 | 6 s | P18 (18), P24 (5), P31 (1) |
| 7014 | `--mesh llGll,llfll,lFlll,llGll --faults kill,cut,uplinks,partition --also role --gap 2` | 25 | 568 | 12 s | P18 (1), P24 (7), P31 (3) |
| 7015 | `--mesh llGll,llfll,lFlll,llGll --faults kill,cut,pause,after-saved --also full-disk` | 25 | 657 | 12 s | P18 (4), P31 (3) |
| 7016 | `--also ledger-snapshot,ledger-key,damage,role,needless-overrule` | 54 | 752 | 17 s | P2 (1), P16 (1), P18 (18), P24 (19), P31 (6) |
| 7017 | `--faults hidden,stale,after-saved,old,kill,one-way,flap,slow,long-pause --mesh llGll,lflll,lllFl,llllG --loss 0.03` | 25 | 635 | 14 s | P31 (6) |
| 7018 | `--mesh GfF,fFf,ffG --also ledger-snapshot,ledger-key,damage,full-disk` | 14 | 624 | 10 s | none |
| 7019 | `--mesh lGl,lfl,lGF,lGl --faults replay,kill --also ledger-snapshot --gap 2 --seconds 180` | 17 | 1049 | 10 s | P31 (1) |
| 7020 | `--mesh llGl,lfl,lFlG --faults replay,empty,pause --also ledger-key --gap 2 --loss 0.03` | 16 | 721 | 16 s | P18 (1), P41 (28) |
| 7021 | `--faults old,after-saved,restart,cut,flap --mesh llGll,lflll,lllFl,llllG --gap 1` | 25 | 749 | 37 s | P18 (19), P24 (1), P31 (3) |
| 7022 | `--loss 0.03 --rate 8 --gap 1` | 54 | 877 | 35 s | P24 (2), P31 (6) |
| 7023 | `--mesh lGl,lfl,lGF,lGl --faults ledger-kill,ledger-disk,ledger-restore,uplinks,one-way,replay --gap 3 --loss 0.05` | 17 | 726 | 12 s | P31 (1) |
| 7024 | `--mesh lllG,llll,llll,llll,lllf --rate 4 --cheats 1` | 23 | 694 | 57 s | P31 (2) |
| 7025 | `--also ledger-snapshot,ledger-key,damage,role,full-disk --mesh llGll,llfll,lFlll,llGll --gap 1` | 25 | 596 | 18 s | P18 (21), P31 (3) |
| 7026 | `--faults hidden,stale,old,empty --mesh lGf,fFl,lfG --gap 2` | 14 | 755 | 10 s | P18 (1), P24 (2) |
| 7027 | `--faults old,stale,partition,village,kill,slow --mesh llGll,lflll,lllFl,lllll --cheats 1` | 23 | 616 | 14 s | P31 (3) |
| 7028 | `--also full-disk,damage --loss 0.02` | 54 | 740 | 14 s | P17 (1), P18 (13), P24 (25), P31 (2) |
| 7029 | `--mesh lGl,lfl,lGF,lGl --faults replay,ledger-restore,ledger-disk,ledger-kill --also ledger-key,ledger-snapshot --gap 4 --seconds 150` | 17 | 635 | 14 s | P31 (3), P41 (12) |
| 7030 | `--mesh lGf,fFl,lfG --faults kill,after-saved,burst --also full-disk,damage,role --gap 1.2` | 14 | 885 | 16 s | P31 (1) |
| 7031 | `--faults old,after-saved,hidden,stale,long-pause,flap,kill --gap 1.2` | 54 | 775 | 35 s | P2 (2), P16 (2), P18 (23), P31 (3) |
| 7032 | `--mesh llGll,llfll,lFlll,llGll --loss 0.15` | 25 | 765 | 20 s | P24 (37), P31 (3) |
