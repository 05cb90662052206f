# A voided cash-out left the wrong sum owed
**Found by** an independent test of the fixes. A stall's 30.00 was retired and paid in cash on the losing side of an equivocation. The wallet's repayment was then owed in cash again, and a rival of 80.00 in that place was never owed.

**Cause.** A retirement names a sequence number, and settled whatever payment had that number, and no other.

**Fix.** Each stall has a running account: all that it has finally handed in, less all that has been retired for it. What cannot take its payment's number takes a spare one.
A file leaves out what that account does not cover, and the books record it, so that it is paid once the stall has made it good. A range carries the excess on to the next.

The audit excused every retirement after a new key. A whole audit now fails one that goes beyond the payments which the agency has claimed from that stall.

**Tests.** `a_stall_gets_in_cash_just_what_it_has_finally_handed_in` interleaves payments, batches and files at random, and compares ranges with a whole audit. Beside it is the audit's test.
On real processes: `larger_rival_of_a_voided_hand_in_is_never_owed` and `repayment_of_a_voided_hand_in_is_paid_in_cash_again`.

**Costs, and what remains.** The books have one more table, and a range's state has one more part while any excess stands.
- If the books are lost after a file has left a sum out, [a person decides](withheld-sum-after-lost-books.md).
- A retirement whose send the evidence lacks gets a warning. A node drops a voided block that it has no signature for, so an honest agency's claim looks like an invented one. A range has no losing blocks at all.
