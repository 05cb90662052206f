# B18: a loss was charged to the wrong cheat

**How it showed.** A tester made one shopper a victim twice. The first loss was made good. She spent the second cheat's money at a stall, whose loss was listed under the
first cheat and refused as above his cap. The stall got nothing, and the second cheat's cap was untouched.

**Cause.** A payment that fell short was explained by its payer's oldest loss, though her phone had long stopped counting that money.

**Fix.** It is charged to her latest loss first. Losses can come to light in the other order, so one that the agency has made good is drawn on last. The blocks do not say what
the agency paid for, so that is taken to be a receive of the agency's money for exactly what she has lost to one cheat.

A second tester gave her an ordinary grant that equalled her second loss, which put that behind the first again. Among losses that seem to be made good, the latest now stays first
(`a_grant_that_equals_her_latest_loss…`).

**Tests.** `a_payment_that_falls_short_is_charged_to_its_payers_latest_loss` and `but_not_to_one_that_the_agency_has_made_good` in `agency/tests/losses.rs`, and
`a_second_loss_is_charged_to_the_first_cheat` in `regressions/ledger.py`.

**Cost.** An export by an earlier build fails its audit if a victim of two cheats spent only part of their money.

**What remains.** A shopper takes bad money from two cheats, learns of one loss, and spends the other cheat's money. Her blocks are the same whichever loss she had learnt of,
unless she has claimed compensation for it in full. If it was the later one, the stall's row names the wrong cheat. So it does if a grant equals the later loss, and the earlier was never paid in one sum. The totals by victim are still right, and `approve-loss` pays a row that a cap holds back.
