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

**Cost.** One more local call for each retry. No format changed; the old slot is read once. If the browser's storage is lost too, only
the ten-minute warning of a repeat is left.
