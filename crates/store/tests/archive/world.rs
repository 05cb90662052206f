//! A small history with every kind of block, written to a log and, for comparison, to memory.

use kestrel_lattice::fixture::{Fixture, mint};
use kestrel_lattice::{
    Aggregate, Amount, Block, BlockId, BlockStore, Body, Checkpoint, Forcing, Hash, Lattice, MemoryStore, Proof,
    Signed, plain,
};
use kestrel_store::{Compactor, Disk, Log, MemoryDisk, MemoryFile};
use kestrel_sync::Config;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub const CONFIG: Config = Config { slice_blocks: 25, ..Config::DEFAULT.with_segments_of(40) };
const ACCOUNTS: u64 = 4;

pub enum Item {
    Block(Block, Option<Proof>),
    Checkpoint(Checkpoint),
}

pub type Logged = Lattice<Log<MemoryFile>>;

pub fn insert(lattice: &mut Lattice<impl BlockStore>, item: &Item) {
    match item {
        Item::Block(block, proof) => _ = lattice.insert_with_proof(&lattice.network().id(block), block, proof.as_ref()),
        Item::Checkpoint(checkpoint) => _ = lattice.insert_checkpoint(checkpoint),
    }
    lattice.update();
}

/// Payments with late, missing and repeated claims, bounces and forks, and a ledger that is some way behind.
/// Signatures are filler. Only the last account cheats.
pub fn history(fixture: &Fixture, seed: u64, steps: u32) -> Vec<Item> {
    let (mut rng, mut ledger) = (ChaCha8Rng::seed_from_u64(seed), in_memory(fixture, &[]));
    let mut items: Vec<Item> = (0..ACCOUNTS).map(|n| Item::Block(fixture.open(n), None)).collect();
    let mut heads: Vec<BlockId> = (0..ACCOUNTS).map(|n| fixture.network.id(&fixture.open(n))).collect();
    let (mut unclaimed, mut signed, mut heard) = (Vec::<(usize, BlockId)>::new(), Vec::new(), 0);
    for step in 0..steps {
        let (payer, payee) = (rng.random_range(0..ACCOUNTS) as usize, rng.random_range(0..ACCOUNTS) as usize);
        let amount = Amount::try_from(u64::from(rng.random_range(1..300_u32))).unwrap();
        let send = Body::send(heads[payee].account, amount, 30_000_000 + step);
        let cheat = heads.len() - 1;
        let (account, body) = match rng.random_range(0..40) {
            _ if step % 100 == 0 => (0, mint(20_000)),
            0 => (cheat, Body::Receive { source: BlockId { hash: Hash(rng.random()), ..heads[payer] } }),
            1 if !signed.is_empty() => (cheat, Body::Receive { source: *signed.choose(&mut rng).unwrap() }),
            2..22 if !unclaimed.is_empty() => {
                let (payee, source) = unclaimed.remove(rng.random_range(0..unclaimed.len() as u32) as usize);
                (payee, Body::Receive { source })
            }
            _ => (payer, send),
        };
        let old = signed.iter().filter(|id| id.account == heads[account].account).choose(&mut rng);
        let fork_at = old.copied().filter(|_| account == cheat && step > steps / 2 && rng.random_bool(0.1));
        let block = Block::after(&fork_at.unwrap_or(heads[account]), body);
        let id = fixture.network.id(&block);
        heads[account] = if fork_at.is_some() { heads[account] } else { id };
        unclaimed.extend(matches!(block.body, Body::Send { .. }).then_some((payee, id)));
        signed.push(id);
        let proof = match step % 16 {
            0 => Proof::Aggregated(Aggregate { heads: vec![id], sum: Default::default() }),
            _ => Proof::Signed(Signed::default()),
        };
        items.push(Item::Block(block, Some(proof)));

        if step % 12 == 11 {
            let behind = items.len().saturating_sub(30).max(heard);
            items[std::mem::replace(&mut heard, behind)..behind].iter().for_each(|item| insert(&mut ledger, item));
            let ((number, prev), heads) =
                (ledger.last_checkpoint(), ledger.propose_forcing(100, |_| Forcing::Alone).heads);
            items.push(Item::Checkpoint(Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads)));
            insert(&mut ledger, &items[items.len() - 1]);
        }
    }
    // Now and then a checkpoint comes before the blocks that it anchors.
    for at in (60..items.len()).step_by(3) {
        if let Item::Checkpoint(_) = items[at] {
            items[at - 45..=at].rotate_right(1);
        }
    }
    // And a receive before its send.
    for at in (ACCOUNTS as usize + 1..items.len()).step_by(3) {
        if let [Item::Block(send, _), Item::Block(receive, _)] = &items[at - 1..=at]
            && receive.source_id() == Some(fixture.network.id(send))
            && receive.account != send.account
        {
            items.swap(at - 1, at);
        }
    }
    items
}

pub fn in_memory(fixture: &Fixture, items: &[Item]) -> Lattice<MemoryStore> {
    let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
    items.iter().for_each(|item| insert(&mut lattice, item));
    lattice
}

pub fn open(disk: &mut MemoryDisk, fixture: &Fixture) -> Logged {
    Lattice::new(fixture.network.clone(), Log::open(disk, &fixture.network).unwrap())
}

/// Adds the items with a slice of compaction after each, and then compacts to the end. It stops if the disk fails.
/// Returns how many items are sure to be durable.
pub fn fill<D: Disk>(disk: &mut D, lattice: &mut Lattice<Log<D::File>>, items: &[Item]) -> usize {
    let (mut compactor, mut durable) = (Compactor::default(), 0);
    lattice.store_mut().set_caught_up(true);
    for (index, item) in items.iter().enumerate() {
        insert(lattice, item);
        if lattice.store_mut().commit().is_err() || compactor.step(disk, lattice, &CONFIG).is_err() {
            return durable;
        }
        if index % 25 == 24 && lattice.store_mut().sync().is_ok() {
            durable = index + 1;
        }
    }
    while compactor.has_work(lattice, &CONFIG) && compactor.step(disk, lattice, &CONFIG).is_ok() {}
    durable
}

/// A disk that has had all the items.
pub fn filled(fixture: &Fixture, items: &[Item]) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    let mut lattice = open(&mut disk, fixture);
    fill(&mut disk, &mut lattice, items);
    disk
}

/// It must hold the first so many items, and give every answer that a lattice in memory gives. Returns how many.
pub fn assert_holds_a_prefix(fixture: &Fixture, lattice: &Logged, items: &[Item]) -> usize {
    let len = (lattice.len() + lattice.store().checkpoints()) as usize;
    let due = in_memory(fixture, &items[..len]);
    assert_eq!(plain::said_and_due(lattice).0, plain::said_and_due(&due).1);
    assert_eq!(lattice.digest(), due.digest());
    for at in due.refs(0..due.len()) {
        assert_eq!((lattice.record(at), lattice.block(at)), (due.record(at), due.block(at)));
        assert_eq!(lattice.find(&due.id(at)), Some(at));
        assert!(lattice.claim(at) == due.claim(at) || !due.is_winner(at));
        assert!(lattice.proof(at).is_none_or(|proof| Some(proof) == due.proof(at)));
    }
    for index in 0..due.store().checkpoints() {
        assert_eq!(lattice.store().checkpoint(index), due.store().checkpoint(index));
        assert_eq!(lattice.store().blocks_before(index), due.store().blocks_before(index));
        assert_eq!(lattice.resolve_checkpoint(index).hash, due.store().checkpoint(index).hash(&fixture.network));
    }
    len
}

pub fn assert_provable(lattice: &Logged) {
    assert_eq!(lattice.refs(0..lattice.len()).find(|at| !lattice.is_provable(*at)), None);
}

pub fn files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let mut files = Vec::new();
    disk.copy().tamper(|name, bytes, _| files.push((name.to_owned(), bytes.clone())));
    files
}
