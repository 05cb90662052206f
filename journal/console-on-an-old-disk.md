# The console trusted an old disk before it had met a peer
**Found by** an independent test of the operator's tools. The agency's node started on an old disk with no uplink, and a stolen kiosk's list was read again. The disk lacked that kiosk's closing, so its invented household was cleared for good, and paid.
The node also denied the closing, listed retired cash as owed, and gave old balances.

**Cause.** These calls asked only whether the node had ever caught up.

**Fix.** Reading a list, the cash-outs, the closing balances and the denial of a closing now wait as look-ups of payments do, until the node has compared its chain with a peer's. Ordering a closing does not wait.

**Tests.** `old_disk_clears_a_closed_kiosks_households` and `old_disk_answers_before_catching_up`.

**Cost, and what remains.** Those calls answer 503 for some seconds after a start, and for as long as no peer is in reach. The lists of households and closings, and the console's totals, still show what the disk has meanwhile.
