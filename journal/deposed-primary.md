# The ledger kept choosing a deposed primary that was nearer

**Found by** an independent test of the operator's tools, under Patroni.

**How it showed.** The primary's Patroni hung, its PostgreSQL ran on, and a standby 20 ms away was promoted. Nothing was final 100 s later.

**Cause.** The ledger races all servers, and takes the first that is writable. The deposed one still was, and won every race. Each commit then waited 10 s for a standby.

**Fix.** After a failure the other servers get a head start of one second. **Cost.** After a passing error on a sound primary, the next connection takes a second longer.

**Tests.** `a_near_server_that_connects_and_then_hangs…`, and by hand the case in `regressions/fail_overs.py`.

## Open: a primary that is lost within 4 s of its promotion
Patroni names the new synchronous standby in etcd about 4 s after a promotion. If the new primary is lost before then, no server may take over, and the fence refuses `patronictl failover` too.
Deleting the key `/service/kestrel/sync` ends that, and is safe for the ledger, whose notaries have every entry. No cure was tried. The case is in the same file.
