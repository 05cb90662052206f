# A payment that counted just as the last link went was accepted with no wait

**How it showed.** The deterministic simulation found it, with seed 77120074 on cb9be453: a light wallet "advises accepting a payment while a certified node is in reach, and has not had time to answer".

**Cause.** The payment came while the gateway was in reach, and was `waiting`, so no check began. The wallet then lost both of its links. The next flush first took note that there was no route, and then
compacted the evidence, which made the payment count. A check begins only if a node may answer, so it was accepted unchecked at once. Had it counted a moment earlier, it would have waited 5 s.
No node was in reach by then, so the harm is small: only a link that comes back within those 5 s brings an answer.

**Fix.** A route counts for the whole of the flush that finds it gone (`light/src/wallet/admission.rs`). So the order of the steps within a flush no longer decides whether a check begins. The simulation's check is unchanged.

**Test.** `a_payment_that_counts_just_as_the_last_link_goes_waits_for_its_check` in `device/tests/light/advice.rs`. It has the seed's steps. The seed itself now deals another run, and was not replayed with the fix.

**Cost.** Such a payment waits 5 s, as one does that counted just before.
