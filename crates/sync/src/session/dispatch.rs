//! Where each message goes, and the result of each job.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::job::{Finished, Product};
use super::message::{Message, Pulse};
use super::plead::Case;
use super::talk::Talk;
use super::{Merge, forks};
use crate::bundle::Checked;
use crate::gossip::Gossip;
use crate::transfer::Depot;
use crate::{BadRun, Peer};

impl<D: Depot> Merge<D> {
    /// Handles a peer's message. An error is one that no honest peer causes.
    pub fn receive<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        gossip: &mut Gossip,
        peer: Peer,
        message: Message,
    ) -> Result<(), BadRun> {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return Ok(()) };
        if let Message::Word { talk, .. } | Message::Pulse(Pulse { talk, .. }) = message
            && talk > neighbour.talk.id
        {
            neighbour.is_owed |= !neighbour.talk.is_over();
            neighbour.talk = Talk::new(now, talk);
        }
        let talk = &mut neighbour.talk;
        match message {
            Message::Pulse(pulse) => {
                if pulse.talk == talk.id {
                    self.out.extend(talk.compare(&pulse).into_iter().map(|again| (peer, again)));
                }
                neighbour.hear(now, pulse);
            }
            Message::Word { talk: id, number, word } if id == talk.id => {
                talk.hear(now, number, word);
                self.listen(now, lattice, peer);
            }
            Message::Again(id, number) if id == talk.id => {
                self.out.extend(talk.repeat(number).map(|word| (peer, word)))
            }
            Message::Word { .. } | Message::Again(..) => {}
            Message::Forks(bytes) if self.has_room => forks::take(lattice, gossip, peer, &bytes)?,
            Message::Forks(_) => {}
            Message::RepairRequest(number, plea) => self.take_plea(now, lattice, peer, number, &plea),
            Message::Repair(number, mend) => self.take_mend(now, lattice, peer, (number, mend)),
            Message::Swarm(message) => self.swarm.receive(now, lattice, peer, message),
        }
        Ok(())
    }

    /// Takes the result of a job. Call [`Merge::secure`] next.
    pub fn finish<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        gossip: &mut Gossip,
        finished: Finished,
    ) {
        match *finished.0 {
            Product::Packed(ticket, packed) => self.deliver(now, ticket, packed),
            Product::Decoded(origin, Ok(decoded)) => self.resolve(now, lattice, origin, decoded),
            Product::Checked(origin, blocks, Ok(Checked::Verified(verified))) => {
                self.admit(now, lattice, gossip, origin, (blocks, verified))
            }
            Product::Checked(origin, blocks, Ok(Checked::Unrepaired(doubted))) => {
                self.pleas.open(Case::new(now, origin, blocks, doubted))
            }
            Product::Decoded(origin, Err(error)) | Product::Checked(origin, _, Err(error)) => {
                self.refuse(now, lattice, origin, error)
            }
            Product::Paused(name, blocks, admission) => self.admit_slice(now, lattice, name, blocks, admission),
            Product::Copying(copying) => self.copy_slice(now, lattice, copying),
            Product::Concluded(peer, number, mend) => self.answer_plea(peer, number, mend),
            Product::Unmended(case, liar) => self.pleas.reopen(case, liar),
        }
    }
}
