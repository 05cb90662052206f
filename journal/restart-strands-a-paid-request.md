# A plain restart stranded a paid request

**Found by** an independent test of the clients.

**It showed as** a till that never counted the final payment that named it, if the payment came while its screen was off and the phone then restarted. The customer's wallet refused to pay again.
The same happened to a payment that came during the restart, if over eight others were unclaimed when the request was opened.

**Cause.** Only memory said whether a claim was made before or after a request. A request recorded at most eight unclaimed payments, and with more it took every payment for old.

**Fix.** A request records how many payments the wallet log has claimed, and the unclaimed ones that no earlier request has recorded. The table in memory, its sweep and the bound are gone.
The height of her chain would not do, since she claims old payments again after a branch of hers has lost.
A request also records whether the wallet was catching up. Otherwise a restart would count a payment that only the owner could count before it.

**Cost.** 32 bytes on disk for each payment that a request has ever found unclaimed. A payment that names no request still cannot be counted by hand after a restart.

**Tests.** `restart_strands_a_payment_that_the_till_had_not_asked_about`, `withheld_payments_strand_a_sale_across_a_restart`, and those of `requests/open.rs`.
