# B18: a victim was paid for bad money that she had spent in a waiting send

**How it showed.** Found by a tester. A shopper took a bad 100.00 and an honest 20.00, and paid a stall 120.00. The honest source was late, so her send was `waiting`.
She was paid 100.00. When the source came, the stall's 100.00 was refused as above the cap.

**Cause.** The search for losses skipped waiting blocks, so a loss was set aside only once the send [had been forced](b18-forced-send-and-an-old-loss.md).

**Fix.** A waiting send sets aside as much of its payer's losses as its amount. The paying node holds back an older file's row for the same reason.

**Test.** `a_waiting_send_sets_aside_what_it_may_have_spent` in `crates/agency/tests/payout.rs`.

**Cost.** That part of a loss is paid only once the send has stopped waiting. The whole amount is set aside, even if the payer's good money covers some of it.
