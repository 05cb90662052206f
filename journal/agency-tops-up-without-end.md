# The agency's wallet topped up a short send without end
**Found by** the developer of a case for [withheld sums](withheld-sum-after-lost-books.md). A new ledger key voided a cash-out, and the agency had no other reserve, so its retirement was short. Its wallet then repaid that from each income and mint, and the reserve stayed at zero. By reading, a short grant's payee would have got all that money.

**Cause.** A repayment counts only for a send with its payee and face value, and a named send is known by its name instead. So the wallet saw a debt that no repayment lessened.

**Fix.** A wallet's liabilities leave out short named sends, as they already did lost ones. A short grant is reported as `unfunded`, and a person pays the rest as a new grant.

**Tests.** `the_agencys_wallet_tops_up_no_named_send`, and `short_retirement_uses_up_every_later_mint` on real processes.

**What remains.** Such a send is still shown as owed. The totals [counted a short retirement in full](short-retirement-in-the-totals.md).

An independent test of this fix found that a short grant stays a loss against its payee's limit after the rest is paid as a new grant, until she saves the limit.
`a_short_grant_is_no_loss_once_the_rest_is_granted` is expected to fail. The new grant names nothing, so her wallet cannot tell it from a later round's.
To leave grants out of `lost` would hide a true loss. The cure is a repayment that counts for a named send, and a way for a person to order it. That was not built.
