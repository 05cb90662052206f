//! A hostile peer: a real device that has been fed forgeries, so that it offers them by every path there is, and
//! whose messages are corrupted on their way out. No honest device may ever hold a block that its owner did not sign.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, Checkpoint, StoredProof};
use kestrel_node::Message;
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::transfer;

use crate::world::World;
use crate::{Checked, Seen};

impl World {
    pub fn forge(&mut self) -> Checked {
        let (victim, forger) = (self.wallet(0), self.plan.honest());
        let (victim, address) = (self.hosts[victim].address, self.hosts[forger].address);
        let Self { dice, coverage, hosts, .. } = self;
        let key = hosts[forger].identity.key.clone();
        let Some(life) = &mut hosts[forger].life else { return Ok(()) };
        life.device.admit(|lattice| {
            let Some(head) = lattice.account(&victim).and_then(|victim| lattice.winners(victim).last()) else { return };
            let (network, mut head) = (lattice.network().clone(), lattice.id(head));
            for _ in 0..dice.skewed(1..=12) {
                let block = Block::after(&head, send(address, 1));
                head = network.id(&block);
                lattice.insert(&head, &block, Some(&StoredProof::Signed(key.sign_block(&head))));
            }
            if dice.percent(30) {
                let (number, prev) = lattice.last_checkpoint();
                lattice.insert_checkpoint(&Checkpoint::sign(&network, &key, number + 1, prev, vec![head]));
            }
            coverage.note(Seen::Forged);
        });
        Ok(())
    }

    /// Spoils the bundle or piece in a message, so that the rest still reads, or else any of its bytes.
    pub fn mangle(&mut self, message: &Message, bytes: &mut Vec<u8>) {
        let mut message = message.clone();
        let cargo = match &mut message {
            Message::Session(session::Message::Frame(_, Frame::Answer { bundle: Delivery::Inline(cargo), .. })) => {
                Some((cargo, Seen::BadBundle))
            }
            Message::Session(session::Message::Transfer(transfer::Message::Piece(_, _, cargo))) => {
                Some((cargo, Seen::BadPiece))
            }
            _ => None,
        };
        if let Some((cargo, kind)) = cargo.filter(|_| self.dice.percent(25)) {
            self.spoil(cargo, kind);
            *bytes = message.encode();
        } else if self.dice.percent(if bytes.len() > 100 { 15 } else { 2 }) {
            self.spoil(bytes, Seen::Mangled);
        }
    }

    fn spoil(&mut self, bytes: &mut Vec<u8>, kind: Seen) {
        self.coverage.note(kind);
        let at = self.dice.below(bytes.len());
        match self.dice.below(5) {
            0 => bytes.truncate(at),
            1 => bytes[at] = self.dice.bytes::<1>()[0],
            _ => bytes[at] ^= 1 << self.dice.below(8),
        }
    }
}
