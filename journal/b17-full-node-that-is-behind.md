# B17: a full node that knew that it was behind said "Hand it over" for spent money

**How it showed.** A tester of the clients found it on real processes. A valley reconnected, and a full stall began to download the backlog. A payer who had spent all his money in that backlog then paid her from an old disk.
She was told to accept for 134 s, and claimed the payment. A certified node in the same state passed a light stall's check.

**Cause.** To the advice, the claims and the reports, "caught up" meant that the node had once had all that a peer had.

**Fix.** Each flush decides whether the node knows that it is behind, and whether it is waiting for what it lacks (`device/src/full/lag.rs`, and [the rule](../docs/wallet.md#on-a-full-node-that-is-behind)).
The invariant is that a node which is waiting passes no provisional payment that was unclaimed when it began to. Its owner is told to wait, and her wallet does not claim.
To a light payee it reports the payment as `waiting`. Silence would have let her accept it unchecked, and a warning would have outweighed the word of a node that knows better. No message has changed.

**Tests.** `device/tests/light/behind.rs`: a backlog, a restart during one, a gap of one checkpoint, a backlog with no checkpoint, and a certified node. It also holds the rule to its limits: a walker's root and a busy mesh
delay nothing, earlier advice stands, and a repeated claim and an endless bundle get one wait.

**Cost.** An honest payment waits for the download too, unless a stand-in takes over. A light stall whose only certified node is downloading is told to wait for 5 s, and then that the payment is risky, until the download ends.
A liar who has a later state root can cause all that for 32 minutes after each start of the node, and again each time that it has caught up. With no such root he gets 120 s, and as much again after half an hour's pause or a new checkpoint.

## On a stand-in
**How it showed.** The developer of the fix above noted it, and a test reproduced it. The ledger was in reach for long enough to start a stand-in, and then went. While the backlog was still arriving, the stall was told to accept money that it had spent.

**Cause.** A stand-in has a light wallet's checks, and accepts a payment unchecked if no certified node answers. It was not told that its node was waiting.

**Fix.** It is told in each flush. A payment that would be `unchecked` is then `pending`, unless it was claimed before the wait began (`light/src/wallet/view.rs`). A certified node's answer counts as before.

**Tests.** `a_stand_in_does_not_accept_spent_money_unchecked…`, with and without a restart, `it_accepts_honest_money_once…` and `a_backlog_takes_back_no_advice_of_a_stand_in_s`.

**Cost.** With no certified node in reach, an honest payment to a stand-in waits as long as one to its lattice would. The two share one wait, so the limit below holds for both.

## What remains
- A download that takes over half an hour cannot be told from a bundle that a liar drips, since neither can be checked before its last piece. The node then trades as one that is cut off does
  (`spent_money_is_not_accepted_after_half_an_hour…`, expected to fail, and `a_bundle_that_never_ends…`). So does a node whose wait a liar has used up.
