# A neighbour's bundle passed for the delivery of another peer's backlog

**Found by** the deterministic simulation's check of doubts, in about one seed in 2,000. We had guessed that [the check was wrong](promise-check-13.md#seeds-and-planted-bugs).

**Seen.** A cut-off full stall met two peers with nearly the same backlog, and fetched the smaller. When that was in, she was told "Hand it over" for money that was spent in the rest of the larger.

**Cause.** A node declines a peer's blocks while another's bundle brings most of them, and asks for the rest in the next session. `review_descriptions` took an idle link with no failures for a delivery.
`review_lag` also ended the dispute when any large bundle was in.

**Fix.** A declined backlog stays in dispute until a later request on that link has been answered, or other bundles have brought as many new blocks.
Our first cure dealt only with a harmless form of the same failure: a dead second link to the peer kept a delivered backlog in dispute until that link was dropped.
Our second did not count the blocks. An independent test of the fixes showed that it held up honest sales, if two peers had the same backlog and one left.

**Tests.** `a_neighbours_bundle_of_about_the_same_size…`, `one_bundle_ends_the_dispute_of_two_equal_backlogs…` and `a_delivered_backlog_ends_its_dispute…`.

**Cost.** If the declined backlog is the larger, disputed payments wait for one more session. If the link breaks before it, they wait [as after any broken download](second-link.md).

**What remains.** With the ledger in reach, or once that link has broken, any large bundle still ends the dispute. So does one that has as many blocks, but others. None of these has a test.

## A cure that was undone
Counting blocks (70b566a0) is reverted. It passed its directed test, but an independent test on real processes still saw the honest sale wait after 122 s.
Six unrelated payments in the first neighbour's bundle also ended the dispute, and the stall accepted spent money.
So the wait is open, and has no test. We kept the first fix, since its bug gave goods away and this one delays a sale.
