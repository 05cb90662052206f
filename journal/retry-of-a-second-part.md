# The retry of a request's second part was told of the first

**Found by** an independent test of the core.

**How it showed.** A request was paid in two parts, and the payer's disk went back. The retry of the second part got 422 `request-paid`, which named the first. Nothing was paid twice, but the client could not find its payment.

**Cause.** The second part's note and tag were with a witness who was away, so nothing tied it to the request. The wallet looked for a forgotten payment only if a known part had the order's amount.

**Fix.** It looks whenever a known part is from a lost disk, since that disk may have paid others. The retry gets 409 `maybe-paid`, with the right payment.

**Cost.** A needless order for such a request gets 409 before its 422, if it has the amount of any forgotten payment to that payee.

**Test.** `retry_of_a_second_part_is_not_told_of_the_first`.
