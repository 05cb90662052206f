# The promises after the split of the device, with refunds, notices and erasures

An independent test recorded real processes under load and faults, on four release builds. It found no lost money, and nothing that it could trace to the split.
It found one new wrong answer, about a refunded sale, and a late erasure. It met known limits four times. The machine's load was 40 to 500, on 32 cores. Only seed 818206 was run more than once.
Only two short runs cover 0a66abbe, and none a later commit.

## What was added
`bench/history.py` is unchanged. Two scripts check [the new promises](../docs/promise-list.md#checked-by-benchhistory_stallspy-and-history_officepy).

| Script | Does |
|---|---|
| `history_stalls.py` | Clients also refund sales, tap again after each start, read their takings, send notices and pay rounds ahead. The agency is killed, and gets old and empty disks. Its judge caught six planted lies, about P180, P181 and P183 to P187. None was planted for P196 or P197. |
| `history_office.py` | Two kiosks enrol, and the agency erases. They and the ledger are killed and paused, and the books go back to old copies. Then it searches their folders. Its search must find the households that were not erased. |

## The runs
A lost disk is an old, empty or damaged one of a phone's. An old or empty disk takes the guard with it, unless the flags keep that. All runs with payments had `--rate 4`.

| Build | Seed | Mesh | Seconds | Faults | Saved | Lost disks | Settled in | Broke |
|---|---|---|---|---|---|---|---|---|
| 9e398c5f | 818001 | A | 150 | The default | 321 | 8 | 12 s | P2, P16 |
| | 818002 | B | 150 | `--gap 3`, old, empty, after-saved, kill, merge, role | 492 | 12 | 12 s | Nothing |
| | 818007 | `llGf,lfFl,fflG` | 200 | `--gap 2`, old, empty, after-saved, restart, slow, damage, role | 825 | 31 | 12 s | Nothing |
| | 818009 | B | 180 | `--gap 2.5 --keep-guard`, old, empty, after-saved, ledger-restore, ledger-disk, stale, hidden, merge, boat, full-disk | 624 | 7 | 26 s | P132 |
| | 818010 | `lGl,llFll,lllFll,lGl`, no cheats | 200 | `--gap 2`, old, empty, after-saved, power-cut | 861 | 28 | 10 s | Nothing |
| | 818013 | `lGf,fFlf,lffl,lFG` | 180 | `--gap 2`, old, empty, after-saved, restart, pause, ledger-restore, merge | 717 | 4 | 33 s | P21, P41 |
| | 818014 | `lllGl,llll,llFll,lllG` | 180 | `--gap 2.5`, old, empty, kill, ledger-restore, replay, flap, notary, ledger-key, needless-overrule, ledger-snapshot | 674 | 5 | Never | P11, P18, P22, P38 |
| 5a034fe3 | 818101 | `fGfl,lfGl,lFl,lfG` | 360 | `--gap 4`, old, empty, kill, merge | 1,419 | 9 | 12 s | P45 |
| | 818102 | A | 150 | The default | 535 | 8 | 27 s | Nothing |
| | 818103 | `lGl,llllFlll,lllllFlll,lGl`, no cheats | 200 | `--gap 2.5`, old, empty, after-saved, power-cut | 920 | 21 | 37 s | Nothing |
| f1b67246 | 818202 | B | 150 | `--gap 3`, old, empty, after-saved, kill, pause, merge | 663 | 6 | 28 s | Nothing |
| | 818204 | A | 150 | The default | 891 | 6 | 22 s | Nothing |
| | 818205 | `llGl,lllll,llFllll,llll,lflG` | 150 | `--gap 2.5 --keep-guard`, old, empty, kill, restart, flap, village, partition | 592 | 7 | 10 s | Nothing |
| 0a66abbe | 818302 | `llGl,llFll,lflG` | 60 | old, empty, after-saved, kill, pause, cut, double-spend | 244 | 2 | 10 s | Nothing |

A is `lllGll,llfll,llFll,llFlG`, and B is `llGl,llFll,llFll,lflG`. Not every fault that was allowed was drawn.

| `history_stalls.py` | Seed | Flags | Refunds | Lost disks | Taps answered 409 after a lost disk | Broke |
|---|---|---|---|---|---|---|
| 9e398c5f | 818003 | None | 108 | 4 | 66 | Nothing |
| | 818005 | `--seconds 200 --gap 1.5 --faults old,empty,old,empty,kill,village` | 243 | 20 | 670 | Nothing |
| | 818006 | `--seconds 200 --gap 1 --cheats 0 --faults old,empty,after-saved` | 288 | 47 | 1,669 | P182 |
| f1b67246 | 818201 | The same, with `--seconds 180` | 230 | 32 | 1,030 | Nothing |
| 0a66abbe | 818301 | `--seconds 70 --gap 1 --faults old,empty,after-saved,kill` | 79 | 10 | 167 | Nothing |

Only the last two paid rounds ahead. The judge crashed on the first record, and judged it once that was mended.

`history_office.py` found nothing on seeds 818004, 818011 and 818012 of 9e398c5f, with 1,068 enrolments and 135 erasures. Seed 818206 of f1b67246 broke P189.
Seed 818008 was stopped, since a kiosk that the script had killed was never started again. Its own reader had probably tidied up that kiosk's files during the kill, and it had swallowed the error. It now only reads, and swallows nothing.

## What broke
- **P182, new.** A stall on a disk from before a refund offered that sale again, before any peer had answered. A short case then showed "Hand it over" for it, light or full, though her guard knew that the disk was old. A second refund was never signed.
  626666b8 [mends it](refunds.md#what-independent-tests-found) where the guard is kept, and the same case says "Wait" on f1b67246. With no guard it is now a listed limit, so `history_stalls.py` can still report it.
- **P189, in 818206.** Both kiosks went back to old books just after the agency had restarted, and still had erased records when their folders were searched. A short case shows the cause, on 9e398c5f too.
  The agency notices an old disk only by a kiosk's list, and fetches none for ten minutes after its start. Meanwhile it says that every kiosk has confirmed. Once it fetched, the record went within 20 s.
  The script had asked for the lists only just before its search. It now asks before the old disks come, a change that nobody else has read. The same seed then failed again, for the kiosk that had been killed for half a minute and had been back for 15 s.
  A copy of the script that watched instead saw its records go 42 s after its start. So an erasure is late, and not lost. The script keeps its 15 s, and can fail there until it waits for that condition.
- **P11, P22 and P38, in 818014.** A light wallet's disk was emptied seconds after she had signed a receive, while her roads flapped. She was told of that block, and no disk had it. So she waited for `own_blocks` until the run ended, six minutes after the last fault.
  That fits [a signed head with no chain](signed-heads.md#what-remains), which needs an overrule. We did not trace who told her. It took only one lost disk, and no lost witness, which is all that the limits name.
- **P18, in 818014.** A gateway on an old disk with no guard told three other accounts' stale final balances, within a second of its start. A light neighbour had answered, and had handed back its owner's payments. The ledger was in reach, and had put it right a second later.
  [The guide](../docs/restarts.md#until-the-owner-may-first-sign) allows that, and 22fac1b3 does the same while its ledger is paused. Waiting for the six seconds that the owner waits would have cured this one.
- **P2 and P16, in 818001.** The fault `hidden` cut off the only witness of an old disk's last payment, and she forked. That is [the known limit](b03-old-disk.md), which that fault stages.
- **P132, in 818009.** A cut-off light stall, whose kiosk was 50 checkpoints behind, called an honest payment Risky (`outdated`) in two readings. That fits [a limit of B17](../docs/limits.md#limits). It was accepted in the end.

Two findings are not the product's:
- **P45, in 818101.** Just after a merge, a gateway showed an honest payment as `disputed` and "Wait" for under 2 s. Its payer had a backlog, and [the guide](../docs/wallet.md#disputes) says so. The judge takes any such origin for a cheat's, and was left as it is.
- **P21 and P41, in 818013.** A paused phone was ended by SIGHUP, in the second in which the shell that had begun the run exited. Later runs had sessions of their own.

## What held
The judges found nothing else. Beyond the older promises:

| Promise | Reached |
|---|---|
| P180, P181 | 948 refunds were each paid once. No tap was taken after a refund had been called saved. |
| P183, P184 | 9,912 readings of takings, with every last one equal to the ledger's |
| P185 to P187 | 164 notices, from an agency that lost its disk 26 times |
| P196, P197 | 82 runs of six rounds, with eight lost disks at the agency. No grant was paid twice, or claimed early. |
| P200, P201 | In a separate trial on f1b67246 (seed 818203), a node was cut off with a gap of 8,192 checkpoints, and killed three times. It passed the roll-ups on, and both nodes had the gateway's 296 balances. After more kills and an old disk, both had the ledger's dump. A smaller trial on 5a034fe3 reached no gap. |

Clients gave up on a 503 for 64% of the orders in 818001, and 35% in 818102. In the first, the busiest payer restarted just as the uplinks failed, and met [the wait of two minutes](../docs/restarts.md#when-the-wallet-will-not-sign). The judge allows that.

## Not exercised
- Roll-ups under load, with forks or with a new ledger key. The longest run, 818101, showed no gap.
- A grant that falls due, and the last day for selling. No clock was moved.
- Takings over several days or beyond a light wallet's history, and refunds beside a closing. [Other tests](refunds.md#what-independent-tests-found) found wrong answers there.
- Rival refunds, an erased household that enrols again, and erasure beside rounds, backups or staff.
- Stand-ins on purpose. Full nodes were killed and wiped during merges, but no record says whether a stand-in served.
- A true power cut, a walker, two dead notaries, a large crowd, and `doctor`.
