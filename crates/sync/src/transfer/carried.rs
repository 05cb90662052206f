//! Bundles that cross light wallets. A link with a light wallet at either end hears only of those that this device has
//! a duty to, and `session/carry` decides which those are.

use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice};
use serde::{Deserialize, Serialize};

use super::file::PieceFile;
use super::{BundleId, Message, PieceStore, Swarm, Transfers};
use crate::{Clock, Peer, Timer};

/// The largest bundle that light wallets carry, in bytes, and all the room that one of them has for pieces.
pub const LARGEST_CARRIED: usize = 24 << 20;
/// So many of one neighbour's early manifests are remembered. That is as many bundles as a wallet knows.
const MOST_EARLY: usize = 32;
/// So many bundles are known for one request. A packer that has lost the first packs another.
const MOST_ANSWERS: usize = 2;
/// The file beside the bundles that has the advertisements, after their length. No bundle has this hash.
pub(super) const ADVERTS: BundleId = BundleId([0; 16]);

/// Says whom a carried bundle is for. It is part of the manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Who signed the manifest.
    pub(crate) packer: Address,
    /// Who asked for it, and the number of that request.
    pub(crate) reader: Address,
    pub(crate) request: u64,
    /// Once the reader has admitted it, she holds all the packer's blocks below this.
    pub(crate) mark: Mark,
}

/// A length of one node's log. It means nothing after that node has restarted, perhaps with another disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Drawn at each start.
    pub incarnation: u64,
    pub blocks: u32,
}

/// What a device does about a carried bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// It gives the pieces that it has, and passes requests for others on towards a copy.
    Relay,
    /// It gets all the pieces, whatever the sketch suggests.
    Fetch,
}

/// A carried bundle that is known here.
#[derive(Clone, Copy)]
pub(crate) struct Carried {
    pub id: BundleId,
    pub label: Label,
    pub is_begun: bool,
    pub moved_at: Duration,
}

impl<D: PieceStore> Transfers<D> {
    /// From now on this device is a light wallet. It keeps only carried bundles, and never judges one by its blocks.
    pub(crate) fn become_carrier(&mut self) {
        self.is_carrier = true;
        let others = self.swarms.values().filter(|swarm| swarm.file.manifest.label.is_none());
        others.map(|swarm| swarm.file.id).collect::<Vec<_>>().into_iter().for_each(|id| self.remove(id));
    }

    pub(crate) fn light_link_up(&mut self, clock: &Clock, peer: Peer, address: Address) {
        self.add_link(clock, peer, address, true);
    }

    pub(crate) fn carried(&self) -> impl Iterator<Item = Carried> {
        self.swarms.keys().filter_map(|id| self.carried_one(*id))
    }

    pub(crate) fn carried_one(&self, id: BundleId) -> Option<Carried> {
        let swarm = self.swarms.get(&id)?;
        let (label, is_begun) = (swarm.file.manifest.label?, swarm.file.held.count() > 0);
        Some(Carried { id, label, is_begun, moved_at: swarm.moved_at })
    }

    /// Makes the new pieces of carried bundles durable. To fetch one again may take a journey.
    pub(super) fn sync_carried(&mut self, clock: &Clock) {
        let carried = self.swarms.values_mut().map(|swarm| &mut swarm.file).filter(|it| it.manifest.label.is_some());
        let unsynced = Vec::from_iter(carried.filter(|file| file.synced != file.held.count()));
        if unsynced.is_empty() || self.synced_at.is_some_and(|at| !clock.expired(Timer::SyncCarried, at)) {
            return;
        }
        self.synced_at = Some(clock.now());
        for file in unsynced {
            self.store.sync(file.id);
            file.synced = file.held.count();
        }
    }

    /// Keeps the advertisements that say what the carried bundles are for.
    pub(crate) fn save_adverts(&mut self, bytes: &[u8]) {
        let Ok(length) = u16::try_from(bytes.len()) else { return };
        if self.store.write(ADVERTS, 0, &[&length.to_le_bytes(), bytes].concat()) {
            self.store.sync(ADVERTS);
        }
    }

    /// Those that were saved last. They may be damaged.
    pub(crate) fn saved_adverts(&self) -> Option<Vec<u8>> {
        let length = u16::from_le_bytes(self.store.read(ADVERTS, 0, 2)?.try_into().ok()?);
        self.store.read(ADVERTS, 2, length.into())
    }

    /// Says whether a bundle may cross more wallets than usual.
    pub(crate) fn set_far(&mut self, id: BundleId, is_far: bool) {
        self.swarms.entry(id).and_modify(|swarm| swarm.is_far = is_far);
    }

    /// Gives a bundle another duty. With none its pieces are kept, but no light link hears of it.
    pub(crate) fn assign(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        id: BundleId,
        duty: Option<Duty>,
    ) {
        let Some(swarm) = self.swarms.get_mut(&id).filter(|swarm| swarm.duty != duty) else { return };
        let before = std::mem::replace(&mut swarm.duty, duty);
        for (&peer, _) in self.links.iter().filter(|(_, link)| link.is_light) {
            match (before, duty) {
                (None, _) => swarm.link_up(peer),
                (_, None) => swarm.withdraw_from(peer, &mut self.out),
                _ => {}
            }
        }
        self.choose(clock, lattice);
    }

    /// Handles a message from a light link. `duty_to` says what a bundle that is new here would be to this device.
    pub(crate) fn receive_light(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        peer: Peer,
        message: Message,
        duty_to: impl Fn(&Label) -> Option<Duty>,
    ) {
        let id = message.bundle();
        if let Message::Manifest(manifest, ..) = &message
            && let Some(label) = manifest.label
            && manifest.size as usize <= LARGEST_CARRIED
            && !self.swarms.contains_key(&id)
            && !self.has_answer(peer, &label)
            && !self.is_refused(clock, id)
        {
            match duty_to(&label) {
                Some(duty) if manifest.is_authentic(lattice.network()) => {
                    self.make_room_for_answer(&label);
                    self.insert(clock, PieceFile::empty((**manifest).clone()), label.packer);
                    self.assign(clock, lattice, id, Some(duty));
                }
                Some(_) => {}
                None => self.note_early(peer, id, label),
            }
        }
        match self.swarms.get(&id) {
            Some(swarm) if swarm.duty.is_some() => self.receive(clock, lattice, peer, message),
            Some(_) if matches!(message, Message::State(..)) => {}
            _ => self.hear_of_unknown(clock, peer, id, &message),
        }
    }

    fn answers<'a>(&'a self, label: &'a Label) -> impl Iterator<Item = &'a Swarm> {
        self.swarms.values().filter(|swarm| swarm.file.manifest.label.is_some_and(|it| it.answers_the_same_as(label)))
    }

    /// Whether a bundle for the same request is all here, or this neighbour can bring more of one.
    fn has_answer(&self, peer: Peer, label: &Label) -> bool {
        self.answers(label).any(|swarm| swarm.file.is_complete() || swarm.has_more_at(peer))
    }

    /// The bundle of which least is here gives way.
    fn make_room_for_answer(&mut self, label: &Label) {
        let least = self.answers(label).min_by_key(|swarm| swarm.file.held.count()).map(|swarm| swarm.file.id);
        if let Some(id) = least
            && self.answers(label).count() >= MOST_ANSWERS
        {
            self.remove(id);
        }
    }

    /// A neighbour offers a bundle only once, and a relay can make the offer overtake the request that it answers.
    fn note_early(&mut self, peer: Peer, id: BundleId, label: Label) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.early.retain(|(_, older)| (older.packer, older.reader) != (label.packer, label.reader));
        if link.early.len() == MOST_EARLY {
            link.early.pop_front();
        }
        link.early.push_back((id, label));
    }

    /// Asks for the manifests that came early, and whose requests are known by now.
    pub(crate) fn ask_again_for_manifests(&mut self, is_requested: impl Fn(&Label) -> bool) {
        for (&peer, link) in &mut self.links {
            let due = link.early.iter().filter(|(_, label)| is_requested(label));
            self.out.extend(due.map(|(id, _)| (peer, Message::WantManifest(*id))));
            link.early.retain(|(_, label)| !is_requested(label));
        }
    }
}

impl Label {
    fn answers_the_same_as(&self, other: &Self) -> bool {
        (self.packer, self.reader, self.request) == (other.packer, other.reader, other.request)
    }
}
