//! Whether a device has started together with its neighbours, as after a power cut.
//!
//! A mesh that is starting up is in pieces, and each piece looks cut off. Its roads will soon carry every phone's first queries.
//! So such a device keeps back what it would say to a walker, and takes its head query to the nearest certified node.
//! It is all hearsay, and only ever costs a bounded time. See `journal/stamped-heads.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

/// A village is starting up once devices have started in so many different seconds. If all start at once, it has no pieces.
const STAGGERED_STARTS: usize = 3;

/// Sent on a new link by a device that has lately started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JustStarted {
    seconds_ago: u16,
    is_village_starting: bool,
}

#[derive(Default)]
pub(crate) struct StartUp {
    /// When its first neighbours started, in steps of two seconds from its own start.
    starts: BTreeSet<i64>,
    is_in_crowd: bool,
    /// When a link last came up to such a neighbour, once the starts are known to be staggered.
    last_link_at: Option<Duration>,
    /// Whether the owner's head query waits at a kiosk.
    is_asking_kiosk: bool,
}

impl StartUp {
    /// What to say on a new link.
    pub fn greeting(&self, clock: &Clock) -> Option<JustStarted> {
        if !self.has_just_started(clock) {
            return None;
        }
        let seconds_ago = clock.now().as_secs().try_into().unwrap_or(u16::MAX);
        Some(JustStarted { seconds_ago, is_village_starting: self.is_village_starting(clock) })
    }

    pub fn hear(&mut self, clock: &Clock, theirs: JustStarted) {
        if !self.has_just_started(clock) {
            return;
        }
        self.is_in_crowd = true;
        if self.starts.len() < STAGGERED_STARTS {
            self.starts.extend([0, (clock.now().as_secs() as i64 - i64::from(theirs.seconds_ago)) / 2]);
        }
        if theirs.is_village_starting || self.last_link_at.is_some() || self.starts.len() >= STAGGERED_STARTS {
            self.last_link_at = Some(clock.now());
        }
    }

    /// The ledger has answered the owner's head query. She may have to ask again in the first minutes, and so may the crowd.
    pub fn note_answered(&mut self, clock: &Clock) {
        if clock.now() >= Timer::LongestStartingVillage.period() {
            self.is_in_crowd = false;
        }
    }

    /// Whether a neighbour started at about the same time as this device.
    pub fn is_in_crowd(&self) -> bool {
        self.is_in_crowd
    }

    /// Whether the crowd has started one after another, so that its mesh has been in pieces.
    pub fn was_staggered(&self) -> bool {
        self.is_in_crowd && self.last_link_at.is_some()
    }

    pub fn note_head_query(&mut self, is_asking_kiosk: bool) {
        self.is_asking_kiosk = is_asking_kiosk;
    }

    /// Whether the owner waits for her kiosk's stamp, together with such a crowd.
    pub fn awaits_stamp(&self) -> bool {
        self.is_asking_kiosk && self.was_staggered()
    }

    /// Whether links to such neighbours keep coming.
    pub fn is_village_starting(&self, clock: &Clock) -> bool {
        self.last_link_at.is_some_and(|at| !clock.expired(Timer::StartingVillage, at))
            && !clock.expired(Timer::LongestStartingVillage, Duration::ZERO)
    }

    fn has_just_started(&self, clock: &Clock) -> bool {
        clock.now() < Timer::JustStarted.period() || self.is_village_starting(clock)
    }
}
