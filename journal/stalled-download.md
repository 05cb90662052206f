# B17: spent money was accepted after a download had stalled for half an hour

**Found by** a review of the known issues.

**Cause.** Once its wait had run out, a backlog reached no later payment.

**Fix.** While a signed root is ahead and a neighbour offers the blocks, later payments from the accounts that the backlog touches are Risky (`unanswered`).
A kiosk tells its light stalls that it has given up waiting, so they wait 60 s and not 30 minutes.

**Tests.** `nor_is_a_payment_that_comes_after_that_half_hour`, which was expected to fail, and `a_stalled_download_spares_other_accounts…`.

**Cost.** A liar with a later root can make provisional payments Risky for as long as it stays in reach.

**Since then** a backlog [reaches later payments whether or not it is offered](lasting-evidence.md#a-backlog-that-is-no-longer-offered).
