# Runs and reviews

What was measured or checked, on the commit that each entry names. [Performance](../docs/performance.md) has today's figures.

## Measurements, sweeps and audits
| Entry | Subject |
|---|---|
| [wrong-answers-accounted-for](wrong-answers-accounted-for.md) | Each known wrong answer, and whether the new formats cure it. |
| [baseline](baseline.md) | The first version, and its figures. |
| [whole-valley](whole-valley.md) | 40,000 phones on many machines gave no wrong final answer, but did not settle. |
| [six-catchments](six-catchments.md) | Six full catchments gave no wrong final answer, and 75 of 10,954 payments were final too late. What grows with the phones. |
| [final-figures](final-figures.md) | This version against 4dd88e3a and the baseline. |
| [cost-of-the-right-answers](cost-of-the-right-answers.md) | Order tags, named heads and the other fixes take a full-size merge from 320 s to 392 s. |
| [time-to-agree](time-to-agree.md) | Every case, against the baseline and negentropy. |
| [review-of-changed-tests](review-of-changed-tests.md) | An independent reading of the tests that changed since 4dd88e3a: which are weaker, and the repair for each. |
| [five-seeds](five-seeds.md) | What made five seeds of the simulation fail. |
| [staged-scenes](staged-scenes.md) | Nine planted bugs that the simulation had missed, and a sweep of 92,700 seeds. |
| [fuzzing-new-decoders](fuzzing-new-decoders.md) | Which new decoders are fuzzed, and which are not. |
| [review-of-the-last-changes](review-of-the-last-changes.md) | Two independent readings of the tests that changed after 462b145b. |
| [try-at-confirmations](try-at-confirmations.md) | An independent tester's six finds in confirmations, batches and the upgrade, and its reading of changed tests. |
| [ci-on-a-slow-machine](ci-on-a-slow-machine.md) | Why sixteen tests failed on a throttled disk, and how tests are started now. |
| [fault-runs](fault-runs.md) | The results of past runs, on one machine and on many. |
| [second-audit](second-audit.md) | What a second audit tried against the second rule, and what it fixed. |
| [light-audit](light-audit.md) | What cheats, liars and floods did to light wallets. |
| [many-machines](many-machines.md) | True power loss, and 10,000 phones. |

## Checks of the promises, and readings of changed tests
- [An independent review of the changed checks](b30-review-of-the-checks.md)
- [A second reading of the changed checks](second-reading-of-the-checks.md)
- [The promises, checked from outside after the fixes](promise-check-1.md)
- [The promises, checked again](promise-check-2.md)
- [The promises, checked a third time](promise-check-3.md)
- [The promises, checked a fourth time](promise-check-4.md)
- [The promises, checked a fifth time](promise-check-5.md)
- [The promises, checked a sixth time](promise-check-6.md)
- [The promises, checked a seventh time](promise-check-7.md)
- [The promises, checked an eighth time](promise-check-8.md)
- [The promises, checked a ninth time](promise-check-9.md)
- [The promises, checked a tenth time](promise-check-10.md)
- [The promises, checked an eleventh time](promise-check-11.md)
- [The promises at 3118440a](promise-check-12.md)
- [The promises and the large runs after the last fixes](promise-check-13.md)
- [A second reading of the tests that changed after 3118440a](review-of-changed-tests-14.md)
- [A sweep of 113,000 fresh seeds, and four planted bugs](seeds-and-planted-bugs-14.md)
- [The promises and overload, late in the round](promise-check-14.md)
- [The promises after the round's last fixes](promise-check-15.md)
- [The promises under protocol 6](promise-check-16.md)
- [A reading of the tests that changed after 3daae852](review-of-changed-tests-16.md)
- [Where a catchment's time goes](catchment-time.md)
- [The promises with named winners, stamps and boats](promise-check-17.md)
- [Trying to break refunds, erasure, the notice, paying ahead and roll-ups](breaking-refunds-erasure-and-notices.md)
- [A rehearsal of the upgrade, and a second try at the new features](upgrade-rehearsal.md)
- [The promises after the split of the device, with refunds, notices and erasures](promise-check-18.md)
- [The promises on disks that lose writes, with the till, roll-ups, backups and a fail-over](promise-check-19.md)
- [A reading of the tests that changed after 22fac1b3](review-of-changed-tests-18.md)
- [A reading of the tests that changed after 07bc53bf](review-of-changed-tests-19.md)
- [A catchment after a shortage of cores, and with a patchy uplink](collapse-runs.md)
- [A catchment after a power cut, before and after its waiting was made cheaper](power-cut-runs.md)
- [Trade and settlement after the fixes of the worst losses](trade-after-the-worst-losses.md)
- [The last phone of a merge, before and after the work on speed](speed-of-the-tail.md)
