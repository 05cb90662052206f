# B2: a wiped phone among light wallets alone could never pay again

**How it showed.** A phone in a cut-off hamlet lost its disk, and its owner overruled the wait for the ledger. A walker came every day, and it still signed nothing.

**Causes.** A light wallet counted as restored only on a certified node's answer, and could read its owner's anchored blocks only from a full node. A full node served its owner only after a session with another.

**Fix.**
- The wallet log records the overrule until the store has caught up. With it, and after 120 s among neighbours, the owner goes by what light wallets have brought (`device/src/waits.rs`).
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

**What was tried against it.** The tests are in `crates/device/tests/weeks/lost_chains.rs`. In each of these the owner signed over a saved payment that a phone three links away held.
- She had spent the two minutes elsewhere, so her errand had only 12 s to cross the village. Another wiped phone that came and went was enough to make it late, since that used up the budget for lists.
  So was a false distance after a restart. The two minutes now count only while she has a neighbour and some of her chain. That costs up to two minutes more, or three or four visits of 40 s if she has no other neighbour.
- One key asked for the pages of a made-up chain and supplied them two links away. That used up an honest link's budget for carried blocks, and so stopped every payment over it too. Pages now have their own budget.
  One key can still use that up, and so keep a wiped phone's settled blocks from crossing that link. Its owner then waits.
- A link had carried its fill for the day. Each owner who has lost her chain now has a small budget of her own on each link.

Extreme values in errands, pages and questions about room did no harm. Nor did about 230 random runs of overrules, power cuts, second losses, old disks and changes to a full node:
none signed without an overrule, forked, or paid a retry twice.

**A flood of made-up errands.** A tester found that one key could keep hers from a distant holder, so that she signed over her last payment. It slowed the lists to one link in 30 s,
and each relay that it was linked to halved her share of a list. A longer wait does not cure the second.

An errand must be signed, with a slot and a budget for each owner. [Flooded queries](b26-floor-under-routes.md) already are, so we did not sign the lists, which would have made every one larger.
While her two minutes run and no certified node has answered, she floods one head query that says that her chain is lost. It crosses every link whatever the distances, and a light wallet takes it for an errand
on each link that it came on. She does not sign until it has been out for at least 8 s. The tests are `a_flood_of_made_up_errands…`, which was expected to fail, and the one after it.

It costs one query of under 1 KB on each link, for each start of a wiped phone whose owner has overruled, and nothing otherwise. No format changed. Others' floods can hold hers back for up to ten minutes, and she then waits.
Pages of her settled chain still follow the lists alone, so a flood can delay those. She waits for them, and does not fork.

## A village of light wallets after a new ledger key
**Found** by `a_village_trades_and_shows_balances_after_a_walker_has_brought_a_new_ledger_key`. A light wallet that follows a new key waits for a certified node. The time-out that used to end that wait was gone, and nobody could overrule it.
So the walker who brought the key stopped a village with no kiosk for good, even after she had brought everybody's new leaves.

**Fix.** The owner can overrule that wait, as she can the one for the ledger. Any phone that has caught up then does, such as the walker's on her next visit. Her leaf under the new key is enough to show her balance.
It is not automatic, since the new key may have made the wallet drop blocks of hers that its wallet log lacks. No format changed.
