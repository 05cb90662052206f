# The wrong answers that remained, and the tests that had got weaker
A reader who wrote none of the fixes of 0.3 went through what they had left. Unless a test is named, an option below was reasoned about, and not built.

## Fixed
- An agency that had lost its books [paid a lost phone](lost-phones-on-the-chain.md), and two such holds ended too soon.
- A fork of the agency's chain could [give one balance back twice](recall-of-unheard-use.md#giving-the-balance-back).
- Reports left a grant out as taken back after its balance had been given back. It is now `given-back`, and counts.
- Reports named and counted only the first of two households on one key. They now name both.

## What stays, and why
| Case | Cures that were considered |
|---|---|
| A round pays a household that a cut-off kiosk has paid by hand. | Holding the rows of a kiosk that has money and is silent would stop its valley's grants in every cut, and walkers can carry those. It would not close the gap either, since the kiosk can pay after the round is signed. What can be known is used: the send holds back that household's next row, so an officer can deduct it (`kiosks_payment_that_arrives_after_its_round_goes_unseen`). |
| An old programme is repeated under a new name after a week. | It has the same payees and amounts as the next round of a monthly programme. Asking about every round would teach officers to say yes. |
| A recall closes an account that is in use out of reach. | [Three ways to keep it open](recall-of-unheard-use.md) fail. Reopening would make a final `close` flip. A return with no officer needs a new key that the old one has named, and the closed phone signs nothing more. So she gets all her money back, at a new address. |
| A closing with no answer merges two records that name one person. | That takes one ID number, and also one name or the heir's own report of a lost phone. The officer who is asked would see no more than that, and an answer of hers outranks it. Always asking [would hold every replaced household after lost books](same-household.md). A placeholder that two households give as their ID number, with such a report, is the one harmful case that we found. |
| A payment dated by the day is Risky after the stall restarts. | A restart looks like an old disk, which may have served that payment. A guard shows an old disk, but one that was restored with it does not, and would hand over twice. Dropping the day's date costs [up to a third more bytes](day-clock.md) in a merge. The answer is cautious, and the owner can count the payment. |
| A service worker at the API's own address. | The worker answers before the node is asked, so nothing that the node serves or refuses there can help. The node prints no link with that address. |
| An old disk with no route to the ledger lacks a closing order. | Waiting for a route would stop all payments in a cut. With staff, the proposal's report is now on the chain, which any neighbour can bring back. |
| A balance leaves out a receive that is anchored before its send. | That is the rule's balance, and every node with those blocks gives it. An unanchored one gets 503. Doing so here would let one invented claim hide an account's balance for good. |
| A payee keeps a grant for a send that has come after all. | Only her key can sign the return. The agency can close the account. |
| A false discharge, and a repayment that crosses a waiver. | Each needs a message from a phone that is out of reach. |
| A mistyped currency. | Changing it relabels every earlier report and file for the bank, which was [the worse answer](reports-that-agree.md). |
| A wrong merge by 0.2. | Its books do not say which merges were wrong, and asking about all would hold every replaced household. |
| A grant that was lost across the upgrade shows as a loss. | Her wallet matches the two by name. The second is encrypted under a key that she must not have. |

The other cases with no test are as [their own entries](no-more-than-was-heard.md#short-naps) left them, and were not looked at again.

## Tests that had got weaker
[The earlier reading](review-of-changed-tests-16.md) listed these.

| Test | Repair |
|---|---|
| `confirmed_money_is_set_apart…` | It stays. `browser/light.test.js` now reads `undelivered` from real nodes and on the page, with a control. A real relay that keeps answers back makes the API say `stale`, in `light_attacks/eclipse.rs`. The page's test of that stages the answer. |
| `check/doubts.rs`: a stand-in's word | It compared the whole basis, so the owner's own claim passed for a new word. It now compares only what nodes have said. |
| `check/doubts.rs`: the end of a merge | It excuses a doubt only if a backlog was its sole cause, and `backlogs.rs` judges that. It stays, and each use is now counted. |
| `check/doubts.rs`: a lattice that has grown | Any block counted as evidence, at a stop and in every flush. The owner's own blocks now count only against a doubt that she has claimed the payment before. Uses at a stop are counted. |
| The simulated officer | She stays, since the old workload demands that the agency pays a phone whose closing has lapsed, or spends stalls' money. Both were bugs. But each of her steps must now be justified by the oracle: an order that has lapsed, or hand-ins that cover what the node keeps back. Both are counted. Her two seeds no longer take those steps, nor did 70 others, so these two checks have yet to run. |
| `huge_overdrafts…` | The sum that had overflowed now only delays a flag. A test in `proof/tests/cheating.rs` guards it, and the case also demands the cheat's standing. |
| `Programme.grants` | It said "new round" whenever the command asked. The few cases that repeat a round now pass `--even-if-repeated` themselves. `grant_files.py` confirms only the large row. |
| `MOST_LOSERS` | `ledger/tests/deadline.rs` has an account at the bound, and one past it. |
| The five that need a person's step | Each checks the state before the step, that the step ends the loss, and all but one that it works only once or only for its owner. Unchanged. |

**Ports that were read a second time.**
- The failed write of the guard now demands that no block leaves, and still that an empty disk waits afterwards. It is as strict.
- The denials' test still demands a denial of another account's id, and now forbids one of the owner's. That follows the contract.
- The dump's test allows any digits in the tag's column, and fixes all the others as before.
- Matching the open seeds by their fault would hide a wrong balance on another wallet, but it hid one on the named wallet before. They guard little either way.
- `resumed_round…` and `running_round…` bound her rows by what was paid when the kiosk's send came. Both pass with no fix if the round has ended by then, so `agency/tests/rounds.rs` now has a test with no race.

## Seeds that pass
Four open seeds pass. None is known to be fixed.

| Seed | Today |
|---|---|
| 144115196495932563 (B30) | It pauses no wallet twice, so it no longer stages the case. It must now pass, and the bug is listed with no test. |
| 8420050345, 8420102383 (B26) | The runs end at 280 and 185 s, the faults included. They are still slow, so they stay listed. |
| 91005322 (B26) | It ends at 105 s. The directed test of a slow line is still expected to fail, so it stays listed. |

## Offline trade
`bench/travel.py` ran on a release build of 8cb6c1ae, on an overloaded machine. Seeds 930117, 930461 and 930829 accepted all 286 cut-off sales, and all 128 in town. Every balance was right afterwards.
On a release build of f1b67246, seeds 971564, 1010007 and 1047388 accepted all 274 cut-off sales, and all 148 in town. The same binary, built from a clean checkout, passed `kestrel sim`.

On a release build of 4dc918ef, seeds 1460898, 1473371 and 1478025 accepted **267 of 270** cut-off sales, which is just under 99 in 100, and all 127 in town. Every balance was right, and `kestrel sim` passed.
In 1473371 a traveller came from town to the hamlet, and all three sales of that step were still at "Wait" after 25 s. That may be [the wait for finality](../docs/wallet.md#waiting-for-finality), if her phone had brought word of the ledger, but it was not traced.
To see whether it was new, that seed ran once on 07bc53bf and once more on 4dc918ef. Both accepted every sale, so it depends on timing. The first result stands.

Seed 816411 refused [one sale](promise-check-16.md#offline-trade) again, and this time we looked. The traveller had been paid and had paid in town, and her leaf was from checkpoint 29. The village's kiosk was at checkpoint 3, and could not work out her balance (`lacks-blocks`).
That is [B29](b29-cut-off-full-stall.md#what-remains): she is refused before she signs, and nothing is lost.

## A random test of lost disks
The rule that a lost disk hides no loss has directed tests, and no random one. One was written, `whatever_disks_are_lost…`, and is in the history. It fails on its first seed, by its own staging: the rival of its second sale never beats that at the rig's ledger. The stall agrees with the ledger, and counts that sale as at risk.
It was taken out unfinished.
