# A restored stall's losses, and what she is told of them

Independent tests of the clients found the first two on real processes, and the others by reading.

## A cent that was claimed early hid a final loss
**Seen.** A stall lost her disk and her guard with a batched sale of 90.00. She claimed the one cent that it recovered while its rejection was provisional. Once that was final, `lost` was still 0, and another 90.00 was accepted.

**Cause.** [An earlier fix](earlier-sales.md#three-faults-of-those-fixes) had her receive log the whole amount only if the rejection was already final.

**Fix.** The receive always logs the whole amount of a payment that a lost disk may have accepted. If only its date says so, the history counts that once the rejection is final.
The cases are the two `a_cent_claimed_early_hides…` in `regressions/served_or_refused.py`.

**Cost.** A backdated payment that she has refused counts against her limit once it is final, until she saves the limit. That was already so if it moved nothing, or was final when she first saw it.
It takes a date before her restore or her first start. `refused_payment_uses_up_her_limit_once_it_is_final` is expected to fail.

We looked again for a cure, and found none that hides no served loss. A sale that the lost disk served also reaches the new disk already rejected, and is also shown as refused there.
A note that names a request of the new disk proves nothing, since the payer can sign a new note for an old send. By reading, a key that is marked as unused has no lost disk, and so is spared.

## A second restore forgot a loss that was counted
**Seen.** With her guard kept, she counted a lost batched sale, and paid somebody. When the same backup was put back again, `lost` was 0.

**Cause.** She signs no receive of a lost batch's send that has moved nothing, and the guard dropped it once it was final.

**Fix.** The guard names it for as long as something is owed for it. The case is `second_restore_forgets_a_counted_loss`.

**Cost.** After that second restore her balance waits for the send again. A plain restart does not wait (`a_loss_that_the_guard_still_names_holds_up_no_restart`).

## A restart undid her overrule
**Seen.** She overruled the wait for a lost batch, and restarted. Her balance was withheld again, and saving her limit wrote nothing off.

**Cause.** A start waited for every unclaimed send that the guard named, even if the wallet log knew of that loss.

**Fix.** Only a loss that is new to the wallet log begins the wait. The folder already records a wait that has not ended. The test is `a_restart_does_not_undo_her_overrule…`.

## Risky had no reason
**Seen.** While a sale of unknown size made a payment Risky, every check on the page was good, and the gauge said "Within your limit".

**Fix.** The history entry has `lacks_a_sale`, which the page and `kestrel history` put in words.
The tests are `sale_of_unknown_size_gives_risky_with_no_reason`, and one in `browser/left-sales.test.js`.

## What remains
Only claimed losses are counted apart from the history. We suspected that a change of role would therefore forget an unclaimed one, and it does not (`a_loss_in_a_lost_batch_counts_throughout_a_change_of_role`). A stand-in was not tried.

But a light wallet whose history has filled, at 8,192 settled incomes, does forget it, which frees that much of her limit. `a_loss_in_a_lost_batch_outlasts_a_full_history` is expected to fail.
A receive would keep it. We did not sign one, since a restored light wallet cannot always tell that it would be the first, and a second would make her a cheat.
