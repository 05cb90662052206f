//! Light wallets that pass evidence of every kind and age to each other, in any order, and compact now and then.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId};
use kestrel_proof::{Builder, Changes, Evidence, PartialLattice, Prover, Sources, Verified};
use rand::prelude::*;

use super::world::*;

const WALLETS: usize = 3;
const STEPS: usize = 40;

pub struct Wallet {
    pub held: PartialLattice,
    /// All that it has taken in since it last compacted.
    pub log: Vec<Verified>,
    /// The payments that it has bound itself to keep since then, each after its payee, and the sends that prove them.
    pub pledged: Vec<(Address, BlockId)>,
    pub proved: BTreeSet<BlockId>,
}

impl Wallet {
    pub fn new() -> Self {
        Self { held: empty_wallet(), log: Vec::new(), pledged: Vec::new(), proved: BTreeSet::new() }
    }

    /// A wallet that has just compacted, and has kept this.
    pub fn rebuilt(evidence: Evidence) -> Self {
        let mut read_back = Evidence::default();
        evidence.into_parts().iter().for_each(|part| read_back.append(transmit(part)));
        let mut wallet = Self::new();
        wallet.insert(read_back.trusted(network()));
        wallet
    }

    /// Takes in evidence from a neighbour.
    pub fn show(&mut self, evidence: &Evidence) -> Changes {
        self.insert(self.held.verify(transmit(evidence)).unwrap())
    }

    fn insert(&mut self, evidence: Verified) -> Changes {
        let changes = self.held.insert(&evidence);
        self.log.push(evidence);
        changes
    }

    pub fn ids(&self) -> Vec<BlockId> {
        self.held.addresses().flat_map(|account| self.held.blocks_of(account)).map(|(id, _)| id).collect()
    }
}

/// Runs one world. `deliver` must show the evidence to the wallet, and checks what it likes before and after that.
pub fn run(seed: u64, mut deliver: impl FnMut(&World, &mut Wallet, &Evidence, &mut StdRng)) {
    let (mut world, mut rng) = (World::new(seed), StdRng::seed_from_u64(!seed));
    let mut wallets = [(); WALLETS].map(|()| Wallet::new());
    let mut in_flight = Vec::new();
    for _ in 0..STEPS {
        world.step();
        in_flight.push(any_evidence(&world.prover(), &world, &mut rng));
        in_flight.push(any_evidence(&wallets.choose(&mut rng).unwrap().held, &world, &mut rng));
        for _ in 0..2 {
            let age = *[2, 2, 8, usize::MAX].choose(&mut rng).unwrap();
            let evidence = in_flight.iter().rev().take(age).choose(&mut rng).unwrap();
            deliver(&world, wallets.choose_mut(&mut rng).unwrap(), evidence, &mut rng);
        }
        if rng.random_bool(0.05) {
            let wallet = wallets.choose_mut(&mut rng).unwrap();
            let mut builder = Builder::new(&wallet.held, usize::MAX).keeping_signatures();
            (0..8).for_each(|_| add_anything(&mut builder, &wallet.held, &world, &mut rng));
            *wallet = Wallet::rebuilt(builder.finish());
        }
    }
}

fn any_evidence(prover: &impl Prover, world: &World, rng: &mut StdRng) -> Evidence {
    let mut builder = Builder::new(prover, ANY_SIZE);
    (0..rng.random_range(1..3)).for_each(|_| add_anything(&mut builder, prover, world, rng));
    builder.finish()
}

fn add_anything<P: Prover>(builder: &mut Builder<P>, prover: &P, world: &World, rng: &mut StdRng) {
    let held = world.blocks.iter().rev().filter(|(id, _)| id.seq == 0 || prover.block(id).is_some());
    let (id, _) = held.take(rng.random_range(1..30)).choose(rng).unwrap();
    let room = if rng.random_bool(0.9) { ANY_SIZE } else { rng.random_range(0..5000) };
    _ = builder.whole(room, |builder| match rng.random_range(0..10) {
        0 => builder.add_chain(id),
        1 => builder.add_chain_page(id).map(drop),
        2 => builder.add_links(id),
        3 => builder.add_alone(id),
        4 => match prover.newest(&id.account) {
            Some(base) => builder.add_base(base.id(), &[], rng.random_range(0..9)),
            None => Ok(()),
        },
        _ => match recent_send(world, rng) {
            Some((payee, send)) => builder.add_payment(&payee, &send, Sources::Fewest),
            None => Ok(()),
        },
    });
}

/// A send, after its payee.
pub fn recent_send(world: &World, rng: &mut StdRng) -> Option<(Address, BlockId)> {
    world.sends().into_iter().rev().take(rng.random_range(1..20)).choose(rng)
}
