# Closing orders in the replicated entries (not merged)

**Found by** independent tests of the agency's and the operator's tools. A recall closed an account that had come into use. A restore of either side, or a second ledger process, closed an account to a corrected heir. A restore renewed the quota.

**Cause.** Orders and the quota are notes beside the entries, which notaries do not keep. An order has no condition, and is dated by its disk's last checkpoint.

## The design, on the branch `replicated-closing-orders`
- The agency signs *terms* with each order: its clock, raised past the order before, and for a recall the uncollected cents. Blocks do not change.
- An entry records new orders and closings, and names the last entry that did. A process follows those links before it signs. A waiting order may need an empty checkpoint.
- The ledger tells the agency's node which orders it holds. A new ledger key carries one out only once that node has given it again.

Two options were not built. Dropping the notes at a restore loses the order while the agency's node is off. Orders as blocks of the agency's chain fork when its disk is restored.

## Where it stands
The six reported cases held with their controls, in one run each. Of the ledger's 75 tests, 71 pass. Three of the failures are tests of the database's format, whose number has changed.
The fourth is `money_follows_a_line_of_heirs_and_no_circle_is_ever_closed`, probably because its undated order no longer replaces a refused one. No other tests have run.

Still to do:
- Raise the protocol and folder versions, and update the golden files and documents. Run the simulation, and test empty checkpoints, a new ledger key and the migration of waiting orders.
- Say `sent` only once an entry has the order. Withdraw a proposal that no notary has voted for, when a correction comes.
- Refuse a recall that exceeds the sum that was shown.
- Record the upgrade's write-off in an entry in the same way.
