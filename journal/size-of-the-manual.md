# The manual is twice its intended size

## The problem
The documents had 53,000 words at 4dd88e3a. The aim was under 25,000, with no fact lost that still holds. Debts, closing, notaries, the books, confirmations and the app then added pages of their own.
Counts are those of `wc -w` on `docs/`, the README, the changelog and the contributors' page. They include the bars of tables.

| Step | Words |
|---|---|
| With most of the new features, at 99667399 | 69,900 |
| First design: each page gives a mechanism's purpose, invariant and example, and leaves its exceptions to the module's comment. The tables of messages and timers are generated. | 58,300 |
| Second design: each fact has one home. Byte layouts and the record's events stand beside their code, and the simulation's allowances in its own folder. Results of runs go to the journal. The changelog lists only what differs from the last release. | 52,000 |

**The aim is missed.** Much of the second step moved words and did not remove them. The generated tables are 6,200 of the rest.

## Why we stopped
The design pages now have about one fact in each sentence, and some are already too terse. Halving them would drop limits that an operator or a client needs, or hide them in the source.
The length follows from the number of mechanisms, [which also grew](size-of-the-light-path.md). Nobody has compared the old and new pages fact by fact.
