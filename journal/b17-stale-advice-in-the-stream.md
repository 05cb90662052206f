# B17: the stream of changes never took back its advice

**How it showed.** A tester's till followed `/v1/events`. It was told `accept` for a payment whose money then proved to be a cheat's, by way of an honest payer, and heard
nothing more. `GET /v1/history/ID` said `risky`. Changes of `check` and `withheld` were missed too.

**Cause.** An event was sent only when the payment's own state changed. Advice also rests on other people's blocks, on checks and on the limit, and was worked out only when asked for.

**Fix.** While a client follows the changes, the node works out again, twice a second, how the 16 latest payments to the owner look, and 16 of the unsettled ones in turn.
Any difference is an event. An equivocation, which changes the advice on all, is a `reset`.

**Tests.** The two `…_changes_keep_old_advice` in `regressions/promises.py`.

**Cost.** That work, for as long as a page is open. It was not measured. With 1,600 unsettled payments, the event for an old one can take 50 s. A client may get one event twice.
