# A kiosk's dispute ended when the owner went back from her stand-in

**Found by** the deterministic simulation, in seeds 8420032330, 8420068158 and 8420080630.

**Seen.** A kiosk had told a stall's stand-in that a backlog might reject a payment. Her own node then caught up with the kiosk, and said "Hand it over".

**Cause.** The stand-in passed on its delayed and unanswered checks, but not one that was disputed and still `pending`.

**Fix.** It passes that on too. The test is `a_kiosks_dispute_stands_when_the_owner_goes_back_from_her_stand_in`.

**Cost.** Such a payment is Risky until it is final, even if it is honest, like one whose check was delayed.

An independent test of this fix found that an honest payment stays Risky after the merge has ended, if the stall's store changed during it. The build before the fix does so too.
That was seen once for each kind of change, and is not traced. Probably only finality ends a doubt that was carried over.
