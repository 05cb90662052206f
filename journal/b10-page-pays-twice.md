# B10: the page paid twice, or said "Paid" when nothing was signed

**How it showed.** A payment's answer was lost, and the owner tried another payment. Starting the first again signed it twice. Or the page
was reloaded after Pay, and the next day's purchase at the same price reused the old key and showed "Paid" with no date.

**Cause.** The page had one slot for an unanswered order. Any order overwrote or cleared it, and nothing but a tap on Pay resolved it.

**Fix.** An order that may have signed stays in the browser, under its own key, until its payment has been on the screen. That covers an
answer that comes after she has left the screen, a 409, and other tabs. `POST /v1/orders/find` looks a key up and signs nothing. The page
calls it for the notices on the first screen, and before every retry, so a tap that pays nothing says "Already paid" and gives the date.

No page can tell a retry from a second purchase at the same price, so the screen always says which the button will do. Within 12 hours of
the last try it is a retry, and "This is another" is one tap further. After that it is a second payment with a warning, but only if the node
confirms that the first was made.

**Tests.** `browser/last-inch.test.js`, from "a payment with no answer is not paid twice" to "the page asks again by itself".
All but the two controls fail without the fix.

**Cost.** One more local call for each retry. No format changed; the old slot is read once.

**Tried against it** (`browser/lost-records.test.js`). A retry after a restart, with its new token and its 503, held. These two paid twice, and are fixed.
- The browser's storage was lost with the answer, as when the whole phone drowns. The page took the new order for a first try, and passed over the node's 409.
  Now it asks first if the latest such payment has never been on this browser's screen. That costs one local call for each payment, and one more tap for each
  payee and amount that she repeats from another browser or a command. A test in `wallet.test.js` required the old behaviour, and now requires the question and then the payment.
- The second tap of a double tap on Pay could land on "This is another". That button is now disabled for 0.6 s, as Pay is.

## "Nothing was paid" after a signature
A tester suspected this from reading. If the disk fills just after an order is signed, and the payment becomes final while the node waits to call it saved, the answer is 503 `not-ready`.
The page took every error with a code for a refusal, and said "Nothing was paid". `kestrel pay` failed without naming its key, so a second try would have paid again.
A receipt used to end that wait first. Since [a full disk holds up "saved"](b13-final-is-durable.md#saved-was-taken-back-too) it does not, and the 503 came in three runs of three.

Such a 503 now has `signed: true`. The page treats it as a lost answer, and the command says that the order was signed and names its key.
The tests are `signed_order_on_a_full_disk_looks_refused` in `disks.py`, and one in `last-inch.test.js`. The command's words have none. The cost is one more field in the API.
