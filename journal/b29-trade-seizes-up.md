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

## Three more ways to stay `waiting`
| Cause | Fix | Tests |
|---|---|---|
| One key used up the budget for passed-on requests on every link, since a request does not say who first made it. | A request for a send that a held receive names is charged to the account that signed that receive. No message changes. | `a_flood_of_requests_does_not_stop…`, `a_flood_of_requests_for_claimed_blocks…` |
| Compaction dropped the first pages of a long chain before the last had come. Beyond 7,000 blocks the payee never even saw the send. | The send goes alone if its chain cannot, and starts the search. Compaction waits for that search's pages, up to the payer's room. | `a_payee_fetches_a_chain_of_six_thousand_blocks`, `a_payee_fetches_a_chain_that_is_too_long…` |
| The first payer to show the village's common history was charged for all of it, and had only a quarter of the room. | A proof also fits if each account that signed its blocks stays within a quarter, and the payer within three. | `a_proof_beyond_its_payer_s_share…` |
| With no room, the payer signed and was not told. | She asks a payee in range first, and a no refuses the order. | `a_payer_whose_proof_has_no_room…` and two more in `light/limits.rs` |

**Cost.** While pages arrive, the heap can exceed its usual bound by what the proof would take if it were kept. One key with real payments behind it can take three quarters of the free room, where it took one. The rest still takes others' payments (`the_room_that_such_a_proof_leaves…`).
A cut-off payer with a large proof makes it once more, and waits one round trip. The payee prices a proof by its number of blocks, so near the limit her answer can be wrong either way.
There is a new message, `Room`, and a new refusal, 503 `payee-no-room`.

## What remains
A verdict rests on every unsettled block behind the payment, and the payee must keep those to pay it on, or to judge it again after a double spend. They grow without limit while nothing is settled, and her memory does not.
So a hamlet with no walker stops at last: by extrapolation after three to four months in this one, where it was six to eight weeks. A payer who cannot ask the payee signs as before
(`a_payer_who_is_out_of_range_is_told_that_her_proof_has_no_room`): she sees the same whether the payee has room or not, and to refuse would stop the payments that do fit.
