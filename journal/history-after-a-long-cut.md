# A history lacked a final income long after the road opened

**Found by** an independent test of light wallets.

**How it showed.** A phone got its owner's settled receive in a cut-off village, and the kiosk lacked the send. An hour after the road had opened, the history still left the payment out.

**Cause.** The pause between two passes of the backfill doubles up to a day and a half. A new route allowed one pass and kept the count, and that pass could go to the kiosk, which was still behind.

**Fix.** A new kind of route resets the pauses, and a repeated pass goes to the gateway. While the wallet knows that it lacks payments, each page of the history says `incomplete`.

**Cost.** A few more queries to the gateway, only from wallets that lack a send.

**Tests.** `a_final_income_is_listed_soon_after_a_long_cut_ends`, and the case `history_lacks_a_final_income_long_after_the_road_opens`.
