# One flipped bit dropped other accounts' closing orders
**Found by** an independent test of the fixes to the books. A stolen phone's order had not reached the ledger, and was dropped because a later order was damaged.

**Cause.** A damaged order may have corrected any before it, so with one copy [none of those can be trusted](services-and-leads.md).

**Fix.** The agency's node keeps two files, and at each start or order it mends either from the other.

**Tests.** `a_changed_bit_in_either_copy_costs_no_order…` flips a bit of every byte. On real processes: `rot_in_one_order_drops_another_accounts`. `damaged_log_brings_a_corrected_heir_back` now damages both files, so that it still tests the fallback.

**Costs, and what remains.** Each order takes two syncs and twice the room. If both files are damaged at once, or the one file of folder format 9 is, the earlier orders are still dropped, and only the node's log says so.
