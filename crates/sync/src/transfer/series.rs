//! Following a series of bundles whose first has no news.
//!
//! A device that holds next to nothing is sent all blocks, so after a cut it may be answered with a first bundle that
//! it has admitted already. The news is then in a sequel, where a sample may not show it. Every round would be
//! answered with the same series, so each of its bundles is fetched in turn, whatever its sample suggests.

use std::collections::BTreeSet;

use super::schedule::Transfer;
use super::{Depot, Manifest, Name, Swarm};
use crate::Peer;

const LONGEST: usize = 256;

/// How far one peer's series has been followed.
#[derive(Default)]
pub(super) struct Series {
    /// Those that are admitted, from the first on. They need not be known any longer.
    admitted: BTreeSet<Name>,
    has_ended: bool,
}

impl Series {
    /// Notes the bundle that a round was answered with, unless that is already being followed.
    pub fn begin(&mut self, name: Name, first: Option<&Transfer>) {
        if !self.admitted.contains(&name) {
            let has_sequel = first.is_some_and(|it| it.admitted && it.stock.manifest.sample.has_sequel());
            *self = Self { admitted: has_sequel.then_some(name).into_iter().collect(), has_ended: false };
        }
    }

    /// Whether this bundle is the next, or a new version of one.
    pub fn goes_on_with(&self, manifest: &Manifest) -> bool {
        manifest.sample.follows.is_some_and(|before| self.admitted.contains(&before))
            && self.admitted.len() < LONGEST
            && !self.admitted.contains(&manifest.name())
    }
}

impl<D: Depot> Swarm<D> {
    /// Whether this bundle is admitted, and so are all the sequels that this peer has packed for it.
    pub fn is_admitted_with_sequels(&self, link: Peer, name: Name) -> bool {
        let series = self.peers.get(&link).map(|peer| &peer.series).filter(|it| it.admitted.contains(&name));
        let is_lacked = |series: &Series| self.transfers.values().any(|one| is_next(series, link, one));
        self.is_admitted(name) && !self.transfers[&name].stock.manifest.sample.has_sequel()
            || series.is_some_and(|series| series.has_ended && !is_lacked(series))
    }

    /// Insists on the next bundle of each series.
    pub(super) fn follow_series(&mut self) {
        for (&link, series) in self.peers.iter_mut().map(|(link, peer)| (link, &mut peer.series)) {
            if series.admitted.is_empty() {
                continue;
            }
            while let Some(one) = self.transfers.values().find(|one| one.admitted && is_next(series, link, one)) {
                series.admitted.insert(one.stock.name);
                series.has_ended |= !one.stock.manifest.sample.has_sequel();
            }
            self.transfers.values_mut().for_each(|one| one.insisted |= is_next(series, link, one));
        }
    }
}

fn is_next(series: &Series, link: Peer, one: &Transfer) -> bool {
    (one.admitted || one.stance_of(link).is_some()) && series.goes_on_with(&one.stock.manifest)
}
