# Two more denials without evidence

**Found by** a review of the known faults and of the tests that had been eased.

**How it showed.** When relays had given up a silent gateway, a kiosk's word denied a payment after 26 s, and the test had been shortened from 30 s to 15. A cut-off old disk denied a rejected income that it had shown.

**Cause.** Any certified node at the end of the route could deny. And a wallet took its history to be whole once the owner's chain was back, though that chain does not name what she never claimed.

**Fix.** Only the best node in reach denies, as for checks. A wallet that knows that it has lost a disk answers 503 until a certified node has reported.

**Cost.** In a hamlet, such a wallet answers 503 for every unknown id, until its next start. An old disk that nothing has shown to be old still answered 404, which [was fixed later](unaware-old-disk.md).

**Tests.** `only_the_end_of_the_route_denies_that_a_payment_exists`, at 30 s again, and `a_cut_off_old_disk_does_not_deny_a_rejected_income_that_it_had_shown`.
