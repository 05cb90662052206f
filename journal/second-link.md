# A new link to a peer ended the doubt of its backlog

**Found by** the deterministic simulation's check of doubts. In seeds 459, 567 and 844 a doubt went just as a link was lost.

**Cause.** `review_descriptions` took a backlog for delivered if any link to its peer had no failures. A link that had just replaced the broken one had none.

**Fix.** Only the link on which the backlog was described counts.

**Test.** `a_new_link_to_the_peer_does_not_pass_for_the_delivery_of_its_backlog`.

**Cost.** After such a break, disputed payments wait for a large bundle, the awaited checkpoint or finality.
