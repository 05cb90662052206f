# Audits and reports misled
**Found by** independent tests of a newcomer's week, of the agency's tools, of the clients and of a ledger with notaries.

| Seen | Cause | Fix | Case |
|---|---|---|---|
| A voided hand-in failed every later export. | Its retirement outlives it. | After a handover it is a warning with the sum, and the bank's file leaves it out. The cash book starts again at a new key. | `voided_hand_in_fails_every_later_export` |
| A voided period was offered. | Only the next export looked at its hash. | The list and the downloads do too. | `voided_period_is_still_offered` |
| Tables passed when deleted, or in another currency. | Earlier versions wrote none, and no block has the currency. | Only an earlier version's export may lack them, and the audit prints the currency. | `audit_passes_doctored_tables` |
| "Provisional 0.00" beside a mint in no checkpoint. | Only other accounts' balances counted. | The reserve, unclaimed sends and retirements count too. | `audit_counts_a_mint_that_no_checkpoint_has` |
| The statement lacked grants from before the upgrade. | It needed a name. | They have a blank programme. | `statement_leaves_out_the_grants_from_before_the_upgrade` |
| Closing balances lacked 70.00 of 100.00. | Only unclaimed grants counted. | Every unclaimed send does. | `closing_balances_leave_out_final_money` |

A period's archive now opens its files first, and breaks off on an error. That lead was only read, and has no test.

[Voided cash-outs](voided-cash-outs.md) has what an audit can tell after a handover.
