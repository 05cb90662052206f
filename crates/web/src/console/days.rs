//! The agency's date, and days as it counts them: in the time zone of its notice, or in UTC until there is one.

use axum::http::StatusCode;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use kestrel_node::Device;
use kestrel_node::api::{EARLIEST_MINUTE, Problem, minute};
use kestrel_store::Folder;

use super::refuse;

/// Two calendars that differ by no more than so many minutes agree.
const SLACK_MINUTES: u32 = 60;

/// The agency's date in minutes since 1970, for every step that cannot be undone. It is refused while the calendar is in doubt.
pub(super) fn sure_minute(device: &Device<Folder>) -> Result<u32, Problem> {
    let own = minute();
    let Some(other) = contradiction(own, device.state_root().map(|root| root.minute), device.ledger_calendar()) else {
        return Ok(own);
    };
    let time = |minute: u32| kestrel_agency::spreadsheet::date(u64::from(minute) * 60);
    let why = format!(
        "this node's calendar shows {}, which does not fit {}: set the date and time right, here and on the ledger",
        time(own),
        time(other)
    );
    Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("date-in-doubt"))
}

/// A time that puts this node's calendar in doubt: that of a ledger in reach, or with none, a state root's that it is behind.
/// A root may be from a time when the ledger's calendar was fast.
fn contradiction(own: u32, root: Option<u32>, ledger: Option<u32>) -> Option<u32> {
    if ledger.is_some_and(|ledger| ledger.abs_diff(own) > SLACK_MINUTES) {
        return ledger;
    }
    let passed = root.filter(|_| ledger.is_none()).unwrap_or(0).max(EARLIEST_MINUTE);
    if passed.saturating_sub(own) > SLACK_MINUTES { Some(passed) } else { None }
}

/// The agency's time zone.
pub(super) fn time_zone(device: &Device<Folder>) -> TimeZone {
    device.notice().and_then(|notice| TimeZone::get(&notice.terms().time_zone).ok()).unwrap_or(TimeZone::UTC)
}

/// The day there, as `2027-06-30`.
pub(super) fn today(zone: TimeZone) -> String {
    Timestamp::now().to_zoned(zone).date().to_string()
}

/// A day in some time zone. Its minutes are counted from 1970, and any earlier one is 0.
pub(super) struct Day {
    pub date: Date,
    pub begins: u32,
    /// The first minute after it.
    pub ends: u32,
}

impl Day {
    pub fn parse(text: &str, zone: &TimeZone) -> Result<Self, Problem> {
        Self::read(text.trim(), zone).ok_or_else(|| refuse("write a day as 2027-06-30", "bad-day"))
    }

    fn read(text: &str, zone: &TimeZone) -> Option<Self> {
        let first_minute = |date: Date| {
            let seconds = date.to_zoned(zone.clone()).ok()?.timestamp().as_second();
            u32::try_from(seconds.max(0) / 60).ok()
        };
        let date = Date::strptime("%F", text).ok().filter(|date| date.year() >= 0)?;
        Some(Self { date, begins: first_minute(date)?, ends: first_minute(date.tomorrow().ok()?)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_calendar_is_in_doubt_behind_a_root_or_apart_from_a_ledger_in_reach() {
        let (now, day) = (30_000_000, 24 * 60);
        for (own, root, ledger, is_in_doubt) in [
            (now, None, None, false),
            (now, Some(now - 90 * day), None, false),
            (now, Some(now + 5), Some(now + 5), false),
            (now - day, Some(now), None, true),
            (now - day, Some(now - 90 * day), Some(now), true),
            (now + day, Some(now), Some(now), true),
            (now, Some(now + 365 * day), Some(now), false),
            (10, Some(10), Some(10), true),
        ] {
            assert_eq!(contradiction(own, root, ledger).is_some(), is_in_doubt, "{own} {root:?} {ledger:?}");
        }
    }
}
