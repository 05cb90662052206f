//! What the state tree costs with 400,000 accounts: `cargo run --release -p kestrel-proof --example state_tree`.

use std::time::{Duration, Instant};

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Checkpoint, Hash, Lattice, MemoryStore};
use kestrel_proof::State;
use rand::prelude::*;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const ACCOUNTS: usize = 400_000;
const SLICE: usize = 4096;

/// The lattice checks no signature and no hash, so the ids here are random.
struct Economy {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    heads: Vec<BlockId>,
    rng: StdRng,
}

impl Economy {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let (open, mut rng, mut heads) = (fixture.open(0), StdRng::seed_from_u64(1), Vec::new());
        for number in 0..ACCOUNTS {
            let account = if number == 0 { open.account } else { Address(rng.random()) };
            heads.push(BlockId { account, seq: 0, hash: Hash(rng.random()) });
            lattice.insert(&heads[number], &Block { account, ..open.clone() }, None);
        }
        let mut economy = Self { fixture, lattice, heads, rng };
        economy.append(0, mint(1 << 40));
        (1..ACCOUNTS).for_each(|payee| economy.pay(0, payee, 10_000));
        economy.anchor(economy.heads.clone());
        economy
    }

    fn append(&mut self, account: usize, body: Body) -> BlockId {
        let block = Block::after(&self.heads[account], body);
        self.heads[account] = BlockId { account: block.account, seq: block.seq, hash: Hash(self.rng.random()) };
        self.lattice.insert(&self.heads[account], &block, None);
        self.heads[account]
    }

    fn pay(&mut self, payer: usize, payee: usize, cents: u64) {
        let source = self.append(payer, send(self.heads[payee].account, cents));
        self.append(payee, Body::Receive { source });
    }

    fn anchor(&mut self, mut heads: Vec<BlockId>) {
        heads.sort();
        heads.dedup();
        let (Fixture { network, ledger, .. }, (number, prev)) = (&self.fixture, self.lattice.last_checkpoint());
        self.lattice.insert_checkpoint(&Checkpoint::sign(network, ledger, number + 1, prev, heads));
        self.lattice.update();
    }

    /// Counts a checkpoint of so many random payments.
    fn trade(&mut self, payments: usize) {
        let accounts: Vec<usize> = (0..2 * payments).map(|_| self.rng.random_range(1..ACCOUNTS)).collect();
        accounts.chunks(2).for_each(|pair| self.pay(pair[0], pair[1], 1));
        self.anchor(accounts.iter().map(|account| self.heads[*account]).collect());
    }
}

/// Calls `slice` until it gives the root, and prints the time taken since `began`.
fn finish(what: &str, began: Instant, mut slice: impl FnMut() -> Option<Hash>) -> Hash {
    let (setup, mut longest) = (began.elapsed(), Duration::ZERO);
    loop {
        let slice_began = Instant::now();
        let root = slice();
        longest = longest.max(slice_began.elapsed());
        if let Some(root) = root {
            println!("{what}: {:.1?} (set-up {setup:.1?}, longest slice {longest:.1?})", began.elapsed());
            return root;
        }
    }
}

fn main() {
    let mut economy = Economy::new();
    let (heap, began) = (HEAP.current_usage(), Instant::now());
    let mut state = State::new(&economy.lattice);
    finish("build at the last checkpoint", began, || state.update(&economy.lattice, SLICE));
    println!("heap: {:.1} MB", (HEAP.current_usage() - heap) as f64 / 1e6);

    let mut roots = Vec::new();
    for (checkpoints, payments) in [(1, 115), (1, 115), (1, 12_500), (1, 12_500), (200, 10_000), (1, 115), (30, 230)] {
        (0..checkpoints).for_each(|_| economy.trade(payments));
        let what = format!("advance by {checkpoints} checkpoints of {payments} payments");
        let root = finish(&what, Instant::now(), || state.update(&economy.lattice, SLICE));
        roots.push((economy.lattice.last_checkpoint().0, root));
    }

    for (number, root) in [roots[5], roots[3]] {
        older(&economy, number, root);
    }
    (0..100).for_each(|_| economy.trade(230));
    older(&economy, roots[6].0, roots[6].1);
}

fn older(economy: &Economy, number: u64, root: Hash) {
    let (lattice, began) = (&economy.lattice, Instant::now());
    let mut state = State::at(lattice, number);
    let what = format!("build at checkpoint {number} of {}", lattice.last_checkpoint().0);
    assert_eq!(finish(&what, began, || state.work(lattice, SLICE)), root);
}
