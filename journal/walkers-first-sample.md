# Two tests failed by chance

**Found by** one run of CI, on a machine that a release build and a load of faults shared.

## The walker's first sample
`a_walker_carries_payments_and_checkpoints_both_ways` required a worst spread of 25 s, and got 24.9 s with seed 1042078042.

**Cause.** The test was wrong. It takes a fresh seed, and assumed a sample from the gateway's village in about the first 14 s. On that seed the first came at 14.4 s, and three more runs passed by only 0.1 s.

**Fix.** It reads when the first such sample was due, and requires a spread of at least the time from then until the walker's return. That is usually 30 to 35 s, and is under 25 s only if the sample comes after 10.5 s.
An independent reader found the change sound. It can still fail if that village has no sample before the return, by their estimate once in 10,000 runs or less often.

## A restart on the wall clock
`a_leaf_with_a_long_waiting_list_does_not_stop_a_wallet` allows 2 s for a restart, which took 2.4 s. The whole test took 12 s, against 0.3 to 0.4 s in twelve runs on the idle machine, and at most 1.4 s in seven earlier runs of CI.
So the machine was probably stalled. The test is unchanged, and can fail so again: the thread's processor time would leave out any work in other threads.
