# A light wallet sent a head without the blocks before it

**Who found it.** [Two checks of the promises](promise-check-19.md#what-broke) saw a light wallet wait for ever for its own block after a lost disk. We found this cause by reading.

**How it shows.** She has blocks that no other device holds, and pays a request. The disk is lost. The ledger names that send, nobody has the blocks before it, and only her overrule lets her sign again.

**Cause.** The signed head of a sale goes ahead at once. A full node sends its owner's unshared blocks with such a head, and a light wallet did not.

**Fix.** Both roles use one function for that (`device/src/device/expedite/mod.rs`).

**Test.** `the_head_of_a_sale_takes_her_unshared_blocks_along`.

**Cost.** About 70 bytes for each unshared block. With more than six, the sale takes the slower queue.

## What remains
The run that we know most of had five receives and no sale, so it had another cause. Until her first report, a wallet guesses that the node lacks only the last four blocks of her chain (`held_by_node`), which would fit.
Four attempts to show that in a test failed, so the guess is unchanged.
