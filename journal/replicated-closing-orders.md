# Closing orders outlived their reasons

**Found by** independent tests of the agency's and the operator's tools.

| How it showed | Case |
|---|---|
| A recall closed an account that had come into use, and took all its money. | `waiting_recall_closes_an_account_that_has_come_into_use`, `recall_on_a_node_that_is_behind_closes_an_account_in_use` |
| An account was closed to a corrected heir, after a restore of either side or by a second ledger process. | `corrected_heir_is_ignored_after_a_restore`, `restore_closes_to_the_heir…`, `second_process_closes_to_the_heir…` |
| The same happened if the first order's entry waited for notaries that were away. | `correction_during_an_outage_of_notaries_is_ignored` |
| A restore renewed the daily quota. | `restore_renews_the_quota_of_closings` |

**Cause.** Orders and the quota were notes beside the entries, and notaries keep no notes. An order had no condition, and was dated by its disk's last checkpoint.

## Fix
- The agency signs *terms* with each order: its clock, raised past the order before, and for a recall the uncollected cents. Blocks do not change.
- An entry records new orders and closings, and names the last entry that did. A process follows those links before it signs.
- The ledger tells the agency's node which orders it holds. That node signs again past a later date if its own order was given since it started, so a wrong clock does not decide (`correction_by_a_clock_that_has_gone_back…`).
- A proposal that is still in phase 1 is withdrawn when a closing in it loses its reason. In phase 2 it may have been chosen, so a correction is `correcting` until an entry has it.
- A new ledger key may start from an old backup, so it carries a waiting order out only once the agency's node has given it again.

`crates/ledger/tests/closing/latest_order.rs` compares random orders, replays, refills and changes of process with a naive model.

An independent test of this fix found that the agency's node sent a recall again on a new link, though it held the blocks that ended it. The order overtook those blocks, and the account was closed.
That node now sends no recall that it knows to be outdated (`agency_sends_a_recall_that_it_lists_as_in_use`).

Two options were not built. Dropping the notes at a restore loses the order while the agency's node is off. Orders as blocks of the agency's chain fork when its disk is restored.

## Costs, and what remains
- Protocol 5 and database format 5. Once a network has had an order, each entry has up to six more bytes. An order that waits takes one empty checkpoint.
- A checkpoint that carries out recalls reads every unclaimed send.
- A correction that has not reached the ledger cannot stop it. Nor can the ledger know that a recalled account was used in a valley that is cut off.
- If the agency's clock and disk both go back, and its node restarts between a correction and its next link, the earlier order wins. The list of closings then shows that one.

## Notaries of format 4
An independent test of the upgrade found that no earlier notary started any more, since its store demanded the ledger's latest format. It now opens and relabels one of format 4.
The test is in `ledger/src/notary/store.rs`.
