# A fork is a debt

**The problem.** In four runs of five days' travel, with 48 restored or wiped phones and no cheat, 12 saved payments ended lost and five owners
became cheats for good. More waits before signing had not prevented it, and nothing can while a phone is offline. [docs/debts.md](../docs/debts.md) has the design.

## When is a short send due?
Measured in the model, whose faults are far more frequent than life's.

| Due | Of 9 directed attacks, these succeed | Victims charged more than came back, in 250 seeds |
|---|---|---|
| Always | 1 | 31 of 78 |
| Up to the repayments that the payer has not passed on | 5 | 8 of 76 |
| **Unless it is excused** (chosen) | **0** | **0 of 73** |

Two designs without debts lost too. A new account after each wipe signed 18% fewer orders. Garnishing by the ledger bounced 285 honest sends against 223.

## From the model to the Rust
The model reads every branch whole, and searches a chain for each repayment. Both are quadratic, and a cheat chooses the input.

- The blocks before the earliest fork count equally on every branch, so they cancel and are not read.
- The losers are walked once, depth first. A trunk of 8,192 with a branch at each block takes 16,385 reads, where reading each branch would take 33 million.
- The agency is every cheat's heir, and its chain has a send for each resident. So the lattice indexes its repayments by debtor.

Block hashes decide forks, and the model draws them at random. Grinding a send's minute would not do for receives. So the comparison builds the real
blocks, hands their hashes back, and has the model judge each state again. It found two differences in the first 15 hostile seeds, both from a lost
repayment that names a receive. The Rust took the named block for unheld, and did not count a bounced send at that repayment's price.
