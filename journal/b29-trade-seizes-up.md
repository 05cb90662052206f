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

**Cost.** The signatures are still kept, so the proofs can take up to 14 MB of disk by the builder's count, where they took 4. Pages cost up to 1 MB a day for one payer and one neighbour. Where the ledger is
out of reach, one key can have 256 small requests passed to every wallet, and then one a minute. No format changes.

**Still open.** A wallet's memory is bounded, so a partition that lasts long enough still fills the room. By extrapolation that is after six to eight weeks in this hamlet, and sooner in a larger one.
The payer is not told before she signs, and that was not tried: she does not know what the payee holds. `a_payer_whose_proof_has_no_room_is_told_before_she_signs` is expected to fail.

## What was tried against it
The tests are in `crates/device/tests/weeks/hostile.rs`. Each of these failed before its fix.

| Found | Fix |
|---|---|
| The new price counted one signature a page, and compaction kept them all. A payer can put an aggregate of 128 keys on every block. With 16 keys, a share of 20 KB kept 245 KB. | Every aggregate is priced. |
| Only the first page of a chain was charged, so one waiting payment had 6 MB fetched in half an hour. | Every page is charged. |
| Empty answers from honest passers-by used up the payer's budget within an hour. The payee then asked nobody, not even the payer. | The budget is for one payer and one neighbour. That costs up to 1 MB a day for each neighbour that has the pages. |
| One silent neighbour took all the time of every search. | The neighbours take turns at being asked first. |
| A request for a made-up block with a high sequence number kept every real request for that account from being passed on. | Only a request for the same block is a repeat. |

These held: a flood of requests costs a link under 532 of them in ten minutes and then dies out, wallets that reach the ledger pass on none, and no id made a wallet panic.
The test that withholds the pages now lets the requests about the payer's own account through, as it did before there were pages.

Two more are open, each with a test that is expected to fail. In both the payment gets through once it is final, as it did before.
- One key can use up the budget for passed-on requests on every link of a partition, since a request does not say who first made it. A payee then gets pages only from her own
  neighbours (`a_flood_of_requests_does_not_stop_a_village_from_passing_on_honest_ones`). A cure needs signed requests, and was not tried.
- Compaction drops the first pages of a chain of 6,000 blocks before the last has come, though the room would take it (`a_payee_fetches_a_chain_of_six_thousand_blocks`).
  To put compaction off would let any neighbour raise the wallet's heap, so that was not tried.
