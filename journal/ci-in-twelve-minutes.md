# CI in twelve minutes

**The problem.** `.ci/run` took 38 minutes on 32 cores. Clippy, the build, the Rust tests, the browser tests and the regression
cases ran in turn, and most tests on real processes only wait. The aim was 12 minutes, with no test dropped, shortened or loosened.
The old script was not timed again, so its shares by stage are unknown.

## The runs
Each is one run, with no `target` folder, on a quiet machine of 32 cores. Times are in seconds.

| Run | Whole | Tests built at | Rust tests | Regression cases | Browser | Outcome |
|---|---|---|---|---|---|---|
| First version (586cf216), fresh machine | 691 | 248 | 443 | 353 | 161 | passed |
| Second version, the same product, downloads already made | 599 | 174 | 425 | 282 | 160 | passed |
| The same again | 575 | 164 | 408 | 276 | 155 | passed |
| Second version, a later product (9a1ba15a), fresh machine | 715 | 252 | 463 | 312 | 176 | 3 tests failed, from changes to the product |

The first three have 1,595 Rust tests, 151 regression cases and 78 browser tests. Why the last run's build was 80 s slower was not
established. It used fewer cores, so cold caches may be part of it.

## The first version
These changes were timed only together. The sums show what each has to work on.
- **One test binary a crate,** in place of one a file, and one build for all stages.
- **One queue of Rust tests** (cargo-nextest), 48 at a time. Their durations add up to 11,900 s, of which 9,400 s are on real processes.
- **48 regression cases at a time,** and not 16. They add up to 7,920 s, so 16 at a time need at least 495 s. They use 1,450 s of processor.
- **Browser files side by side.** The four longest add up to 400 s.
- **All three stages side by side,** which saves 514 s against the same durations in turn.
- **`nice` in place of reserved cores.** Tests on virtual time get whatever the others leave. The others used at most 21 cores in any half minute.
- The tests that stall PostgreSQL get a server each, so nothing waits for them.

## The second version
- **One whole build.** The first version built the binary by itself, to start two stages early. That was a wrong guess: it left half the
  cores idle for 100 s, and the tests' build then competed with those stages. The gain is up to 80 s, part of which may be warm caches.
- **The longest first.** The regression cases gained about 75 s. The Rust tests gained only 20 to 35 s, though their longest had begun
  90 s late, since those now share the cores with everything else.

## Not built: a rig that jumps to the next event
The devices' rig visits every node every 10 ms, which was thought to be its main cost. Under `perf`, stepping took 0.6% of the month in
a hamlet, and 0.3% of the first 128 light-wallet tests (45 s of samples each). The rest is signatures, hashes and the wallets' maps.
A jump of 10 s would also look like a pause to a device, and so change what is tested.

## What sets the time now
The build, and then the two tests of a month in a hamlet, which take 350 to 450 s on one core each. For the last two minutes about two
cores are busy. Two attacks on real processes take 350 s, so a cheaper light wallet can gain about 100 s at most.

## Two cores
Below 16 cores the stages run in turn. A whole run on two cores would take hours, and has not been made. Twelve pairs of cores each ran a share
of the tests for seven minutes, with a two-core machine's settings. In that time 806 Rust tests, 64 regression cases and 44 browser
tests or suites ended, and none failed.

## Aiming at ten minutes
CI had grown to 926 s. Each stage now reports its processor time. This is 893f5d55 with the dependencies already built, on a machine whose host took 10 to 50% of its time, so only the last column means much.

| Stage | Seconds | Processor, s |
|---|---|---|
| Build | 356 | 4,551 |
| Rust tests, stopped with the two tests of a month still running | 1,034 | 7,272 |
| Regression cases | 762 | 5,065 |
| Browser | 603 | 1,288 |
| Clippy and the other lints | 224 | 182 |

That is 18,400 s, or **575 s of 32 cores with none idle**. So a better order can hardly reach ten minutes, and the work itself must shrink.

| Change | Gain |
|---|---|
| No examples and no debug information in CI's build | The three largest examples took about two minutes of a core each. Not timed apart. |
| Hashes and addresses compare without `memcmp`, which had 15% of a month's test | 414 to 391 s of processor, in one run each on a busy machine. We had expected more. |
| Not kept: `web` at optimisation level 1 | 393 to 360 s of a core |

**Next.** `Device` is generic over its disk, so every crate and test program that uses one compiles all of it again. We estimate that at a third of the build. One erased disk type would end it,
and touches every file of `device`, so it should go with the split of that crate. The tests of a month spend 44% of their time in `LightWallet::spread`, most of it ordering the same blocks again at each flush.

A later run, of b434a394 with the dependencies built and a steadier host, took 912 s and 16,200 s of processor. The tests of a month took 643 s each.
In another, three quarters of the cores were idle while the last quarter of the regression cases ran, so running more of those at once is worth trying.
