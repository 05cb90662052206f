# A slow wallet whose client retried answered no call

**Found by** an independent test under load.

**How it showed.** A cut-off wallet ran for 8% of the time, and was asked for 84 payments a second. Its client gave each call 10 s, and tried again after 0.2 s. The wallet answered nothing, not even a read, for 85 s.

**Cause.** All calls shared one queue with no bound on those waiting to enter it, and each was carried out after its caller had gone.

**Fix.** A call whose caller has gone is not begun. Orders have a queue of their own, which takes turns with the other calls. Once 64 orders wait and the first has waited 2 s, `POST /v1/payments` gets 503 at once, with `Retry-After`.
A bound on the number alone would refuse a burst that a quick node signs in a second.

**Test.** `a_slow_payer_under_retries_answers_no_call`. With a release build, in one run, the longest silence was 10 s, and 2,574 of 5,040 orders were paid in 130 s. The control was silent for 1 s, and paid all.

**What remains.** The aim was 2 s. That client ignores `Retry-After`, and opens a new connection for each call, some thousands a second. The wallet took about 380 a second, so a read most likely waits in the kernel's queue of connections. That was not traced.

**Cost.** A client that has more orders open than the wallet can sign in 2 s must now repeat some, with the same keys.
