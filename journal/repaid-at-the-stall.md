# What a stall was told of repayments

Independent tests of the pages and of the fixes found these. None had a test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repayment that her wallet withheld ended her loss, and freed her limit. It also completed a sale in parts: the till said "Hand it over". | `repaid` counts what has moved, claimed or not. A repayment has no advice, so the till took that of the other parts. | The history knows `repaid_withheld`, which still counts as lost. The till waits until a repayment is final. | `a_repayment_that_the_stall_withholds…`, `withheld_repayment_completes_a_sale`, and four cases of `repaid_sales.py` in which a cheat does it on purpose |
| She had all 20.00 of a sale, and the till stayed at 17.00. | A rejected part counted as nothing, and its top-up as only what it had lacked. | What was recovered counts, and the sale waits until that is final. A payment that was refused still adds nothing. | `recovered_part_leaves_a_sale…` |
| A sale stayed refused though its last part had been repaid. | Any sale whose last payment was rejected counted as refused for good. | Only a rejected payment of the whole amount does. A repayment counts only while its part is shown as rejected. | `repaid_last_part_leaves…` |
| After an upgrade her `lost` was 70.00 where she lacked 50.00. | The discharge was on another loser than the retried one. She set spare money against a loser that the blocks already showed as owed, so the discharged one counted too. An owner's answers could do the same. | Spare money covers only what the blocks do not show as owed. | `a_stall_counts_a_loss_once…` |
| A restored phone announced a loss that was repaid long ago. | Only the browser's storage knew what had been announced. | A payment that is made good is announced only if the device has seen it flip since it started. | `short-payments.test.js` |

**Costs.** A loss counts against the limit until its repayment is claimed, which is usually when that is final. A cut-off sale that needs a repaid part waits for the road.
If a phone restarts between a flip and her next look, and all is repaid by then, only the history shows it. The new sentence in French and Arabic was written by a model.

## The checkers believed any discharge
`bench/repayments.py`, `bench/standings.py` and `kestrel sim` took every discharged loser for paid. They now count the idempotency keys of the sends with its payer, payee and amount, and require as many paid orders, and at least one.
They count and do not pair, since [an honest wallet may discharge either loser](spare-payments.md). A send whose answer never reached its client adds no key.
`a_discharge_counts_only_if_each_order_has_a_payment` and two new lies of `history.py doctor` show that they can fail.
