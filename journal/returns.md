# A grant names its missing send, and its payee returns it
**The problem.** A grant for a missing send named nothing on the chain. If the send came after all, the payee had both, and [the books held her next payment](b08-late-send-after-its-grant.md) for a person.
She kept the money if no payment followed or the books were lost, and a person could be asked to take it off twice. A short grant stayed a loss after its top-up, for the same reason.

| Question | Options | Chosen |
|---|---|---|
| Does the grant end the payer's debt? | If it did, a cut-off payer could still repay, and then two parties have paid. | No. The payer repays the payee as ever, and she returns the grant. One rule then covers a send that wins, loses, is retried or falls short. |
| How is the grant told from compensation? | A purpose of its own, or a date on a repayment | The date. Leaves, bundles and light wallets already keep a repayment's send and face. Compensation stays matched by price, and within its budget. |
| How is a return signed? | A purpose `Returns` was added first, and taken out again. | As a repayment that names the grant. A restored wallet already counts those on its own branch, so it returns once. |
| A return that bounces | A top-up would have to be followed back to its grant, which the audit of a range cannot do. | It is no debt of its own. What it failed to move is owed for the grant. |
| Is she in arrears meanwhile? | Her sales would be Risky between the send's arrival and her next contact, for nothing that she did. | No. |
| Old books | Deduct every undecided overpayment, or ask | Ask. Those books did not record every deduction, so a deduction by the program would sometimes be the second. |

An old grant is tied to its send by a grant of one cent whose face has the old amount too. That needs nothing new in a wallet, and she returns the cent with the rest.

**The model** came first. In 900 economies of `missing.py`, with about one grant each, no payee kept both or gave back what she lacked.
Returning at the send's arrival, whatever its verdict, fails 7 of them, and returning before it is final 6. With no returns, 131 of 400 fail.
No economy had a return that bounced, so that has a directed test. The fuzzer found one case that no block can settle: a closed payer's retry has no discharge, so its payee keeps the grant.
Once payees could waive a loss, 3 of the 900 failed: the waiver made her return the grant, though she may have waived just because she had it. A waiver now takes nothing from her.

**Costs.**
- A wallet that never comes back, or is altered, keeps the grant. The old hold could take it from her cash. The agency can still close the account.
- These grants are in no programme's total.
- A full node's history counts a lost send against its payee's limit until its payer repays, though she has the grant.
- A lying certified node can make a light wallet return a grant early, once its send is final. The money goes only to the agency.
