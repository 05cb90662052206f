# The totals counted a short retirement in full
**Found by** reading, beside [another fix](agency-tops-up-without-end.md). If a new ledger key voids the money that the agency has retired, the retirement can move less than its sum. The totals then had too much as `redeemed` and too little as `unclaimed`, or did not add up.

**Cause.** They added up the batches' sums. The audit of a range already counted what had moved.

**Fix.** They count what each retirement has moved.

**Test.** `a_short_retirement_counts_only_as_far_as_it_was_funded`.

**Cost.** Once the agency has a short send, the totals read each retirement of that batch and of the later ones. The list of batches still shows their sums.
