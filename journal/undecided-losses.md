# An upgrade wrote losses off unless somebody objected

**The problem.** No block shows whether version 0.1 made a loss good. [The last design](write-off-review.md) took each for made good, and left it to an operator to find the command that says otherwise.
The victim's page said that nothing was owed, and the audit passed in silence.

| Default | Assessment |
|---|---|
| Every loss is a debt | A guess too, and a worse one: wallets repay at once, and that cannot be undone. |
| The agency signs no list until a person has decided all | No wallet in the network repays anything meanwhile, new debts included, and every payer on the list is flagged. One slow office would stall everybody. |
| **Each loss is undecided** | Chosen. No money moves for it and nobody is flagged, as before. But it is not written off: its payee's page, the console's first screen and each audit name it until a person decides either way. |

**The format.** The list is signed, and is stored in ledger entries, exports and every phone. The flag is the top bit of an amount, which no amount has. So a list that 0.2 signed keeps its bytes, its signature and its meaning.
The agency sets the flags when it signs, so the ledger's record is unchanged. A decided list outranks an undecided one, so an agency on an empty disk undoes nothing.

**Costs.** An undecided entry takes 19 bytes where a decided one takes 10, so one message holds about 220,000. A victim still waits for a person, and nothing forces that person to act.
