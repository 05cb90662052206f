# B16: pages of the history missed a payment that was claimed between them

**How it showed.** A tester read the history page by page, and a withheld payment was claimed meanwhile. It was on no page.

**Cause.** A claim moves a payment to its receive's place in the owner's chain, which is on a page that has been read.

**Fix.** `next` also carries the history's version at the first page, and later pages keep the order of that moment. Each payment remembers one earlier place. It moves
a second time only if its owner has forked, or a light wallet is restored.

A later check of the promises found the same across a restart, which forgets the earlier places. `next` now names the run too, and one of another run gets 422.

**Tests.** `pages_miss_a_payment_that_is_claimed_between_them` and `a_page_of_an_earlier_run_is_continued` in `regressions/promises.py`.

**Cost.** `next` is longer, and a client must start again from the first page after a restart. A page looks through the whole history if some payment has moved since the first.
