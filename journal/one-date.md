# Wallets and reports trusted a calendar

**Found by** independent tests of the clients' calls, of a whole programme and of the pages. [The agency's part](date-in-doubt.md) came first.

`Date::of` now judges a calendar for the agency and for wallets, and `since_1970` reads it. Clippy forbids every other reading. The crates that never run on a phone have a list of their own, since they may use `Instant`.

| How it showed | Cause | Fix |
|---|---|---|
| A refund after a flat battery was in no day's takings. | The sale got the state root's date, and the refund the calendar's. | Both get the same date. |
| A restored stall had today's sale in tomorrow's takings. | A send that is dated by the day has the last minute of that day in UTC. | It counts from the day's start, as in the history. The takings are `incomplete` if that day spans two periods. |
| A sale by codes just after a start was dated by a payer's slow clock. | A payment that arrives while the wallet catches up has no date of its own. | It is dated by when it was served. |
| One file from a kiosk with a fast calendar left its last list a year ahead. | The latest date was kept. | No list is later than its reading. |
| By reading: an agency with a fast calendar doubted all of a kiosk's records, and one in 1970 none of an ended certificate's. | The certificate's end was compared with the raw calendar. | The list waits, if the two calendars disagree about that end. |

A calendar that is a day slow or fast cannot be mended afterwards, since only the payer's contradicts it, and that may be the wrong one. So a sale that arrived before it was signed, or after the present, makes the takings of the payer's day `incomplete`.
Dating such a sale by the payer was rejected: a sale that was dated tomorrow would move back there once tomorrow has come.

**Cost.** One customer with a fast clock marks a period as `incomplete` although it may be right. **What remains.** A calendar that was fast goes unnoticed once that date has passed, and so does a slow one whose customers are slow alike.

**Tests.** `wrong_dates.py`, and `every_calendar.py`, which gives each party each wrong calendar.
