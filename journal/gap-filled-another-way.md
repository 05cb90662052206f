# A node asked for its next gap five minutes late

**Who found it.** [The last sweep](last-sweep.md#two-stalls), and a review of the design named the cause. Longer order tags dealt the seeds afresh, and one in CI then met it.

**How it showed.** A node asked its only informed peer for the checkpoints of one roll-up. They came by another way just before the answer did. It asked for the next roll-up's 286 s later.

**Cause.** An answer for a gap that had gone was ignored, so the peer counted as one that had not answered.

**Fix.** The link remembers which request is owed, and a late answer to that one frees the peer. An answer to anything else still does not, so a liar gains no turn.

**Test.** `a_peer_whose_answer_comes_after_its_gap_is_filled_is_asked_for_the_next`. It costs nothing.
