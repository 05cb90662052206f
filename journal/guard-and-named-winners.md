# An old disk took back what its owner had been shown, though her guard was kept

## A rejection by name was provisional again
**Who found it.** An independent test of the core on a full stall, and a review of the design on a light one too.

**How it showed.** A cut-off stall was shown a sale as lost and final, by a named winner that a walker had brought. On her backup, beside a neighbour who had heard nothing, it was applied again, and "Hand it over".

**Cause.** The guard listed the sources of finality by hand, and named winners had been added without it. A light wallet's serial did show that its disk was old. But the wait was then for the newest root that the lost disk had held, and a name can be
later than that root. So any certified node of the old root ended the wait, and a wallet that had never held a root did not wait at all.

**Fix.** One function reads every source in both roles (`device/src/wallet/guard/shown.rs`). The guard is written from it, and a start compares the folder by it. For names the guard keeps their count, their digest and their highest checkpoint.
A start that lacks some waits until the same set is back, or that checkpoint is. The guard of format 11 has zeros where those fields are, which read as no names.

| Option | Why not |
|---|---|
| Only the names' highest checkpoint | Names come in any order, so a backup can hold a later one and lack the one that matters. And a cut-off village that has the name could not end the wait. |
| A count | Another account's name would end the wait. |

**Tests.** Two in `device/tests/light/named_winners.rs`, with `after_a_restore` and `a_lost_one` in their names, and `guard_misses_a_rejection_by_a_named_winner`.

**Cost.** One more write of the guard when a client asks after a new batch of names. If a restored phone gets a name that the lost disk lacked, of a checkpoint no later than those that it had, only that checkpoint or the overrule ends its wait.

## A restored light stall forgot its losses
**Who found it.** A strict record of clients' calls.

**How it showed.** From when her balance showed until the losing send had been fetched, `lost` was 0, and a sale that took her past her limit was "Hand it over". A cut in that time kept it so.

**Cause.** Her leaf closes a rejected receive before its amount is known. The list of sales of unknown size had only open entries, and the wait for the balance kept a list of its own.

**Fix.** That list has those receives too, and the ones that a shortened leaf hides. The balance waits on the same list.

**Tests.** `no_balance_is_told_after_a_restore_until_the_losses_count_again` and `restored_stall_forgets_its_loss_and_risks_its_limit_again`.

**Cost.** A restored stall with losses sees her balance one query later. If no node can send her the losing payment, provisional sales are Risky until she overrules the wait and saves her limit.

## The history called itself complete
**Who found it.** The same record.

**Cause.** `incomplete` was set only while a refill was under way.

**Fix.** It is also set whenever the balance is withheld. The case is `old_disk_calls_its_history_complete_though_its_guard_knows_better`.

**Cost.** The history says so for the first seconds after any start.

## The sweep
`regressions/restore_sweep.py` copies a stall's disk after each of eleven steps, in both roles. It starts each copy with the next step's guard, beside a neighbour from the same step, and compares every `GET` with what she had been shown.
A `GET` that it has not classified fails it. On 7fb22dc0 it shows the rejection by name and the history, and it found four more answers that were taken back:

| Answer on the old disk | Now |
|---|---|
| The latest payees lacked her last payments. | 503 until she may sign. |
| A contest was refused with 409, as if the sale had not lost. | 503 while the balance is withheld. |
| A cheat's standing was `good`. | 503 while look-ups wait, so also for the first seconds after any start. |
| A loss that she had waived was `owed`. | `null` while a block of hers is known to be missing. |

By reading we found another. A send that came back long after her receive of it counted as a new payment, and so could be shown as provisional while finality was missing. It is now an earlier one.

## A service lost the notice with its data folder
**Who found it.** An independent test of the clients.

**How it showed.** With the key in a read-only folder, a restored stall no longer knew that selling had ended, and accepted a sale. Setting a PIN got 507.

**Cause.** Only the limit's copy had another place to go.

**Fix.** The notice, the PIN and the list of callers use the same places (`node/src/lasting_files.rs`). A file that exists is preferred, since the guard's folder may be made only during the first start.

**Tests.** `old_folder_takes_the_notice_from_a_service` and `pin_of_a_service_outlasts_an_old_folder`.
