# Sales that the owner had left

**Found by** an independent test of the clients. The tests are in `browser/left-sales.test.js`.

| How it showed | Cause | Fix |
|---|---|---|
| The history said "Hand it over" for a tenth of a sale. | Only an open till counts a payment, and the history looked only at what was counted. | A payment whose note names an unfinished sale leads to that sale too. |
| Two tabs each said "Hand it over" for one sale. | Each trusted its own record of its current sale. | A sale that another tab has finished is an earlier one. |
| A Risky sale that she had put off became "Do not hand over goods for it again". | Risky was taken for served, though only she knows whether it was. | It becomes "No longer risky", and asks her to hand over the goods only if she has not. A green answer would have her do that twice. |
| She served a payment from the history. Its note came later, and led to its sale's "Hand it over". | Only the sale's own screen recorded an answer. | The history records its green answers too. A sale whose payments have all had one is an earlier sale. |

**Cost.** The browser keeps the ids of the latest 1,000 payments that were left at Risky, and of as many that the history has accepted.

**What remains.** Two windows that are both on the screen can turn green within the same few milliseconds. A part whose note has not come yet looks like any payment.
A sale still turns green if the history has accepted only some of its parts, or has called its payment Risky, before their notes came.
