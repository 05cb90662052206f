# A light wallet could not get back a long chain with one signature

**How it showed.** Over 1,024 unsettled blocks of hers had reached a kiosk in one bundle. She knew of the last, could not fetch those before it, and so could not sign until the ledger had anchored them.

**Cause.** A bundle brings only the last signature of a chain. A chain was sent from the bottom up, and each page needs a signature at its end.

**Fix.** If asking for the chain brings nothing, she fetches pages from her signed block down, since each block names the one before it. Once they reach a block that she holds, she signs the end of each page again
and holds them. She does that only below a signature of hers that the wallet has checked, and never on a node's word.

**Tests.** In `device/tests/light/waits.rs`: `a_light_wallet_gets_back_1500…`, which was expected to fail, and the test after it, where she is then the only one who can take 5,000 such blocks to the ledger.

**Cost.** A query and a second for each 1,024 blocks. The pages are in memory until the last has come, and a restart begins again. No format has changed.
A payee or a witness still cannot take such a chain from that node, and waits for the payer's own copy or for the ledger.
A developer met that with 1,400 to 1,900 blocks. The cause is the same: a run has at most 1,024 blocks and ends at a signature, and only the payer can sign another. The limit is on one account's blocks between two signatures:
proofs of 1,400 to 3,200 blocks in several shorter chains all arrived. `a_light_payee_gets_the_proof_of_a_long_chain…` in `device/tests/weeks/journeys.rs` is expected to fail.

**Two cures for the payee were weighed, and neither was built.** She could fetch the chain from its signature down, as its owner does. But she cannot sign the end of each page, so she would hold blocks that no run can hand on,
which breaks [the first invariant](../docs/light-wallets.md#five-invariants) unless the protocol gets longer runs. Or a packer could end a segment at each 1,024 blocks, which the format allows.
But a reader charges a key 256 blocks for each further segment of its own account, so nodes already released would refuse some honest merchants' bundles that they take now. Nor would it help with chains that have already arrived.
