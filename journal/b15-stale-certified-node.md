# B15: a stale certified node took finality back

**How it showed.** A tester's check of the promises found it (P18). A wiped light wallet heard the ledger, and lost that link before the proofs came. It then showed as provisional payments that it had shown as final.

**Cause.** Its wait for first verdicts ended at any certified node's report, and its neighbour was cut off and behind.

**Fix.** The wait ends only once a node has reported whose state root is as new as the one in the answer to her head query.

**Test.** `stale_certified_node_takes_finality_back` in `regressions/promises.py`. Nobody else has tried to break this fix.

**Cost.** Such a wallet withholds its balance and earlier payments until it reaches a node that is level. She may sign meanwhile.

## It did so beside an old disk that held a newer root
**Seen.** A tester's [check of the promises](promise-check-6.md) found it (P18). In a cut-off village a light wallet knew that its disk was old, and held a newer state root than the kiosk. Once the kiosk had reported, it showed a final payment as provisional.

**Cause.** The report had to be only as new as the answer to her head query, and the same kiosk had given that. The newer root began the wait, and did not say what ends it.

**Fix.** One number, `root_of_first_verdicts`, does both.

**Test.** `nor_does_it_on_the_word_of_a_certified_node_that_is_behind_that_root` in `device/tests/light/earlier_finality.rs`.

**Cost.** Such a wallet withholds its balance and its earlier provisional payments until the kiosk has that root, a walker brings her leaf, or she overrules after two minutes. She can trade meanwhile.

**Tried against it.** A second tester had her become ready first, beside a kiosk that had never heard of the payment. When that came back she took it for a new one, and her first verdicts still stood. Both are now taken afresh whenever blocks of hers come back. The same test has that order, on both roles.

That stopped the story of `kestrel sim` in every run. The cheat's phone took its owner's rival block for a sign of an old disk, and withheld its verdicts. They are now taken afresh only if she has not signed in this run. `browser/sim.test.js` shows that.
