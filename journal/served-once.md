# The node records what was shown

**Problem.** Three things guessed whether a payment was new: its number in the history, which a restart forgets; the wallet log's receives; and six lists in one browser's storage.
Each fix added a list ([left-sales.md](left-sales.md), [waiting-sale-called-earlier.md](waiting-sale-called-earlier.md)). Tests in Chromium still got "Hand it over" each time that an uncounted payment was opened,
and "Earlier sale" in a second browser for a sale that nobody had served.

**Decision.** The wallet log has two more entries. `Arrived` numbers each unclaimed income, with the phone's own minute and whether it was catching up. `Served` has the hash of a screen's key.
A request stores one number, that of the next arrival. That replaced its count of claims, its set of unclaimed sends, and the numbers that had to be forgotten at each change of store.

| Choice | Why not the other |
|---|---|
| `served` is a call of its own, and `advice` does not change after it. | A program that polls `advice` would lose its "accept" as soon as a page looked. |
| "Risky" is recorded too. | She may have served it. Another screen then says "No longer risky", and the first no longer turns green. |
| A request says whether its client `will_serve`. | Otherwise the page would finish, in green, a sale that a till program had served with no record. |
| A claimed payment with no arrival may have been served. | After an upgrade, every old sale would get "Hand it over" once more. |
| An arrival has no sync of its own. | It would add one to every payment whose check is pending. A lost one is noted again as having come while catching up, which is the cautious answer. Opening a request syncs. |
| The browser keeps one list of its own answers. | We meant to delete all its lists. But three tests put the node on an old disk, where only the browser remembers. The list is a record, and can only take a green answer away. |
| A settled income that a new light store doubts gets `advice: earlier`. | `accept` [let an old sale pass](earlier-sales.md), and `risky` was false. |

## Just after a start
- **With no radio,** the till left out a payment whose verdict the wallet could not show yet, and said "Not paid yet". It now lists its amount. The receipt carries the stall's catch-up question, so the payer's next code is the answer.
  Two restarted phones need three codes, where they needed four.
- **A payment that comes while the wallet catches up, for a request opened then,** looks like an old one with a new note. Counting it by itself would give that attack to any earlier customer of a restored stall.
  So the code waits while the neighbours answer, and otherwise the page gives the true reason and the owner counts it.
- **A payment dated by the day, after a restart,** can now be counted by hand. It stays Risky, since `maybe-claimed` hides the store's other checks.

**Costs.** About 85 bytes of wallet log for each income and 110 for each answer shown, before the log's copies, and one sync before the first green or Risky screen. Those sizes are worked out, and not measured.
A full disk now gets an error in place of "Hand it over". A tab that crashes loses its key, and then says "Earlier sale" with the time.

**What remains.** An old disk and a new browser together forget an answer, as they forget the receive.

## Requests from before the upgrade
We first ignored what an old request had recorded, and took every payment with no arrival for an old one. So a request that was paid while its till was closed stayed unpaid for good, and the payer's wallet refused to pay again.
Such a request is now judged by its own records: the count of claims, and the sends that were waiting. Giving old claims an arrival would have been shorter, but each would then get a fresh "Hand it over".
The payment counts, and the page calls it an earlier sale, since a screen may have shown it.
