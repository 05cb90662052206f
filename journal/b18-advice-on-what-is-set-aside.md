# B18: the advice on a loss that is set aside led to a wrong payment

**How it showed.** Found by a tester, in two ways.

1. The export and the audit called a loss that was [set aside](b18-forced-send-and-an-old-loss.md) "above the caps", and `approve-loss` approved all of it by default.
   The shopper was paid 100.00 that she had spent, and the stall was then refused.
2. The guide said to pay the stall with an ordinary grant if the late money never came. When it did come, the stall was paid again: 240.00 for a sale of 120.00.

**Cause.** Everything between `lost` and `cents` was taken to be above the cap. And the sums of what had been paid left out all ordinary grants.

**Fix.** The commands and the console count only what a victim has kept as above the cap. The commands print the rest as set aside. `approve-loss` approves
what she has kept, and warns if `--cents` is more. A grant whose `reference` is a send has an idempotency key of that send and the payee alone. The paying node
finds it in the wallet log, and counts it as paid for whatever made that send fall short.

**Tests.** `what_is_set_aside_is_not_called_above_the_cap…` in `crates/kestrel/tests/agency.rs`, and `a_grant_for_a_forced_send_is_not_paid_again…` in `crates/agency/tests/payout.rs`.

**Cost.** Two programmes can no longer each pay one payee for one send. An earlier build does not know the new key. A row that such a grant has covered is reported as paid already,
so its file needs `--skip-faults`. A grant without that reference, or one that an earlier build signed, is not counted, since the wallet log does not say what it was for.

## The grant was counted in one order only, and not against the cap
**How it showed.** Found by a tester of the fix above, in two ways. Both break P68.

1. A grant for a send was paid after that send's loss and forfeit had been: 240.00 for a sale of 120.00.
2. With two victims under one cap, a stall that had been granted her share was paid it again: 170.00 where cap and forfeit allow 120.00.

**Cause.** A grant's row was checked only by its own key. And a paid grant counted against its payee's whole loss, but not against her row or the cap.

**Fix.** A file with a grant for a send now runs the loss search. If a cheat or a forfeit explains that send, an unpaid grant is refused, with the code `unconfirmed` and a detail of its own.
A paid grant is taken off the rows of those who now bear that send's loss, and counts against the cap up to their shares.

**Tests.** The three `a_grant_for_a_send_…` in `crates/agency/tests/payout.rs`. They test the rules, and not the console's call of them.

**Cost.** One loss search for each such file. The grant is refused even if the export explains only part of the shortfall, or does not pay it yet.
What is above the cap then needs a decision, and what is unexplained needs a grant with another reference, which is not counted if its money comes later.
The search runs once for each call, so a cause that comes to light while a file is being paid does not stop that file's grants.

A tester broke this fix too. [Its replacement](b08-paid-loss-that-moves-on.md) pays a grant for the unexplained part.
