# B16: a light payee's lost payments stayed `waiting` beyond the cheat's anchored head

**How it showed.** A tester found it on real processes (P11, P45, P47, P52, P64). The ledger had equivocated, cheats had signed on both sides, and the agency had named a new key.
Every full node called 10 to 13 payments to one light wallet `lost` and final. The wallet called them `waiting` for good. Each had a sequence number beyond its payer's anchored head.

**Cause.** No leaf speaks of such a sequence number, so only the send's own branch shows that it is dead, and a wallet takes a branch only with a signature.
A branch that a void checkpoint had anchored has none, since anchored blocks travel and are copied without theirs. A node does not even say that it holds such a block.
The same happened with no new key if the branch was signed and too long for one proof, which is about 2,200 blocks. The test shows both, and its control, a short signed branch, has always passed.

**Fix.** A send's id names every block before it. When its proof has been asked for in vain, and the node calls it dead or calls its payer a cheat, the wallet reads the branch in pages,
from the send down to the sequence number of the payer's anchored head (`light/src/wallet/dead_branches.rs`). If the branch has another block there, all her payments on it have lost for good.
That rests on hashes and the payer's leaf alone. To keep the signatures in `replace-ledger` would not have been enough: a side may never have had them, and a long branch would still not fit.

**Tests.** In `device/tests/light/losses.rs`: `payments_beyond_a_cheats_anchored_head…`, and `a_cheats_payment_that_follows_his_anchored_head_is_not_called_lost`.
The tester's run, which had failed four times of four, passed. His other case, a dead branch of 270,000 blocks, was not run again. The test's longest has 6,000.

**Cost.** A query and up to 37 KB for each 512 blocks of the branch, when the wallet has nothing else to ask. A restart, or a report without the page, begins that branch again.
The pages are not kept, so she has the verdict and cannot prove it to another wallet. Only a full node on her route supplies them. No format has changed.
