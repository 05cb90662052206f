# The promises with named winners, stamps and boats

An independent test ran `bench/history.py` ten times. It found no lost money and no new bug. Three runs broke promises, each where an offline device cannot know better.
The machine's load was 15 to 370, on 32 cores. No seed was run twice. No run covers a commit after 893f5d55.

## What was added
The old faults seldom reached the new mechanisms: a double spend cut every uplink, so neither side was anchored, and no backlog was large. `bench/history_scenes.py` has three more.

| Fault | Does |
|---|---|
| `merge` | The far villages are cut off while the ledger anchors. Cheats pay on both sides, and each side gets a backlog of 5,000 blocks. Only the road returns, at 3 KB/s. A far node is killed as soon as it shows a final rejection. |
| `power-cut` | A village with a kiosk and no gateway restarts at once. One wallet has an old or empty disk. The ledger has her last payment, and her kiosk and neighbours have not seen it. |
| `boat` | A cut-off kiosk's file goes to a gateway, and the answer comes back. Readers are killed right afterwards. |

No check was loosened, and these are new or stricter:
- **P10** never looked at a loser, since none is anchored. A final rejection now needs the ledger to have signed the checkpoint that anchors its rival.
- **P170:** each named winner in a dump must be anchored at the ledger.
- **P173:** a disk that has read a boat file must hold every payment that its writer had shown as applied.
- **P49** reads `may_have_lost` again. The records but for 817002 and 817003 were judged with that.

The judge catches a planted lie for each of the first three. The rest of `doctor` was not run again. The judge's last line now says how often a run `reached` the rare states.

## The runs
All had `--rate 4`. The first three tried the scripts on development builds, whose commits are not known.

| Build | Seed | Mesh | Flags | Saved | Faults | Settled in | Broke |
|---|---|---|---|---|---|---|---|
| With names | 817001 | A | `--seconds 120` | 363 | 84 | 15 s | Nothing |
| With boats | 817002 | B | `--seconds 150 --gap 5 --faults kill,restart,old --also merge,boat,power-cut` | 615 | 41 | 12 s | P18 |
| With names | 817003 | C | `--seconds 120 --gap 14 --faults none --also power-cut` | 484 | 20 | 13 s | P2, P16, P17 |
| 8abe2738 | 817101 | B | `--cheats 4 --seconds 150 --gap 5 --faults kill,restart,pause,old,ledger-kill --also merge,boat` | 649 | 42 | 15 s | P132 |
| 8abe2738 | 817102 | C | `--seconds 240 --gap 3 --faults none --also power-cut` | 983 | 15 | 15 s | Nothing |
| 8abe2738 | 817103 | A | `--seconds 150 --keep-guard --also merge,notary,two-notaries,ledger-key,damage` | 561 | 77 | 18 s | Nothing |
| 8abe2738 | 817104 | B | `--cheats 4 --seconds 150 --gap 4 --keep-guard --faults old,empty,ledger-restore --also merge,ledger-key,role` | 558 | 46 | 22 s | Nothing |
| 893f5d55 | 817201 | B | As 817101, with `--seconds 130` | 604 | 30 | 13 s | Nothing |
| 893f5d55 | 817202 | A | `--seconds 120` | 558 | 70 | 12 s | Nothing |
| 893f5d55 | 817203 | C | `--seconds 150 --gap 4 --faults slow --also power-cut,two-notaries` | 615 | 16 | 14 s | Nothing |

A is `--mesh lllGll,llfll,llFll,llFlG`, B is `--mesh llGl,llFll,llFll,lflG`, and C is `--mesh lGl,llFll,lllFll,lGl --cheats 0`.
A first start of 817002 ended before any load, since the script gave a boat file to a node that was no kiosk.

## What broke
- **P132, in 817101.** A light stall called an honest payment Risky (`outdated`) in two readings. Her village was cut off, and its kiosk had checkpoint 11, while checkpoint 15 anchored the payment. That is [a known limit](../docs/known-issues.md#limits), B17. It was accepted in the end.
- **P18, in 817002.** A cut-off light wallet on an old disk with no guard showed a final payment as provisional, and an earlier final balance. It had seen checkpoint 29, and the nodes in reach had at most 28.
  That is [B15](b15-answers-before-catching-up.md#what-no-rule-can-cure). The known issue asked that nothing had shown the disk to be old, but here its own blocks had come back. It now says so.
- **P2, P16 and P17, in 817003.** Two power cuts overlapped, and cut off the only witness of a wiped wallet's last payment. She forked, and that payment was rejected. That is [the known limit](b03-old-disk.md).
  She also answered 404 for an income whose only other copy was on that witness. Since then `power-cut` runs one at a time, and waits until the ledger has her last payment, so that any fork would be a bug. The fault `hidden` still stages the limit.

## What held
The judge found nothing else against [its part of the list](../docs/promise-list.md#checked-by-benchhistorypy). These counts are from the seven runs with known commits.

| Promise | Reached |
|---|---|
| P10, P170, P171: named winners | Full nodes showed 22 final rejections before they had the checkpoint, and 13 dumps had names. 21 nodes were killed right after a final rejection. |
| P172: stamps | 10 old or empty disks came back in a crowd, and none forked or told a stale balance. The logs of 817102 show head queries on shortcuts, and `Outdated` notices. |
| P173: boats | 8 files were read, and 4 readers were killed right afterwards. |
| P64: a new ledger key | 4 times, in runs with merges |

Clients gave up 605 of 5,131 orders on a 503, all `not-ready`. The share was 21 to 22 in 100 in three of the runs. The judge allows that within 150 s of a fault.

## Not exercised
- That a gateway keeps counting while it uploads, the bridge's ration, and how soon checkpoints come. Large bundles crossed, and no answer was wrong, but nothing here times them. A village of five wallets may never fill the ration.
- A false name, a withheld notice, and a damaged or forged boat file.
- A true power cut: a kill keeps unsynced writes, so P171 and P173 were not tried against their loss.
- A full disk, a damaged log, a restored ledger, a walker and a needless overrule (P61, P76, P77, P80, P97), and all that the list checks elsewhere.
- The time that `finality_wait` tells, and a bound on that wait once a cut road has returned.
