//! How many steps it takes to find where a payment's money comes from: `provenance TRACE.csv SIDE`.
//!
//! The trace's shared history is anchored, and one side then trades with no checkpoint. Whoever signs on two sides is
//! made a known cheat. The payments that are traced are a sample of the last tenth.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::time::Instant;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Checkpoint, Lattice, MemoryStore, Proof, Ref};
use kestrel_wallet::provenance::{Horizon, Origin, Provenance};

const SAMPLES: usize = 1000;
/// That of the wallet's page.
const BUDGET: u32 = 200_000;

struct Economy {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    heads: BTreeMap<u64, BlockId>,
    /// Nothing here checks a signature, so every block has the same.
    proof: Proof,
}

impl Economy {
    fn head(&mut self, account: u64) -> BlockId {
        *self.heads.entry(account).or_insert_with(|| {
            let mut open = Block { body: Body::Open(Box::default()), ..Block::open(Default::default()) };
            open.account = if account == 0 { self.fixture.address(0) } else { address(account) };
            let id = self.fixture.network.id(&open);
            self.lattice.insert(&id, &open, None);
            id
        })
    }

    fn sign(&mut self, account: u64, body: Body) -> Ref {
        let block = Block::after(&self.head(account), body);
        let id = self.fixture.network.id(&block);
        self.heads.insert(account, id);
        self.lattice.insert_with_proof(&id, &block, Some(&self.proof))
    }

    fn pay(&mut self, [payer, payee, cents, received]: [u64; 4]) -> Ref {
        let to = self.head(payee).account;
        let at = self.sign(payer, send(to, cents));
        if received == 1 {
            self.sign(payee, Body::Receive { source: self.lattice.id(at) });
        }
        at
    }
}

fn address(account: u64) -> Address {
    Address(std::array::from_fn(|i| account.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()[i % 8]))
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, side] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a trace and a side".into());
    };
    let mut sides: BTreeMap<String, Vec<[u64; 4]>> = BTreeMap::new();
    for row in std::fs::read_to_string(path)?.lines().skip(1) {
        let row: Vec<&str> = row.split(',').collect();
        sides.entry(row[1].into()).or_default().push([
            row[2].parse()?,
            row[3].parse()?,
            row[4].parse()?,
            row[5].parse()?,
        ]);
    }
    let [shared, ours] = ["all", side].map(|side| sides.remove(side).unwrap_or_default());
    let elsewhere: BTreeSet<u64> = sides.values().flatten().map(|row| row[0]).collect();

    let fixture = Fixture::new(1);
    let proof = Proof::Signed(fixture.ledger.sign_block(&fixture.network.open_id(address(1))));
    let lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
    let mut economy = Economy { fixture, lattice, heads: BTreeMap::new(), proof };
    economy.sign(0, mint(1 << 60));
    shared.into_iter().for_each(|row| _ = economy.pay(row));
    let mut heads: Vec<BlockId> = economy.heads.values().copied().collect();
    heads.sort();
    let (Fixture { network, ledger, .. }, settled) = (&economy.fixture, economy.heads.clone());
    let checkpoint = Checkpoint::sign(network, ledger, 1, economy.lattice.last_checkpoint().1, heads);
    economy.lattice.insert_checkpoint(&checkpoint);
    economy.lattice.update();

    let cheats: BTreeSet<u64> = ours.iter().map(|row| row[0]).filter(|payer| elsewhere.contains(payer)).collect();
    let sends: Vec<Ref> = ours.into_iter().map(|row| economy.pay(row)).collect();
    for cheat in &cheats {
        // A rival of an anchored block proves the fork, and changes no verdict.
        let dead = economy.lattice.find(&settled[cheat]).and_then(|at| economy.lattice.block(at).prev_id());
        economy.heads.extend(dead.map(|prev| (*cheat, prev)));
        economy.sign(*cheat, send(address(1), 1 << 61));
    }
    economy.lattice.update();

    let last = &sends[sends.len() * 9 / 10..];
    let mut origins: BTreeMap<Origin, usize> = BTreeMap::new();
    let trace = |send: &Ref| {
        let (mut provenance, began) = (Provenance::new(&economy.lattice, Horizon::Checkpoint, BUDGET), Instant::now());
        *origins.entry(provenance.of(*send).origin).or_default() += 1;
        (BUDGET - provenance.budget(), began.elapsed())
    };
    let mut costs: Vec<_> = last.iter().step_by(last.len().div_ceil(SAMPLES)).map(trace).collect();
    costs.sort();
    println!("{} provisional blocks, {} cheats, {origins:?}", economy.lattice.provisional(), cheats.len());
    for per_mille in [500, 900, 990, 999, 1000] {
        let (steps, time) = costs[(costs.len() - 1) * per_mille / 1000];
        println!("p{:<5} {steps:>8} steps {time:>10.2?}", per_mille as f64 / 10.0);
    }
    Ok(())
}
