# B15: a wallet that could sign would not let its owner pay

## How it showed
A tester found this on real processes. After an old disk in a cut-off village, or after too short a meeting with a gateway, `POST /v1/payments` paid. But the page kept Pay disabled and `kestrel pay` on a terminal failed, until the flood ended.

## Cause and fix
Both read the history for their warnings, and the history is [withheld](b15-answers-before-catching-up.md) while it could take back "final".

**Invariant.** What a client must read before it pays is answered whenever the owner may sign.

They now ask `GET /v1/payees/{address}`. That lists her payments to one payee, leaves out any stage that it may not show, and says whether the list is complete. If it is not, she is warned, and nobody is called a new payee.
Ignoring the 503 would have dropped the warnings against [paying twice](b10-page-pays-twice.md), just when she is most likely to have forgotten a payment.

## Tests
`regressions/run KESTREL old_disk_may_sign_and_cannot_pay_at_a_terminal`. The page reads the same call.

## Cost
One call and one warning are new. Meanwhile she can be warned that a rejected payment may still go through, although a later disk had it as final.
