# B15: an old or empty disk answered before it had caught up

**Seen.** A node that had met nobody told a stale balance as final, called a final payment provisional, or answered 404 and an empty history. A client that looked its payment up would pay again.

**Cause.** Balances went by a flag on the disk, which is as old as the disk. Look-ups asked nothing.

**Fix.** Until its owner first may sign after a start, a wallet answers 503 for her balance, and in place of a 404 or an empty page of history. `GET /v1/wallet` then has `last_known_balance`
instead of `money`, and the page labels it. Other accounts' balances, and payments that are not final, wait only for the first peer: those are never better than
the peers' word, and a merchant must see a flip during a long merge. The ledger has no owner, and keeps its rule.

**Tests.** Six cases of `regressions/run KESTREL B15`, and the second test of `browser/overrule.test.js`.

**Cost.** Those answers come 6 s after a restart, where they came at once, and not at all while the device is alone. An old disk that meets only those who know no better still tells
a stale balance, for [the same reason](b03-old-disk.md#what-no-rule-can-cure) that it forks.

**Tried against it.** A wallet that had once been ready went on telling its balance after it was shown a later block of its owner's that it could not get. It now answers 503 until it has that block,
or she overrules (`she_is_told_no_balance_while_she_knows_of_a_later_block`).

**A second fix.** The history check found that one peer's answer is not enough: after a lost, old or damaged disk, a payment that had been shown as final was `waiting` or provisional again,
in look-ups, in the history, and in the answer to a repeated order, which had no wait at all. Every such answer came before the owner first might sign. So there is now one rule: until then a wallet says
nothing of a payment but what is final. The overrule screen has a call of its own, which gives her last known payment with no verdict.
The cases are `wiped_wallet_makes_final_provisional`, `wiped_full_phone_makes_final_provisional` and `retry_makes_final_provisional`.
The cost is that a phone which restarts alone shows no history while its latest page has a provisional payment, and announces no provisional flip until its owner may sign.

**A third fix.** The second history check found that "may sign" is too early as well. A full phone got its owner's chain through light wallets, and its checkpoints later. A light wallet could
likewise have the answer to its head query before its proofs. Now a device that knows that it lacks what was settled before its start says nothing of an earlier payment but that it is final
([the rule](../docs/restarts.md)). Signing and vouching are unchanged, and new payments are shown, so no village stops trading.
The tests are `old_full_phone_answers_before_its_checkpoints` and `device/tests/light/earlier_finality.rs`.

The cost: a phone that is far behind shows only its last known balance, and none of its earlier provisional payments, until it is level or [a stand-in](b28-far-behind.md) serves its owner. That includes a phone that has signed nothing since its start
and meets the ledger days later. If its contact ends first, that lasts until the next contact or restart. No format changed.

## What no rule can cure
`an_old_disk_that_meets_only_a_newer_root_takes_nothing_back` is expected to fail. Take two runs, which begin with the same folder and a provisional payment in it.

1. The phone visits a gateway, and shows the payment as final. The folder is put back, and the phone starts beside a walker who has a newer root.
2. The phone stays switched off in its village. It then starts beside the same walker.

The phone holds the same bytes and hears the same messages. In the second run it must show its owner her balance and her payments, since the checkpoints may be weeks away. So it does in the first.
Such a wait is not kept across a restart, so a second restart with nobody better in reach ends it. That is a choice: nothing else would free a phone whose contact with a gateway was too short.
The two runs do not cover a phone that had proof that its disk was old, which is the next case.

## A further restart forgot that the disk was old
**Seen.** A tester saw it once, on real processes (P17, P18). A wallet on an old disk withheld its balance, since blocks of its owner's had come back. After a further plain restart it told a stale one,
and showed a final payment as provisional.

**Cause.** `is_old_disk`, in `device/src/finality.rs`, was kept only in memory. At the next start the disk has those blocks, so none comes back.

**Fix.** A disk that is proved old says so in `old-disk-ADDRESS.log`, with the state roots that it waits for. The file is deleted once the device has caught up and that is durable, or she has overruled.
It is a file of its own, so the folder's format is unchanged, and an earlier build ignores it.

**Test.** `a_further_restart_does_not_make_a_disk_forget_that_it_is_old`, on both roles, with one restart and with two after she has signed. It also requires the wait to end for good.

**Cost.** A restart no longer frees such a phone. It shows only its last known balance, and none of its earlier provisional payments, until the checkpoints, a certified node or [her leaf](#in-a-hamlet-that-wait-had-no-end) reach it, or she overrules. She can trade meanwhile.
A restore takes a few more syncs.

**What remains.** The file is written in the flush that first finds her head further on. A crash before that, or while the disk has no room for the file, can keep the blocks and not the file.

## A receive came back without its send
**Seen.** A tester's [check of the promises](promise-check-4.md) found it (P17). A gateway on an old disk got its chain back from a light witness, and only the payer had the send that one of its receives named.
It answered 404 for that payment, and told a balance without it. A light wallet told that balance too.

**Cause.** Catching up looked only at her chain and at the checkpoints.

**Fix.** Once blocks of hers have come back, the balance waits until no receive of hers is `waiting` (`device/src/finality/returned_claims.rs`). The same file keeps that across restarts.
No device answers 404 for a send that its owner has claimed and that may still come. The send may be on no disk any more, so after two minutes she can overrule the wait, on the page or with `kestrel overrule`.

**Tests.** `device/tests/light/returned_claims.rs`, on both roles, and `old_disk_denies_a_claimed_payment` on real processes. That case used to require the whole balance while the only copy of the send was cut off,
which no device can know. It now allows no wrong answer during the cut, and requires the balance and a final verdict after it.

**Cost.** She has only her last known balance until the send comes or she overrules, and can trade meanwhile. A receive that waits for another reason when her disk is restored, such as a cheat's stuck send, holds it up too.

## An order was refused for good while the balance was withheld
**Seen.** A tester found it (P17, P32). During that wait a funded order got `422 too-little`, with the stale balance in it.

**Cause.** `TooLittle` became `NotReady` only after a change of role.

**Fix.** It does so whenever the balance is withheld. The test is `an_order_is_not_refused_for_good_while_her_balance_is_withheld`.

**Cost.** An order that really is too large gets 503 until the wait ends.

## A damaged log lost the send, and nothing came back
**Seen.** A tester flipped a bit in the role's log, just before a send that the owner had claimed (P17, P76). She was told a balance without it, as final.

**Cause.** The wait began only when blocks of hers came back from others. Here the wallet log put her receive back, before the head at the start was noted.

**Fix.** It also begins at a start that has dropped bytes of that log, or at which the wallet log adds a waiting receive to the store.

**Test.** `her_balance_also_waits_for_a_send_that_a_damaged_log_has_lost`, on both roles, with flipped bits and with a log that is cut short.

**Cost.** A start after a torn write also writes and deletes `old-disk-ADDRESS.log`. If a receive of hers is waiting for another reason, her balance is then withheld until that ends or she overrules.

## In a hamlet that wait had no end
**Seen.** A tester found it (P11, P22), after restarts had ceased to free an old disk. Where only light walkers come, the balance was withheld for good, even with all her payments final, and she could not overrule that.

**Cause.** Only a certified node's report, or the checkpoints, ended the wait. A light walker brings neither.

**Fix.** A light wallet's wait also ends once it holds her leaf of the awaited root or a later one, and no earlier payment is provisional. On either role she can overrule it after two minutes, as she can the wait for a send.
The API calls both waits `income`, and the page's words now fit both.

**Tests.** `a_walker_who_brings_her_leaf_ends_the_wait_of_an_old_disk` and `she_may_overrule_the_wait_of_an_old_disk_for_good`.

**Cost.** After an overrule the device answers like one that does not know that its disk is old. A full phone that no checkpoints reach has no other way out.

## A claim was signed, and answered with 503
**Seen.** A tester suspected it, and the test below showed it on a device. `POST /v1/history/ID/claim` signed, and then withheld the payment that is its answer. `kestrel claim` would retry, get 422, and report a failure.

**Cause.** She may sign before her earlier provisional payments may be shown.

**Fix.** A payment that may not be shown is not claimed by hand either. The test is `she_does_not_claim_a_payment_that_she_may_not_be_shown`.

**Cost.** Such a claim waits as the payment does. A claim whose answer is lost in any other way, as when the disk fills just then, still gets 422 on a retry.

## What was tried against the fix
The tests are in `device/tests/light/answers.rs`. A village with a kiosk or with full nodes showed everything after a newer root or a new ledger key, with and without a restart. Three things were found and fixed.

| What happened | Fix | Cost |
|---|---|---|
| A relay dropped the queries for proofs. The wallet took having asked for an answer, and showed as provisional a lost payment that it had shown as final, and that a certified node called final. | Such a payment is withheld until it is proved. | None: it was withheld just before. |
| After a new ledger key the owner's new leaf came, and the phone restarted before the proof of a reopened rejection did. The wallet forgot that the payment had been final. | The log names the reopened payments. | A record, `Reopened`, in format 7. |
| A neighbour that only claimed later checkpoints kept a full node's balance at 503 for good, once a walker had brought a newer root. | The claim is hearsay, and counts until no checkpoint has come for 30 minutes. | An old disk whose honest, uncertified neighbour needs longer than that to bring the next checkpoint shows earlier payments as provisional meanwhile. |

## A restored ledger denied a final payment
A tester restored a ledger while its gateway was away. It answered 404 for a payment that it had shown as final, and told an old final balance.

**Cause.** A node's answers wait for its owner's comparison, and the ledger has no owner.

**Fix.** A ledger has not caught up while its database is marked as restored, or while it holds a later checkpoint or state root than its database has. It then answers 503 for balances, exports and
payments that are not final there, and its console shows no totals. What it tells its peers is unchanged. The case is `a_restored_ledger_denies_a_final_payment`.

**Cost.** Those answers wait for the last gateway, or for the operator's overrule. A snapshot that nobody announces still looks like a crash, so the ledger answers from it until a gateway shows it more.
