# A query's debts cost more than was counted

**Found by** CI, on a busy machine: `treadmill_open_queries_about_a_long_waiting_chain…` saw finality take 11.5 and 29 s, where 10 s are allowed.

**Wrong guess.** We suspected the driver's longer batches, and the change to the feed. A batch is longer only while calls wait, and nobody calls the gateway in that part of the test.

**Cause.** A profile showed the gateway's thread full for six seconds, reading debts. Each first report on the attacker's queries reads his 120,000 waiting sends.
That work was charged to his budget, at one step for each block. But such a read took about 200 ns, and the budgets assume a step of about 50. So his burst bought six seconds, and each flush took over a tenth of one.
A payment needs several flushes of the gateway's, so on a slow machine it waited for seconds. The code was older than either suspect.

**Fix.** A read counts as eight steps.

The test's processes shared one core with six busy loops, in a debug build:

| | The slowest of three payments under attack | With no attack |
|---|---|---|
| Before | 14.7 and 10.8 s | 1.9 s |
| After | 5.1 and 5.1 s | 1.4 and 1.7 s |

## The ledger read every wait each second
With that fix the test failed once more, at a load of 450 on 32 cores, beside `refetch_what_one_key_gives_a_gateway…`. That run was stopped before it printed their messages.
A profile of the second showed the ledger's thread a fifth full, mostly reading the attacker's 50,000 waiting sends before each checkpoint. On a machine five times as slow, that alone fills it.

The ledger now skips one such look for each 10,000 waits, and at most nine in a row. The skipped time still counts, and a pause still does not. Its thread is now 8% full in that test.

That this caused those failures is an inference. On one core shared with fourteen busy loops, both tests passed with the change and without it.
`jam_one_key_s_many_links…` failed in the same run, and was not traced. It passes in about 150 s on a calmer machine, as it did before.
