//! The agency's date, and days as it counts them: in the time zone of its notice, or in UTC until there is one.

use axum::http::StatusCode;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute, since_1970};
use kestrel_store::Folder;
use kestrel_wallet::date;

use super::refuse;

/// What day it is, as far as this node can tell.
fn date(device: &Device<Folder>) -> date::Date {
    date::Date::of(minute(), device.state_root().map(|root| root.minute), device.ledger_calendar())
}

/// The agency's date in minutes since 1970, for every step that cannot be undone. It is refused while the calendar is in doubt.
pub(super) fn sure_minute(device: &Device<Folder>) -> Result<u32, Problem> {
    let date = date(device);
    let Some(other) = date.contradicted_by else { return Ok(date.minute) };
    let time = |minute: u32| kestrel_agency::spreadsheet::date(u64::from(minute) * 60);
    let why = format!(
        "this node's calendar shows {}, which does not fit {}: set the date and time right, here and on the ledger",
        time(minute()),
        time(other)
    );
    Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("date-in-doubt"))
}

/// Whether a time in seconds since 1970 has passed. A calendar in doubt will do, if the time that contradicts it says the same.
pub(super) fn has_passed(device: &Device<Folder>, time: u64) -> Result<bool, Problem> {
    let is_past = |minute: u32| time <= u64::from(minute) * 60;
    match date(device).contradicted_by {
        Some(other) if is_past(other) == is_past(minute()) => Ok(is_past(other)),
        _ => sure_minute(device).map(is_past),
    }
}

/// The agency's time zone.
pub(super) fn time_zone(device: &Device<Folder>) -> TimeZone {
    device.notice().and_then(|notice| TimeZone::get(&notice.terms().time_zone).ok()).unwrap_or(TimeZone::UTC)
}

/// The day there, as `2027-06-30`.
pub(super) fn today(zone: TimeZone) -> String {
    Timestamp::UNIX_EPOCH.checked_add(since_1970()).unwrap_or(Timestamp::MAX).to_zoned(zone).date().to_string()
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
