# Four cures and limits that had only been argued

Four wrong answers had been called cured or incurable by reasoning alone. Each now has a directed test. A trial is a temporary change that was built and run.

| Case | What the tests show | What stays |
|---|---|---|
| A payment dated by the day is Risky after the stall restarts. | The owner can count it. **Trial:** trust the day after a restart. That accepted the honest payment. It also said "Hand it over" twice for one sale, on a backup from while the request was open, and on any old disk (two tests). | An expected failure. The answer is cautious, and the only other cure is [to drop the day's date](day-clock.md). |
| A service worker reads the link. | It gets nothing from a printed link, even if it was left at the API's address. It does read the token from a link that has the API's address. | An expected failure. [Six cures were tried before](b23-page-secrets.md). The app opens such a link, but loads no page unless its program holds the port. |
| A closing to a namesake drops a household. | A namesake is kept, in the books and on real processes. With no officer's answer, a household is still merged if the heir reports a lost phone and has its ID number under another name. [Two stricter rules](#two-trials-for-the-closing-with-no-answer) were tried later. | An expected failure. An answer undoes the merge. |
| A recall closes an account that is in use out of reach. | It does. The account is then listed, and its balance is given back once, on real processes. No new cure was built: the ledger holds the same bytes for an unused account. | [Its expected failure](recall-of-unheard-use.md). |

## Two trials for the closing with no answer
Each was a change of one line in `heirs.rs`, and each made the expected failure pass. Neither was kept.

| With no answer, merge | What else then failed |
|---|---|
| Never | Six of 89 other tests of the books. A household that has replaced its phone waits for a decision, and an erasure misses its earlier phone. |
| Only records with one ID number and one name | One of those tests, and four of the 35 cases on real processes that have a lost phone. In each the replacement is enrolled under another name, and its household then waits for a decision, or its page lacks its earlier grants. |

So this wrong answer can be traded, and not removed: the two records are the same bytes for a respelt name and for a second household with that ID number. The second trial would hold every respelt replacement after lost books.
The present rule errs only if a closing has no answer, and its heir both reports a lost phone and gives the closed account's ID number.

The second trial has [since been kept](what-the-officer-was-not-asked.md).

## A random test of lost disks
[The first attempt](remaining-wrong-answers.md#a-random-test-of-lost-disks) failed by its own staging: one cheat made every sale, and the test signed checkpoints beside the rig's ledger. Now each sale has its own cheat, and only the ledger signs.
On 24 seeds, a light or full stall serves losing sales, is sent rejected ones, pays, and restarts on her own, an old or an empty disk, also before she has heard of the loss. After each step:
- what she counts is at least what she served, and at most that plus what came rejected;
- `lost` is at most what she served, and nothing is guessed unless a disk was lost;
- no payment of her own is denied, and no two orders share a block.

It found no bug. Two planted ones were caught: a send with no order tag, and a denial of her own unheld send. None was planted in the sums. The limit's file and `request-unread` have only directed tests.

## A repayment that was listed late
Only a seed had shown that a compaction forgot what a held, unlisted payment repays. The directed test has 24 waiting repayments from one payer, of which the history lists 16. It fails without the fix.
