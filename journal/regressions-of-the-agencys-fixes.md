# What the fixes to recalls, rounds and calendars broke

**Found by** an independent test that read [those](judged-when-signed.md) [four](recalls-wait-for-the-last-day.md) [sets](date-in-doubt.md) of [fixes](what-the-officer-was-not-asked.md), and ran its cases beside 7fb22dc0. Seven were regressions, and two were gaps.

## A cash-out went to a bank account that the stall had replaced
Two phones with different bank accounts were closed to a third with none, which inherited from the most senior.
**Fix.** The latest is followed. Only kiosks' calendars say which that is, so if their bank accounts differ none is inherited, and a person decides, as in 7fb22dc0.
**Test.** `cash_out_goes_to_the_oldest_bank_account`.

## The upgrade split records that were merged
A replacement with the same ID number and another name is no longer merged without an answer, and the migration rebuilt the index by that rule. So a respelt replacement became doubtful, an exclusion was lost, and an erasure missed the earlier record.
**Fix.** Books of versions 10 to 16 store the old rule's merges as answers, once they have the chain's closings. A first try did that in the migration itself, and missed a closing that the books had not yet heard of. **Cost.** A merge that was wrong stays until an officer gives the other answer.
**Test.** `an_upgrade_from_version_16_keeps_the_merge_of_a_respelt_replacement`. The finder's two cases, on books that 7fb22dc0 wrote, were run by hand.

## The upgrade failed an approved round part way
The mandate's layout had changed. **Fix.** The earlier one is read too, and is saved again in the new form. Its confirmations cover the reasons that its rows have then, and a stopped phone only if it named that.
A mandate must now fill its bytes exactly, so that one layout does not pass for the other. **Test.** `upgrade_ends_an_approved_round`, which writes the earlier layout. It was also run by hand with both builds.

## A ledger that was once fast left stolen phones open
The quota's clock never went back, dated later closings a year ahead, and started from those dates, so days without power did not count.
**Fix.** A time that is over a day ahead of a calendar from 2025 or later is taken for the wrong one. The clock goes back, and such a closing is recorded again with the present time.
**Cost.** A calendar that is over a day slow, but not before 2025, renews the quota once when it is corrected. The ledger cannot tell that from days without power. The agency's calendar could, but that needs a new message.
**Tests.** `once_fast_ledger_keeps_a_stolen_phone_open_for_days` and `a_closing_by_a_fast_calendar_counts_for_one_day_from_its_correction`.

## One root from a fast ledger stopped rounds
**Fix.** A ledger in reach that agrees outranks the root. **Cost.** Two calendars that are slow alike, and not before 2025, go unnoticed. An agency with no uplink still waits for the next root.
**Tests.** `once_fast_ledger_stops_rounds_after_it_is_put_right`, and the table in `days.rs`.

## The page did not close a stolen, unused phone to the agency
It asked about a loss only after `too-early`. With a date in doubt it was refused, and after the last day it ordered a recall, which waits at half of the quota and which the thief's use ends.
**Fix.** The form asks first whenever the heir is the agency. Stopping a kiosk counts as such a report.
**Tests.** `taking-back.test.js` has the question, and two cases in `closed_phones.py` have the calls that follow it.

## Two orders that waited
Those were [fixed later](orders-that-wait.md).

## Tests that had become weaker
- `running_round_misses_a_kiosks_payment` raced the round, and passed when nothing was signed. The agency is now paused while the kiosk pays, the round has 104,000 rows, and it must be under way.
- Three other cases need a round to outlast a change. One had used 18,000 of its 40,000 rows on a busy machine, and a faster one signs more while a checkpoint takes as long. The agency now runs for a fifth of the time meanwhile.
- `recall_closes_an_account_that_is_used_out_of_reach` asserts `too-early`. Its earlier form is back as `recall_after_the_last_day_closes_an_account_in_use`, which is expected to fail.
