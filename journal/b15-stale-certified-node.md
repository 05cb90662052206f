# B15: a stale certified node took finality back

**How it showed.** A tester's check of the promises found it (P18). A wiped light wallet heard the ledger, and lost that link before the proofs came. It then showed as provisional payments that it had shown as final.

**Cause.** Its wait for first verdicts ended at any certified node's report, and its neighbour was cut off and behind.

**Fix.** The wait ends only once a node has reported whose state root is as new as the one in the answer to her head query.

**Test.** `stale_certified_node_takes_finality_back` in `regressions/promises.py`. Nobody else has tried to break this fix.

**Cost.** Such a wallet withholds its balance and earlier payments until it reaches a node that is level. She may sign meanwhile.
