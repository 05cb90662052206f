# The promises, checked a third time

22 runs of `bench/history.py` on debug builds of 6754d3f and db8bbcb, from outside and without reading the source. Two used the script as at 30086d5. None was repeated. The load average was 29 to 151, on 32 cores.
They made 589,919 calls and 16,388 saved payments. None went missing, none was paid twice, and no final verdict changed. Every run settled, in 6 to 95 s. Fifteen broke no promise, and the others only where there is [no cure offline](no-cure-offline.md).

| Promise | Seeds | What happened |
|---|---|---|
| P2, P16 | 12004, 12015 | Three wallets on an old or empty disk forked, and each had one saved payment rejected. Each came from the fault `hidden`: [the only witness was cut off](b03-old-disk.md) until after the owner could sign. |
| P31 | 12003, 12009, 12013, 12016, 12017 | Light wallets paid an unenrolled address 8 times, and said that the payee was unchecked. Each had been without an undisturbed path to a certified node for at least 19 s. The other 223 such orders that were decided were refused. |

Two promises that [the last check](promise-check-2.md) found broken now held: P41, over 10 new ledger keys, and P18. So did P61, over 3 restores, and P83, over 4 snapshots.

**Slow, but within the limits.** In 12009 and 12017 a cheat's second full phone, behind light wallets, had a route to the ledger and no circuit for 90 s after the heal.
In 12017 a light wallet beside it could not sign for 97 s after a plain crash, though its route stood for over 80 of them. The cause is not known, and a cut and a crash on a line of light wallets did not show it.
A later run of the same seed did not show it either: no light wallet listened for over 15 s after a neighbour's answer. Two documented waits would each give 97 s: a neighbour that is taking in a bundle
until its circuit opens, or a head query that is flooded after 90 s and counts 6 s later.

**Not exercised.** Every promise that [the list](../docs/promise-list.md) marks as not checked, and so all that needs a lying peer, a flood or an account at its caps. No answer was a 410 or `payee-no-room`, and only 13 were `looking-up`.
The small cases of `regressions/promises.py` were not run.

**The documents.** Since 362af27 they admit more exceptions to P3 (capped accounts), P41 (heavy loss), P54 and P81 (many wallets flood at once) and P74 (a cheat postpones his victim's finality). The list and the judge keep the stronger promises.

## What changed in the script
No check was removed or relaxed. Every record was judged again by the script as it now stands, with the same result, and `history.py doctor` caught all 67 planted lies.
- An order to a stranger is retried until the wallet signs or refuses it. Otherwise a 503 would keep P31 for nothing. In 12004 and 12008, four orders that got no answer were not yet retried. The ledger has none of them.
- A 410 or a `looking-up` for a payment that the same disk has listed breaks P6. A 410 for anything but a payment to a light wallet's owner breaks P47.
- With `--also walker`, only a walker joins the far villages to the ledger until the faults end.

## The runs
| Seed | Build | Flags | Saved | Settled in | Violations |
|---|---|---|---|---|---|
| 12001 | 6754d3f | none | 635 | 14 s | none |
| 12002 | 6754d3f | `--mesh lGl,lfl,lGF,lGl --faults ledger-restore,ledger-kill,replay --gap 3` | 799 | 6 s | none |
| 12003 | 6754d3f | `--mesh llGll,llfll,lFlll,llGll --faults double-spend,kill,cut,uplinks,old,restart --also ledger-key --gap 2` | 724 | 10 s | P31 (1) |
| 12004 | 6754d3f | `--mesh llGll,llfll,lFlll,llGll --faults hidden,stale,after-saved,empty,old,kill,cut` | 520 | 49 s | P2 (1), P16 (1) |
| 12005 | 6754d3f | none (the script as at 30086d5) | 512 | 10 s | none |
| 12006 | 6754d3f | `--mesh lGl,lfl,lGF,lGl --faults double-spend,kill,uplinks,ledger-disk --also ledger-snapshot --gap 3` | 610 | 12 s | none |
| 12007 | 6754d3f | `--mesh llGll,llfll,lFlll,llGll --faults kill,cut,pause,replay,after-saved --also damage,needless-overrule,full-disk,role` | 699 | 16 s | none |
| 12008 | 6754d3f | `--mesh llGl,lfll,lFlG --faults burst,after-saved,empty,old,replay,double-spend,flap,slow --rate 12` | 1513 | 14 s | none |
| 12009 | 6754d3f | `--mesh lllG,llll,llll,llll,llll --rate 4` | 434 | 94 s | P31 (3) |
| 12010 | 6754d3f | `--mesh lGl,lfl,lGF,lGl --faults replay,ledger-restore,ledger-disk,ledger-kill --also ledger-key,ledger-snapshot --gap 4` | 747 | 16 s | none |
| 12011 | 6754d3f | `--mesh llGll,lflll,lllFl,llllG --faults flap,slow,one-way,village --gap 6 --loss 0.05 --rate 10` | 1084 | 24 s | none |
| 12012 | 6754d3f | `--mesh GfF,fFf,ffG --also ledger-snapshot,ledger-key,damage,full-disk` | 723 | 10 s | none |
| 12013 | 6754d3f | `--also ledger-snapshot,ledger-key,damage,role,needless-overrule` | 653 | 21 s | P31 (1) |
| 12014 | 6754d3f | `--mesh lGl,lfl,lGF,lGl --faults ledger-kill,ledger-pause,ledger-disk,ledger-restore,uplinks,double-spend,kill,empty,old --gap 2` (the script as at 30086d5) | 656 | 16 s | none |
| 12015 | db8bbcb | `--mesh lGf,fFl,lfG --faults hidden,stale,old,empty --gap 2` | 669 | 8 s | P2 (2), P16 (2) |
| 12016 | db8bbcb | `--mesh llGll,llfll,lFlll,llGll --loss 0.1` | 930 | 24 s | P31 (2) |
| 12017 | 6754d3f | `--mesh lGll,llfl,llll --faults kill,replay,restart --also walker --gap 3 --seconds 150` | 945 | 95 s | P31 (1) |
| 12018 | 6754d3f | `--mesh llGl,lFll,llfl --faults old,empty,after-saved,kill,double-spend --also walker,damage --gap 2 --seconds 150` | 645 | 18 s | none |
| 12019 | db8bbcb | `--also ledger-snapshot,ledger-key,damage,full-disk` | 622 | 20 s | none |
| 12020 | db8bbcb | `--mesh lGl,lfl,lGF,lGl --faults ledger-restore,replay,old,slow,flap --also ledger-key --gap 3` | 786 | 12 s | none |
| 12021 | db8bbcb | `--mesh llGll,lflll,lllFl,llllG --faults old,after-saved,restart,cut,flap,slow --also damage --gap 1` | 762 | 14 s | none |
| 12022 | db8bbcb | `--mesh llGl,llfl,lFll --faults kill,old,empty,replay --also walker --gap 3` | 720 | 12 s | none |
