//! What day it is. A flat battery resets a calendar, and a person can set it to anything.
//!
//! Invariant: [`Date::of`] alone compares a device's calendar with what it knows of the ledger's. The agency takes no step that cannot
//! be undone on a date in doubt. A wallet goes on with the best guess, and its takings say that they may be incomplete.

/// The start of 2025, in minutes since 1970. A calendar that shows an earlier time has been reset.
pub const EARLIEST_MINUTE: u32 = 28_928_160;
/// Two calendars that differ by no more than so many minutes agree.
pub const SLACK_MINUTES: u32 = 60;
/// A calendar that is so far behind a state root has been reset too. For less, it may be the ledger's that was wrong.
const RESET_MINUTES: u32 = 7 * 24 * 60;

/// In minutes since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Date {
    /// What the device's calendar shows, or if that has been reset, its state root.
    pub minute: u32,
    /// A time that puts the calendar in doubt: that of a ledger in reach, or with none, a state root's that it is behind.
    /// A root may be from a time when the ledger's calendar was fast.
    pub contradicted_by: Option<u32>,
}

impl Date {
    /// From a device's `own` calendar, the time in its latest state `root`, and the calendar of a `ledger` that it is linked to.
    pub fn of(own: u32, root: Option<u32>, ledger: Option<u32>) -> Self {
        let root = if ledger.is_some() { 0 } else { root.unwrap_or(0) };
        let passed = root.max(EARLIEST_MINUTE);
        let contradicted_by = match ledger {
            Some(ledger) if ledger.abs_diff(own) > SLACK_MINUTES => Some(ledger),
            _ if passed.saturating_sub(own) > SLACK_MINUTES => Some(passed),
            _ => None,
        };
        Self { minute: if root.saturating_sub(own) > RESET_MINUTES { root } else { own }, contradicted_by }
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
            let date = Date::of(own, root, ledger);
            assert_eq!((date.minute, date.contradicted_by.is_some()), (own, is_in_doubt), "{own} {root:?} {ledger:?}");
        }
        assert_eq!(Date::of(10, Some(now), None), Date { minute: now, contradicted_by: Some(now) });
    }
}
