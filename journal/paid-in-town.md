# A stall that was paid in town could not spend confirmed money at home

**Found by** a review of [confirmations](confirmations.md#what-we-got-wrong).

**How it showed.** A stall claimed a payment in town, and went home to her cut-off kiosk. Her next payee saw `waiting` until the road opened, though the kiosk held all the money that the payment needed.

**Cause.** The kiosk lacked the send from town, so her receive of it waited there. The kiosk called all provisional money after a waiting receive untraced.

**Fix.** A cut-off node now answers others by the rule that it already used for its own owner: a receive whose send it may simply lack counts against no payment that does not need its money.

**Cost.** Such a payment's check is `passed`, where it was `unchecked`. The advice for a proved one is the same, and two tests in `cut_off_stall.rs` now expect `passed`.
A cheat who has claimed an invented send can have his other money confirmed there, and may be able to delay its finality until the ledger's deadline. It counts against the payee's limit meanwhile.

**Test.** `a_stall_that_was_paid_in_town_spends_confirmed_money_at_home`.
