# A kiosk's dispute ended when the owner went back from her stand-in

**Found by** the deterministic simulation, in seeds 8420032330, 8420068158 and 8420080630.

**Seen.** A kiosk had told a stall's stand-in that a backlog might reject a payment. Her own node then caught up with the kiosk, and said "Hand it over".

**Cause.** The stand-in passed on its delayed and unanswered checks, but not one that was disputed and still `pending`.

**Fix.** It passes that on too. The test is `a_kiosks_dispute_stands_when_the_owner_goes_back_from_her_stand_in`.

**Cost.** Such a payment is Risky until it is final, even if it is honest, like one whose check was delayed.

An independent test of this fix found that an honest payment stays Risky after the merge has ended, if the stall's store changed during it. The build before the fix does so too.
Only finality ends a doubt that was carried over (`Warnings::unanswered`). A full node hears of no kiosk's disputes, so it cannot tell a merge that has ended from one that is held up.
To end the doubt when she is level with the kiosk would bring back the bug above. The cure is for her full node to go on asking the kiosk, which was not built.
`so_is_it_if_the_role_changes_during_the_merge` and the case `honest_sale_stays_risky_after_a_change_of_role_in_a_merge` are expected to fail. So is `the_backlog_ends_a_dispute_that_a_stand_in_has_passed_on`.
That has since been [fixed in another way](doubts-across-stores.md).
