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
