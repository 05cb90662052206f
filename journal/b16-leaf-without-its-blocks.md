# B16: a leaf that came without its blocks left a final payment "Risky"

**How it showed.** A payee in a cut-off hamlet held block 5 of a payer, unclaimed. A visitor gave him the payer's leaf with head 6, and not block 6.
A walker who had that block met him every day for a month, and the payment stayed provisional and out of his balance.

**Cause.** A wallet wanted no leaf whose head it had. When it did ask, it named its last block after the leaf, and never the one before.

**Fix.** A wallet wants an offered leaf while it holds a tip that the leaf covers and does not decide, and names that tip. A walker who lacks the
blocks between too takes on an [errand](b29-first-grant-by-walker.md), and fetches them at the gateway.

**Tests.** `a_walker_brings_the_blocks_up_to_a_leaf_that_the_payee_holds_already` and `a_walker_who_lacks_those_blocks_too_fetches_them`, in `crates/device/tests/weeks`.

**Cost.** Until the blocks come, about 1 KB each time that a neighbour offers the leaf. No format changes.
