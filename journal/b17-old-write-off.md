# B17: an old write-off hid a new loss

## How it showed
A tester found this on real processes. A full stall wrote off a loss of 50.00, and was restarted with `--light`. A second cheat took 50.00, which counted for nothing, and she was told to hand over goods above her limit.

## Cause and fix
The write-off was one total, taken from whatever losses the history had. The light history lacked the first loss, so the total was spent on the second.

**Invariant.** A write-off covers the payments that were written off, and no others.

`limit-ADDRESS` now lists their ids after the limit. It no longer matters why a loss has left the history, or whether it comes back.

## Test
`regressions/run KESTREL old_write_off_hides_a_new_loss`.

## Cost
The file grows by one id for each loss that is written off. An earlier build's file keeps its limit, but its total names no payment. So those losses count again until she next saves the limit, which errs towards "risky".

## A change of role forgot a loss that was not written off
A tester found the other half: after adding or dropping `--light`, or on a full node's empty disk, `lost` was 0 and she was told to hand over goods above her limit. There were two causes.

- A light wallet never lists a payment that lost before its first leaf. A start now copies the other role's final losses to the wallet log, as `Lost` entries. Those are new in format 7.
- The lattice does not link a receive to a send that arrives after it has lost. The owner's view now finds that receive in her chain, which it reads only for such a payment.

The test is `a_loss_still_counts_after…` in `device/tests/light/roles.rs`. A light wallet that has lost its whole disk has neither source, and that case was not tried.
