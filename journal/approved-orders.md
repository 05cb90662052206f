# An approved order ended with its tab
**The problem.** An approver clicked Approve and reloaded. The log said "Approved", 0 or 2,000 of 2,505 rows were paid, and nobody was told. The call ran inside her request, and a round's batches were signed as she read its lines.
A second approver who clicked at the same moment was told "It was interrupted", though all was paid.

| Option | Why not |
|---|---|
| Run the call in a task of its own. | A kill still leaves a proposal that is used up and half paid. |
| Store the signed orders, and replay those. | Each of eleven kinds of order needs a second path, and a stored order knows nothing of a phone that is reported lost meanwhile. |
| Store the call, and make it again at each start. | Chosen, but it is not enough by itself: see below. |

Approving and recording the job are one transaction. The first attempt and a resumed one take the same path, through the router.

A plain repeat is wrong for four kinds, so each saves a mandate just before its first change:

| Kind | A plain repeat would | Its mandate |
|---|---|---|
| A round | fail as `plan-changed` if any row has come to be held or due | the lines that were due |
| Compensation | always fail so, since its digest leaves out what is paid | the sums by payee and purpose, and the length of the agency's chain. What has been spent is read from the chain, so there is no counter to fall behind. |
| A batch | fail as `owed-changed`, though it is retired | each payment, with a digest of its sum and bank account |
| A closing | undo a later correction of the heir. Its call waits ten seconds for the ledger, so that window is real. | the terms of the order before it |

A job that is put off blocks further approvals of the same call, or it could undo one of those.

**Cost.** Two more commits of the books for each approval. A running job cannot be cancelled, except by reporting a phone as lost. A batch that was signed just before a kill gives its file only as a copy, as before.
An order that a kill had cut short before this version is not resumed, since the books do not say which those were.

**Tests.** `regressions/approved_orders.py` hangs up on, and kills, each kind. `browser/books.test.js` has the closed tab and the two approvers.
