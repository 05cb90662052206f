# Gossip asked for one long run again and again

**Found by** a review of fresh seeds of the deterministic simulation (2305843009300000456), and again by CI's seed 2305843009213693989 once closings had changed its course.
The agency signed 2,000 repayments. Its link to the ledger carried the same page of 100 KB over a dozen times, and nothing else for minutes.

**Cause.** A request for a block times out after 4 to 16 s, and that page took the link 20 s. Each new request put another copy in the queue.

**Fix.** A link remembers each unanswered request for 128 blocks or more, by its first slot, for up to 60 s. Another request from that slot waits for the answer. Requests still time out as before, so other peers are asked.

**Cost.** If a peer never answers such a request, it is not asked for that slot again for 60 s.

**Test.** `a_long_run_that_is_slow_to_come_is_asked_for_once`.
