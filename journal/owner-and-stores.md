# A change of store changed what a stall was told
**Found by** an independent test of the wallet's API, and the second by a check of recorded requests.

## A sale after the last day became "Hand it over"
A late, final sale was Risky. After a restart with `--light`, or once a stand-in served, the till accepted it.

**Cause.** `Page::advise` returned `Earlier` before it had looked at any fact, and a till counts `Earlier` as accepted.

**Fix.** Every payment goes through `Facts::advise`, and `Earlier` replaces only `Accept`. So it can outweigh no fact, not even one that is added later.

**Tests.** `change_of_role_accepts_a_sale_after_the_last_day` and `stand_in_accepts_a_sale_after_the_last_day`.

## An open sale became Risky, and then "Received earlier"
This was seen once and not traced. It happened to every claimed sale that was provisional when a stand-in began.

**Cause.** The stand-in gets her receive from the wallet log before it lists the send, and so answers `maybe-claimed`. The wallet log overruled that only for a final payment.
That answer also hid the payment's real check, so a failed one was not handed to the lattice when she went back.

**Fix.** For a payment that this disk claimed as new, `Owner::trace` asks the store for the rest of its check (`View::trace_as_new`). A sale that the lattice has not shown as final is no earlier sale.
The first version did that for grants too, and the deterministic simulation refused it: the wallet log copies another disk's receive of a grant with no mark, so that doubt ended with no evidence.

**Test.** `a_sale_that_is_open_when_the_stand_in_begins_is_neither_risky_nor_an_earlier_one`.

## An honest sale that was dated by the day became Risky
**Cause.** `Owner::change_store` built a new owner and copied nine fields to her. The days that she had offered were not among them, and any new field would have been dropped too.

**Fix.** The owner stays, and only what a store has listed is cleared: her history, her queue of claims and her cached debts. A new ledger key also starts her afresh, and now keeps those days.

**Tests.** `stand_in_forgets_the_day_that_she_has_offered` and `a_new_ledger_key_does_not_make_her_forget_the_day_that_she_has_offered`.

## A full stall that was behind refused a QR payment
**Cause.** A request named the stall's checkpoint only while she had no route, so the payer left her chain out of the code. A route does not mean that a node is level.

**Fix.** A full node always names its checkpoint.

**Cost.** A connected full stall's request grows by 12 characters and the number. A payer whose state root is newer than that adds up to 64 blocks to her code, as she does for a printed request.

**Test.** `full_stall_that_is_behind_refuses_a_code`.

## `/v1/changes` never told that older sales had become Risky
**Cause.** A settled payment's advice is not worked out again, and the cursor had only one of the three facts about the account that can change it.

**Fix.** The cursor has all three (`FinalAdviceBasis`): an equivocation, the end of selling, and a missing block that may be a refund. A change of one is a `reset`.
Working out every payment's advice in turn was not tried: it costs a row for each, and tells of a change only after a whole round.

**Cost.** One more reading of the history at each of those events.

**Test.** `changes_never_tell_that_older_sales_are_late`.

## The sweep
`device/tests/light/stores_agree.rs` runs twelve steps of a stall's life on a full node, a light wallet, and a node that changes store after each, in four orders. It compares her money, takings and each payment's answers.
All four failed before these fixes, on the first two bugs. It takes about 2 s for each order.
