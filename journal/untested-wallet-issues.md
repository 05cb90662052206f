# The wallet's known issues that had no test

**Found by** a review of the known issues, and by reading. Each now has a test.

## Fixed: an old disk brought back a withdrawn confirmation
A stall restored a backup from before a gateway's objection, and was again told to accept that payment. Nothing had become final since, so her guard could not tell that the folder was old.
The guard's serial now also counts a verdict that confirmed money is not there. Such a restore then costs the usual wait for earlier payments and the balance, and new sales go on.
The test is `an_old_disk_does_not_bring_back_a_withdrawn_confirmation`.

## Open
| Issue | What was tried |
|---|---|
| A payment that names no request cannot be counted after a restart. | We let the owner count any payment that was claimed after the request was opened. `a_restart_does_not_make_new…` then failed: a payment that had come back to an old disk passed for new. So that was undone. A cure must record which payments came while the wallet was catching up. |
| A key that is copied alone gets the first limit. | Only reasoned. Taking a missing `KEY.limit` for 0.00 would stop offline sales for every key that is moved as earlier versions allowed. |
| A stall's loss ends before its payer is cleared. | Only reasoned. A standing names no debts, so she cannot tell that hers was his only one. |
| Another browser shows an unfinished sale as an earlier one. | Only reasoned. The node [does not know what was seen](waiting-sale-called-earlier.md), and the opposite guess would hand goods over twice. |
| An old disk with an old guard denies a payment. | Only reasoned. Every device in reach is as if it had never been signed. |
| Honest money is `outdated` after clocks have jumped. | A jump of the ledger's clock gives that symptom in a directed test, since only that clock dates a proof. Nothing proves that the [first sighting](promise-check-10.md) took this path. |
