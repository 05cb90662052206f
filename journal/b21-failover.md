# B21: a fail-over of PostgreSQL took 31 s

**How it showed.** At a load of 130, settlement once resumed 31.0 s after the primary was killed, and once 30.1 s after a freeze. The promise is 30 s.

**Where the time goes.** In one kill at a load of about 130, a standby was promoted after 23.0 s, and had its own synchronous standby 0.1 s later. The payment was final 1.9 s after that.
So nearly all of it is the wait for the dead primary's lease, which was 20 s. It is a few seconds more if that machine also led etcd, since a new leader starts every lease afresh.
The 31 s did not come again, so its last seconds are not explained, but 5 s was no margin for a busy machine.

**Fix.** The lease is 12 s. Patroni raises any below 20, so `fenced_patroni.py` lifts that floor, and keeps Patroni's rule that `loop_wait + 2 * retry_timeout <= ttl`.
No commit depends on the lease: only the synchronous standby is promoted, and the old primary then has nobody to confirm one.

| `failover --seed 3450730218`, seconds | Kill | Freeze | Kill |
|---|---|---|---|
| A lease of 20 s | 20.1, 24.9 | 25.2, 25.9 | 20.9, 23.3 |
| A lease of 12 s | 12.8, 13.0 | 17.3, 17.4 | 13.0, 12.1 |

**Test.** `kestrel sim failover-margin` allows 20 s after a kill. It took 21.3 s before, and takes 12.4 s. Like `failover`, it needs etcd and Patroni, and CI does not run it.

**Cost.** A primary whose Patroni stalls for 12 s is replaced, where it had 20.

**What was tried against the fix.** The script runs only under Patroni 4.1.6, which keeps the lease of 12 s, and still raises one that is too short to renew. Only `patroni --validate-config`, which the recipe does not use, objects to it.

## A woken primary passed for a database that had gone back in time
A tester paused the primary's machine together with the second ledger process. When both woke, that process got later checkpoints from a gateway, and
read an old tip on its old connection. It recorded that the database had gone back in time, and waited without a limit for a kiosk that was cut off.

**Cause.** A tip was confirmed by a replicated write only if it had changed.

**Fix.** So is a tip that is lower than a checkpoint which the process holds. A deposed primary cannot complete that write, so the process is `unavailable` until it finds the new one.
The test is `a_deposed_primary_does_not_pass_for_a_database_that_has_gone_back_in_time`, on a server whose standby is absent.

**Cost.** One more query for each new tip that a process reads, and a small write with each read while it is `behind`.
