# B9: one payment answered two requests

**How it showed.** A stall lost its disk and asked the next customer for 5.00 while it caught up. The first customer's payment came back,
and the page said "Hand it over". An old disk and a change between full and light did the same, and two open requests took one payment.

**Cause.** A request was only a payment number in the page's address. Numbers count arrivals on one disk, so a restored payment looked new,
and nothing recorded that a payment had answered a request.

**Fix.** The device keeps the open requests (`device/src/requests.rs`). A payment may answer one if it came after the request and after the
owner became ready to sign, has no receive from before this start, and has answered no other. The browser also remembers the last 1,000
payments that it has shown, which survives the node's disk and needs no clock. A payment dated before the node's start is risky.

**Tests.** In `browser/last-inch.test.js`: "one payment answers ...", "after an old disk ...", "after a change of kind ..." and the two that follow.
`advice::a_payment_that_came_before_she_was_ready_...` in the device's `light` suite, and `the_description_is_true` for the calls.
One test in `wallet.test.js` paid before the code was on the screen. It now waits for the code, since a request opens at the node.

**Cost.** A true payment that comes between a restart and the end of the owner's comparison is not accepted by itself. The page points it out,
and she compares its mark with the customer's phone. No format changed.

**What is left.** The disk and the browser's storage are both lost, her receive reached nobody whom she has met since, and the payment comes again
after she is ready, with a date that fits. The phone then holds exactly what it would hold if the payment were new. Only a send that names its request could cure that.
`lost-records.test.js` has that case, which is expected to fail, and its control.

**Tried against it.** A wait for the ledger, an overrule and a new token held, on both kinds of wallet. While she waits, every payment is pointed out as possibly old.
Waiting for the code in `wallet.test.js` hid a new fault: a payment that came after her tap, but before a slow or stopped node had opened the request, was never
shown, and the page said "Not paid yet". It is now pointed out, and `lost-records.test.js` covers both cases.
