//! What did not fit one bundle follows in others, with no round between them.
//!
//! The giver knows the rest of the lack already, and a round at that size takes up to 300 KB to find it again. So it
//! packs the rest when it has nothing else to do. Each *sequel* builds on the bundle before, so the peer leaves it
//! alone until that one is in. If the giver stops first, a round finds what is left.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::Merge;
use super::job::Ticket;
use crate::MissingSet;
use crate::bundle::Draft;
use crate::transfer::{Depot, Name};

/// What is still to be packed for one peer.
pub(super) struct Sequel {
    missing: MissingSet,
    /// The last block of the bundle before, and that bundle's name once it is packed.
    after: Ref,
    follows: Option<Name>,
}

impl Sequel {
    /// What the draft of a lack has left out, if anything.
    pub fn after(mut missing: MissingSet, draft: &Draft) -> Option<Self> {
        let packed = missing.blocks.partition_point(|at| at.0 < draft.mark());
        let after = missing.blocks.drain(..packed).next_back().filter(|_| !draft.is_empty())?;
        missing.checkpoint += draft.checkpoints() as u64;
        (!missing.blocks.is_empty()).then_some(Self { missing, after, follows: None })
    }

    pub fn blocks(&self) -> &[Ref] {
        &self.missing.blocks
    }
}

impl<D: Depot> Merge<D> {
    /// A heavy bundle has been packed, or has come to nothing.
    pub(super) fn note_packed(&mut self, ticket: Ticket, name: Option<Name>) {
        if let Some((first, sequel)) = ticket.follows.zip(name) {
            self.swarm.chain(first, sequel);
        }
        let Some(neighbour) = self.neighbours.get_mut(&ticket.peer) else { return };
        neighbour.sequel = neighbour.sequel.take().filter(|_| name.is_some()).map(|it| Sequel { follows: name, ..it });
    }

    /// Starts on the sequel that has the most left, if no other heavy work is going on and peers keep up.
    pub(super) fn pack_sequel<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        let waiting = self.neighbours.iter_mut().filter(|(_, them)| them.sequel.is_some());
        let waiting = waiting.filter(|(peer, _)| self.swarm.has_room_for_sequel(now, **peer));
        let longest = waiting.max_by_key(|(_, them)| them.sequel.as_ref().map(|sequel| sequel.missing.blocks.len()));
        let Some((&peer, them)) = longest.filter(|_| !self.is_labouring) else {
            return;
        };
        let Some(Sequel { missing, after, follows }) = them.sequel.take() else { return };
        if follows.is_some_and(|name| self.swarm.is_admitted(name)) {
            let ticket = Ticket { peer, key: them.key, talk: None, is_heavy: true, question: None, follows };
            self.start_copying(now, lattice, ticket, missing, (None, Some(after)));
        }
    }
}
