//! The peers that could not link, because they speak no version of the protocol that this device does.
//!
//! `docs/versions.md` says what may change within a version, and how to begin a new one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_lattice::{Address, PublicKey};
use kestrel_store::Disk;
use kestrel_sync::Timer;

use crate::Device;

/// More peers than this are not counted.
const MOST_REMEMBERED: usize = 256;

/// For each peer, whether it is the newer end, and when it last tried.
pub(crate) type Refused = BTreeMap<Address, (bool, Duration)>;

/// How many enrolled peers have lately failed to link for want of a common version. It is only their word.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Incompatible {
    /// Those that need an update.
    pub older: usize,
    /// Those for which this device needs one.
    pub newer: usize,
}

impl<D: Disk> Device<D> {
    /// The versions of the protocol that it speaks.
    pub fn versions(&self) -> RangeInclusive<u16> {
        self.cx.config.oldest_version..=self.cx.config.newest_version
    }

    /// A peer proved that it holds `key`, but speaks only these versions, and this device none of them.
    pub fn link_refused(&mut self, key: &PublicKey, theirs: RangeInclusive<u16>) {
        let (peer, is_newer) = (key.address(), *theirs.start() > self.cx.config.newest_version);
        self.refused.retain(|_, (_, at)| !self.cx.clock.expired(Timer::IncompatiblePeer, *at));
        let was_newer = self.refused.remove(&peer).map(|(was_newer, _)| was_newer);
        if self.refused.len() == MOST_REMEMBERED {
            return;
        }
        self.refused.insert(peer, (is_newer, self.cx.clock.now()));
        if was_newer != Some(is_newer) {
            let advice = if is_newer { "this device is too old: update it" } else { "the peer is too old: update it" };
            tracing::warn!(%peer, ours = ?self.versions(), ?theirs, "no protocol version in common; {advice}");
        }
    }

    /// The peers that could not link lately, and have not since.
    pub fn incompatible_peers(&self) -> Incompatible {
        let recent = self.refused.values().filter(|(_, at)| !self.cx.clock.expired(Timer::IncompatiblePeer, *at));
        let newer = recent.clone().filter(|(is_newer, _)| *is_newer).count();
        Incompatible { older: recent.count() - newer, newer }
    }
}
