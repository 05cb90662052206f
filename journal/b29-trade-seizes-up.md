# B29: trade in a hamlet that nobody visits seized up

**How it showed.** Thirty wallets with no full node made five payments a day each. From day 18 payments were signed and stayed `waiting` on the payee's phone.

**Causes.** There were two. The first was the one that we suspected, and fixing it alone left the test failing on day 18.
1. A proof of funds of over 128 KB was not sent, so the payee depended on what she happened to carry.
2. On day 18 the payee had the whole proof, and no room for it. One payer gets a quarter of 4 MB, and the stall's proofs rest on nearly all of the hamlet's blocks.
   Each of those came with its own signature, and was charged 262 bytes. A flood that signs once a page is charged 72 for the same heap.

**Fixes.**
1. A payee fetches the proof in pages: the chain of each send that a waiting receive names (`light/src/wallet/paging.rs`). A neighbour that lacks one asks its own neighbours.
2. A kept proof is priced as it travels, with one signature a page. So the same room takes up to 3.6 times as many honest blocks, and no more of a flood's.

**Tests.** `a_hamlet_that_nobody_visits_trades_for_a_month`, `a_payee_fetches_a_proof_of_funds_over_the_cap_in_pages` and
`a_payee_gets_a_source_that_the_wallets_between_her_and_the_payer_do_not_carry`. The test that required a payment over the cap to wait for the ledger now does so with the pages withheld.

**Cost.** The signatures are still kept, so the proofs can take up to 14 MB of disk by the builder's count, where they took 4. Pages cost up to 1 MB a day for one payer. Where the ledger is
out of reach, one key can have 256 small requests passed to every wallet, and then one a minute. No format changes.

**Still open.** A wallet's memory is bounded, so a partition that lasts long enough still fills the room. By extrapolation that is after six to eight weeks in this hamlet, and sooner in a larger one.
The payer is not told before she signs, and that was not tried: she does not know what the payee holds. `a_payer_whose_proof_has_no_room_is_told_before_she_signs` is expected to fail.
