# B2: a wiped phone among light wallets alone could never pay again

**How it showed.** A phone in a cut-off hamlet lost its disk, and its owner overruled the wait for the ledger. A walker came every day, and it still signed nothing.

**Causes.** A light wallet counted as restored only on a certified node's answer, and could read its owner's anchored blocks only from a full node. A full node served its owner only after a session with another.

**Fix.**
- The wallet log records the overrule until the store has caught up. With it, and 120 s after a neighbour's first answer, the owner goes by what light wallets have brought (`device/src/waits.rs`).
  A light wallet needs a leaf or a block of hers. A full node needs a checkpoint that counts, which a carried bundle brings, and still tells nobody that it has caught up.
- A certified node used to gather what the whole hamlet knew of her. In its place, her phone lists itself as lost, that errand crosses up to 16 links, and every holder offers her blocks and her leaf.
  A block that has been proved stops her as before.
- A walker fetches the pages of her anchored chain, and they go back the way the errand came (`light/src/wallet/lost_pages.rs`). So she still reads all her sends before she signs.

**Tests.** In `crates/device/tests/weeks/signing.rs`, each with a light wallet and a full phone: the two `a_wiped_…_pays_again`, `a_wiped_phone_whom_the_walker_never_meets…`,
`a_wiped_phone_that_a_walker_has_served_signs_nothing_until_its_owner_overrules` and `a_wiped_phone_does_not_sign_over_a_payment_that_only_a_distant_neighbour_holds`.

**Cost.** She waits two minutes after each start until she has signed once. A wallet carries up to 64 pages, about 2 MB. The wallet log has a new entry, `Overruled`, and the light wallet's log a new record, `LostPage`.
After an overrule she relies on light wallets, which hold less than a certified node would. A phone that overruled under an earlier version has no such entry, and needs a full node as before.

**What remains.** With no walker and no full node, a phone whose settled blocks nobody in the hamlet holds still cannot pay (`a_wiped_wallet_in_a_hamlet_that_nobody_visits_pays_again`). Take two runs.
In the first, an order is the retry of a payment that was settled before the wipe. In the second, it is new, and that settled block paid somebody else. Her leaf shows the same balance in both, and nobody
in reach has the block. To sign would pay twice in the first run, which [B4](b04-retry-paid-twice.md) rules out. A full node has not even a balance without the history.

## A village of light wallets after a new ledger key
**Found** by `a_village_trades_and_shows_balances_after_a_walker_has_brought_a_new_ledger_key`. A light wallet that follows a new key waits for a certified node. The time-out that used to end that wait was gone, and nobody could overrule it.
So the walker who brought the key stopped a village with no kiosk for good, even after she had brought everybody's new leaves.

**Fix.** The owner can overrule that wait, as she can the one for the ledger. Any phone that has caught up then does, such as the walker's on her next visit. Her leaf under the new key is enough to show her balance.
It is not automatic, since the new key may have made the wallet drop blocks of hers that its wallet log lacks. No format changed.
