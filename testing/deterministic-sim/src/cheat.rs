//! Enrolled people who sign whatever they like, and show each branch to a different victim, or to nobody.
//!
//! Here they act at random. The attacks that take a plan are in [`crate::attacks`].

use std::time::Duration;

use kestrel_lattice::fixture::mint;
use kestrel_lattice::{Address, Amount, Block, BlockId, BlsSignature, Body, Hash, Proof, PublicKey, Run};
use kestrel_node::Message;
use kestrel_proof::Evidence;
use kestrel_sync::Peer;
use kestrel_wallet::{Identity, Keep};

use crate::check::Knowledge;
use crate::world::World;
use crate::{Checked, Event};

/// A cheat, or an accomplice. An accomplice never signs anything that would prove him a cheat.
pub struct Cheat {
    pub identity: Identity,
    pub address: Address,
    /// Its blocks that descend from its `open`, in the order signed.
    pub blocks: Vec<BlockId>,
}

impl Cheat {
    pub fn new(identity: Identity) -> Self {
        Self { address: identity.address(), identity, blocks: Vec::new() }
    }

    pub fn remember(&mut self, ids: impl Iterator<Item = BlockId>) {
        self.blocks.extend(ids.filter(|id| id.account == self.address));
    }

    pub fn last(&self) -> BlockId {
        *self.blocks.last().expect("it has had its grant")
    }
}

impl World {
    /// Signs one or more branches from one block, which may be anywhere in the cheat's past.
    pub fn cheat(&mut self) -> Checked {
        let cheat = self.random.below(self.plan.cheats);
        let base = self.any_base(cheat);
        for _ in 0..self.random.skewed(1..=5) {
            let mut head = base;
            for _ in 0..self.random.skewed(1..=10) {
                let body = self.any_body(cheat);
                head = self.sign(&head, body);
            }
            if self.random.percent(90) {
                self.show_sometime(head);
            }
        }
        Ok(())
    }

    /// The cheat's latest block, or any earlier one.
    pub fn any_base(&mut self, cheat: usize) -> BlockId {
        let blocks = &self.cheats[cheat].blocks;
        blocks[if self.random.percent(50) { blocks.len() - 1 } else { self.random.below(blocks.len()) }]
    }

    fn any_body(&mut self, cheat: usize) -> Body {
        let me = self.cheats[cheat].address;
        let is_mine = |block: &Block| matches!(block.body, Body::Send { to, .. } if to == me);
        let (roll, amount) = (self.random.below(100), self.amount());
        let sources: Vec<BlockId> = match roll {
            // Perhaps claimed before, and perhaps on a branch that will lose.
            0..20 => self.oracle.blocks().filter(|(_, block)| is_mine(block)).map(|(id, _)| *id).collect(),
            20..26 => self.oracle.blocks().map(|(id, _)| *id).collect(),
            26..29 => vec![self.invented_id()],
            29..50 if cheat == 0 && self.plan.agency_cheats => {
                return mint(if roll < 33 { Amount::MOST - 9000 } else { 3 * amount.cents() });
            }
            _ => Vec::new(),
        };
        if let Some(source) = self.random.pick(&sources) {
            return Body::Receive { source: *source };
        }
        let payee = self.wallet(1);
        let friend = self.random.pick(&self.cheats).filter(|_| self.random.percent(15));
        let to = friend.map_or(self.hosts[payee].address, |cheat| cheat.address);
        Body::send(to, amount, self.random.within(0..=u32::MAX.into()) as u32)
    }

    /// The id of a block that nobody ever signed. Its place may be anchored already, or soon, or never.
    pub fn invented_id(&mut self) -> BlockId {
        let ids: Vec<BlockId> = self.oracle.blocks().map(|(id, _)| *id).collect();
        let near = BlockId { hash: Hash(self.random.bytes()), ..ids[self.random.below(ids.len())] };
        match self.random.below(4) {
            0 => BlockId { account: Address(self.random.bytes()), ..near },
            1 => BlockId { seq: u32::MAX - self.random.skewed(0..=1 << 31) as u32, ..near },
            _ => BlockId { seq: near.seq + 1, ..near },
        }
    }

    fn owner(&self, id: &BlockId) -> usize {
        self.cheats.iter().position(|cheat| cheat.address == id.account).expect("a cheat's block")
    }

    /// The owner of `prev` signs a block after it, and keeps that to himself so far.
    pub fn sign(&mut self, prev: &BlockId, body: Body) -> BlockId {
        let cheat = self.owner(prev);
        let rivals: Vec<BlockId> = self.oracle.children(prev).collect();
        if !rivals.is_empty() {
            let height = self.cheats[cheat].blocks.iter().map(|id| id.seq).max().unwrap_or(0);
            self.coverage.note(Event::CheatFork);
            self.coverage.note_if(height >= prev.seq + 5, Event::DeepFork);
            self.coverage.note_if(rivals.len() >= 2, Event::WideFork);
            self.coverage.note_if(rivals.iter().any(|id| self.oracle.is_anchored(id)), Event::ForkAfterAnchor);
        }
        let block = Block::after(prev, body);
        let id = self.oracle.register(&self.fixture.network, &block);
        trace!(self, "a cheat signs {id:?} after {:?}: {:?}", block.prev, block.body);
        if self.cheats[cheat].blocks.contains(prev) {
            self.cheats[cheat].blocks.push(id);
        }
        id
    }

    /// Shows a branch to any honest host, at any time before the fault phase ends.
    pub fn show_sometime(&mut self, head: BlockId) {
        let (victim, delay) = (self.random.below(self.plan.honest()), self.some_delay());
        self.show(head, victim, delay);
    }

    /// A delay that ends within the fault phase.
    pub fn some_delay(&mut self) -> Duration {
        Duration::from_millis(self.random.skewed(0..=self.plan.fault_phase.saturating_sub(self.now).as_millis() as u64))
    }

    /// Shows a branch to a host after a while, if that is running then.
    pub fn show(&mut self, head: BlockId, victim: usize, delay: Duration) {
        self.after(delay, move |world| {
            world.on(victim, Duration::ZERO, move |world| {
                world.visit(victim, head);
                Ok(())
            });
            Ok(())
        });
    }

    /// The blocks up to `head`, oldest first, as far back as they were ever signed, and the proof of the last.
    pub fn branch(&mut self, head: &BlockId) -> (Vec<Block>, Proof) {
        let key = &self.cheats[self.owner(head)].identity.key;
        let mut signed = key.sign_block(head);
        // Nobody checks a BLS signature until it has been added into an aggregate with honest people's.
        match self.random.below(8) {
            0 => signed.bls = None,
            1 => signed.bls = Some(BlsSignature(self.random.bytes())),
            2 | 3 => signed.bls = key.sign_block(&BlockId { seq: 0, ..*head }).bls,
            _ => {}
        }
        let mut blocks: Vec<Block> = self.oracle.chain(head).map(|(_, block)| block.clone()).collect();
        blocks.reverse();
        (blocks, Proof::Signed(signed))
    }

    /// Hands over a whole branch under its last signature, so that the victim can vouch for no part of it, and leaves.
    fn visit(&mut self, victim: usize, head: BlockId) {
        trace!(self, "a cheat shows {head:?} to {}", self.hosts[victim].name);
        let key = self.cheats[self.owner(&head)].identity.key.public();
        let (blocks, proof) = self.branch(&head);
        let Block { account, seq, prev, .. } = blocks[0];
        self.coverage.note_if(seq > 0, Event::MadeUpPast);
        let bodies = blocks.iter().map(|block| block.body.clone()).collect();
        let run = Run { account, seq, prev, bodies, proof: Some(proof) };
        let messages = if self.plan.is_light(victim) || self.random.percent(20) {
            self.as_light_wallet(self.owner(&head), head, run)
        } else {
            vec![kestrel_wallet::Message::Keep(Keep { id: head, evidence: Evidence::of_run(run) }).into()]
        };
        self.drop_in(victim, key, &messages);
    }

    /// Links to a running host under this key, says these things, and soon leaves.
    pub fn drop_in(&mut self, victim: usize, key: PublicKey, messages: &[Message]) {
        let peer = Peer(self.serial());
        let process = self.hosts[victim].process();
        process.links.insert(peer, None);
        process.device.link_up(peer, key);
        messages
            .iter()
            .for_each(|message| self.deliver(victim, peer, message.encode(), Knowledge::default(), Duration::ZERO));
        let stay = self.random.millis(1..=3000);
        self.part(victim, peer, stay);
    }
}
