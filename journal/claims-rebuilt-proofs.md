# A light wallet with 7,000 blocks stopped answering

**Found by** [the tenth check from outside](promise-check-10.md), in which one answered no call for 40 s. [One cause](confirmations.md) had been fixed.

**How it showed.** Beside a cut-off gateway, a stall got 3,500 payments and passed 3,400 on to one payee. While the payee worked off those claims, each call to her wallet took seconds. We did not reach 40 s, and that run's record was not kept.

**Cause.** By `perf`, 74% of her time went on building each payment's proof again as she claimed it. That reads the payer's whole chain, and she signs 64 claims between two calls. Tracing, which we had blamed, was 6%.

**Fix.** Her own claim adds nothing to a proof, so it is not built again.

**Measured** once each on debug builds and a busy machine, as the payee's processor time over the same 60 calls, made straight after the last payment: 49 s before (37 s in an earlier run), and 3 s after.
The later run's calls ended sooner, so they overlapped fewer claims.

**What remains.** A page of 20 such payments takes about 50 ms, since each call traces their money afresh.

**Test.** `claiming_a_backlog_of_proved_payments_builds_no_proof_again`, which counts proofs. It built 336 more without the fix.
