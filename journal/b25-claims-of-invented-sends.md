# Claims of invented sends made every later checkpoint dear

**How it showed.** One key signed 100,000 receives of sends that do not exist, and then a cent before each checkpoint. After 200 checkpoints a start took 3.0 s, where it had taken 0.13 s.
`no_flood_stops_honest_payments…` failed on a starved machine, since its phones stayed some checkpoints behind the ledger for good.

**Cause.** To order a checkpoint's blocks, a node went through every anchored receive of each account in it whose source was not final, to see whether that source was in the checkpoint.

**Fix.** It goes through the checkpoint's sends, and looks up their claims. The order is the same. A start now takes as long after those checkpoints as before.
The flood test, unchanged, passed on one core beside three busy loops (one run), where three of three runs had failed.

**Test.** `anchored_claims_of_invented_sends` in `lattice/tests/start_cost.rs`.

**What a start still costs.** A real node with those claims starts in 0.72 s, against 0.11 s with as many payments. That is within the limit of `claims_of_invented_sends_do_not_make_every_later_checkpoint_dear`,
but by too little for the wall clock of a busy machine. The test now counts the node's processor time, with the same workload and limit, and is no longer expected to fail.
The rest does not grow with the checkpoints. A start decodes each such claim three times, since its source has no local number, and puts each in the account's leaf of the state tree.
That is about 3 µs a claim, with no one part worth removing. It is a fixed cost for each such block, as every block has one, and an account's cap on such claims bounds it.

**The ledger.** It went through those receives several times for each proposal, to order the blocks, to find the waiting sends and to gather the entry. The lattice now lists apart the anchored
receives whose source is held, and finds waiting sends by account. With 100,000 such claims a proposal takes a microsecond, as with one: `anchored_claims_of_invented_sends_cost_a_proposal_nothing`.

**"Never anchored"** was a race in the test. Its ledger starts empty. If the cheat's blocks came before the gateway had brought their parent, they were dropped, and the cheat never sent them again.
The test now waits until the two agree before the cheat begins.
