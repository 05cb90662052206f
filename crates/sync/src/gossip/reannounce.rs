//! Announcing a small backlog to a ledger that keeps this gateway waiting for a session.
//!
//! After an outage all gateways need one, and the ledger reconciles with twelve at a time. What it lacks is nearly always just the blocks
//! that are not final at the gateway, so those go by gossip meanwhile. The session still follows. See `journal/stampede.md`.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use crate::{Clock, Timer};

/// A larger backlog is left to a bundle, which takes a twentieth of the bytes. This is nine minutes of a catchment's peak.
pub(super) const LARGEST: u32 = 4096;
/// It is looked for among so many of the newest blocks. The feed may have brought the other gateways' backlogs since.
const SEARCHED: u32 = 64 * LARGEST;
/// So many go in each [`Timer::Announce`], which about fills an uplink of 10 KB/s.
const AT_ONCE: usize = 24;

/// One uplink's progress through the gateway's log.
#[derive(Default)]
pub(super) struct Reannouncer {
    /// While the ledger keeps the gateway waiting: since when, and when the last blocks went.
    waiting: Option<(Duration, Option<Duration>)>,
    /// The blocks below this have had their turn on this link.
    next: u32,
}

impl Reannouncer {
    pub fn set_waiting(&mut self, now: Duration, is_waiting: bool) {
        self.waiting = if is_waiting { self.waiting.or(Some((now, None))) } else { None };
    }

    /// The blocks to announce now, oldest first.
    pub fn take_due(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>) -> Vec<Ref> {
        let Some((since, sent_at)) = &mut self.waiting else { return Vec::new() };
        if self.next >= lattice.len() || lattice.provisional() > LARGEST || !clock.expired(Timer::KeptWaiting, *since) {
            return Vec::new();
        }
        if sent_at.is_some_and(|at| !clock.expired(Timer::Announce, at)) {
            return Vec::new();
        }
        let first = self.next.max(lattice.len().saturating_sub(SEARCHED));
        let unanchored = lattice.refs(first..lattice.len()).filter(|at| !lattice.is_anchored(*at));
        let due = Vec::from_iter(unanchored.filter(|at| lattice.stored_proof(*at).is_some()).take(AT_ONCE));
        if due.len() == AT_ONCE {
            (self.next, *sent_at) = (due[AT_ONCE - 1].0 + 1, Some(clock.now()));
            clock.wake_after(Timer::Announce);
        } else {
            // Later blocks are announced as they come.
            self.next = u32::MAX;
        }
        due
    }
}
