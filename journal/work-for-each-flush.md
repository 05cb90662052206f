# Work for each flush that grew with a cheat's chain

`no_flood_stops_honest_payments_or_exhausts_memory` stopped ending. The nodes compared hundreds of thousands of blocks with
the cheat, and no bundle followed. Stack samples of the stuck processes showed four causes. The last three were seen in the
cheat's device, which is a real one, and was too busy to pack its bundle.

| Cause | Cure |
|---|---|
| Every `View::payment` worked out the payer's flag. So each claim of one cent read the debts of a payer with 120,000 sends, 64 times in a flush. | The flag is a call of its own, which only the history and the page make. An unforked account with a bad standing needs no reading of its debts. |
| A wallet read its own debts again after each checkpoint, to see what to repay. | It does not while its balance is zero. |
| An old disk counted its waiting receives in each flush, by decoding every one. | The lattice has that count already. |
| A checkpoint that ended one receive's wait had all the account's later blocks played again. | A verdict that moves no money is revised in place, unless a send may depend on it. |

With the first and last cures alone, the test still waited at `BundledOrphans` after two minutes, and a sample showed the
third cause. With all four it passed in 100 s, at a load of about 40 on 32 cores. No cure's gain was measured by itself.
The new clock and the tree of circuits were suspected, and were in no sample.

A `Debts` still lasts for only one view. So a page that shows a payment from such a payer, or a trace through one who has
forked or has no standing yet, may read his debts once. Keeping books between views would end that, and needs a rule for
when each goes stale.
