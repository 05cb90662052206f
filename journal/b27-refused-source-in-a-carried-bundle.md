# B27: a walker never brought the refused source of a payment

**How it showed.** A developer's attack on [the caps](b27-two-keys.md). A cheat paid a stall in a village, and filled his caps at the gateway. Only a walker joined the two. What the stall spent of that money stayed `waiting` at the gateway.

**Cause.** A claimed send passed its payer's caps only by gossip or in a light wallet's query. From a bundle, a node left out all of a capped account.
The reader also moved its mark past the blocks that it had refused, so later bundles left them out. That was suspected to be for good, but in the test it was a delay of three more trips:
a reader asks for everything again whenever the packer's advertisement shows no block beyond the mark, and that happened by chance.

**Fix.**
- From a carried bundle, a node takes the segments that lead to a claimed send, and charges the claimant's reserve (`sync/src/bundle/capping.rs`). The claim may be in the bundle, or be held already.
- A segment goes in whole, since its proof is at its end. So a packer ends one of over 65,536 blocks at its last claimed send that has a proof and is not anchored. Otherwise the cheat could bury the send under a long branch.
- A reader remembers which accounts it has refused of each packer. It drops its mark, at most once a day, when a send of one is awaited or the refusal has lapsed (`sync/src/session/carry/reader.rs`).

**Tests.** In `device/tests/merge/flood_attacks.rs`, one for each part: `a_walker_brings_the_refused_source…`, which was expected to fail, `a_cheat_cannot_bury…` and `a_walker_brings_a_refused_send_again…`.
`a_claim_brings_no_more_than_its_reserve…` checks the bound.

**Cost.** Carried bundles have reserves of their own, so a mule can bring twice 66,560 blocks of one payer in all. A mule's invented claim makes a walker carry all that is not anchored once a day.
An unanchored chain of over 65,536 blocks takes one more signature for each 65,536, and its head stays out of an aggregate. No format has changed.

## What remains
A packer whose bundle is over 24 MB leaves out every unanchored block of the accounts that flood, the claimed sends too, and the reader is not told.
`a_walker_brings_the_source_of_a_payment_whose_payer_floods_the_village` is expected to fail. The packer would have to keep the claimed branches, within a bound that mules cannot use to fill the bundle again. That was not tried.
