# Evidence against a payment ends only by other evidence

In each bug here a stall was told "Hand it over" though she, or her kiosk, had heard something against the payer.
The cures share one rule. **What is heard against a block counts against its account from there on, until the blocks or the ledger decide it.** Time only turns Wait into Risky.

## The payer's next sale
**Found by** an independent test of [the earlier fixes](hidden-disputes.md), on real processes (`regressions/later_disputes.py`).

**Cause.** A light wallet kept a kiosk's word for the one block that it was about. With that kiosk out of reach, the payer's next sale had no word against it.
The same was so of a failed check, of money that the payer passed through a friend, and after a change of role or store.

**Fix.** A dispute or a warning counts against the account's later blocks, and the payments that need their money. Those are `unanswered` at once, since the node that could end a wait is not there.
It ends when the earlier block's sequence number is settled, or a gateway has judged the later payment. The warnings that one store hands to another have the disputed blocks too.

**A wrong guess.** Covering every later block would let one false list of rivals keep a payer Risky for good, which `a_false_list_makes_a_stall_wait_once…` forbids.
So each node's word on the account's nearest block counts. At first only a kiosk that remembered its dispute could clear a later block, which [was undone](#what-an-independent-test-of-these-fixes-found).

**Tests.** `dispute_covers_the_payers_next_sale`, `failed_check_covers…`, `dispute_covers_money_that_the_payer_passes_through_a_friend`, and for the other direction `next_sale_of_an_honest_payer…`.

**Cost.** An honest payer whose sale was disputed or failed is Risky at that stall until the stall meets a gateway, or that kiosk ends its dispute. A lattice that has taken over from a light wallet doubts only his own later sends, and not a friend's.

## A backlog that is no longer offered
**Found by** a review of the known issues.

**Cause.** After its 30 minutes a backlog reached new payments only while a later root was ahead and a neighbour offered it. One that was described after the node's time for disputes had been used up was dropped.

**Fix.** It reaches them until their heads come, and the switch for "on offer" is gone. Catching up with the ledger ends that for later blocks, or a backlog whose holder never returns would count for ever.

| What about a list of rivals that a neighbour only passes on? | Result |
|---|---|
| It lasts too, and the 30 minutes' bookkeeping is deleted | Not built. One key anywhere could make a whole cut-off valley Risky until its road returns. |
| **It still reaches no new payment after 30 minutes** | Chosen. The node that met the rival's holder has the backlog too, which lasts. |

**Tests.** `spent_money_is_not_accepted_once_its_backlog_is_no_longer_offered`, `an_honest_payer_whom_an_abandoned_backlog_touches…` and `a_backlog_is_heeded_though_an_earlier_one_has_used_up_the_wait`.
The first replaces the half of `a_stalled_download_spares…` that demanded the acceptance.

**Cost.** A full node that describes a false backlog makes provisional payments Risky at each node that it meets, until that node has caught up with the ledger. An honest passer-by does that to the accounts that he is ahead in, unless their owners bring those blocks.

## A restart during a merge
**Found by** the deterministic simulation, once these fixes had dealt its seeds afresh (1500000030). While a bundle arrives, a head that has come since the reconciliation clears no account.
Since when that was so was not stored, so a start cleared those accounts in mid-merge. It now counts from the reconciliation. The test is `a_restart_during_a_merge_ends_no_dispute`.

## A small backlog
[The first fix](hidden-disputes.md#a-backlog-of-up-to-4096-blocks-disputed-nothing) treated it as a large one, and was undone.

| Option | Result |
|---|---|
| Dispute it at once | Any two nodes that meet differ a little, so honest payments were called disputed. It also used up the node's 30 minutes. |
| Note it only once its link has broken | Not built. A cut is noticed after seconds, and the reported case pays within them. |
| **Note it at once. Its accounts only wait while it is on its way, and are disputed once it is left behind** | Chosen. |

It is left behind when its link breaks, after a minute, or at a restart. It takes none of the 30 minutes, so its payments are then Risky and do not wait.
A node whose payments the ledger is settling notes none: its sales wait for finality, and each would cost a write of a byte for every account.

**Tests.** The three that were expected to fail, `small_backlog_on_its_way…`, `restart_does_not_forget_a_small_backlog…` and `small_backlog_that_is_left_behind_spares_a_payer…`.

**Cost.** A session with any news also sends its heads, about 45 bytes and 3 for each account. A cut-off node writes `disputes.log` for it.

**It was undone.** `promises_hold_in_a_short_record` passed once with it, failed once, and then failed in one of eight runs by hand. In that record the gateway was killed, and four seconds later a light stall
showed an honest payment as `disputed`, at "Wait". That is what the design says, and the judge of such runs allows no dispute where nobody cheats.
The judge of `history_behind.py` does allow exactly that, as "Wait" within a minute of a fault. To give every run that allowance would weaken a test, and nobody had reviewed it, so the bug is open again. Without the design, 16 runs of 16 passed.
The next attempt can restore e0649d2c, and either have that allowance reviewed, or report such a backlog to a light stall as a wait that is no dispute. The gate's runs below still had this design.

**What it left.** While it is on its way, only the payer's own account is looked at, and not the sources of his money. A node notes none while it has 16 backlogs.

## A kiosk outweighed a stand-in's own dispute
**Found by** a review of the known issues. A stand-in took any certified node's pass, though its own node knew of a neighbour's backlog that the kiosk had never seen.

**Fix.** The dispute wins against a cut-off node, unless that node has itself offered blocks of the payer's account. Without that exception a stall that is merely behind her kiosk would wait for her whole download, which is what a stand-in is to spare her.

**Tests.** `light/stand_in_disputes.rs`.

**Cost.** An honest payer whom only an uncertified neighbour's backlog touches waits until it has come. A cheat who has news in both backlogs is still passed.

## Warnings that a full disk took
**Found by** [an independent test of the fixes to full disks](review-of-the-disk-fixes.md#still-open).

| Case | Fix | Cost |
|---|---|---|
| A kiosk that had lost news passed a double spend. | While it is cut off it gives no verdict on a new sale, as after lost disputes. | Its light stalls wait until its owner overrules, or the ledger is back. |
| An overrule cleared the sale that the lost news was about. | The provisional payments from before that start go into the file of warnings. | Honest ones among them are Risky until final. |
| A full wallet's overrule let it repay a waived debt. | The guard records a lattice's waivers, as it did a light wallet's. | She repays nothing unasked until that checkpoint is back. |

**Tests.** The three cases on real processes, `kiosk_that_has_lost_news…` and `overrule_of_lost_news_leaves…`.

## Waits that ran out
**Found by** a review of the known issues, and the first by [a check from outside](promise-check-19.md).

**The road returned just after a sale.** The advice stayed, though the answer was seconds away. The last minute's sales now wait for finality, unless a screen has served them.
Older ones are left alone, or a program that only reads the advice would see days of sales go back to Wait. The test is `a_sale_that_no_screen_has_served…`.

**The ledger signs nothing for a minute.** The plan was to ask it for a rival when the wait runs out. That proved needless: it tells every gateway of each fork at once, whether or not it signs.
`a_rival_that_the_ledger_has_by_another_gateway…` now shows that for both roles, and passed with no change. What is left is a rival that comes after the minute, as at any cut-off stall.

**Naps.** They put a check off by 30 s at most, and it then ended as if nobody could answer. It is now `unanswered`, and goes on. The test is `a_stall_that_naps_through_a_whole_check…`.
A phone that is late at every wake-up has Risky sales while a certified node seems in reach and says nothing.

**A wrong calendar.** A device ignored the ledger's heartbeats unless they were within five minutes of its calendar.

| Option | Result |
|---|---|
| Count any rising heartbeat | A recording would then stop a cut-off valley's trade, and its signing after a start. To a device that looks exactly like a fast calendar, and `a_forged_or_old_heartbeat_does_not_stop_a_stall_from_trading` forbids it. |
| **Count one that is later than the calendar** | Chosen. It cures a slow calendar, such as 1970 after a flat battery. Only such a device can be misled by a recording. |

The test is `a_stall_with_a_slow_calendar…`. That of a fast calendar is still expected to fail, and kiosks still sign no heartbeats.

## What an independent test of these fixes found
Each on real processes, with a control (`regressions/lasting_doubts.py`).

| Find | Cause | Fix | Test |
|---|---|---|---|
| A passer-by made honest sales Risky for good, though his whole backlog had come by another way. **These fixes caused that.** | His link broke before his heads were named, so no block could end the dispute, and now no time did. | Once such a backlog is no longer awaited, and every account that it touches has had a block, it reaches no later one. | `backlog_with_unnamed_heads_reaches_no_later_sale…` |
| A light stall accepted the next sale of a replayed state once the kiosk was away. | The word that a leaf has overtaken a payment was left out of what counts against later blocks. | It counts while that payment is unclaimed. | `a_light_stall_that_was_told_of_a_replay…` |
| So did a full stall after a restart. | The leaf was only in memory, and the stored doubt covered one send. | It covers the account's later sends. | `a_full_stall_that_has_seen_the_payers_newer_leaf…` |
| A friend spent what the payer had given him just before the disputed sale. | Only later blocks were covered. | A source is doubted for a word against any block of its account, unless that very node has judged the payment. | `dispute_covers_money_that_the_payer_has_given…` |

The first cure is a guess and not evidence, so it clears no payment that has come already, the backlog's own among them. Money that needs those stays Risky until it is final, or the holder is back.

**One part was undone.** A kiosk that restarts after its merge, before the stall has asked again, never resolves its dispute. These fixes made the honest payer's later sales Risky too, beside that very kiosk.
So a node's plain pass of a later block now ends its dispute for that block and those after it (`next_sale_of_an_honest_payer_is_accepted_though_the_kiosk_has_restarted_since`).
The price is that a kiosk on an old disk passes the next sale, as it did before. `kiosk_on_an_old_disk_does_not_pass_the_next_sale…` is expected to fail.
The kiosk could store the blocks that it has reported, since a disk that has one also has its dispute or what ended it. That would cure both, and was not built.

## Offline trade
All on debug builds, on a busy machine.

| Run | Cut-off sales accepted | In town |
|---|---|---|
| `bench/travel.py`, seed 145937 | 97 of 97 | 37 of 37 |
| Seed 165949 | 91 of 95 | 44 of 44 |
| Seed 774823 | 101 of 101 | 40 of 40 |
| After the independent test's fixes, seed 115778 | 93 of 93 | 40 of 40 |
| Seed 216682 | 89 of 90 | 41 of 41 |
| Seed 769082 | 103 of 103 | 36 of 36 |

The first three give 289 of 293, which is just under the aim of 99 in 100. The four were the village's first sales after the cut, each still at Wait after 25 s with clean money and no doubt, so by reading they waited for finality.
Ten repeats of that step, five of them on the code before these fixes, showed no such wait. It was not traced further.
The last three give 285 of 286, and all six 574 of 579. That one was `outdated` at a light stall in the hamlet, a check which these fixes do not change there. Four more orders were refused with `payee-behind`, and so were no sales.

With two notaries away, a light and a full stall beside a gateway each accepted 3 sales of 3, after 60 s.
