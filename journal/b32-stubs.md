# B32: `stubs_a_long_dead_branch…` failed in half its runs

**How it showed.** A developer's run timed out. Six more runs failed three times, and so did six on the commit before.

**Cause.** The test was wrong. Its branch of 528,000 blocks is a rival of a block in a random network, so it was dead in only half the runs. Since [the caps](b27-two-keys.md)
a node refuses an ordinary account's dead branch beyond 262,144 blocks, as it must, and the test waited for all of it.

**Fix.** It is now two tests, with the same length and limits, and each signs a rival that decides the fork. The dead branch is the agency's, which has no caps. The winning one is a cheat's.
So every run tries both cases, where it tried one by chance.

**Cost.** About 15 s more in CI.
