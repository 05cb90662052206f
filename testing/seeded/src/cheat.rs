//! Enrolled people who sign whatever they like, and show each branch to a different victim.

use std::time::Duration;

use kestrel_lattice::fixture::mint;
use kestrel_lattice::{Address, Amount, Block, BlockId, BlsSignature, Body, Hash, Proof};
use kestrel_node::Message;
use kestrel_sync::{Peer, Run};
use kestrel_wallet::Identity;

use crate::world::World;
use crate::{Checked, Seen};

pub struct Cheat {
    pub identity: Identity,
    pub address: Address,
    /// Its blocks, in the order signed.
    blocks: Vec<BlockId>,
}

impl Cheat {
    pub fn new(identity: Identity) -> Self {
        Self { address: identity.address(), identity, blocks: Vec::new() }
    }

    pub fn remember(&mut self, ids: impl Iterator<Item = BlockId>) {
        self.blocks.extend(ids.filter(|id| id.account == self.address));
    }
}

impl World {
    /// Signs one or more branches from one block, which may be anywhere in the cheat's past.
    pub fn cheat(&mut self) -> Checked {
        let cheat = self.dice.below(self.cheats.len());
        let blocks = &self.cheats[cheat].blocks;
        let base = blocks[if self.dice.percent(50) { blocks.len() - 1 } else { self.dice.below(blocks.len()) }];
        let height = blocks.iter().map(|id| id.seq).max().unwrap_or(0);
        for _ in 0..self.dice.skewed(1..=5) {
            let rivals: Vec<BlockId> = self.truth.children(&base).collect();
            if !rivals.is_empty() {
                self.coverage.note(Seen::CheatFork);
                self.coverage.note_if(height >= base.seq + 5, Seen::DeepFork);
                self.coverage.note_if(rivals.len() >= 2, Seen::WideFork);
                self.coverage.note_if(rivals.iter().any(|id| self.truth.is_anchored(id)), Seen::ForkAfterAnchor);
            }
            let mut head = base;
            for _ in 0..self.dice.skewed(1..=10) {
                let block = Block::after(&head, self.cheat_body(cheat));
                head = self.truth.register(&self.fixture.network, &block);
                trace!(self, "a cheat signs {head:?} after {:?}: {:?}", block.prev, block.body);
                self.cheats[cheat].blocks.push(head);
            }
            let left = (self.plan.storm - self.now).as_millis() as u64;
            let delay = Duration::from_millis(self.dice.skewed(0..=left));
            let victim = self.dice.below(self.plan.honest());
            self.on(victim, delay, move |world| {
                world.visit(cheat, victim, head);
                Ok(())
            });
        }
        Ok(())
    }

    fn cheat_body(&mut self, cheat: usize) -> Body {
        let me = self.cheats[cheat].address;
        let is_mine = |block: &Block| matches!(block.body, Body::Send { to, .. } if to == me);
        let (roll, amount) = (self.dice.below(100), self.amount());
        let sources: Vec<BlockId> = match roll {
            // Perhaps claimed before, and perhaps on a branch that will lose.
            0..20 => self.truth.blocks().filter(|(_, block)| is_mine(block)).map(|(id, _)| *id).collect(),
            20..26 => self.truth.blocks().map(|(id, _)| *id).collect(),
            // A block that nobody ever signed, at a place that may come to be anchored.
            26..29 => {
                let hash = Hash(self.dice.bytes());
                self.truth.blocks().map(|(id, _)| BlockId { seq: id.seq + 1, hash, ..*id }).collect()
            }
            29..50 if cheat == 0 && self.plan.agency_cheats => {
                return mint(if roll < 33 { Amount::MOST - 9000 } else { 3 * amount.cents() });
            }
            _ => Vec::new(),
        };
        if let Some(source) = self.dice.pick(&sources) {
            return Body::Receive { source: *source };
        }
        let payee = self.wallet(1);
        let accomplice = self.dice.pick(&self.cheats).filter(|_| self.dice.percent(15));
        let to = accomplice.map_or(self.hosts[payee].address, |cheat| cheat.address);
        Body::Send { to, amount, minute: self.dice.within(0..=u32::MAX.into()) as u32 }
    }

    /// Hands over a whole branch under its last signature, so that the victim can vouch for no part of it, and leaves.
    fn visit(&mut self, cheat: usize, victim: usize, head: BlockId) {
        trace!(self, "a cheat shows {head:?} to {}", self.hosts[victim].name);
        let (peer, key) = (Peer(self.serial()), &self.cheats[cheat].identity.key);
        let mut signed = key.sign_block(&head);
        // Nobody checks a share until it has been added into an aggregate with honest people's.
        match self.dice.below(8) {
            0 => signed.bls = None,
            1 => signed.bls = Some(BlsSignature(self.dice.bytes())),
            2 | 3 => signed.bls = key.sign_block(&BlockId { seq: 0, ..head }).bls,
            _ => {}
        }
        let mut bodies: Vec<Body> = self.truth.chain(&head).map(|(_, block)| block.body.clone()).collect();
        bodies.reverse();
        let run =
            Run { account: head.account, seq: 0, prev: Hash::default(), bodies, proof: Some(Proof::Signed(signed)) };
        let life = self.hosts[victim].life();
        life.links.insert(peer, None);
        life.device.link_up(peer, key.public());
        self.deliver(victim, peer, Message::Keep(run).encode(), None, Duration::ZERO);
        let stay = self.dice.millis(1..=3000);
        self.part(victim, peer, stay);
    }
}
