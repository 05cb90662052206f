# Sends at one price were taken for each other

Independent tests of full nodes, light wallets and the books found these on real processes at a973a480. Each case now holds with its control. No format changed.

| How it showed | Cause | Fix | Directed test |
|---|---|---|---|
| An honest waiting send was forced. One bounce reopened three repaid losses. | Every send at a loser's price was its stand-in, for ever. | `lost::assess` names one retry for each loser. | `lattice/tests/debts/one_price.rs` |
| A truthful "Yes" paid twice. | The debt went to the oldest loser at the price. | It goes to the branch that is unpaid. | the same |
| A lost payment to oneself was repaid in a loop. | It was a debt. | It lacks nothing. | the same |
| A short payment that was ordered again was paid twice. | The 409 ignored short sends. | It covers those that are still owed. | `an_order_like_a_short_send…` |
| A loss stayed repaid after its repayment lost. | The history closed the entry. | Any later rejection reopens the repaid entries. | `a_loss_is_owed_again…` |
| A cheat took 270.30 under a limit of 100.00. | A second sale was taken for a retry. | The till's record keeps the loss, and the payer's notes go back to the payer's wallet, which repays. | `two_sales_at_one_price…` |
| Money inherited through an heir paid no debt. | Only the first heir counted. | Accounts that end at one heir share its money, its own debts first. | `money_that_is_inherited…` |
| A light payee was owed a payment that a retry had paid. | Statements covered only claimed sends. | They cover the unclaimed ones too. | None; only its case. |

## Options
Pairing losers with retries from scratch was weighed, and not built. A stored repayment that names the wrong loser would have left the other one due, and been paid again after the upgrade.
So the total at each price is unchanged, and only its assignment is new.

## The seeds
Each was replayed at a973a480 with a dump of the ledger's blocks.

| Seed | Cause |
|---|---|
| 91032558 | A stuck send of one cent from before the fork had a later loser's price. That is the first row above. |
| 2305843009219711397, 2305843009219721882, 2305843009300000072 | The plan was right, but above the agency's reserve: 2115 against 1374, 1445 against 900, and 1000 against 605. The command refuses such a run, and the simulated officer never minted. |

The simulation's checks took a lost send to oneself for a purchase, and failed once that was no debt. They now skip it. Then 170 ordinary seeds and 112 with an agency passed.
The model's own fuzzer fails seeds 32, 65 and 165 of its first 300. They fail at a973a480 too, where it closes an account to a closed heir.

## Costs
These were not measured. A statement can have 32 more entries. A stall with a lost sale reads its incomes once more in each review of its history.

Matching by price has since been [removed](discharges.md).
