# Four debts that nobody pays unasked

An independent test of the core found the first, and a review of the known issues the others. Each has a test that is expected to fail. The cures below were weighed by reading, and none was built.

## A short send behind a claim that never settles
A trader claims a cent whose send never comes, and a later payment of his is forced and is short. He is repaid 24.99, holds it back, and cannot pass it on.
No block shows the missing send's amount. If it comes, [the lien](lien.md) takes up to the whole shortfall, and the agency pays that to the stall.

| Cure | Why not |
|---|---|
| Top up anyway | The lien then takes the same money again. The model's planted `lien` is this. |
| The same, and the agency refunds the payer | The wallet and the agency can each pay the stall before hearing of the other. |
| The wallet logs each claim's amount, and tops up all but that | The record goes with a disk, other nodes cannot tell what is due, and the stall still lacks the cent. |
| The agency always refunds a forfeit to an open payer, who alone owes the payee | This is sound, since each debt has one payer. It changes excuses, the audit and the meaning of stored payouts. It is the one to try. |

## Three that blocks cannot decide
| Debt | The harmful case that has the same blocks |
|---|---|
| A closed key's honest lost sends | A thief signs the same sends after the closing, with any date, and the heir's wallet pays him all that she inherited. A witness's receipt has no trusted time, and an accomplice can sign one. |
| A claim whose send never comes | Anybody signs a receive of an invented id. Nothing shows an amount, or a payer's signature. |
| A victim behind a cheat's friend | The friend is a real victim. Keeping part of the cap back would underpay her, and a later friend would take that part. |

So each is left to a person: the heir, a grant, or `--approve`.
