# A neighbour's bundle passed for the delivery of another peer's backlog

**Found by** the deterministic simulation's check of doubts, in about one seed in 2,000. We had guessed that [the check was wrong](promise-check-13.md#seeds-and-planted-bugs).

**Seen.** A cut-off full stall met two peers with nearly the same backlog, and fetched the smaller. When that was in, she was told "Hand it over" for money that was spent in the rest of the larger.

**Cause.** A node declines a peer's blocks while another's bundle brings most of them, and asks for the rest in the next session. `review_descriptions` took an idle link with no failures for a delivery.
`review_lag` also ended the dispute when any large bundle was in.

**Fix.** While its link is up, a declined backlog stays in dispute until a later request on that link has been answered.
Our first cure dealt only with a harmless form of the same failure: a dead second link to the peer kept a delivered backlog in dispute until that link was dropped.

**Tests.** `a_neighbours_bundle_of_about_the_same_size…` and `a_delivered_backlog_ends_its_dispute…` in `device/tests/light/behind.rs`, and `other_blocks_pass_for_a_declined_backlog` in `regressions/two_backlogs.py`.

**Cost.** Disputed payments wait for one more session. If the link breaks before it, they wait [as after any broken download](second-link.md), even if [an equal backlog has come](equal-backlogs.md).

## What remains
This section has since been [fixed](named-heads.md).

Another peer's large bundle still ends the dispute if the backlog's link broke before that bundle was in, [even if it is the smaller](checkpoint-taken-for-a-backlog.md#a-part-that-was-undone). The stall can then accept spent money, within her limit.
`other_blocks_pass_for_a_backlog_whose_link_has_broken` and `a_smaller_bundle_does_not_end…` show that, and are expected to fail.
Two variants were only read, and have no test. With the ledger in reach any large bundle or checkpoint ends the dispute, though a sale then first waits for finality. And a backlog that its own peer has delivered ends the dispute of any earlier one.

We tried to end a dispute only on proof that its backlog is held. But a node could have such proof only of [an equal backlog](equal-backlogs.md#naming-the-backlog), and two neighbours in a trading village seldom have equal ones.
So a download that one neighbour began and another ended stopped the trade of the accounts in it, and `honest_sales_go_on_once_a_neighbour_has_brought_more…` failed. We did not keep that.
