# The promises on disks that lose writes, with the till, roll-ups, backups and a fail-over

An independent test listed the promises afresh, and then recorded real processes under load and faults. It read the documents and the rigs, and none of the product's source.
On the release build of 4dc918ef it made 62 runs, of which 52 found nothing. **No run lost money, or a saved payment outside a listed limit.** It found one new wrong answer, which f05db03f mends: a confirmed refund was shown as a sale.
Of the 178 listed promises, these runs judge 120. Eight broke, the judges found nothing against 112, and 58 were not exercised. The machine's load was 20 to 300, on 32 cores.

## What was added
The fresh list had 83 promises. [The project's list](../docs/promise-list.md) lacked those on serving a sale once, on paying a request twice, on backups and exports of a running node, and on the second ledger process.
They are now P210 to P213 and P220 to P223. P225 was judged already, and not listed. `bench/history_all.py KESTREL DIR` makes every run below on fresh seeds.

| Part | Does |
|---|---|
| `lost_writes.py` | A library copies each file and folder as it is synced, and makes a sync take up to 20 ms. A power cut puts those copies back, whole or mixed by sector with later writes. A new name is lost unless its folder was synced. The judge excuses such a disk nothing. |
| `history_till.py` | Stalls open requests, customers pay them, and several screens call `served`, also just after a power cut. |
| `history_copies.py` | An operator backs up and exports the running ledger and gateways, and kills some backups. Each copy must be the ledger's last postings up to some checkpoint. |
| `history_behind.py` | A valley lacks 9,000 checkpoints, and 30 accounts have signed on both sides. The bridge returns under load at 2.5 KB/s. Full nodes lose power in a gap, and when a stand-in begins or ends. |
| `history_postgres.py` | Two ledger processes share the three servers of `deploy/postgres`. The primary is killed or frozen for 33 s. |
| `history_calendar.py` | All calendars jump two days under load, past a due day and the last day for selling. |
| `history_stalls.py`, `history_office.py` | They now have power cuts too. The office's books are backed up under load, and restored in the end. |

We chose a library over a loop device. It needs no root, and it is stricter than ext4, which commits a file's name with any sync. It does not garble bytes, beyond zeros and torn lengths, and PostgreSQL does not run on it.

## Can the judges fail?
| Test | Result |
|---|---|
| `history.py doctor`, on seed 608208 | It caught all 123 planted lies. |
| `history_stalls.py doctor`, on seeds 867414 and 238550 | It caught all 10 and all 13. |
| `history_trials.py doctor`, on a short run with PostgreSQL, and its lies about roll-ups on seed 998175 | It caught all 26, and all five. |
| No sync of the wallet log | P20, P29, P132, P210 and P211 broke. |
| No sync of the block log, the light log or the notes | P19 broke, then P21 and P132, and then P213. |
| No sync of the books | The agency found its books damaged, and the script stopped with an error. That counts as a miss, since it names no promise. On 07bc53bf the same control broke P189. |

A sixth control, with no sync of any SQLite journal, found nothing after eight power cuts of the ledger and all its notaries. The ledger's block log was still synced, and probably gave the checkpoints back. We dropped that control, so only planted lies show that a lost checkpoint would be noticed.

## The runs of record
All are of 4dc918ef. No seed was run twice. A name is that of `history_all.py`.

| Run | Seeds that held | Seeds that broke something |
|---|---|---|
| `behind` | 757058, 769863 | 998175 (P54) |
| `behind-disks` | 367254 | 859503 (P53), 4179 (P53) |
| `behind-key` | 656273 | 676481 (P53), 439116 (P132, P53) |
| `blackout` | 27218, 649138, 201865, 266897 |  |
| `crowd` | 751905, 832289, 375560, 162284 |  |
| `damage` | 24740, 118039, 391446 |  |
| `default` | 542360, 486870 | 608208 (P16, P2) |
| `last-day` | 985797, 319621 | 238550 (P11, P182, P198) |
| `ledger` | 93950, 154774, 955852, 210508 |  |
| `merge` | 307605, 669288, 110456 | 953123 (P45) |
| `office` | 686672, 477050, 212103 |  |
| `postgres` | 529844, 434172, 904424, 208192 |  |
| `power` | 157479, 246622, 140653, 140207 |  |
| `power-merge` | 245024, 813806, 938287, 178220 |  |
| `stalls` | 396037, 943506 | 867414 (P182), 941338 (P182) |
| `till-disks` | 485953, 445122, 447312, 842665 |  |
| `till-full` | 270728, 409934, 928594 |  |
| `walker` | 413727, 975515 |  |

| They reached | Count |
|---|---|
| Calls judged by `history.py`'s judge, and payments that it saw saved | 1.44 million, and 39,678 |
| Faults, apart from the office's | 3,287 |
| Disks that lost power, and blackouts of every honest machine at once | 1,259, and 13 |
| Sales that were served, and screens that were told of that after a restart | 5,784, and 6,192 |
| Second orders of a paid request that were refused, and calls of `served` on a full disk | 20,631, and 51 |
| Refunds, and further taps that got 409 after a lost disk | 1,087, and 1,300 |
| Notices, runs of rounds that were paid ahead, and sales after the last day | 225, 333 and 660 |
| Backups, exports and ranges of running nodes | 722, 369 and 354 |
| Starts of a node that then had a gap, and power cuts that were aimed at a gap | 114, and 60 |
| Starts that had a stand-in, payments that those saved, and power cuts aimed at one's beginning | 35, 286 and 4 |
| Rejections by a named winner before their checkpoints, and boat files that were read | 500, and 63 |
| Villages that restarted in a crowd, and those among them with a lost disk | 20, and 10 |
| Fail-overs, after which settlement resumed in 13.8 to 17.6 s | 11 |
| Households that were enrolled, erased, and checked in restored books | 1,140, 154 and 190 |

Clients gave up on a 503 for 7% of their orders, and for 39% in the worst run. The judge allows that near a fault.

## What broke
- **P182, in three runs: new.** In 867414 a light wallet had only a confirmation of a refund, and listed it as a sale. A short case repeats that. With the village cut off for a minute, the advice was "Hand it over" for the 110 s that we watched. No money moves wrongly, but a trader could serve goods against her own refund.
  In all three runs, a refund that had been rejected also had the advice "Do not hand over", where the guide gives a refund none. That is harmless.
- **P132, in 439116: new.** A payment reached a full node in the second in which its stand-in began. It was Risky (`maybe-claimed`), and then "Received earlier" once final. No disk had been lost, and no screen had served it.
- **P54, in 998175: new.** A light stall's check was still `delayed` after 139 s. Its kiosk had a gap and a later state root, was cut off for most of that time, and restarted meanwhile. The advice was "Wait", and the check passed in the end.
- **P11 and P198, in 238550.** The due day came, a light wallet signed five receives, and its disk was replaced by an old one 0.3 s later. No other dump has those blocks, but the wallet was told of a later block, and waited until the run ended. So its five grants stayed unclaimed.
  That fits [a signed head with no chain](signed-heads.md#what-remains), as in the last check. Its owner could have overruled the wait.
- **P2 and P16, in 608208.** The fault `hidden` twice cut off the only witness of a lost disk's last payment, and both owners forked. That is [the known limit](b03-old-disk.md), which that fault stages.
- **P53, in four runs.** A cut-off full node that was behind accepted a payment as `unchecked`, which is [a listed limit](../docs/limits.md#limits). In three runs the road returned within two seconds of the payment, and the advice stayed. In the fourth we read no status of that start.
  The judge excuses this only between statuses that show no route. We left it as it is.

**P45, in 953123,** is not the product's. Just after a cut, an honest payment was `disputed` and "Wait" in one reading. [The guide](../docs/wallet.md#disputes) says so, and `history.py` takes that for a cheat's money, as in the last check.

## After the last two fixes
f05db03f mends the confirmed refund, and a fork that [the sweep](last-sweep.md) found. There was time for only four runs of it, on a development build. None of them stages that fork on purpose.
`last-day` 387995, `crowd` 44344 and `till-disks` 973926 held. `stalls` 520260 broke P182 only by the advice on a rejected refund. The case of the confirmed refund now passes.

## Before the freeze
About 30 runs of 07bc53bf and of a development build came first. They found these, of which the first three are fixed in 4dc918ef.
- **An empty mirror took a sync for each checkpoint,** before the ledger answered any call. After a new key, 9,105 checkpoints kept it down for over 460 s on the slow disk. It now takes 18 syncs for 1,001, where it took 1,016. `history_behind.py` still fills the mirror itself.
- **P18.** A gateway on an old disk told others' stale balances in its first second, as in [the last check](promise-check-18.md). It now has a case.
- **P189.** A kiosk on old books kept an erased record for longer than the script waits.
- **A damaged `KEY.callers` is trusted.** Two power cuts left zeros in an address. The wallet knocked from that address, the rig's relay learned it, and one link stayed down for the last 100 s (P41). The file is now synced, but still has no checksum.
- **P4, in seed 819012.** A full node was dumped while it switched to a new ledger key. A payment was still `lost` and final, as it ended, but the dump no longer had the named winner that justified this. So `bench/rule.py` refused that dump.

## Changes to the judges
Each followed a run that failed. `history.py` itself judges as before.

| Run | What was wrong with the judge | Now |
|---|---|---|
| 819003 | It took one of two ledger processes for the ledger, though that was up to half a second behind the other. | Both are asked at once, and the later checkpoint counts. |
| 819002, 819012 | It took `disputed` for a cheat's money, and held a check to 60 s beside a kiosk that was behind. [The guide](../docs/wallet.md#on-a-full-node-that-is-behind) allows both. | `history_trials.py` excuses and counts them: the first as "Wait" within a minute of a fault, and the second beside a large bundle, or for 120 s beside a later root. |
| 819006, 819008 | It wanted a dump of a database with no primary, and of a node with a gap. | Those are skipped, and counted. |
| 819002, 819012 | It wanted a range when no checkpoint was new, and looked for postings of a checkpoint that has none. | A copy must have every checkpoint that has postings. |

In 819005 a backup outlived its machine's power cut, which was the rig's mistake. It now dies with the ledger.

## Not exercised
A judge that finds nothing does not show that a run reached every state of a promise. The counts above say what was reached.
- The promises that the list has under "Checked elsewhere", apart from P132 and P143. The project's own tests cover them, and this check did not run those.
- A power cut at a stand-in's end, which only one run of 07bc53bf reached.
- A stand-in's lost disk on purpose, rival refunds, refunds of a sale in parts, and a round that is paid with staff.
- Large sizes. No run had over 30 processes or 80,000 blocks. A crowd was one village of six.
- A power cut of the cheats' phones, or of PostgreSQL with lost writes.
- Whether a refused backup of the books had a reason. Those are only counted.
