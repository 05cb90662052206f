# B17: the stream of changes never took back its advice

**How it showed.** A tester's till followed `/v1/events`. It was told `accept` for a payment whose money then proved to be a cheat's, by way of an honest payer, and heard
nothing more. `GET /v1/history/ID` said `risky`. Changes of `check` and `withheld` were missed too.

**Cause.** An event was sent only when the payment's own state changed. Advice also rests on other people's blocks, on checks and on the limit, and was worked out only when asked for.

**Fix.** While a client follows the changes, the node works out again, twice a second, how the 16 latest payments to the owner look, and 16 of the unsettled ones in turn.
Any difference is an event. An equivocation, which changes the advice on all, is a `reset`.

A later check of the promises found that a final payment's late claim, or the news that its payer had cheated, was no event either. Each look now also checks 256 of all the payments for those, in turn.

**Tests.** The two `…_changes_keep_old_advice`, and `changes_miss_a_late_claim`, in `regressions/promises.py`.

**Cost.** That work, for as long as a page is open. It was not measured. With 1,600 unsettled payments, the event for an old one can take 50 s. A client may get one event twice.
