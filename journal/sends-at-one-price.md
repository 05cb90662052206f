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

## What remains
- Without two requests, a second purchase at one price is still taken for a retry, and the payer is asked.
- A cheat whose wallet ignores the returned notes is bounded by the stall's limit, but is not flagged.
- The stall forgets such a loss when its note book is trimmed, after about 1,000 later sales, or when a light history forgets a later payment. `/v1/payments` still calls it repaid.
- A light stall hears only of the latest 32 rejected payments in its chain.
- Blocks cannot tell a closed key's honest lost sends from a thief's, so the heir is still asked.

## Removing the price
This is a design, and has been neither modelled nor built.

| Identity | Assessment |
|---|---|
| Eight random bytes in each send | Exact, but adds about 20 minutes to a merge. |
| Four bits in each send | About 75 s on 3 million sends, and wrong one time in 16. |
| Hidden in the signature's nonce | Free, but runs and aggregates drop signatures. |
| Ask about every loser | Exact, but flags every unattended client that retries. |
| A signed note that names the order, spread only when its send loses | Preferred. Where no copy of the note survives, a person must still be asked. |

The witness would keep the note with the send, and notes of losers would spread as standings do. The payer's wallet would then sign either a repayment or a block that names the loser and its retry.
A loser would be owed until one of those names it. That deletes most of `lost.rs`, `Book::lost_by_price` and the counting in `unpaid_sales.rs`.
For stored debts, the ledger would sign the pairs that `lost::assess` gives at the upgrade, as it lists a write-off.
