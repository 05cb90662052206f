# B30: the history check took a cheat's provisional money for clean

**How it showed.** [The fifth check of the promises](promise-check-5.md) reported P45 once (finding 4, seed 114190301). A full phone listed the gateway's honest payment of 388 cents with `origin: cheat`, and as clean 6 s later.
Its disk had been full, and the ledger key had changed.

**Cause.** The answer was right, and neither fault had a part in it but to delay finality. The record shows this:
- The gateway had claimed 8,517 cents from a cheat, in his blocks 9 to 11. It had 4,960 from others, and had sent 12,961 before this payment.
- The phone was at checkpoint 6, where none of the cheat's sends was final. It learnt of his fork, which is after block 11, between 142 and 145 s. It gave the answer at 148 s.
- It reached checkpoint 14 at 153 s, and the payment was then final and clean.

[The guide](../docs/wallet.md#where-the-money-comes-from) counts every provisional send of a known cheat, since he can still sign a rival of it. `bench/history.py` counted only his blocks from the fork on.

**Fix.** The judge allows `origin: cheat` for a payment that is not final, if its past has a cheat's send that this node has not shown as final on this disk. All else is reported as before. The product has not changed.

**Tests.** `so_is_what_he_sent_before_he_forked` in `wallet/tests/wallet/provenance.rs` has the case. The doctor has a new lie, a provisional payment with no cheat in its past that is called a cheat's.
The dumps of that run were not kept, so it could not be judged again. A new run with its seed and flags had no violation, and the doctor's lies were all caught in it.

**Cost.** The judge does not work out whether the payment needs that send's money. It did not for the blocks after a fork either.
