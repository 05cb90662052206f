# B20: the page showed a large amount wrongly

**How it showed.** From about 70 million million up, the page showed the wrong cent. Above 2^53 cents it paid another amount than was asked.

**Cause.** It divided cents by 100 in floating point, and JSON numbers above 2^53 are rounded when they are read.

**Fix.** Amounts are formatted from their digits. A request above 2^53 - 1 cents is refused, and such a balance is marked with ≈.

**Test.** `browser/last-inch.test.js`, "a request for ... cents".

**Cost.** Such an amount can be paid only by the command or the API.
