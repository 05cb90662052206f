# An old code got no warning, and a paid sale was called unpaid

**Found by** an independent test of the clients. The tests are the last three in `browser/unfinished-sales.test.js`, which give the page the node's answers.

## A code that was shown again
**Seen.** A cut-off light stall with a printed code scanned a full phone's final payment twice, and was told "Hand it over" in the same words.

**Cause.** Only the screen of the receipt warned that the phone had that payment already, and a settled send needs no receipt.

**Fix.** That screen is shown for every known payment, with or without a receipt. It costs one tap.

## "Not paid yet" after a lost disk
**Seen.** A sale was at Wait when the data folder was lost. The till pointed out its payment. Once she had looked at that, the till said "Not paid yet".

**Cause.** A payment that may be old is pointed out only until she has seen it, so that she can dismiss it.

**Fix.** The browser records the payments with which a sale has waited, and points those out until that sale is finished. Any other is dismissed as before.
A second test found that the node lists none of them after a lost disk, unless it is for the whole amount. So the page records parts too, and reads those from the history.

**What remains.** The till cannot count them again. If the node never learns of them, it says neither that the sale is paid nor that it is not.
