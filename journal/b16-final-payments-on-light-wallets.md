# A light wallet's final payments stayed provisional, or were not found

| How it showed | Cause | Fix |
|---|---|---|
| On an old disk, a payment stayed provisional for good. | Only the blocks from it to a leaf could settle it, and they came whole or not at all. | She reads her own chain in pages ([the gap](b04-retry-paid-twice.md)). With her leaf, that settles her sends and her claims. |
| A retry of a final payment said `waiting`. After a lost disk her old payments got 404. | The history forgot her own sends, or never had them. | It has them all. |
| An old payment of a busy payer, shown again, stayed provisional. | The same blocks, of the payer's chain. | Her leaf shows that it can bring nothing. If it is over 2,000 blocks back, it leaves the history again. |
| Cut off, she found only 32 of her final payments. | Her leaf shows 32, and changes only when the ledger anchors her claims. | A node that is cut off names 16 more in each report, until she has claimed them all. |
| Losers that only the wallet log had stayed `waiting`, and reached nobody. | A dead branch was set aside unjudged. | It is held and delivered if it forks within her last 64 anchored blocks. Otherwise its sends are marked lost. |

**Tests.** `device/tests/light/retries.rs` and `history.rs`, and `an_old_payment_of_a_busy_payer…` in `known_faults.rs`. The deterministic simulation no longer excuses a history that lacks a send in its owner's chain.

**Cost.** A full node's index of unclaimed sends has the final ones too, at 8 bytes each and the tree's overhead. No message has changed.

**Settled payments to her, after a lost disk.** Each receive in the gap now leaves a closed entry with no terms, while the history has room, and the wallet fetches those sends when it is idle (`light/src/wallet/old_payments.rs`).
That costs one query for each 16 payments, for at most 7,168 of them. No message or record has changed. An old payment that has such an entry can no longer be shown to her as an undecided one.

**What remains.** Each has a test in `device/tests/light/history.rs` that is expected to fail. None loses money.
- A settled payment to her is not found after 8,192 later ones. That limit keeps a payer from filling her memory, so the cure is to ask a full node on demand, which is not built.
- A dead branch that forks over 64 anchored blocks back, and that only her wallet log has, is lost on her page and is not delivered. It could go as a witness's baseless runs do. That is not built: the wallet
  would have to keep its whole wallet log in memory until the gap shows where the branch forks.
- A payment that she cannot tell from an old one, and so was told is risky, is not found once it has lost and its payer has signed over 2,000 blocks since. It should be `lost`. Only the payer's blocks in between prove that,
  and the payer chooses how many those are, so fetching them in pages would only move the limit.
