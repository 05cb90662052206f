# B14: the history kept "final" for a payment that had lost under a new ledger key

**How it showed.** A tester's load runs had an equivocation and its documented cure. `GET /v1/payments/ID` then said `lost`, while the stall's page went on saying
"final" and "Hand it over" until a restart. The loss did not count against her limit.

**Cause.** The history stops following a payment that is final and claimed, until its store tells it to read everything again.
- A light wallet did so only when it reopened a closed payment. One whose claim was not anchored was final, and not yet closed.
- A full node did so when the switch to the new key began. The verdicts change when it ends, so a look at the page in between closed the old ones again.

**Fix.** A light wallet does so whenever a final judgement changes. A full node goes by `Lattice::verdict_resets`, which grows at both ends of a switch.
The list of sends to claim and the agency's search for losses used the same count, and now use the new one. No run showed a fault in those two.

A second tester found that `/v1/changes` said nothing of a payment that a full node had dropped, to a client that was silent during the switch. Its cursor now counts the dropped blocks, so that is a `reset`.

**Tests.** The two `…_history_keeps_final_after_new_key` in `regressions/promises.py`, and `changes_keep_a_dropped_payment` in `regressions/ledger.py`.

**Cost.** One more pass over the owner's history for each new ledger key.
