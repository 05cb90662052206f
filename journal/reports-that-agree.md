# Reports said more than the chain or a person had
A walk through the console found five such answers, and reading found a sixth.

| Wrong answer | Fix | Rejected |
|---|---|---|
| A recalled grant was `forwarded`, and counted as paid. | It is `taken-back`. Programmes' totals and the statement's `amount` leave it out. | A new state alone: a donor adds up a column, and reads no states. |
| 30.00 KES became 30.00 USD. | A currency cannot change once anything is minted. A blank one can still be set, since a command may mint first. | A flag for typing errors, which would relabel real money just as well. |
| A new phone's page said that nothing had been paid. | It lists the grants to the household's earlier phones apart. | Putting them in `grants`, where a program would count them twice. |
| Two files of one programme each showed its whole sum. | The sum stands once, beside the latest. | A sum for each file: the chain does not say which file a grant came from. |
| A copy of a batch that the books lacked had today's bank accounts. | It is refused until those are approved as a batch is. | Refusing for good, which strands a batch that never reached the bank. |
| The audit warned of a retirement that had moved nothing. | Both audits count what moved. | Changing what is owed too: the bank pays a batch's sum, whatever moved. |

The first form also refused the original, if older books were restored between a batch and its file. `original_file_has_no_bank_account` caught that, and the process that signed a batch now keeps its approved accounts until it gives the file.

An old disk whose guard has gone back too cannot be recognised. So the totals name their checkpoint, and the console says that no peer has confirmed them. [Hiding them](console-on-an-old-disk.md) would take the register from an office with no uplink.

**Costs.** A mistyped currency stays, unless a backup from before it is restored. Lost books take any currency. A past period's statement changes when one of its grants is taken back.
Listing the programmes looks up each programme for each account that is closed to the agency, which was not measured.
A range's state gains the unmoved sums, if there are any. Ranges that 0.2 exported lack them, so they still pass, and a range after one can still warn.
The audit no longer hints that the bank may have paid a batch that moved nothing.
