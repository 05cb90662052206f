# B16: pages of the history missed a payment that was claimed between them

**How it showed.** A tester read the history page by page, and a withheld payment was claimed meanwhile. It was on no page.

**Cause.** A claim moves a payment to its receive's place in the owner's chain, which is on a page that has been read.

**Fix.** `next` also carries the history's version at the first page, and later pages keep the order of that moment. Each payment remembers one earlier place. It moves
a second time only if its owner has forked, or a light wallet is restored.

**Test.** `pages_miss_a_payment_that_is_claimed_between_them` in `regressions/promises.py`.

**Cost.** `next` has a third part. A page looks through the whole history if some payment has moved since the first.
