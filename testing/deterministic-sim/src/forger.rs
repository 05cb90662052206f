//! A hostile peer: a real device that has been fed forgeries, so that it offers them by every path there is, and
//! whose messages are corrupted on their way out. No honest device may ever hold a block that its owner did not sign.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, Checkpoint, StoredProof};
use kestrel_node::Message;
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::transfer;

use crate::world::World;
use crate::{Checked, Event};

impl World {
    pub fn forge(&mut self) -> Checked {
        let (victim, forger) = (self.wallet(0), self.plan.honest());
        let (victim, address) = (self.hosts[victim].address, self.hosts[forger].address);
        let Self { random, coverage, hosts, .. } = self;
        let key = hosts[forger].identity.key.clone();
        let Some(process) = &mut hosts[forger].process else { return Ok(()) };
        process.device.admit(|lattice| {
            let Some(head) = lattice.account(&victim).and_then(|victim| lattice.winners(victim).last()) else { return };
            let (network, mut head) = (lattice.network().clone(), lattice.id(head));
            for _ in 0..random.skewed(1..=12) {
                let block = Block::after(&head, send(address, 1));
                head = network.id(&block);
                lattice.insert(&head, &block, Some(&StoredProof::Signed(key.sign_block(&head))));
            }
            if random.percent(30) {
                let (number, prev) = lattice.last_checkpoint();
                lattice.insert_checkpoint(&Checkpoint::sign(&network, &key, number + 1, prev, vec![head]));
            }
            coverage.note(Event::Forged);
        });
        Ok(())
    }

    /// Spoils the bundle or piece in a message, so that the rest still reads, or else any of its bytes.
    pub fn mangle(&mut self, message: &Message, bytes: &mut Vec<u8>) {
        let mut message = message.clone();
        let cargo = match &mut message {
            Message::Session(session::Message::Frame(_, Frame::Answer { bundle: Delivery::Inline(cargo), .. })) => {
                Some((cargo, Event::BadBundle))
            }
            Message::Session(session::Message::Transfer(transfer::Message::Piece(_, _, cargo))) => {
                Some((cargo, Event::BadPiece))
            }
            _ => None,
        };
        if let Some((cargo, kind)) = cargo.filter(|_| self.random.percent(25)) {
            self.spoil(cargo, kind);
            *bytes = message.encode();
        } else if self.random.percent(if bytes.len() > 100 { 15 } else { 2 }) {
            self.spoil(bytes, Event::Mangled);
        }
    }

    pub fn spoil(&mut self, bytes: &mut Vec<u8>, kind: Event) {
        self.coverage.note(kind);
        let at = self.random.below(bytes.len());
        match self.random.below(5) {
            0 => bytes.truncate(at),
            1 => bytes[at] = self.random.bytes::<1>()[0],
            _ => bytes[at] ^= 1 << self.random.below(8),
        }
    }
}
