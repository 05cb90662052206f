//! Days as the agency counts them: in the time zone of its notice, or in UTC until there is one.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_store::Folder;

use super::refuse;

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
