//! Sending a peer what it lacks.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::Merge;
use super::job::{Job, Packed, Ticket, Work};
use super::message::{Delivery, Wish, Word};
use super::sequel::Sequel;
use super::talk::{Giving, Offer, Stage, Talk};
use crate::bundle::Extraction;
use crate::transfer::{Depot, Sample};
use crate::{MissingSet, Peer};

/// A peer that asks for a large bundle again must wait this long for each block of the last.
const REPACK: Duration = Duration::from_micros(30);
/// So many blocks can be copied out in the time that it takes to admit one.
const COPIES_AN_ADMISSION: usize = 8;

/// Checkpoints are heavy by themselves when they name this many times as many heads as a heavy lack has blocks.
const HEADS_A_BLOCK: usize = 16;

/// Whether a lack must wait its turn to be packed. A gateway that brought a whole backlog lacks only its checkpoints.
pub(super) fn is_heavy<S: BlockStore>(lattice: &Lattice<S>, missing: &MissingSet, heavy: usize) -> bool {
    let mut heads = 0;
    missing.blocks.len() > heavy
        || lattice.checkpoints_after(missing.checkpoint).any(|index| {
            heads += lattice.store().checkpoint(index).heads.len();
            heads > HEADS_A_BLOCK * heavy
        })
}

/// A bundle that is being copied out, and what its packing will need.
pub(super) struct Copying {
    ticket: Ticket,
    missing: MissingSet,
    extraction: Extraction,
    /// How many blocks there are, if the peer is being sent all.
    widened: Option<usize>,
    after: Option<Ref>,
}

impl<D: Depot> Merge<D> {
    /// Starts packing for a peer that has asked, if there is room for that.
    pub(super) fn give<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let Stage::Trading(giving @ Giving::Asked(_)) = &mut neighbour.talk.stage else { return };
        self.swarm.release(peer);
        let is_heavy = matches!(giving, Giving::Asked(offer) if offer.is_heavy);
        let question = if let Giving::Asked(offer) = giving { offer.question } else { None };
        let ticket =
            Ticket { peer, key: neighbour.key, talk: Some(neighbour.talk.id), follows: None, is_heavy, question };
        if let Some((desk, question)) = self.desk.as_ref().zip(question) {
            if desk.is_holding() {
                return self.answer(ticket, Delivery::Refused);
            }
            if let Some(name) = desk.recall(question).filter(|name| self.swarm.offer(peer, *name)) {
                self.collect_swarm();
                return self.answer(ticket, Delivery::Swarm(name));
            }
        }
        if is_heavy && self.is_labouring {
            return;
        }
        let Giving::Asked(offer) = std::mem::replace(giving, Giving::Packing) else { return };
        let Offer { mut missing, .. } = *offer;
        let mut widened = None;
        if is_heavy {
            if now < neighbour.packed.1 && 2 * missing.blocks.len() > neighbour.packed.0 {
                return self.answer(ticket, Delivery::Refused);
            }
            if let Some(all) = missing.widen(lattice) {
                (widened, missing) = (Some(all.blocks.len()), all);
            }
        }
        self.start_copying(now, lattice, ticket, missing, (widened, None));
    }

    /// Starts on as much of a lack as one bundle holds. A sequel comes `after` the last block of the bundle before.
    pub(super) fn start_copying<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        ticket: Ticket,
        missing: MissingSet,
        (widened, after): (Option<usize>, Option<Ref>),
    ) {
        self.is_labouring |= ticket.is_heavy;
        let most = if ticket.is_heavy { self.packer.config.bundle_blocks } else { usize::MAX };
        let extraction = Extraction::new(lattice, missing.cut(lattice, most));
        self.copy_slice(now, lattice, Copying { ticket, missing, extraction, widened, after });
    }

    /// A large bundle is copied out of the lattice a slice at a time, so that no payment waits for it.
    pub(super) fn copy_slice<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, mut copying: Copying) {
        let ticket = copying.ticket;
        let slice = if ticket.is_heavy { COPIES_AN_ADMISSION * self.packer.config.slice_blocks } else { usize::MAX };
        let Some(draft) = copying.extraction.advance(lattice, slice) else {
            return self.jobs.push(Job(Box::new(Work::Copy(copying))));
        };
        let sequel = Sequel::after(copying.missing, &draft).filter(|_| ticket.is_heavy);
        let rest = sequel.as_ref().map_or(&[][..], Sequel::blocks);
        let sample =
            Sample::of(lattice, copying.extraction.blocks()).between(lattice, ticket.follows.zip(copying.after), rest);
        let is_of_series = copying.after.is_some() || sequel.is_some();
        if let Some(neighbour) = self.neighbours.get_mut(&ticket.peer).filter(|_| ticket.is_heavy) {
            neighbour.sequel = sequel;
            let blocks = copying.extraction.blocks().len();
            neighbour.packed = (blocks, now + REPACK * blocks as u32);
        }
        // The peer counts blocks to see whether any were left out, and those that it holds would make up the number.
        let is_honest_count = copying.widened.is_none_or(|all| draft.blocks() == all);
        self.talk_of(ticket).into_iter().for_each(|talk| talk.caught_up &= is_honest_count);
        let ticket = Ticket { question: ticket.question.filter(|_| is_honest_count), ..ticket };
        if draft.is_empty() {
            self.is_labouring &= !ticket.is_heavy;
            return self.answer(ticket, Delivery::Empty);
        }
        let mut packer = Box::new(self.packer.clone());
        // Another neighbour of ours may be packed the same blocks, and only manifests show the peer that they are.
        let wants_manifest = self.talk_of(ticket).is_some_and(|talk| talk.their_wish == Some(Wish::Manifest));
        if is_of_series || ticket.is_heavy && (wants_manifest || self.neighbours.len() > 1) {
            packer.config.inline_bytes = 0;
        }
        self.jobs.push(Job(Box::new(Work::Pack(ticket, draft, sample, packer))));
    }

    pub(super) fn deliver(&mut self, now: Duration, ticket: Ticket, packed: Packed) {
        self.is_labouring &= !ticket.is_heavy;
        let delivery = match packed {
            Packed::Small(bytes) => Delivery::Inline(bytes),
            // Kept even if the peer has gone: contacts are short, and it will be back.
            Packed::Large(parcel) if self.swarm.add(now, ticket.peer, &parcel) => Delivery::Swarm(parcel.name()),
            Packed::Large(_) | Packed::TooLarge => Delivery::Refused,
        };
        let name = if let Delivery::Swarm(name) = delivery { Some(name) } else { None };
        if let (Some(desk), Some(question), Some(name)) = (&mut self.desk, ticket.question, name) {
            desk.remember(question, name);
        }
        if ticket.is_heavy {
            self.note_packed(ticket, name);
        }
        self.collect_swarm();
        self.answer(ticket, delivery);
    }

    fn answer(&mut self, ticket: Ticket, bundle: Delivery) {
        let Some(talk) = self.talk_of(ticket) else { return };
        if let Stage::Trading(giving) = &mut talk.stage {
            *giving = Giving::Done;
            let answer = talk.say(Word::Answer { caught_up: talk.caught_up, bundle });
            self.out.push((ticket.peer, answer));
        }
    }

    fn talk_of(&mut self, ticket: Ticket) -> Option<&mut Talk> {
        self.neighbours
            .get_mut(&ticket.peer)
            .map(|neighbour| &mut neighbour.talk)
            .filter(|talk| Some(talk.id) == ticket.talk)
    }
}
