//! Sending a peer what it lacks.

use std::time::Duration;

use kestrel_lattice::{Lattice, Ref, Shelf};

use super::Merge;
use super::job::{Errand, Job, Packed, Work};
use super::message::{Delivery, Message, Word};
use super::talk::{Giving, Offer, Stage};
use crate::bundle::{Draft, MOST_BLOCKS};
use crate::swarm::{Depot, Sample};
use crate::{Peer, Run};

/// A peer that asks for a large bundle again must wait this long for each block of the last.
const REPACK: Duration = Duration::from_micros(30);
/// A fork point takes 50 times the bytes of a block in a bundle. With one for so many blocks, that adds at most 5%.
const BLOCKS_A_FORK: usize = 1000;
pub(super) const FORKS_A_MESSAGE: usize = 64;
/// How far beyond a fork point a signature is looked for.
const NEAREST_SIGNATURE: usize = 16;

impl<D: Depot> Merge<D> {
    /// Starts packing for a peer that has asked, if there is room for that.
    pub(super) fn give<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let Stage::Trading(giving @ Giving::Asked(_), _) = &mut neighbour.talk.stage else { return };
        let is_heavy = matches!(giving, Giving::Asked(offer) if offer.lack.blocks.len() > self.packer.scale.heavy);
        if is_heavy && self.is_labouring {
            return;
        }
        let Giving::Asked(offer) = std::mem::replace(giving, Giving::Packing) else { return };
        let Offer { mut lack, .. } = *offer;
        let errand = Errand { peer, key: neighbour.key, talk: neighbour.talk.id, is_heavy };
        let mut widened = None;
        if is_heavy {
            if now < neighbour.packed.1 && 2 * lack.blocks.len() > neighbour.packed.0 {
                return self.answer(errand, Delivery::Refused);
            }
            if let Some(all) = lack.widen(lattice) {
                (widened, lack) = (Some(all.blocks.len()), all);
            }
            if lack.blocks.len() > MOST_BLOCKS {
                lack = lack.cut(lattice, MOST_BLOCKS);
            }
            neighbour.packed = (lack.blocks.len(), now + REPACK * lack.blocks.len() as u32);
        }
        let draft = Draft::extract(lattice, &lack);
        // The peer counts blocks to see whether any were left out, and those that it holds would make up the number.
        neighbour.talk.caught_up &= widened.is_none_or(|all| draft.blocks() == all);
        if draft.is_empty() {
            return self.answer(errand, Delivery::Empty);
        }
        self.is_labouring |= is_heavy;
        let (sample, mut packer) = (Sample::of(lattice, &lack.blocks), Box::new(self.packer.clone()));
        if is_heavy && errand.key == lattice.network().ledger().address() {
            // Other gateways may have the same blocks, and the ledger can tell that from a manifest.
            packer.scale.inline = 0;
        }
        self.jobs.push(Job(Box::new(Work::Pack(errand, draft, sample, packer))));
    }

    pub(super) fn deliver(&mut self, now: Duration, errand: Errand, packed: Packed) {
        self.is_labouring &= !errand.is_heavy;
        let delivery = match packed {
            Packed::Small(bytes) => Delivery::Inline(bytes),
            // Kept even if the peer has gone: contacts are short, and it will be back.
            Packed::Large(parcel) if self.swarm.add(now, errand.peer, &parcel) => Delivery::Swarm(parcel.name()),
            Packed::Large(_) | Packed::TooLarge => Delivery::Refused,
        };
        self.collect_swarm();
        self.answer(errand, delivery);
    }

    fn answer(&mut self, errand: Errand, bundle: Delivery) {
        let talk = self.neighbours.get_mut(&errand.peer).map(|neighbour| &mut neighbour.talk);
        let Some(talk) = talk.filter(|talk| talk.id == errand.talk) else { return };
        if let Stage::Trading(giving, _) = &mut talk.stage {
            *giving = Giving::Done;
            self.out.push((errand.peer, talk.say(Word::Answer { caught_up: talk.caught_up, bundle })));
        }
    }
}

/// Shows the peer the double spends at once, if the rest will take a while. They cross while it is being packed.
pub(super) fn forks<S: Shelf>(lattice: &Lattice<S>, offer: &Offer, heavy: usize) -> Vec<Message> {
    let blocks = offer.lack.blocks.len();
    let most = if blocks > heavy { 4 * FORKS_A_MESSAGE + blocks / BLOCKS_A_FORK } else { 0 };
    let runs: Vec<Run> = offer.fork_points.iter().filter_map(|at| evidence(lattice, *at)).take(most).collect();
    runs.chunks(FORKS_A_MESSAGE).map(|runs| Message::Forks(runs.to_vec())).collect()
}

/// A block, and as few of those after it as will bring a signature.
fn evidence<S: Shelf>(lattice: &Lattice<S>, point: Ref) -> Option<Run> {
    let next = |at: &Ref| {
        let record = lattice.record(*at);
        lattice.at_seq(record.account, record.seq + 1).find(|next| lattice.record(*next).prev == Some(*at))
    };
    let mut branch = std::iter::successors(Some(point), next).take(NEAREST_SIGNATURE);
    Run::towards(lattice, branch.find(|at| lattice.signed(*at).is_some())?, lattice.record(point).seq)
}
