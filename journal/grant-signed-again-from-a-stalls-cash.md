# A grant that was signed again spent what a stall was owed
**Found by** an independent test of the operator's tools. A cut-off agency granted its last 50.00, was restored without its guard, and granted the same money to another. A stall handed in 50.00, and the lost branch came back.
The reserve was then empty, and the stall's batch was refused as `too-little`. The books still listed her 50.00 as owed.

**Cause.** The device signs a rejected grant again by itself, from any final money. Only the console knows what is owed to stalls, since that depends on the books.

**No fix was tried.** The device would have to wait for the console's figure before each such grant, and so for the books, which may be damaged. The agency has granted more than it minted, so either the household or the stall must wait for the next mint.

**Test.** `grant_signed_again_spends_a_stalls_cash`, which is expected to fail.

**Fixed since,** by [one check of every send](one-check-of-sends.md).
