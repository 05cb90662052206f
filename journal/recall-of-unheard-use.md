# A recall closes an account whose use the ledger has not heard of

**Found by** [independent tests of recalls](register-and-recalls-again.md).

**How it shows.** An owner collects her grant in a valley that is cut off. The agency takes back uncollected grants meanwhile, and the ledger closes her account. Her payments are then rejected.

**Why it has no cure.** In that run, and in one where she never comes, the agency and the ledger hold and hear the same bytes. A recall must be carried out in the second, so it is in the first. These were considered:

| Way | Why it fails |
|---|---|
| Wait until every gateway is linked. | A village can be cut off behind a gateway that is linked, and one drowned kiosk would stop all recalls. |
| Take back the grant, and leave the account open. | Her receive is still rejected, and so is what she has paid from it. |
| Let a grant lapse on a date, after which wallets do not claim it. | She can claim it on the day before, and stay cut off for longer than any margin. |

What can be known is used: the ledger drops a recall if it has heard of any use by the time that its notaries are asked to vote.

**Test.** `recall_closes_an_account_that_is_used…` is expected to fail.
