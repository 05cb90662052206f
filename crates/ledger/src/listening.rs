//! A ledger may have forgotten checkpoints, so it hears all its gateways before it signs another.
//!
//! A disk snapshot that is put back looks exactly like a crash, so every start listens. A gateway that does not answer
//! may have drowned, or may hold the only copy of a checkpoint. Only the operator can tell, so the wait has no limit.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;

use crate::Settings;
use crate::database::{Note, NoteCache, gateways};

pub(crate) struct Listening {
    since: Duration,
    /// The highest number that each gateway has said it holds, since then.
    claims: BTreeMap<Address, u64>,
}

impl Listening {
    pub fn new(now: Duration) -> Self {
        Self { since: now, claims: BTreeMap::new() }
    }

    pub fn hear(&mut self, gateway: Address, highest: u64) {
        let claim = self.claims.entry(gateway).or_default();
        *claim = highest.max(*claim);
    }

    pub fn claim(&self, gateway: &Address) -> Option<u64> {
        self.claims.get(gateway).copied()
    }

    /// The gateways that have said nothing yet, or that hold a later number than the database's `tip`.
    pub fn awaited(&self, cache: &NoteCache, tip: u64) -> impl Iterator<Item = Address> {
        gateways(&cache.notes).filter(move |gateway| self.claim(gateway).is_none_or(|claim| claim > tip))
    }

    /// Whether every gateway in reach has had time to link, even one that the database does not list.
    pub fn has_paused(&self, settings: &Settings, now: Duration) -> bool {
        now - self.since >= settings.listen
    }

    pub fn is_over(&self, cache: &NoteCache, settings: &Settings, tip: u64, now: Duration) -> bool {
        let has_heard_all = self.awaited(cache, tip).next().is_none();
        let is_waived =
            !cache.has(Note::Restored) && settings.wait_for_gateways.is_some_and(|limit| now - self.since >= limit);
        (has_heard_all || is_waived) && self.has_paused(settings, now)
    }
}
