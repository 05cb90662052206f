# The agency and the ledger trusted their calendars

## A round was dated 1970
**Found by** an independent test of a whole programme. A round that was paid after a flat battery was missing from the donor's statement, and was recalled a minute later as 57 years old.

**Fix.** `days::sure_minute` gives the date for every step that cannot be undone, and refuses while the calendar is in doubt. Closing a stolen phone needs no date, and does not wait.

| Option | Outcome |
|---|---|
| Date the round by the latest state root. | An idle ledger's root can be weeks old, and a fast calendar goes unnoticed. |
| Refuse if the calendar is behind a root. | It catches 1970, and neither a day too fast, nor a day too slow beside an idle ledger. |
| Also compare with the ledger's calendar. | Chosen. The ledger sends it on its link to the agency, once, and again if it jumps. |

One power cut can reset both calendars, so a date before 2025 is in doubt too. An hour's difference is allowed.

**Cost.** A wrong calendar at the ledger stops rounds until it is corrected. A fast calendar at an agency with no uplink still goes unnoticed.
**Tests.** The two `slow_calendar_` cases, `recall_takes_a_grant_that_is_not_due`, and the table in `days.rs`.

## A ledger in 1970 tripled the day's closings
**Found by** an independent test of the agency's money. The quota forgot every closing that was over a day from the calendar in either direction, so each jump renewed it.
Dating the count anew when the calendar goes back would still renew it at the correction. The quota now has a clock that starts no earlier than the last closing or root, follows the calendar only forwards, and otherwise runs on the process's own time.
A jump forwards still renews it once, since that looks like a day without power. [Two exceptions](regressions-of-the-agencys-fixes.md) came later, for a calendar that was once fast. **Tests.** `ledgers_flat_battery_triples_the_days_closings` and `a_calendar_that_is_reset_and_corrected_frees_no_quota`.
