# A restored stall's limit left out a sale that she knew of

**Found by** independent tests of the clients and of the core.

**How it showed.** A cut-off stall accepted 90.00, and her folder was restored. The guard gave her the receive back. A second 90.00 was then "Hand it over", under a limit of 100.00.

**Cause.** A receive names no amount. With its send out of reach it added nothing to `at_risk`, though the wallet was hiding its balance for that very reason.

**Fix.** The advice has that fact, `lacks_a_sale`. A provisional payment that would be accepted is then Risky. It ends when the send comes or loses, or the owner overrules the wait for her balance.
Keeping the cents in the guard would be exact there, but a receive can also come back from a neighbour.

**Tests.** `guarded_sale_does_not_count_against_the_limit` and `nor_does_it_count_on_a_full_stall` in `regressions/repaid_sales.py`.

**Cost.** Until then she decides each provisional sale herself, though the forgotten one may have been small. After an overrule that sale is not counted.
