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

**Since then** recalls [wait for the end of cashing out](recalls-wait-for-the-last-day.md), and this remains only for a valley that is cut off beyond it.

## Giving the balance back
The closing cannot be prevented, but the loss can be repaid. Her blocks reach the ledger as losers, and so show the use. The console lists each account that was closed to the agency straight after its `open` and has such blocks.

| Option | Outcome |
|---|---|
| Reopen the account. | A closing is final, and every device has dropped the key. |
| An ordinary grant to her new key. | Nothing ties it to the account, so it can be paid twice, and the list never empties. |
| A send that is named by the closed account. | Chosen. It is the balance less her rejected payments, which compensation pays. |

**What remains.** A payment of hers that arrives after the return is still compensated, up to her cap, and counts as paid from the inheritance. After a lost disk, an unused phone that was closed as stolen is listed too, if its thief has signed.
A return that loses in a fork of the agency's chain is signed again only if the winning branch has not given that balance to another key. At first both were paid.

**Tests.** `regressions/recalled_in_use.py`.
