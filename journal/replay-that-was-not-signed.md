# A test's cheat could hear of his own spending before he signed

**Found by** CI on a very busy machine, where `stale_kiosk_passes_a_replay_that_the_stall_would_catch_alone` once had no result: the cheat's old disk answered 503 `not-ready`.

**Cause.** The test was wrong, and the product right. It brought up the link to the stall and then ordered the replay. If the link won that race, the old disk heard of its owner's newer leaf, and rightly refused to sign.
Waiting for the link before the order gave that very answer, in the case and in its control.

**Fix.** The replay is signed before the link comes up, as it nearly always was. The same goes for the two cases in which a kiosk warns of it. Their assertions are unchanged.
