//! Reading the calendar. A lint forbids every other way to it, and [`Date`] says whether to believe it.

use std::time::{Duration, SystemTime};

use kestrel_wallet::date::Date;

use super::pay::minute_of;
use crate::{Clock, Error, Phone, SystemClock};

/// What the system's calendar shows.
pub fn since_1970() -> Duration {
    SystemClock.calendar().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

impl Phone {
    pub(super) async fn date(&self) -> Result<Date, Error> {
        let root = self.handle.with(|device| device.state_root().map(|root| root.minute)).await?;
        Ok(Date::of(minute_of(&*self.clock), root, None))
    }
}
