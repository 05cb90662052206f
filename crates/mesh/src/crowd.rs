//! How many others are widening their asks, which tells an asker that silence comes from a crowd and not from a liar.
//!
//! A device also senses *load* before anybody has widened: it is short of processor time, or many askers are waiting on it.
//! It then neither widens a routine ask of its own nor copies another's, until it has been calm for [`Timer::Calm`].
//!
//! **Invariant.** Only fresh, signed asks count, and each asker once. So a few keys, or any number of replays, delay nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Asker;
use crate::timer::{Clock, Timer};

/// So many are no crowd.
const FEW: usize = 8;
const MOST_COUNTED: usize = 64;

#[derive(Default)]
pub(crate) struct Crowd {
    widened_at: BTreeMap<Asker, Duration>,
    last_at: Duration,
    /// The askers whose routine asks have lately come here, widened or not.
    asked_at: BTreeMap<Asker, Duration>,
    loaded_at: Option<Duration>,
}

impl Crowd {
    pub fn note(&mut self, now: Duration, asker: Asker) {
        self.last_at = now;
        if self.widened_at.len() < MOST_COUNTED || self.widened_at.contains_key(&asker) {
            self.widened_at.insert(asker, now);
        }
    }

    pub fn note_ask(&mut self, now: Duration, asker: Asker) {
        self.asked_at.retain(|_, at| now < *at + Timer::Linger.period());
        self.asked_at.insert(asker, now);
        if self.asked_at.len() > FEW {
            self.asked_at.pop_first();
            self.note_load(now);
        }
    }

    pub fn note_load(&mut self, now: Duration) {
        self.loaded_at = Some(now);
    }

    /// From when routine asks may be widened and copied here.
    pub fn calm_at(&self) -> Duration {
        self.loaded_at.map_or(Duration::ZERO, |at| at + Timer::Calm.period())
    }

    pub fn sweep(&mut self, clock: &Clock) {
        self.widened_at.retain(|_, at| !clock.is_older(Timer::CrowdMemory, *at));
    }

    /// Until when an asker leaves the widening to others. `jitter` lengthens her pause up to twofold, so that one goes first.
    pub fn pause_until(&self, jitter: u8) -> Duration {
        let Some(size @ 1..) = self.widened_at.len().checked_sub(FEW) else { return Duration::ZERO };
        self.last_at + Timer::CrowdTurn.jittered(jitter) * size as u32
    }
}
