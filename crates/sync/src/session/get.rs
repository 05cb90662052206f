//! Taking in what we lack.

use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice, Ref, StoredProof};

use super::job::{Job, Origin, Promise, Ticket, Work};
use super::message::{Delivery, Wish, Word};
use super::talk::{Getting, Stage};
use super::{Event, Merge};
use crate::bundle::{Admission, Admitted, Decoded, Error, Verified};
use crate::gossip::{Gossip, Item};
use crate::transfer::{Depot, Name};
use crate::{Config, Peer};

/// How long one neighbour's answer is waited for, before another is asked for what looks like the same news.
const TURN: Duration = Duration::from_secs(15);
/// How long the other neighbours take to hear of a large bundle, and to say that they have its blocks.
const HEARSAY: Duration = Duration::from_millis(1500);

/// How many blocks a neighbour was asked for, and until when that is worth waiting for.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    blocks: u32,
    until: Duration,
}

impl<D: Depot> Merge<D> {
    /// As a round ends, tells the peer whether to send what we lack.
    pub(super) fn request<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        let (is_bringing, has_others) =
            (self.swarm.is_bringing(now, peer), self.neighbours.len() > 1 || self.desk.is_some());
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let grown = lattice.len() - neighbour.talk.mark;
        let (Stage::Comparing(_) | Stage::Trading(_)) = neighbour.talk.stage else { return };
        let Getting::Undecided(blocks) = neighbour.talk.getting else { return };
        let is_much = blocks > self.packer.config.gossip_blocks / 4;
        let is_alike = |turn: &Turn| now < turn.until && turn.blocks.abs_diff(blocks) < blocks / 4;
        // So many will come by the swarm, which fetches alike bundles once, and the same one over all links together.
        let asks_all = self.desk.is_some() && blocks as usize > self.packer.config.large_blocks;
        if is_much && !asks_all && self.turns.iter().any(|(other, turn)| *other != peer && is_alike(turn)) {
            return;
        }
        // Only a bundle can have brought so much since the round began, and a new round will show what is left.
        let is_stale = blocks > self.packer.config.gossip_blocks / 4
            && self.admitted_len > neighbour.talk.mark
            && grown > blocks / 2;
        let has_budget = self.budgets.bundles.left(now, &neighbour.key) > 0;
        let may_take = self.has_room && has_budget;
        let wants = may_take && (asks_all || !is_stale && !is_bringing);
        neighbour.talk.getting = if wants { Getting::Asked(blocks) } else { Getting::Done };
        neighbour.is_owed |= !wants;
        if wants && is_much {
            self.turns.insert(peer, Turn { blocks, until: now + TURN });
        }
        let wish = match (wants, has_others) {
            (false, _) => Wish::Nothing,
            (true, false) => Wish::Bundle,
            (true, true) => Wish::Manifest,
        };
        self.out.push((peer, neighbour.talk.say(Word::Want(wish))));
    }

    /// Returns false if the answer was not asked for.
    pub(super) fn take_answer<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        caught_up: bool,
        bundle: Delivery,
    ) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return false };
        let Stage::Trading(_) = neighbour.talk.stage else { return false };
        let Getting::Asked(blocks) = std::mem::replace(&mut neighbour.talk.getting, Getting::Done) else {
            return false;
        };
        let (promise, ticket) = (
            Promise { blocks, caught_up },
            Ticket {
                peer,
                key: neighbour.key,
                talk: Some(neighbour.talk.id),
                follows: None,
                is_heavy: false,
                question: None,
            },
        );
        match bundle {
            Delivery::Empty => self.conclude(ticket, promise, Some(0)),
            Delivery::Inline(bytes)
                if bytes.len() <= Config::DEFAULT.inline_bytes && self.budgets.bundles.take(now, ticket.key) =>
            {
                neighbour.is_unpacking = true;
                self.jobs.push(Job(Box::new(Work::Decode(Origin::Inline(ticket, promise), bytes))));
            }
            Delivery::Inline(_) | Delivery::Refused => self.conclude(ticket, promise, None),
            Delivery::Swarm(name) if blocks == 0 && self.swarm.is_admitted_with_sequels(peer, name) => {
                self.conclude(ticket, promise, Some(0))
            }
            Delivery::Swarm(name) => {
                // It counts as a miss until it is admitted, so that a bundle that always fails is not asked for always.
                (neighbour.hush, neighbour.misses) = (true, neighbour.misses.saturating_add(1));
                if self.admitted_len <= neighbour.talk.mark || lattice.len() - neighbour.talk.mark <= blocks / 2 {
                    self.swarm.insist(now, lattice, peer, name, neighbour.talk.round_mark);
                }
                self.promised.insert(peer, (name, promise));
                self.turns.entry(peer).and_modify(|turn| turn.until = now + HEARSAY);
            }
        }
        true
    }

    /// Starts on a large bundle that has all arrived, if no other heavy work is going on.
    pub(super) fn unpack(&mut self, now: Duration) {
        let key = |packer: Option<Address>| packer.unwrap_or_else(|| self.packer.network.ledger().address());
        let has_turn = |packer| self.budgets.bundles.left(now, &key(packer)) > 0;
        let ripe = (self.has_room && !self.is_labouring).then(|| self.swarm.ripe(now, has_turn)).flatten();
        if let Some((name, packer, bytes)) = ripe {
            self.is_labouring = true;
            self.budgets.bundles.spend(now, key(packer), 1);
            self.jobs.push(Job(Box::new(Work::Decode(Origin::Swarm(name, key(packer)), bytes))));
        }
    }

    /// A bundle has been decoded.
    pub(super) fn resolve<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        origin: Origin,
        decoded: Decoded,
    ) {
        let blocks = decoded.blocks();
        match decoded.resolve(lattice) {
            Ok(resolved) if !self.budgets.affords(now, lattice, &origin.key(), resolved.load(&origin.key())) => {
                self.refuse(now, lattice, origin, Error::OverBudget)
            }
            Ok(resolved) => self.jobs.push(Job(Box::new(Work::Verify(origin, blocks, resolved)))),
            Err(error) => self.refuse(now, lattice, origin, error),
        }
    }

    pub(super) fn admit<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        gossip: &mut Gossip,
        origin: Origin,
        (blocks, verified): (usize, Verified),
    ) {
        // Asked again, since another bundle of this key may have been admitted while this one was checked.
        if !self.budgets.affords(now, lattice, &origin.key(), verified.load(&origin.key())) {
            return self.refuse(now, lattice, origin, Error::OverBudget);
        }
        self.budgets.bundles.refund(origin.key());
        let (ticket, promise) = match origin {
            Origin::Inline(ticket, promise) => (ticket, promise),
            Origin::Swarm(name, key) => {
                self.to_charge = Some((key, lattice.len()));
                let admission = verified.begin(lattice);
                return self.admit_slice(now, lattice, name, blocks, admission);
            }
        };
        let before = lattice.len();
        let admitted = verified.admit(lattice);
        self.budgets.charge(now, lattice, ticket.key, before);
        let new = (before..lattice.len()).map(Ref);
        // Live news of an aggregated block would bring the whole aggregate with it, each time.
        let is_aggregated = |at| matches!(lattice.stored_proof(at), Some(StoredProof::Aggregated(_)));
        if admitted.blocks + admitted.checkpoints <= self.packer.config.gossip_blocks && !new.clone().any(is_aggregated)
        {
            let heads = new.filter(|at| lattice.stored_proof(*at).is_some() || lattice.record(*at).seq == 0);
            heads.for_each(|at| gossip.announce(Item::head(lattice, at), Some(ticket.peer)));
        } else {
            self.owe_all_but(Some(ticket.peer));
        }
        self.note_admitted(lattice, admitted);
        self.conclude(ticket, promise, Some(blocks));
    }

    /// Call it after each [`Merge::finish`], before the log is committed. If a large bundle has just begun to go in,
    /// `keep` is to make its [`Admission::rest`] durable. Should that fail, all of it goes in now.
    pub fn secure<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        keep: impl FnOnce(&mut S, &[u8]) -> bool,
    ) {
        let Some((name, blocks, mut admission)) = self.unsecured.take() else { return };
        let rest = self.swarm.bytes(name).map(|bundle| admission.rest(&bundle));
        if rest.is_some_and(|rest| keep(lattice.store_mut(), &rest)) {
            return self.jobs.push(Job(Box::new(Work::Pause(name, blocks, admission))));
        }
        admission.complete(lattice);
        self.admit_slice(now, lattice, name, blocks, admission);
    }

    pub(super) fn admit_slice<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        name: Name,
        blocks: usize,
        mut admission: Admission,
    ) {
        let admitted = admission.advance(lattice, self.packer.config.slice_blocks);
        let is_first = !std::mem::replace(&mut self.is_admitting, admitted.is_none());
        let Some(admitted) = admitted else {
            if is_first {
                return self.unsecured = Some((name, blocks, admission));
            }
            return self.jobs.push(Job(Box::new(Work::Pause(name, blocks, admission))));
        };
        (self.is_labouring, self.merged_at) = (false, Some(now));
        self.to_charge.take().into_iter().for_each(|(key, since)| self.budgets.charge(now, lattice, key, since));
        self.owe_all_but(None);
        if let Some(desk) = &mut self.desk {
            desk.earn(now, admitted.blocks as usize / self.packer.config.large_blocks.max(1));
        }
        self.note_admitted(lattice, admitted);
        self.events.push(Event::WorthSyncing);
        self.swarm.admitted(now, lattice, name);
        for (peer, (_, promise)) in self.promised.extract_if(.., |_, (promised, _)| *promised == name) {
            self.neighbours.entry(peer).and_modify(|neighbour| neighbour.misses = 0);
            self.events.extend((promise.caught_up && blocks >= promise.blocks as usize).then_some(Event::CaughtUp));
        }
    }

    /// A bundle has brought more than the live gossip should pass on.
    fn owe_all_but(&mut self, giver: Option<Peer>) {
        let others = self.neighbours.iter_mut().filter(|(peer, _)| self.role.relays_blocks() && Some(**peer) != giver);
        others.for_each(|(_, neighbour)| neighbour.is_owed = true);
    }

    fn note_admitted<S: BlockStore>(&mut self, lattice: &Lattice<S>, admitted: Admitted) {
        if admitted.blocks > self.packer.config.gossip_blocks / 8 {
            self.admitted_len = lattice.len();
        }
        self.events.push(Event::Admitted(admitted));
    }

    pub(super) fn refuse<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, origin: Origin, error: Error) {
        self.events.push(Event::Refused(error));
        if let (Origin::Inline(ticket, _), Error::PastMissing) = (origin, error) {
            // That is an honest wrong guess as a rule, and is found before any real work.
            self.budgets.bundles.refund(ticket.key);
        }
        match origin {
            Origin::Inline(ticket, promise) => self.conclude(ticket, promise, None),
            Origin::Swarm(name, _) => {
                self.is_labouring = false;
                match error {
                    Error::OverBudget => self.swarm.decline(now, lattice, name, origin.key()),
                    _ => self.swarm.failed(now, lattice, name),
                }
            }
        }
    }

    /// An inline answer has been dealt with. It had so many blocks, or it failed.
    fn conclude(&mut self, ticket: Ticket, promise: Promise, blocks: Option<usize>) {
        let is_whole = blocks.is_some_and(|blocks| blocks >= promise.blocks as usize);
        self.events.extend((is_whole && promise.caught_up).then_some(Event::CaughtUp));
        self.turns.remove(&ticket.peer);
        let Some(neighbour) = self.neighbours.get_mut(&ticket.peer) else { return };
        if is_whole {
            (neighbour.hush, neighbour.misses) = (false, 0);
        } else {
            neighbour.miss();
        }
        neighbour.is_unpacking = false;
    }
}
