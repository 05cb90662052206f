# After an old disk, a request that is paid in part is called paid

**Found by** an independent test of the core. It was [fixed later](what-a-lost-disk-took.md#a-request-that-only-a-lost-disk-had-read).

**Seen.** A client read a request for 10.00, and the wallet's disk went back. It then paid 3.00, and the other 7.00 got 422 `request-paid`. No money is lost, and reading the request again lets it pay the rest.

**Cause.** An order names its request, and not the amount. Without the reading, the wallet takes it for a request with no amount, which one payment settles.

**Why it is open.** To allow a second payment would pay those twice. An answer of its own needs the wallet log to record that a request with no amount was read, and a new error code.

**Test.** `a_request_that_only_a_lost_disk_has_read_can_be_paid_in_parts` is expected to fail.
