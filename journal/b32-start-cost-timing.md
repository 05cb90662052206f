# B32: a test of a start's cost failed on a busy machine

**How it showed.** `control_a_long_chain_of_payments` in `lattice/tests/start_cost.rs` failed once, with 16 ms against 61, while the machine's load was over 100.

**Cause.** It timed 16 ms of work by the wall clock, which also counts the time for which the thread waits for a processor.

**Fix.** The tests of that file read the thread's processor time. The work is all on that thread and in memory, and the limits and workloads are the same.
In eight runs at a load of about 100, no start took more than 1.1 times its first. The limit is 3.
