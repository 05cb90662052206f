//! Dating a send by the day alone, which saves a quarter of a large bundle's bytes.

const MINUTES_A_DAY: u32 = 24 * 60;

/// A day in UTC, counted from 1970. A send that is dated by the day has its last minute, which no exact send has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(pub u32);

impl Day {
    /// The day that a minute is in.
    pub fn of(minute: u32) -> Self {
        Self(minute / MINUTES_A_DAY)
    }

    /// The day of a send with this minute, if that is all it says.
    pub fn of_send(minute: u32) -> Option<Self> {
        let day = Self::of(minute);
        if minute == day.minute_in_send() { Some(day) } else { None }
    }

    /// Its first minute.
    pub fn start(self) -> u32 {
        self.0.saturating_mul(MINUTES_A_DAY)
    }

    /// The minute of a send that is dated by it.
    pub fn minute_in_send(self) -> u32 {
        self.start().saturating_add(MINUTES_A_DAY - 1)
    }

    /// The minute of a send that is signed in this minute, and is not dated by the day.
    pub fn exact_minute(minute: u32) -> u32 {
        if Self::of_send(minute).is_some() { minute - 1 } else { minute }
    }
}
