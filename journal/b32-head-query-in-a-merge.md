# A head query froze a relay in the middle of a merge

**How it showed.** `no_flood_stops_honest_payments_or_exhausts_memory` failed once, under `BundledDust`. One phone logged nothing for 66 s while it merged the cheat's 120,000 blocks, which took its neighbour 1 s.
For the next three minutes it had no route to the ledger and counted no checkpoint, though its link that way was up.

**Cause.** A relay that passes back the answer to a head query looks for the asker's last block that it could prove. It walked back from her last winner, and searched forward from each block for a proof.
A chain has no proof until the last slice of its bundle is in, so between two slices that took the square of the chain's length. The cheat's device asks for its head like any other, and so does an honest merchant's.

The answer comes from the honest neighbour nearer the ledger, so the fair queue charges that turn to it. A turn of 66 s leaves it in debt, and unheard, for eight minutes.
The failed run has no profile: that this was its cause is inferred from the logs, which it explains in full.

**Fix.** The search looks at no block twice, and finds the same block.

**Test.** `a_head_query_takes_a_relay_no_longer_while_its_asker_s_chain_is_partly_merged` in `device/tests/merge/floods.rs`. With 50,000 blocks, the answer took 111 s to pass the relay.

**Cost.** None. No format has changed.

## The debt had no bound
A review noted that a turn which is long for any other reason would still cost its neighbour eight times as long. A turn now leaves a debt of 3 s at most, so its key is heard again within 25 s.
The test is `however_long_a_turn_takes…` in `node/src/shell/fair_queue.rs`. The cost is that a key whose turns each take over 3.4 s gets more than an eighth of the time. No such message is known.
