# CI on a slow machine

## The problem
`.ci/run` passed on 2d5b6d53, and then failed on the same commit and machine. Six Rust tests, one regression case and six browser tests failed, all on real processes, and the run took 1,360 s.

| Evidence from the failed run | In a run that passed |
|---|---|
| The folders were on a throttled disk, which was nine tenths full and had just taken the build. | They were in memory. |
| A notary took 2 s to start, and a payment among 11 processes was saved after 8.9 s at the median. | |
| 48 tests, 48 cases and 9 browsers ran at once, whatever each of them needed. | The same |
| The two tests of a month took 1,080 s at a low priority, and are stopped at 1,200 s. | 643 s |

Just afterwards, 32 busy loops lost 41% of their time to the host, and 12 lost 14%. So the machine's 32 cores gave about 19.
We did not separate the disk's share from the processors'. One of the tests, `treadmill`, had failed with its folders in memory too.

## The change
No test's limits, timing, workload or seed changed.

- **Folders are in memory,** if `/dev/shm` has room. The tests of lost writes and slow disks simulate those (`regressions/rigs/slow_sync.c`, `die_at_sync.c` and the simulation's disks), and a killed process loses the same on either.
  What this gives up is the chance delay of a real sync, and any fault that only a real file system shows. `./test` and the benchmarks still use the disk.
- **A test on real processes starts only when the machine has room** (`.ci/when-idle`). A fixed number at a time was too many at the start, where the heaviest are, and too few at the end.
- The build is flushed to the disk before any test starts, and the two tests of a month keep their cores.

## Runs since
Each had the dependencies built already.

| Commit | Beside it | Whole | Build | Tests on real processes that failed by timing |
|---|---|---|---|---|
| 1d8954ff | Builds, benchmarks and other tests, at a load of up to 500 | Stopped after 17 minutes | 430 s | Seven. A turn ends after 3 s, so a machine that others fill is still overloaded. |
| f1b67246 | A release build, and a few small runs | 1,005 s | 301 s | None |
| 0a66abbe | The same | 990 s | 267 s | None |
| 4dc918ef | A release build | 1,083 s | 424 s | None. Three tests failed for other reasons: two needed a checkpoint that is now split, and one read a balance from a node that now waits for its peers. |
| f05db03f | A sweep of seeds, and four runs of the check from outside | 980 s | 272 s | None |

So CI misses its aim of 600 s. It needs about 17,000 s of processor, which is 530 s of 32 cores with none idle.

## Not done
- Running the stages in turn would cost about ten minutes more (calculated).
- A profile of the month's test is flat: offers take 38%, spread over ordering, proofs and maps. No small change would shorten it much.

## A ledger that heard no notary
One run of the browser test "a sale that was at Wait is not called unpaid (full, lost folder)" failed at a load of about 130. It pauses all four notaries for three seconds.
Five seconds after they were resumed, the ledger logged that none answered, and it logged nothing more in the next minute.
We paused and resumed the notaries 466 times, for 2 to 5.5 s each, and a payment was final within 4 s every time. The test itself passed 24 times, two at a time on one core. The cause is not known.
