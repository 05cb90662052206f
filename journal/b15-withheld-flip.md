# B15: a flip that was withheld came as an ordinary change

**How it showed.** In a tester's [check of the promises](promise-check-4.md), three of 552 flips came as `payment` and not as `flip` (P43). A small case gives the same answer. That run was not repeated.

**Cause.** The changes leave out a payment whose provisional verdict is withheld, and the client's cursor moved past its flip all the same. When the payment became final, only that was new.

**Fix.** The node remembers each flip that it has left out, and tells it as one as soon as it may show the payment (`web/src/wallet/advice_changes.rs`).

**Test.** `a_withheld_flip_is_told_as_a_payment`, on real processes.

**Cost.** Such payments are looked at twice a second while a client follows the changes. A client that began to follow after the flip is told of it too.

## A flip by way of `waiting`
**How it showed.** A tester noticed in the code that a payment which goes from `lost` to `waiting` to `applied` gets no `flip`, and a test reproduced it.

**Cause.** A verdict was compared only with the one just before it, and a change from `waiting` was never a flip.

**Fix.** It is compared with the payment's last verdict other than `waiting`. A fall from `applied` to `waiting` is still told as a flip, and a rejection after that is now told as one too.

**Test.** `a_rejected_payment_that_waits_before_it_is_applied_has_flipped`.

**Cost.** At most a few bytes of memory for each payment in the history.
