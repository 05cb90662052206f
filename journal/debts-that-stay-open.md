# Four debts that nobody paid unasked

An independent test of the core found the first, which is fixed. A review of the known issues found the others, and each has a test that is expected to fail.

## A short send behind a claim that never settles
**How it showed.** A trader claimed a cent whose send never came, and a later payment of his was forced and was short. He was repaid 24.99, held it back, and could not pass it on.

**Cause.** No block shows the missing send's amount. If it comes, [the lien](lien.md) takes up to the whole shortfall, and the agency paid that to the stall. So the wallet waited.

| Cure | Why not |
|---|---|
| Top up anyway | The lien then takes the same money again. The model's planted `lien` is this. |
| The same, and the agency refunds what it sees was topped up | The wallet and the agency can each pay the stall before hearing of the other. The planted `race` is this. |
| The wallet logs each claim's amount, and tops up all but that | The record goes with a disk, other nodes cannot tell what is due, and the stall still lacks the cent. |
| The agency always refunds a forfeit to an open payer | Anybody who withheld a source would get the money back, which undoes the lien. |

**Fix.** Each cent has one payer, and the settled blocks say who (`lattice/src/debts/early_top_ups.rs`). The wallet tops up what filled gaps cover. The agency works out the same sum, and never pays the stall that part of a forfeit.
It refunds it, and a refunded cent counts as never forfeited, so the payer owes it unless he has topped it up. A wallet never tops up a forfeit that it knows of, so a payout from before the gap was filled is safe too.

**Tests.** `one_missing_cent…` on real processes. `a_repayment_is_passed_on_once…` tries all 120 orders of the repayment, the top-up, its arrival, the missing send and the payout. The model has the same case, which `race` fails.
Its fuzzer's checks now take a refund for money that came to the payer, and not for a payment of the order.

**Costs.** Such a part of a forfeit reaches the stall through the payer's wallet, so it waits while he is away. A cheat who arranges a filled gap can keep it. He is then in arrears, as after a double spend,
and the stall is compensated once he is closed. Before, she was sure of it. An early top-up is not `due` in an export, so earlier exports still pass the audit.

## Three that blocks cannot decide
| Debt | The harmful case that has the same blocks |
|---|---|
| A closed key's honest lost sends | A thief signs the same sends after the closing, with any date, and the heir's wallet pays him all that she inherited. A witness's receipt has no trusted time, and an accomplice can sign one. |
| A claim whose send never comes | Anybody signs a receive of an invented id. Nothing shows an amount, or a payer's signature. |
| A victim behind a cheat's friend | The friend is a real victim. Keeping part of the cap back would underpay her, and a later friend would take that part. |

So each is left to a person: the heir, a grant, or `--approve`.
