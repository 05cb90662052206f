//! A small network with one of everything: a checkpoint, a fork, a block that waits, a newcomer.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, BlockStore, Body, Checkpoint, Hash, Lattice, MemoryStore, Ref, StoredProof};
use kestrel_node::Device;
use kestrel_proof::{State, StateRoot};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Config, MissingSet};
use kestrel_wallet::Identity;

pub const PEOPLE: usize = 12;
/// These two sign nothing in the history but their receives, so their devices can run.
pub const VICTIM: usize = 1;
pub const WITNESS: usize = 2;
pub const CHEAT: usize = 3;

pub static WORLD: LazyLock<World> = LazyLock::new(World::new);

pub struct World {
    pub fixture: Fixture,
    pub people: Vec<Identity>,
    pub blocks: Vec<(BlockId, Block, Option<StoredProof>)>,
    /// Each with how many blocks came before it.
    pub checkpoints: Vec<(usize, Checkpoint)>,
    /// How many blocks everybody has.
    pub shared: usize,
    heads: BTreeMap<usize, BlockId>,
}

impl World {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let person = |who| Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
        let people = (0..PEOPLE as u64).map(person).collect();
        let mut world =
            Self { fixture, people, blocks: Vec::new(), checkpoints: Vec::new(), shared: 0, heads: BTreeMap::new() };
        (0..PEOPLE - 1).for_each(|who| world.open(who));
        world.sign(0, mint(1 << 40));
        (1..PEOPLE - 1).for_each(|who| world.pay(0, who, 5000));
        world.anchor();
        world.shared = world.blocks.len();

        world.open(PEOPLE - 1);
        for turn in 0..24 {
            world.pay(4 + turn % 7, 4 + turn * 3 % 8, 10 + 37 * turn as u64);
            if turn == 6 {
                world.anchor();
            }
        }
        let before = world.heads[&4];
        world.pay(4, 5, 100);
        world.heads.insert(4, before);
        world.pay(4, 6, 100);
        world.sign(7, Body::Receive { source: BlockId { seq: 99, ..before } });
        world
    }

    pub fn head(&self, who: usize) -> BlockId {
        self.heads[&who]
    }

    /// Gives a lattice the first so many blocks, and the checkpoints among them.
    pub fn fill(&self, lattice: &mut Lattice<impl BlockStore>, blocks: usize) {
        for (count, (id, block, proof)) in (1..).zip(self.blocks.iter().take(blocks)) {
            lattice.insert(id, block, proof.as_ref());
            for (_, checkpoint) in self.checkpoints.iter().filter(|(after, _)| *after == count) {
                lattice.insert_checkpoint(checkpoint);
            }
        }
        lattice.update();
    }

    pub fn lattice(&self, blocks: usize) -> Lattice<MemoryStore> {
        let mut lattice = Lattice::new(self.fixture.network.clone(), MemoryStore::default());
        self.fill(&mut lattice, blocks);
        lattice
    }

    /// A lattice's state tree, and the ledger's signature on it.
    pub fn tree(&self, lattice: &Lattice<impl BlockStore>) -> (State, StateRoot) {
        let (mut state, Fixture { network, ledger, .. }) = (State::new(lattice), &self.fixture);
        let hash = state.update(lattice, 1000).unwrap();
        (state, StateRoot::sign(network, ledger, lattice.last_checkpoint().0, hash, 0))
    }

    pub fn open_device(&self, who: usize, disk: MemoryDisk) -> Result<Device<MemoryDisk>, kestrel_store::Error> {
        let mut device = Device::open(disk, &self.fixture.network, self.people[who].clone(), [who as u8; 32])?;
        device.set_config(Config {
            inline_bytes: 1000,
            piece_bytes: 256,
            large_blocks: 16,
            gossip_blocks: 16,
            aggregate_heads: 4,
            slice_blocks: 16,
            bundle_blocks: 200,
            ..Config::DEFAULT
        });
        Ok(device)
    }

    pub fn open_light(&self, who: usize, disk: MemoryDisk) -> Result<Device<MemoryDisk>, kestrel_store::Error> {
        Device::open_light(disk, &self.fixture.network, self.people[who].clone(), [who as u8; 32])
    }

    pub fn device(&self, who: usize, disk: MemoryDisk, blocks: usize) -> Device<MemoryDisk> {
        let mut device = self.open_device(who, disk).unwrap();
        device.admit(|lattice| {
            self.fill(lattice, blocks);
            lattice.store_mut().set_caught_up(true);
        });
        device
    }

    /// What a device with only the shared history lacks of the first so many blocks.
    pub fn missing(&self, blocks: usize) -> MissingSet {
        let blocks = (self.shared as u32..blocks as u32).map(Ref).collect::<Vec<_>>();
        MissingSet { mark: (self.shared + blocks.len()) as u32, blocks, checkpoint: 1, ..MissingSet::default() }
    }

    /// Panics if the lattice holds what nobody signed, or misjudges what it holds. `signers` may have signed anything.
    pub fn check(&self, lattice: &Lattice<impl BlockStore>, signers: &[usize]) {
        let signers: Vec<_> = signers.iter().map(|who| self.people[*who].address()).collect();
        for id in (0..lattice.len()).map(|at| lattice.id(Ref(at))).filter(|id| !signers.contains(&id.account)) {
            assert!(self.blocks.iter().any(|(signed, ..)| *signed == id), "{id} is forged");
        }
        let (said, due) = kestrel_lattice::plain::said_and_due(lattice);
        assert_eq!(said, due);
    }

    fn open(&mut self, who: usize) {
        self.push(who, Block::open(self.people[who].enrolment.clone().unwrap()));
    }

    fn pay(&mut self, payer: usize, payee: usize, cents: u64) {
        let source = self.sign(payer, send(self.people[payee].address(), cents));
        self.sign(payee, Body::Receive { source });
    }

    fn sign(&mut self, who: usize, body: Body) -> BlockId {
        self.push(who, Block::after(&self.heads[&who], body))
    }

    fn push(&mut self, who: usize, block: Block) -> BlockId {
        let id = self.fixture.network.id(&block);
        let proof = (id.seq > 0).then(|| StoredProof::Signed(self.people[who].key.sign_block(&id)));
        self.heads.insert(who, id);
        self.blocks.push((id, block, proof));
        id
    }

    fn anchor(&mut self) {
        let (network, heads) = (&self.fixture.network, self.lattice(usize::MAX).propose(usize::MAX / 4).heads);
        let prev = self.checkpoints.last().map_or(Hash::default(), |(_, last)| last.hash(network));
        let checkpoint =
            Checkpoint::sign(network, &self.fixture.ledger, self.checkpoints.len() as u64 + 1, prev, heads);
        self.checkpoints.push((self.blocks.len(), checkpoint));
    }
}
