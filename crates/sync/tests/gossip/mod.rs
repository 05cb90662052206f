//! Gossip by itself, with no reconciliation or feed behind it to make up for what it misses.

mod announce;
mod caps;
mod closing;
mod fetch;

use std::time::Duration;

use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Block, BlockId, Body, Checkpoint, Lattice, MemoryStore, Ref, StoredProof};
use kestrel_sync::gossip::{Gossip, Message, Sender};
use kestrel_sync::{Clock, Peer, Role};

/// A node's gossip and blocks. Its link to node `n` is `Peer(n)`.
struct Node {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    gossip: Gossip,
    clock: Clock,
    /// What each peer's budget allows.
    allowance: u64,
}

impl Node {
    /// It holds the `open` of each account below `accounts`.
    fn new(accounts: u64, peers: &[u64]) -> Self {
        let (fixture, clock) = (Fixture::new(1), Clock::default());
        let mut gossip = Gossip::new(Role::Mesh, &[peers[0] as u8; 32]);
        peers.iter().for_each(|peer| gossip.link_up(&clock, Peer(*peer), fixture.address(*peer), Role::Mesh));
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        (0..accounts)
            .map(|who| fixture.open(who))
            .for_each(|it| _ = lattice.insert(&fixture.network.id(&it), &it, None));
        lattice.update();
        Self { fixture, lattice, gossip, clock, allowance: u64::MAX }
    }

    fn open(&self, who: u64) -> BlockId {
        self.fixture.network.open_id(self.fixture.address(who))
    }

    /// Adds blocks after `prev`. The last has the signature of `signer`, if there is one.
    fn extend(&mut self, prev: BlockId, bodies: impl IntoIterator<Item = Body>, signer: Option<u64>) -> Vec<BlockId> {
        let (mut bodies, mut ids) = (bodies.into_iter().peekable(), Vec::new());
        while let Some(body) = bodies.next() {
            let block = Block::after(ids.last().unwrap_or(&prev), body);
            let id = self.fixture.network.id(&block);
            let signer = signer.filter(|_| bodies.peek().is_none());
            let proof = signer.map(|who| StoredProof::Signed(self.fixture.key(who).sign_block(&id)));
            self.lattice.insert(&id, &block, proof.as_ref());
            ids.push(id);
        }
        self.lattice.update();
        ids
    }

    /// Signs the next checkpoint, and holds it.
    fn anchor(&mut self, mut heads: Vec<BlockId>) -> Checkpoint {
        heads.sort();
        let (number, prev) = self.lattice.last_checkpoint();
        let checkpoint = Checkpoint::sign(&self.fixture.network, &self.fixture.ledger, number + 1, prev, heads);
        self.lattice.insert_checkpoint(&checkpoint);
        self.lattice.update();
        checkpoint
    }

    fn find(&self, id: &BlockId) -> Option<Ref> {
        self.lattice.find(id)
    }

    fn hear(&mut self, peer: Peer, message: &Message) {
        let message = postcard::from_bytes(&postcard::to_stdvec(message).unwrap()).unwrap();
        let sender = Sender { peer, allowance: self.allowance };
        self.gossip.receive(&self.clock, &mut self.lattice, sender, message).unwrap();
        self.lattice.update();
    }

    fn poll(&mut self, seconds: f64, upstream: Option<Peer>) -> Vec<(Peer, Message)> {
        self.clock.advance(Duration::from_secs_f64(seconds));
        self.gossip.poll(&self.clock, &self.lattice, upstream)
    }
}
