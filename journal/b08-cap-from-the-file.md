# B8: the paying node took the cap and the loss from the file

**How it showed.** Found by a tester. A ring of two had 100.00. An old export paid 100.00 from a cap that the agency's node knew to be 0 by then, so 200.00 was paid in all.
A row that was edited to 5000.00 was paid in full.

**Cause.** The node allowed for lagging behind the exporter, by using the file's cap and the higher of the two losses.

**Fix.** A row of losses or forfeits is paid only if an export from the paying node would pay as much, and within that node's cap. Otherwise it has the fault `unconfirmed`.
Only a signed decision is taken on the file's word. The column `lost` of `losses.csv` is no longer read.

**Tests.** `an_old_file_does_not_pay_from_a_cap_that_has_fallen_since` and `an_edited_row_pays_no_more_than_the_node_finds` in `crates/agency/tests/payout.rs`.

**Cost.** An agency's node that is behind cannot pay a newer export until it has caught up. `kestrel grants` waits up to 10 s for that before it reports the rows.
