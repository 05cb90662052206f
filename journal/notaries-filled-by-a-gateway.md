# New notaries that a lagging gateway had filled passed for a quorum

**Found by** a reading of [the fix before it](beside-the-ledger.md#an-empty-ledger-made-new-notaries-a-quorum), and then shown on real processes.

**How it showed.** The ledger's disks and both copies of the roster were lost. The agency appointed new notaries, and started an empty ledger, which met a lagging gateway.
The ledger rightly waited for a second gateway, which had more. But `replace-ledger` went on from the first, and the new ledger answered 404 for a final payment.

**Cause.** Notaries that had yet to take over counted if no side recorded a roster, so that a ledger which is stuck in its upgrade could be replaced. An empty database records none either.
Such notaries hold only what the gateways in reach have told the ledger.

**Fix.** If a side or a notary has a checkpoint, the command refuses those notaries, and says to appoint the earlier ones again. It then keeps the payment.
The first version looked only at the sides, and an independent test of it got through with an empty one.

**Cost.** A ledger that is replaced during its first start with notaries needs `--even-if-incomplete`. One that is `behind` needed that flag already, and an operator who gives it is not refused.

**Tests.** `new_notaries_that_a_lagging_gateway_has_filled_pass_for_a_quorum` and `filled_notaries_pass_if_the_only_side_is_empty`.

## What remains
If the empty ledger hears every gateway that it knows of, the new notaries take over. If all those gateways lack a checkpoint, as after an old disk, the ledger signs that number again, and `replace-ledger` drops it.
`new_notaries_take_over_from_a_gateway_on_an_old_disk` shows that, and is expected to fail. It looks just like [a ledger whose notaries have all lost their disks](b05-ledger-signs-twice.md), since nothing in reach names the old roster.

| Cure | Why it was not built |
|---|---|
| Refuse notaries that have never voted. | They vote on the next payment, a second later. |
| Refuse a first roster that is younger than the checkpoints. | Every upgraded network has one. |
| Let no empty ledger go on from its gateways alone. | That would stop settlement where the notaries' disks are really lost. |
| Have each gateway record the roster in force. | It should work, but needs a new message and file, and a way to overrule a roster that is gone for good. |
