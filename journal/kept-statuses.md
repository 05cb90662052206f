# The register's statuses are kept between calls
**Problem.** With 400,000 households, [a decision took 25 to 31 s](erasure.md#measured), and the page waits 20 s. Deriving the statuses takes about 4 s. Each job has its own connection to the books, and each connection derived them again, about seven times for a decision.

| Option | Outcome |
|---|---|
| Skip the derivations for reports of lost phones, if a change cannot touch one. | It saves three of the seven, and nothing for a page. Twins form chains, so it is hard to say what a change cannot touch. |
| Keep one connection open, and use SQLite's `data_version`. | Every unrelated write would end the statuses, and a restore needs all connections closed. |
| Count the changes in a table. | A rollback or an old disk uses a number twice, for two different registers. |
| **Triggers draw a random version at each write to a table that the statuses read.** | Chosen. No writer can forget it, and what is derived inside a transaction serves after its commit. |
| Judge again only the records that a change touches. | It is the only way to a decision in under a second. It was not tried. |

Only the chosen one was built. A test drops every table that has no triggers, and derives the statuses from the rest.
Damage changes a file with no write. So every check of the register drops the statuses, a round is still paid from fresh ones, and a restore draws a new version.

## Measured
Dev builds, with folders in memory, on a machine with a load of 40 to 60. One folder had 400,000 invented households, of which 4,788 were doubtful. It was filled in four lists, and had had no round.
The two builds ran one after the other, and did not alternate. Each figure is one call, in seconds.

| Call | Before | After |
|---|---|---|
| The Households page | 4.2, 4.1 | 0.12, 0.12, 0.05, 0.09, 0.06 |
| One household | 9.1, in the earlier run | 0.31, 0.01, 0.02 |
| A decision to exclude | 25 to 31, in the earlier run | 5.0, 5.9, 5.2 |

Each decision took one household off the tally, and the old build gave the same tally from the same books.
Its other calls here got 503 after 7 to 8 s, since its node could not sign, probably because the notaries had ended with the first run. So those two figures are from the earlier run, at a load of up to 100.
The node derives the statuses when it starts, so the first page was quick too. What the triggers add to reading a list was not measured.
