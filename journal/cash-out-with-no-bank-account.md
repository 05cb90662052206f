# A household with no bank account can cash out
**Found by** an independent test of the wallet's pages. The page warns, and then pays the agency, which has no account to pay into.

**Cause.** A cash-out is an ordinary payment to the agency, and only the agency's register knows bank accounts.

**What was tried.** The agency could send the money back under the name that its retirement would have had. That was run on a lattice, with a restored agency that returns the sum on one branch and retires it on the other.
Whichever branch won, the node was ready to sign the loser again, since a name counts for one payee and these two differ. The household would have had both. A safe return needs a new rule in the agency's wallet, the audit and the ranges, and was not built.

A refusal in the wallet was not built either. The agency can enter or erase an account while the phone is offline, so a wallet that went by its enrolment would refuse stalls that may cash out.

**What holds.** The money is not lost. The chain keeps the sum owed, grants cannot spend it, and it is retired once. The agency enters an account, or retires the sum as settled otherwise and then grants it back.

**Tests.** `cash_out_with_no_bank_account_is_paid_once` takes both ways across two lost disks, and passed with no change. The test in `sales.test.js` is still expected to fail.
