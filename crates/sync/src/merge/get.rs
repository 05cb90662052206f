//! Taking in what we lack.

use std::time::Duration;

use kestrel_lattice::{Lattice, Proof, Ref, Shelf};

use super::job::{Errand, Job, Origin, Promise, Work};
use super::message::{Delivery, Word};
use super::talk::{Getting, Stage};
use super::{Event, Merge};
use crate::bundle::{Error, Verified};
use crate::gossip::{Gossip, Item};
use crate::swarm::Depot;
use crate::{Peer, Scale};

/// How long one neighbour's answer is waited for, before another is asked for what looks like the same news.
const TURN: Duration = Duration::from_secs(15);
/// How long the other neighbours take to hear of a large bundle, and to say that they have its blocks.
const HEARSAY: Duration = Duration::from_millis(1500);

/// The neighbour that was last asked, for how many blocks, and until when that is worth waiting for.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub peer: Peer,
    blocks: u32,
    until: Duration,
}

impl<D: Depot> Merge<D> {
    /// After a round, tells the peer whether to send what we lack.
    pub(super) fn request<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let grown = lattice.len() - neighbour.talk.mark;
        let Stage::Trading(_, getting @ Getting::Undecided(_)) = &mut neighbour.talk.stage else { return };
        let Getting::Undecided(blocks) = *getting else { return };
        let is_much = blocks > self.packer.scale.few / 4;
        let is_alike = |turn: &Turn| now < turn.until && turn.peer != peer && turn.blocks.abs_diff(blocks) < blocks / 4;
        if is_much && self.turn.as_ref().is_some_and(is_alike) {
            return;
        }
        // Only a bundle can have brought so much since the round began, and a new round will show what is left.
        let is_stale =
            blocks > self.packer.scale.few / 4 && self.admitted_len > neighbour.talk.mark && grown > blocks / 2;
        let wants = self.has_room && !is_stale && !self.swarm.is_bringing(now, peer);
        *getting = if wants { Getting::Asked(blocks) } else { Getting::Done };
        neighbour.is_owed |= !wants;
        if wants && is_much {
            self.turn = Some(Turn { peer, blocks, until: now + TURN });
        }
        self.out.push((peer, neighbour.talk.say(Word::Want(wants))));
    }

    /// Returns false if the answer was not asked for.
    pub(super) fn take_answer<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        caught_up: bool,
        bundle: Delivery,
    ) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return false };
        let Stage::Trading(_, getting) = &mut neighbour.talk.stage else { return false };
        let Getting::Asked(blocks) = std::mem::replace(getting, Getting::Done) else { return false };
        let (promise, errand) =
            (Promise { blocks, caught_up }, Errand { peer, talk: neighbour.talk.id, is_heavy: false });
        match bundle {
            Delivery::Empty => self.conclude(errand, promise, Some(0)),
            Delivery::Inline(bytes) if bytes.len() <= Scale::REAL.inline => {
                *getting = Getting::Unpacking;
                self.jobs.push(Job(Box::new(Work::Decode(Origin::Inline(errand, promise), bytes))));
            }
            Delivery::Inline(_) | Delivery::Refused => self.conclude(errand, promise, None),
            Delivery::Swarm(name) => {
                // It counts as a miss until it is admitted, so that a bundle that always fails is not asked for always.
                (neighbour.hush, neighbour.misses) = (true, neighbour.misses.saturating_add(1));
                if self.admitted_len <= neighbour.talk.mark || lattice.len() - neighbour.talk.mark <= blocks / 2 {
                    self.swarm.insist(now, lattice, peer, name);
                }
                self.promised.insert(peer, (name, promise));
                self.turn.iter_mut().filter(|turn| turn.peer == peer).for_each(|turn| turn.until = now + HEARSAY);
            }
        }
        true
    }

    /// Starts on a large bundle that has all arrived, if no other heavy work is going on.
    pub(super) fn unpack(&mut self) {
        if let Some((name, bytes)) = (self.has_room && !self.is_labouring).then(|| self.swarm.ripe()).flatten() {
            self.is_labouring = true;
            self.jobs.push(Job(Box::new(Work::Decode(Origin::Swarm(name), bytes))));
        }
    }

    pub(super) fn admit<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        gossip: &mut Gossip,
        origin: Origin,
        (blocks, verified): (usize, Verified),
    ) {
        let before = lattice.len();
        let admitted = verified.admit(lattice);
        let from = if let Origin::Inline(errand, _) = origin { Some(errand.peer) } else { None };
        let new = (before..lattice.len()).map(Ref);
        // Live news of a sealed block would bring the whole seal with it, each time.
        let is_sealed = |at| matches!(lattice.proof(at), Some(Proof::Sealed(_)));
        if admitted.blocks + admitted.checkpoints <= self.packer.scale.few && !new.clone().any(is_sealed) {
            let heads = new
                .filter(|at| lattice.proof(*at).is_some() || lattice.record(*at).seq == 0)
                .map(|at| Item::head(lattice, at));
            heads.for_each(|item| gossip.announce(item, from));
        } else {
            let others = self.neighbours.iter_mut().filter(|(peer, _)| Some(**peer) != from);
            others.for_each(|(_, neighbour)| neighbour.is_owed = true);
        }
        if admitted.blocks > self.packer.scale.few / 8 {
            self.admitted_len = lattice.len();
        }
        self.events.push(Event::Admitted(admitted));
        match origin {
            Origin::Inline(errand, promise) => self.conclude(errand, promise, Some(blocks)),
            Origin::Swarm(name) => {
                (self.is_labouring, self.merged_at) = (false, Some(now));
                self.swarm.admitted(now, lattice, name);
                for (peer, (_, promise)) in self.promised.extract_if(.., |_, (promised, _)| *promised == name) {
                    self.neighbours.entry(peer).and_modify(|neighbour| neighbour.misses = 0);
                    self.events
                        .extend((promise.caught_up && blocks >= promise.blocks as usize).then_some(Event::CaughtUp));
                }
            }
        }
    }

    pub(super) fn refuse<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, origin: Origin, error: Error) {
        self.events.push(Event::Refused(error));
        match origin {
            Origin::Inline(errand, promise) => self.conclude(errand, promise, None),
            Origin::Swarm(name) => {
                self.is_labouring = false;
                self.swarm.failed(now, lattice, name);
            }
        }
    }

    /// An inline answer has been dealt with. It had so many blocks, or it failed.
    fn conclude(&mut self, errand: Errand, promise: Promise, blocks: Option<usize>) {
        let is_whole = blocks.is_some_and(|blocks| blocks >= promise.blocks as usize);
        self.events.extend((is_whole && promise.caught_up).then_some(Event::CaughtUp));
        self.turn.take_if(|turn| turn.peer == errand.peer);
        let Some(neighbour) = self.neighbours.get_mut(&errand.peer) else { return };
        if is_whole {
            (neighbour.hush, neighbour.misses) = (false, 0);
        } else {
            neighbour.miss();
        }
        if let (Stage::Trading(_, getting), true) = (&mut neighbour.talk.stage, neighbour.talk.id == errand.talk) {
            *getting = Getting::Done;
        }
    }
}
