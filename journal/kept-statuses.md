# The register's statuses are kept between calls
**Problem.** With 400,000 households, [a decision took 25 to 31 s](erasure.md#measured), and the page waits 20 s. Deriving the statuses takes about 4 s. Each job has its own connection to the books, and each connection derived them again, about seven times for a decision.

| Option | Outcome |
|---|---|
| Skip the derivations for reports of lost phones, if a change cannot touch one. | It saves three of the seven, and nothing for a page. Twins form chains, so it is hard to say what a change cannot touch. |
| Keep one connection open, and use SQLite's `data_version`. | Every unrelated write would end the statuses, and a restore needs all connections closed. |
| Count the changes in a table. | A rollback or an old disk uses a number twice, for two different registers. |
| **Triggers draw a random version at each write to a table that the statuses read.** | Chosen. No writer can forget it, and what is derived inside a transaction serves after its commit. |
| Judge again only the records that a change touches. | It is the only way to a decision in under a second. It was [built later](#deriving-only-what-a-change-touches). |

At first only the chosen one was built. A test drops every table that has no triggers, and derives the statuses from the rest.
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

## Deriving only what a change touches
That left a decision at 5 to 6 s, and an erasure at 17. We guessed that the cost was reading the 134,000 rows that shared a rough key. That was only 60% of it: judging the 9,548 that are really alike took 2 s more.

| Change, each on top of the last | A decision, three times | An erasure, before the file is rewritten |
|---|---|---|
| None | 5.4, 6.2, 6.5 | About 12, calculated from the earlier 17 |
| An erasure looks up its twins by the rough keys of its details. Only a tombstone whose details the books lack needs the whole register. | The same | 0.16, and 5.8 for the statuses |
| A new row is compared with up to 16 that share a rough key, and only those that are alike are marked. | 2.1, 2.4, 1.9 | 0.13, and 2.5 |
| The facts are read again and compared with the last ones. Only the accounts that are linked to a difference are judged. | 0.7, 1.3, 0.9 | 0.7, and 1.6 |

Those are seconds for calls on the books alone, in a dev build, with 400,000 invented households in memory. The load was 60, and for the last row over 200.
The links are rough keys, heirs, the twins in decisions, and matches with tombstones. Comparing facts needs no log of changes, so a rollback or an old disk cannot mislead it.
`tests/candidates.rs` compares each step with deriving all. Books that were filled before keep their needless marks, which only cost time.

Rewriting the file of 530 MB took 4.6 to 6.9 s, and 11 s at the higher load. That is now most of an erasure. [The final figures](../docs/performance.md#the-agencys-calls) are of a release build, on a network that 07bc53bf had forged. An earlier run of that benchmark, on a dev build, was stopped by its time limit after an erasure of 10.3 s.

Eight faults were planted in turn, and those tests caught six. A further kind of step then caught the seventh. They still miss the loss of the link to a decision's twins, which rests on reading alone.
