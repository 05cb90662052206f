# A gateway that had linked briefly was not awaited

**Found by** CI. An assertion in `a_provisional_forfeit_is_paid` [failed now and then](finds-beside-the-fixes.md#seen-in-ci-and-not-traced), and was taken out for a while. It is back.

**How it showed.** All notaries lost their disks, and the ledger signed without waiting for a kiosk that held its checkpoints. On a snapshot, it could so have signed a number twice.

**Cause.** The settlement looked at the ledger's links once a second, and listed the gateways that it saw. A kiosk that fetched the checkpoints and left between two looks was never listed.
The case's kiosk usually had to wait for the next checkpoint, and so was seen. If that had been signed already, it left after 0.1 s.
With the timing staged, the kiosk was missed in five of five short visits, and in none of five of about a second. The changes to the roster, which were suspected, had no part in it.

**Fix.** The ledger's device keeps a gateway whose link has ended, with its answer, until the settlement reports it as listed. All ten visits are now listed.

**Cost.** A key that has linked for a moment is now awaited too, if the notaries all lose their disks. A ledger that crashes within a second of a gateway's first link can still forget it, like any snapshot from before that link.

**Tests.** `a_gateway_that_comes_and_goes_between_two_looks…`, and `a_gateway_that_linked_briefly_is_not_awaited` on real processes.
