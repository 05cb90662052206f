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

## A village that is flooded too
A packer whose bundle was over 24 MB left out every unanchored block of the accounts that flood, the claimed sends too.

**Fix.** It now keeps the branches that lead to those sends, each up to the first block with a proof (`sync/src/session/carry/packer.rs`). They have at most 65,536 blocks in all, and each pair of a claimant and a payer
gets an equal share, so one mule cannot use up the room. A claimant that floods gets none. If the bundle is still too large it is packed a third time, without them, as before.

**Tests.** `a_walker_brings_the_source_of_a_payment_whose_payer_floods_the_village`, which was expected to fail, and `a_mule_s_claim_does_not_crowd_that_source_out`. No test reaches the third packing.

**Cost.** Only a bundle that has come out too large pays: one more pass over the flooding accounts' blocks, which is not sliced, up to 65,536 more blocks, and perhaps a third packing. No format has changed.

## What remains
A send that is further along its branch than its claimant's share is still left out, and each further claimant makes the shares smaller (`nor_does_a_flood_keep_out_a_source…`, expected to fail).
The packer cannot tell a mule's claim from a victim's, and a bundle cannot hold them all. By reading, a send that is claimed only after it was left out waits until the reader next asks for everything.
