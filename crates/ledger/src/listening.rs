//! A ledger that may have forgotten checkpoints listens to its gateways before it signs another.
//!
//! A disk snapshot that is put back looks exactly like a crash, so every start listens. But the gateway that does not
//! answer may have drowned, or be a cheat. So only a database that is known to have gone back waits without a limit.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;

use crate::Settings;
use crate::database::{Note, NoteCache, gateways};

pub(crate) struct Listening {
    since: Duration,
    /// The last checkpoint that each gateway has said it has, since then.
    claims: BTreeMap<Address, u64>,
}

impl Listening {
    pub fn new(now: Duration) -> Self {
        Self { since: now, claims: BTreeMap::new() }
    }

    pub fn hear(&mut self, claims: &BTreeMap<Address, u64>) {
        self.claims.extend(claims);
    }

    /// The gateways that have said nothing yet, or that claim a later checkpoint than the database's `tip`.
    pub fn awaited(&self, cache: &NoteCache, tip: u64) -> impl Iterator<Item = Address> {
        gateways(&cache.notes).filter(move |gateway| self.claims.get(gateway).is_none_or(|claim| *claim > tip))
    }

    pub fn is_over(&self, cache: &NoteCache, settings: &Settings, tip: u64, now: Duration) -> bool {
        let (elapsed, has_heard_all) = (now - self.since, self.awaited(cache, tip).next().is_none());
        if cache.has(Note::Restored) {
            // The pause is for gateways that first linked after the backup was made.
            has_heard_all && elapsed >= settings.listen.max(Settings::ALONE.listen)
        } else {
            elapsed >= settings.listen && (has_heard_all || elapsed >= settings.wait_for_gateways)
        }
    }
}
