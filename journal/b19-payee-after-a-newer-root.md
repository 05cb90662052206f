# B19: after a walker's visit, a light wallet was checking an unknown payee for good

**How it showed.** A tester found it on real processes. A walker brought a newer state root to a cut-off village. An order to an address that nobody had enrolled then got 503 there, and not 422.
On a light wallet the code stayed `checking-payee`, which promises an end within a minute. `kestrel pay` waits for as long as it gets that code, and so never ended.

**Why 503 is right.** The root proves that the village's node lacks checkpoints, and says nothing that the node can read about one address. Take two runs: in one those checkpoints enrol the payee, and in the other they do not.
The node holds the same blocks in both, and a root that it cannot open, so it must answer alike. 422 would deny an enrolled account and refuse a good payment, which [the promises](../docs/promises.md) forbid
and which [was a bug](b15-denied-while-behind.md). To sign would lose the money in the second run. 503 signs nothing, which is what P31 is for, and denies nobody.

**Cause.** The node answers the wallet's queries and leaves the payee out. So it is not silent, and the wallet's limit of a minute, which is for silence, never applies.

**Fix.** Once a look-up has had its minute and the node at the route's end has answered without a word on the payee, an order gets `not-ready`, as it does on the full node itself (`is_look_up_stalled` in `device/src/paying.rs`).
So does the page's reading of a request, on both. `kestrel pay` then ends, and the page says that the phone must catch up. The look-up goes on while she asks.

**Test.** `after_a_newer_root_an_unknown_payee_is_neither_denied_nor_paid…` in `device/tests/light/behind.rs` has both runs, and requires the true answer once the node has caught up.

**Cost.** A mistyped address with a valid checksum is not told from a new resident's until the village's node has caught up. Known payees, and light wallets' payees in range, are not held up. No format has changed.
