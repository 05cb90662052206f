# The till's page was blank for a sale with a repaid part

**Found by** an independent test of the clients.

**Seen.** A part of a sale lost and was repaid, and the customer paid the rest. The API said `accept`, and the page showed no answer.
If some of a rejected part was recovered, the page's total left that out, and pointed to a wrong amount.

**Cause.** The page listed the checks of every counted payment, and a repayment has none. It also added up the total itself.

**Fix.** A repayment is shown with its stage and no checks, and the total is the API's `paid`. That costs nothing.

**Tests.** The last two in `browser/short-payments.test.js`.
