# One reader of pages

**The problem.** A light wallet reads stretches of chains that it cannot hold. Each bug that needed one had added a reader, with its own cursor, its own wants, and its own extractor in `take_report`.
Each guessed from the shape of a want whether a page was its own, and two of them walked a dead branch in nearly the same way.

**The decision.** `PageReader`, in `light/src/wallet/pages/`, owns a queue of readings for each purpose. A query records which readings it asks for, so one function takes the pages out of a report, and one hands each to its purpose.
The owner's dead branches and a payer's share one walk. Hidden claims and old payments share one pass, with one back-off.

| | Before | After |
|---|---|---|
| Extractors in `take_report` | 8 | 2, one of them for the single sends of look-ups |
| Types that hold a cursor in memory | 6 | 1 |

**What stays apart.** The gap's cursor is in the log, since she may not sign until it is read, and a walker may bring its pages unasked. It uses the reader's `Gap`, but no queue.

**One change of behaviour.** The send of an old payment was asked for once in each run, so a node that was behind hid it until the next start. It now gets the next pass.

**A wrong guess.** We expected it to save some hundreds of lines, and it saved almost none. The cursors were small. Most of each reader says what its pages mean, and that differs.
