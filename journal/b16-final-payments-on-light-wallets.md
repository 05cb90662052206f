# A light wallet's final payments stayed provisional, or were not found

| How it showed | Cause | Fix |
|---|---|---|
| On an old disk, a payment stayed provisional for good. | Only the blocks from it to a leaf could settle it, and they came whole or not at all. | She reads her own chain in pages ([the gap](b04-retry-paid-twice.md)). With her leaf, that settles her sends and her claims. |
| A retry of a final payment said `waiting`. After a lost disk her old payments got 404. | The history forgot her own sends, or never had them. | It has them all. |
| An old payment of a busy payer, shown again, stayed provisional. | The same blocks, of the payer's chain. | Her leaf shows that it can bring nothing. If it is over 2,000 blocks back, she searches her own chain (below). |
| Cut off, she found only 32 of her final payments. | Her leaf shows 32, and changes only when the ledger anchors her claims. | A node that is cut off names 16 more in each report, until she has claimed them all. |
| Losers that only the wallet log had stayed `waiting`, and reached nobody. | A dead branch was set aside unjudged. | It is held and delivered if it forks within her last 64 anchored blocks. Otherwise see below. |

**Tests.** `device/tests/light/retries.rs` and `history.rs`, and `an_old_payment_of_a_busy_payer…` in `known_faults.rs`. The deterministic simulation no longer excuses a history that lacks a send in its owner's chain.

**Cost.** A full node's index of unclaimed sends has the final ones too, at 8 bytes each and the tree's overhead. No message has changed.

**Settled payments to her, after a lost disk.** Each receive in the gap now leaves a closed entry with no terms, while the history has room, and the wallet fetches those sends when it is idle (`light/src/wallet/old_payments.rs`).
That costs one query for each 16 payments, for at most 7,168 of them. No message or record has changed. An old payment that has such an entry can no longer be shown to her as an undecided one.

## Limits that gave wrong answers
The invariant: a limit may make an answer slower, and never wrong.

| How it showed | Cause | Fix |
|---|---|---|
| 404 for a settled payment to her, after 8,192 later ones or a lost disk. | "Not in my history" was taken for "no such payment". | A history that may lack it answers 503 and [looks it up](../docs/light-wallets.md#payments-that-the-history-lacks). |
| 404 for a doubtful payment that had lost, once its payer had signed 2,000 blocks more. | Only the payer's blocks could decide it, so it was taken out of the history. | Her own chain decides it, and the payer does not choose how long that is. That removal is deleted. |
| A dead branch that only her wallet log had, and that forked over 64 anchored blocks back, never reached the ledger. | Nothing could root it, so it was dropped. | The pages of the gap show which logged blocks have lost. Those are kept and delivered as a witness's runs with no base are. |

Taking a certified node's word for a forgotten verdict would have been shorter, but one false certificate could then have shown a till any payment as final.

**Tests.** In `history.rs`: the three that were expected to fail, `a_payment_is_found_after_9000…` at the shipped size, and the four after it. `a_wallet_finds_a_settled…` now asks as a client does,
and allows each answer 2 s. `light_wallet_denies_payment_that_it_has_forgotten` in `regressions/disks.py` asks real processes, and takes too long for CI. The deterministic simulation no longer excuses a payment to a light wallet's owner (E10): a client asks for each one that she has claimed, or that has left the history, and must get the ledger's verdict.

**Cost.** No message or record has changed.
- A wallet that has forgotten a payment, or has lost its disk, answers 503 for an unknown id while it has no route. It used to answer 404. `GET /v1/history/{id}` has a new answer, 410.
- A look-up takes two round trips if the payer has signed little since. Otherwise it also takes 35 KB for each 512 blocks of her chain, down to her receive. With 9,000 blocks and a gateway one link away, that was 0.95 s of virtual time.
  The searches that a payer can cause count against his megabyte a day of proofs that are fetched in vain.
- While a gap is read, the wallet log's blocks in it stay in memory.
- A look-up's queries go one after another. At first they went only when no watched block was due (see below). In seed 4505 a false route made each query take 30 to 60 s, and a look-up had not ended 300 s after the faults.

**Not covered.** A dead branch that an earlier build had already dropped stays undelivered until the wallet next reads a gap there (`losers_that_an_earlier_build_dropped…`, which is expected to fail).
That takes a branch that was saved, since an unsaved one goes to the next witness from the wallet log. The light log does not say whether a loser was dropped or delivered. Reading the gap again after an upgrade would stop
its owner from signing until she meets a full node, and the other way is to deliver every loser again at every start.

## What was tried against the fix
The tests are in `device/tests/light/answers.rs`. Look-ups ended within 400 s over the floor alone, whether routes were absent, random, black holes or closed to proofs. A client that asked for 2,000 made-up ids a second held up no payment.

**Found.** On a route of 5 s, an owner who paid every 5 s always had a watched block due, and a look-up never ended. Look-ups that have had no query for 5 s now use the room left in the next one.
The cost is that this query goes in the slower queue for proofs.
