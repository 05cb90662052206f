# A full node told balances from incomplete chains

**Found by** an independent test of the core, and by a review of the known faults for capped accounts.

**How it showed.** A kiosk told 4.00 for an account that had had 5.00, 8.01 and 7.01. A node that had refused a capped account's blocks told its balance too, and denied the refused payments.

**Cause.** The rule counts a waiting receive as nothing, and goes on to later sends. That is a safe bound for verdicts, but it was given as the balance. No call read the list of refused accounts.

**Fix.** Both get 503 `lacks-blocks`, and a payment of a capped account that is not held gets 503 in place of 404. If the waiting receives are the last blocks, the balance is one that the account had, and is told.
So is a balance that leaves out an *anchored* receive, since that is the ledger's own balance until the send arrives.

**Cost.** A cut-off node tells nothing of such an account until the road opens. Its owner's wallet does.

**Tests.** The case `full_node_tells_a_balance_that_the_account_never_had`, and `phones_with_different_dead_branches_deny_no_block_of_that_account`.
