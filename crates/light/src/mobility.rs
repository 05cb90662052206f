//! Keeps routes away from phones that are being carried about.
//!
//! A link whose far end has walked off takes seconds to be found dead, and all that crosses it waits meanwhile. A route of thirty
//! links has several such phones on it, and so would be broken most of the time. See `journal/moving-phones.md`.

use std::time::Duration;

use kestrel_sync::{Clock, Timer};

/// A phone that has moved names itself so many more times in the routes that it announces, as with BGP's path prepending.
/// That is about the width of a village, so it is used only where there is no other way.
const PADDING: usize = 12;
/// It has moved if it has lost at least so many neighbours together, and over three times as many as it has kept.
const LEAST_LOST: usize = 3;

#[derive(Default)]
pub(crate) struct Mobility {
    /// When each link came up that has gone down since the last review.
    gone: Vec<Duration>,
    lost_at: Vec<Duration>,
    moved_at: Option<Duration>,
}

impl Mobility {
    pub fn link_down(&mut self, up_at: Option<Duration>) {
        self.gone.extend(up_at);
    }

    /// Takes the times at which the present links came up.
    pub fn review(&mut self, now: Duration, links: impl Iterator<Item = Duration>) {
        // A link that never stood is no sign of movement.
        let stood = self.gone.drain(..).filter(|up_at| now >= *up_at + Timer::CutOff.period());
        self.lost_at.extend(stood.map(|_| now));
        self.lost_at.retain(|at| now < *at + Timer::CutOff.period());
        let kept = links.filter(|up_at| now >= *up_at + Timer::LostQuery.period()).count();
        if self.lost_at.len() >= LEAST_LOST && self.lost_at.len() > 3 * kept {
            self.moved_at = self.lost_at.last().copied();
        }
    }

    /// Says whether the padding has just ended.
    pub fn poll(&mut self, clock: &Clock) -> bool {
        self.moved_at.take_if(|at| clock.expired(Timer::RoutePenalty, *at)).is_some()
    }

    pub fn padding(&self) -> usize {
        if self.moved_at.is_some() { PADDING } else { 0 }
    }
}
