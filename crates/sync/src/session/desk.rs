//! When the ledger talks to whom, while a backlog comes in through many gateways.
//!
//! Left to themselves, gateways would compare with the ledger after each bundle that it admits, and fetch each part of
//! the backlog as it arrived. So the ledger *holds*: it tells all of them "later", talks only to those that may have
//! news for it, and gives nobody much. Once the backlog is anchored it calls them a few at a time, and each gets what
//! it lacks under the ledger's signature alone.
//!
//! A hold is earned by the blocks admitted, at less than the time that a gateway takes to download them. So a gateway
//! that stalls or lies cannot prolong one much. The live gossip and the feed are never held.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::Merge;
use super::neighbour::Neighbour;
use super::talk::{Giving, Stage};
use crate::transfer::{Depot, Name};
use crate::{MissingSet, Peer};

/// What each `Config::large_blocks` of blocks admitted earns: 150 µs a block.
const EARNED: Duration = Duration::from_millis(600);
/// How many gateways are called at once. Each one's lack is kept in memory until its turn to be packed.
const COUNTERS: usize = 12;
/// A gateway that has been called keeps the next one waiting no longer than this, unless it waits for the packer.
const VISIT: Duration = Duration::from_secs(45);
/// During a hold, so many gateways are asked for the rest of a bundle that they share: one to spare, for a crash.
const SOURCES: usize = 2;
/// Rounds begin at least this far apart for each account, so that they leave most of the time for signing.
const ROUND_GAP: Duration = Duration::from_nanos(750);
const MOST_PACKED: usize = 64;

#[derive(Default)]
pub(super) struct Desk {
    hold_until: Duration,
    is_holding: bool,
    next_round_at: Duration,
    queue: VecDeque<Peer>,
    /// Those who have been called, when, and the last talk before that.
    called: BTreeMap<Peer, (Duration, u32)>,
    /// The latest large bundles, by what they answered. Gateways that share a valley lack the same.
    packed: VecDeque<(blake3::Hash, Name)>,
}

impl Desk {
    /// A large bundle has brought so many times `Config::large_blocks` blocks.
    pub fn earn(&mut self, now: Duration, heavies: usize) {
        self.hold_until = self.hold_until.max(now) + EARNED * heavies as u32;
    }

    /// Whether a round may begin now. If so, it is taken that one does.
    pub fn begins_round<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) -> bool {
        let may = now >= self.next_round_at;
        if may {
            self.next_round_at = now + ROUND_GAP * lattice.store().addresses();
        }
        may
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    pub fn remember(&mut self, question: blake3::Hash, name: Name) {
        self.packed.truncate(MOST_PACKED - 1);
        self.packed.push_front((question, name));
    }

    pub fn recall(&self, question: blake3::Hash) -> Option<Name> {
        self.packed.iter().find(|(asked, _)| *asked == question).map(|(_, name)| *name)
    }
}

/// All that a bundle depends on.
pub(super) fn question<S: BlockStore>(lattice: &Lattice<S>, missing: &MissingSet) -> blake3::Hash {
    let MissingSet { mark, blocks, forked, peer_only, checkpoint, deferred } = missing;
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{:?}", (mark, forked, peer_only, checkpoint, deferred)).as_bytes());
    hasher.update(&lattice.last_checkpoint().0.to_le_bytes());
    for chunk in blocks.chunks(4096) {
        hasher.update(&chunk.iter().flat_map(|at| at.0.to_le_bytes()).collect::<Vec<_>>());
    }
    hasher.finalize()
}

impl<D: Depot> Merge<D> {
    /// Begins or ends a hold, and calls those whose turn has come.
    pub(super) fn keep_desk<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        let Some(mut desk) = self.desk.take() else { return };
        desk.is_holding = now < desk.hold_until
            && (lattice.provisional() as usize > self.packer.config.large_blocks
                || self.swarm.progress(now).is_some()
                || self.neighbours.keys().any(|peer| self.may_have_news(lattice, *peer)));
        if desk.is_holding {
            let newcomers = self.neighbours.keys().filter(|peer| !desk.queue.contains(peer));
            desk.queue.extend(newcomers.collect::<Vec<_>>());
        } else {
            desk.hold_until = now;
        }
        let needs_talk = |peer: &Peer, them: &Neighbour| {
            !self.swarm.is_behind(*peer) && (them.hush || them.is_owed || them.has_hushed_us())
        };
        let is_holding = desk.is_holding;
        desk.queue.retain(|peer| self.neighbours.get(peer).is_some_and(|them| is_holding || needs_talk(peer, them)));
        desk.called.retain(|peer, (at, before)| {
            let is_talking = |them: &Neighbour| them.talk.id == *before || !them.talk.is_over();
            self.neighbours.get(peer).is_some_and(|them| awaits_bundle(them) || now < *at + VISIT && is_talking(them))
        });
        while !desk.is_holding
            && desk.called.len() < COUNTERS
            && let Some(peer) = desk.queue.pop_front()
        {
            desk.called.insert(peer, (now, self.neighbours[&peer].talk.id));
        }
        for (peer, them) in &mut self.neighbours {
            // A gateway that has crashed would begin a round before its word on its bundle had been answered.
            let is_bringing = !them.has_sent_pulse() || self.swarm.is_bringing(now, *peer);
            them.is_put_off = is_bringing || desk.queue.contains(peer) || awaits_bundle(them);
            if awaits_bundle(them) {
                them.talk.bear_with(now);
            }
        }
        self.desk = Some(desk);
    }

    /// Whether the desk would have no talk begin with this peer now.
    pub(super) fn is_kept_waiting<S: BlockStore>(&self, now: Duration, lattice: &Lattice<S>, peer: Peer) -> bool {
        let Some(them) = self.neighbours.get(&peer) else { return true };
        let is_busy = |other: &Peer| {
            self.neighbours.get(other).is_some_and(|it| !it.talk.is_over()) || self.swarm.is_bringing(now, *other)
        };
        let is_wanted =
            || self.may_have_news(lattice, peer) && self.swarm.rivals(lattice, peer).filter(is_busy).count() < SOURCES;
        // What a gateway has to settle does not wait for what it has to fetch.
        them.is_put_off && !is_wanted() || self.swarm.is_behind(peer) && !them.hush
    }

    /// A gateway whose bundle is all here has none, though its link is new and no round has shown that.
    fn may_have_news<S: BlockStore>(&self, lattice: &Lattice<S>, peer: Peer) -> bool {
        self.neighbours[&peer].hush && !self.swarm.has_given_all(lattice, peer)
    }
}

fn awaits_bundle(them: &Neighbour) -> bool {
    matches!(them.talk.stage, Stage::Trading(Giving::Asked(_) | Giving::Packing))
}
