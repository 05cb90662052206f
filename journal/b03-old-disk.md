# B3: a wallet with an old disk signed although a node that knew better was in reach

## How it showed
A phone came back on an old copy of its folder, with a gateway a few working links away, and forked within seconds.

## Causes and fixes
An old disk is old in every file, so every start must be treated as one ([the rule](../docs/protocol.md#when-an-owner-may-sign)).

| Cause | Fix |
|---|---|
| She waited only for the neighbours that the old disk remembered. | That list is deleted. Every start listens for 6 s after a neighbour's answer. |
| A full phone asked only its neighbours, and signed in the middle of its own merge. | Both roles ask on every link and circuit and along the route, and wait for a merge. |
| A light wallet gave a gateway 3 s. | A claimed route gets 120 s, once for each start. |
| Once ready, she never waited again. | Until her first signature, a new link or route pauses her for up to 3 s. After it, she has either forked or held her whole chain. |
| Proof of a later block was lost at a restart, and a certified node's word at a new ledger key. | Both are in the wallet log. A block that comes back is synced at once. |

My first version followed the router's present route. A relay withdraws a route whose answers are slow, so she signed after 16 s. A claim now stands for as long as its link does.

## Tests
`crates/device/tests/light/waits.rs`, two tests of `known_faults.rs`, and `regressions/run KESTREL B3`.

## Cost
Seconds from a start to `may_sign`, on real processes, one light wallet away from a certified node. Light wallets and full phones gave the same figures, three times each.

| Start | Before | After |
|---|---|---|
| A restart beside the same neighbour, with a gateway or without | 0.1 | 6.1 |
| An empty disk, with the ledger in reach | 12.1 | 12.1 |
| An empty disk, cut off | 12.1 | never, or 12.1 if she overrules at once |

On virtual time, a false route or a dripped bundle holds her up for 120 s after each start. A restart no longer frees a wallet that waits for a block which no disk holds: its owner must overrule.

## What no rule can cure
`old_full_phone_loses_saved_payment` still fails, and so does the last test of `waits.rs`. Take two runs.

1. Her folder is copied. She pays, and the only witness leaves. The copy is put back, and she starts.
2. Her folder is copied, and the same neighbour leaves. She restarts.

The folder has the same bytes in both, and every device in reach gives the same answers. In the second run she must be able to pay, or no village could trade after a night without power.
So she signs in the first run too. Only a counter outside the disk, which cannot be put back, could part the two.

## What was tried against it
Each finding has a test in `waits.rs` that failed first.

| Finding | Fix | Cost |
|---|---|---|
| A neighbour that held her block and was silent for 14 s was taken to have nothing, and she forked. | A silent link gets the 120 s of all hearsay. | A mute neighbour holds her up for that long after a start, as a false route already could. |
| A light neighbour that got her block after it had answered never told her, and she forked. | It offers her any blocks of hers that another neighbour brings. | One offer of 69 bytes. |
| A bundle whose source had gone counted as a backlog on every full node that had heard of it. The waits of the gateway and of the owner added up to over five minutes. | It stops counting 30 s after it last moved, unless a neighbour can supply it. A merge that has had its 120 s is not waited for again. | |

Waits could still add up to over five minutes (seed 22490). The 120 s began only when her store had caught up, and began again when she overruled a later block.
There is now one such time for each start, which runs from a certified node's answer (two tests, `the_wait_for_hearsay…`). The cost is that a claim which appears after that time gets only the pause of a new link.
The wait for one peer that has caught up is no hearsay, and still has no limit.

These held: her block on an uncertified node along the route, on a certified node beside the route, and in a bundle that her neighbour was admitting.

**A block that reached the ledger after it had answered.** The ledger tells its gateways of blocks only in checkpoints, and it answered a head query once. If it was not signing,
she heard nothing for some seconds, and forked if she paid then. Now the node that has answered keeps the query for five minutes, and closes it on getting a later block of hers.
She asks again, and a full phone fetches the block that the answer names. A second report would not do, since a node on the way back could not correct it.
The tests are `a_ledger_that_gets_her_block…` and `an_owner_stops_within_two_seconds…` (three roads, both roles, with a bundle or without). It costs one more query for each
broken route until she first signs, at most one in two minutes after the first few. No message has changed. A block that comes later still reaches her as any other does.

Still open, as a test that is expected to fail:
- A light wallet cannot fetch more than about a thousand unsettled blocks of her own from a node that got them in one bundle, which has only the last signature.
  She waits, and does not fork.

## What was tried against the closed query
A flooded query got one answer, so nobody told its asker of a block that comes later. Where every routed query is dropped, a light wallet on an old disk could still sign a minute after the ledger had got her block.
On an honest route she could not. The node now [answers once more](b26-floor-under-routes.md), and `a_ledger_that_gets_her_block_only_after_it_has_answered_a_flooded_query…` passes.

## A second fork
The simulation found this. In seed 7102661 a gateway on an old disk signed blocks 2 to 6 while nobody who knew better was in reach. Its forgotten block 2 then came back and won, and it signed a new block 3,
although a neighbour had named the forgotten one.

**Invariant.** An owner signs after a block that is not in her wallet log only once she has compared her chain since her last signature, and never in the middle of a chain that is on its way in.

| Cause | Fix |
|---|---|
| Her first signature ended the comparison for the whole run. | If a block that she has forgotten then becomes her head, she compares her chain again, as after a start. |
| She had asked for proof of blocks from 7 on, so the neighbour named its block 3 and did not prove it. | If an answer names a lower block that she lacks, she asks again from there. A block that she holds no longer displaces such a proof. |
| A merge inserts a chain in slices, and she could sign after any slice. This needed no earlier fork. | An unsigned block of a bundle that is partly in is no head to sign after. |

The first two tests in `device/tests/light/late_blocks.rs` failed before. An owner who has forked, or who runs one key on two phones, now waits 6 to 120 s whenever the other branch takes over, and needs a neighbour's answer.
No format changed, and nothing more is sent for an account that has not lost blocks.

## A pause was counted as waiting
The simulation found this, in seed 715630 at 16d954f. A wiped light wallet whose owner had overruled was three seconds into its two minutes among neighbours, with a gateway about to answer. It was then paused, and its clock leapt.
It woke with every time-out over, and signed. The check was right: nobody had had that time to answer. An old disk that was paused while it waited for a slow route did the same, and forked.

A device that is counting such a time now runs every 5 s. If it finds that it has not run for 30 s, it asks everybody again and the wait begins afresh (`Device::notice_pause`). The tests are `time_for_which_her_phone_was_paused…`
and `a_pause_of_her_phone…`. The cost is up to two more minutes after such a pause. No check was changed.

## A neighbour got her block after it had answered
The simulation found this, in seed 8203772 at 074adb8. A gateway on an old disk had paused its neighbour's gossip, since it was catching up. That neighbour had answered truly, and got the forgotten blocks from a light wallet
three seconds later. Only the gossip would have announced them. The gateway signed over the first of them when its own merge ended, seven seconds after that.

**Invariant.** Until an owner has signed, each neighbour tells her of every later block of hers that it gets, whatever its gossip and its sessions are doing.

A device that gets a later block of a neighbour's than both knew of now answers her question once more, with the proof. If she has not signed since her start, she asks again (`device/src/own_chain.rs`).
`a_neighbour_that_gets_her_forgotten_blocks_after_its_answer…` in `device/tests/light/late_blocks.rs` failed before.
She fetches that block from the neighbour, as after a first answer. At first she did not, and waited for good for the end of a long dead branch. `a_long_dead_branch_reaches_the_ledger_through_power_cuts` showed that.

The cost is at most one more answer and one sync for each link, when the first new block that a neighbour gets of hers does not come in her request for a receipt. No message changed.

### Shorter pauses
A tester then stopped a process for 8 or 20 s, which used up the 6 s that further links get. Its witness came in range meanwhile, and the old disk signed before that link was up.

The device now runs every second while it counts, and whatever it oversleeps is added to each wait. A pause may also cost it its links, so one of 4 s makes the wait begin again.
That threshold doubles each time, and every run counts for up to a second, so the wait ends on a machine that is always late. The tests are `nor_does_a_shorter_pause…` and `a_phone_that_is_always_late…`.
The cost is a wake-up each second during the wait, and a longer wait on a loaded machine. Nothing more is sent, but for the questions after a pause of 4 s or more.

A review found that the threshold never came down again. In a later wait of the same run, a pause of 10 s then left her witness 2 s to link. It now starts from 4 s once she has been ready.
`the_pauses_of_an_earlier_wait…` failed before. A machine that is always late must go through the doubling in each wait.

## A ledger that was checking its tip
The simulation found two forks with one cause, in seeds 8811282 and 8811673 at 79598bb4. Later changes have moved both seeds. Only the ledger held the forgotten block, and it had just started.
Its gateway lacked its last checkpoint, so it [kept silent on that link](b05-old-folder.md) for 6 s, and claimed no route.

- The gateway's owner was ready, and gave the new link only 3 s. A silent link to the ledger's key now counts as a claimed route, so it gets what is left of her 120 s.
  The test is `a_gateway_on_an_old_disk_waits_for…`. It costs her up to 3 s more beside such a ledger.
- A light wallet behind the gateway heard of no route to the ledger, and her 6 s ended first. The ledger now announces its [distance](b26-floor-under-routes.md) on an unchecked link,
  which shows no checkpoint. That spreads to every device and counts as a claimed route, but draws no query away from a certified node, as a route would.
  The tests are `so_does_a_wallet_behind_that_gateway` and the two after it. It costs one message of 4 bytes on each link, and a phone that has just started waits for the end of the check. No message has changed.
