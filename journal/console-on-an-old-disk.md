# The console trusted an old disk before it had met a peer
**Found by** an independent test of the operator's tools. The agency's node started on an old disk with no uplink, and a stolen kiosk's list was read again. The disk lacked that kiosk's closing, so its invented household was cleared for good, and paid.
The node also denied the closing, listed retired cash as owed, and gave old balances.

**Cause.** These calls asked only whether the node had ever caught up.

**Fix.** Reading a list, the cash-outs, the closing balances and the denial of a closing now wait as look-ups of payments do, until the node has compared its chain with a peer's. Ordering a closing does not wait.

**Tests.** `old_disk_clears_a_closed_kiosks_households` and `old_disk_answers_before_catching_up`.

**Cost, and what remains.** Those calls answer 503 for some seconds after a start, and for as long as no peer is in reach.

## The totals and the other lists
The same test had read that these still showed what the disk had, and `old_disk_shows_its_own_totals_and_lists` reproduces that: a final mint was missing from the totals, and a closing from its list.

**Fix.** While the guard names a checkpoint that the data folder lacks, the totals are left out. The lists of households, kiosks, closings, debtors and double spends, the register's file of grants and the exports of the chain answer 503. A closing can still be ordered.
The first form left out the kiosks, and an independent test so had a closed kiosk's certificate renewed. That waits too now.
Waiting for a peer after every start was rejected, since an office with a sound disk and no uplink would then lose its register.

**Cost, and what remains.** An old disk shows none of those until it has that checkpoint, or a person overrules the wait. If the guard has gone back too, nothing shows that the disk is old, and they tell what it has until it catches up.
