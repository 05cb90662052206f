# Honest money was Risky just before it became final

CI's short record of `bench/history.py` found this, once, in its control with no faults. The machine had a load of about 500.

## Seen
A gateway's owner paid a connected light wallet. That showed the payment as `outdated` and Risky, and then as final (P132).

## Cause
This was read, and not reproduced on real processes. No payer can check her own payment, so it went unchecked. Her newer leaf can come before the blocks that join it to the send, which then looks overtaken.
`Facts::advise` called that Risky at once, though the ledger was in reach and about to decide it.

## Fix
While a neighbour claims a way to the ledger, `outdated` waits for finality, as untraced money does. It is Risky if that wait runs out, and is never accepted before it is final.
`a_payment_that_a_newer_leaf_has_passed_waits_for_finality_before_it_is_risky` shows it.

## Cost
A connected stall that is shown a replayed proof sees "Wait" until the ledger rejects it, for at most a minute, where she saw Risky.
