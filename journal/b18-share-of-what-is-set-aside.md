# B18: what was set aside for a forced send was paid to another victim

**How it showed.** Found by a tester, in [the fix for forced sends](b18-forced-send-and-an-old-loss.md). Two victims each lost 100.00 under a cap of 100.00, and one had a send forced.
The other was paid all 100.00. When the late money came, the first victim's 50.00 was refused as above the cap.

**Cause.** The cap was shared by what each victim had kept, so a loss that was set aside had no share. The same held for bad money in a send that nobody had claimed.

**Fix.** The cap is shared by all that each victim lost. Only then is each share cut to what she has kept.

**Test.** `what_is_set_aside_keeps_its_share_of_the_cap` in `crates/agency/tests/payout.rs`.

**Cost.** That share stays unpaid while the send is undecided. If the loss then splits among several people, they are new victims, and what is left of the cap may not cover their shares.
