# A restored stall's earlier sales were left out of her advice

Independent tests of the core and of the clients found these on real processes. Each case is in `regressions/earlier_sales.py`, with its control.

## One recovered cent hid a lost sale from the limit
**Seen.** A batched sale of 90.00 ended `unfunded` with 0.01 recovered, and the stall was restored. Her `lost` was 0, and another 90.00 was accepted under a limit of 100.00.

**Cause.** A payment that a lost disk may have accepted counted only if it moved nothing. She claimed the cent, and logged that she had relied on no more.

**Fix.** Such a payment counts in full, before and after she claims it. The cases are `one_recovered_cent_hides…` and `one_cent_hides_it_on_a_full_stall`.

**Cost.** It counts even if no disk ever accepted it, as one that moves nothing already did. The tests in `light/losses.rs` dated their payment in 1970, before the stall's first start. It now has the rig's minute.

## Asking for her balance freed the limit
**Seen.** Her guard gave back a receive of 90.00 without its send. Once she had overruled the wait for her balance, another 90.00 was accepted.

**Cause.** A sale of unknown size counted only during that wait.

**Fix.** It counts until its send comes, or she overrules and then saves her limit. The case is `asking_for_her_balance_frees_the_limit`.

**Cost.** Until then every provisional payment is Risky. The overrule screen says so.

## A second restore forgot a lost batch
**Seen.** After one backup was put back twice, her balance lacked a batched sale, and the limit did not count it.

**Cause.** The guard cleared its sign of a lost batch once the folder had recorded the loss, and that folder was then replaced. It still named the sends, but a start did not go by those.

**Fix.** A start waits if the guard names any send that the wallet log has neither batched nor claimed. The case is `second_restore_forgets_the_guarded_batch`.

**Cost.** Each restart began an overruled wait again, until [a later fix](losses-after-a-restore.md#a-restart-undid-her-overrule).

## A served sale was new again once her receive of it had lost
**Seen.** A restored stall forked, and the branch with her receive came back and lost. She claimed the sale again, and her till accepted it for a new request.

**Cause.** Only a winning receive showed that another disk had claimed a payment.

**Fix.** A receive on any branch does, if this disk has never claimed that payment. Her new claim logs the doubt. The cases are the two `served_sale_is_new_again…`.

**What remains.** If she claims the payment again before the old receive reaches her, that is B9.

## The guard named a saved payment, and the wallet denied it
**Seen.** A restored payer got 404 for her last payment, after her key had settled a longer branch on another phone.

**Cause.** That branch ended the wait for the guard's block, and only the wait had kept a look-up from answering.

**Fix.** A look-up of the guard's block gets 503 while that is not held. The case is `longer_rival_branch_makes_the_guard_deny_its_block`.

**What remains.** The guard names only her last block, and only until she signs again. Other payments of the lost branch get 404 while nobody in reach has them.

## A change to a light wallet made every earlier income Risky
**Seen.** The till said `risky` for a sale that was paid and final, since half of it had been claimed before the change.

**Cause.** A new light store takes each receive that it has not seen her sign for another disk's.

**Fix.** The till accepts a final payment that it has counted for this request, and that her own wallet log has claimed. The case is `change_to_a_light_wallet_makes…`.

**What remains.** The history still says `maybe-claimed`, and so does the till until the payment is final. We tried to go by her wallet log there too.
The simulation and `an_old_payment_that_is_shown_again_with_its_receive…` both failed, rightly: an old sale that is listed afresh would pass for a new one.

## Three faults of those fixes
An independent test of the fixes found these. The cases are in `regressions/refused_sales.py`.

| Seen | Cause | Fix |
|---|---|---|
| A backdated payment that she was told to refuse used up her limit, and could not be written off. | Her receive logged the whole amount though the rejection was only provisional. | It does so only if the rejection is final, or her guard has named the send. |
| A plain restart made a refused payment a loss. | While the guard named a lost batch, each start logged afresh that all earlier sales might be forgotten. | The wallet log names the sends whose loss it has allowed for. |
| Lowering her limit turned Risky into "Hand it over". | Any saving of the limit wrote off the sales of unknown size. | It does so only once she has overruled the wait for them. The control of `asking_for_her_balance…` had required the fault, and now overrules too. |

Our first cure for the first of those had the history ignore what any receive had recovered, once the rejection was final. A further test found that this overrode her tags,
and freed her limit while a guarded sale's rejection was provisional. Those cases are in `regressions/served_or_refused.py`.

## `/v1/changes` was slow to withdraw an acceptance
**Seen.** Ten seconds after 1,000 provisional payments had become Risky, it had told of 176.

**Cause.** It worked out the advice on 16 older payments in each half second.

**Fix.** While it finds changes it goes on, through up to 1,024 at a time. The case is `changes_leave_a_withdrawn_acceptance_standing`.

**What remains.** A change to one payment alone, behind the latest 16, still waits for its turn: a second for each 32 provisional payments.
