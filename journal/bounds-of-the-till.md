# Bounds on memory changed the till's answers

**Found by** independent tests of the clients, of the wallet's pages and of the core.

| It showed as | Cause | Now |
|---|---|---|
| The till missed a payment behind 50 others. | It looked at the latest 50 incomes. | It finds a request's payments by their notes, and points out all that came since it opened. |
| A request was forgotten after 64 others. | A queue of 64. | 16,384 stay open. An older one is opened afresh, and says that its payments may be old. |
| The 1,281st note was dropped, and its receipt signed. | The trim dropped notes with no payment first, so the newest. | A note is kept as long as its payment, and the latest 1,024 others are spared. |
| Notes behind 32 undelivered ones never came. | The queue was never refilled. | The 32 are chosen again at each receipt and each new link. |
| The changes did not tell of a late note. | Only the latest 16 incomes were hashed whole. | Storing a note marks its payment as changed. |
| A payment during the stall's restart was Risky, with no button. | Open requests were only in memory. | They are logged, and a resumed one takes the payments that name it. |
| A rejected part counted as paid. | `paid` summed all parts. | It sums those that are not rejected. |
| A served sale still said "Hand it over" in the history. | The history did not know that it was served. | An entry has `counted_for`. |

**A wrong guess.** We first let every payment count that came while the wallet was catching up, since by the end of that it has the receives of its earlier disks.
A fault test showed why not: an unclaimed payment from before a lost disk could then be counted by hand. Such a payment must now name the request.

**An independent test of the fix** found three more faults, which `regressions/tills.py` keeps.
- We had thought that a cheat gained nothing by a note for a payment that came during the catch-up. He did in one run of eleven, with an unchanged wallet, which may have been B9 itself. To be safe, only the owner can count one, unless the request is from before the start.
- A batched payment is unclaimed until after a restart, and so passed for new. A request now records which payments were unclaimed when it was opened.
- The payer counted a rejected part, and the till counted neither that nor its repayment. The repayment now counts. So does [what was recovered](repaid-at-the-stall.md).

**What remains.** Over 1,024 notes that are all ahead of their payments still push out the oldest of them.

**Cost.** One sync for each new request. A stall keeps about 400 bytes on disk for each listed payment with a note, where it kept at most 1,280 notes.

**Tests.** The last five of `device/tests/notes.rs`, those of `notes/book.rs` and `requests/open.rs`, the cases of `clients_cases.py`, and `browser/sales.test.js`.
