# An approval paid what nobody had seen
**Found by** independent tests of the console and of the clients. A round paid 340.00 where its approver saw 70.00. A batch paid another stall with the same sum. A second correction undid the first.

**Cause.** A proposal stored the request, and the plan was made again when it ran. A correction was the whole record.

**Fix.** A dry run returns a digest of its payees and sums, and paying checks it. A round's digest includes the rows already paid, so an interrupted run can finish. The node also remembers each approver's last dry run of a round.
A batch's digest includes the bank accounts. A waiting correction has `null` for what it leaves alone. Treating a detail that is left out as unchanged was tried first, and broke a program that blanks a bank account so.

**Tests.** `browser/books.test.js`, `approved_batch_pays_a_stall_that_nobody_saw` and `second_correction_brings_the_wrong_bank_account_back`. Compensation's check has no directed test yet.

**What remains.** Compensation is checked only before its first thousand payments. A batch for one held-back stall carries no digest. An approver still sees no list of a batch's stalls,
and a bank file reads today's register: the books should store each batch's accounts when it is signed.
