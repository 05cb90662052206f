//! A wallet that holds much of what cheats have signed, and few leaves, of any age. Its proofs must give its verdicts.

use kestrel_lattice::{BlockId, Body, Run};
use kestrel_proof::{Base, Builder, Evidence, Prover, Sources};
use proptest::prelude::proptest;
use rand::prelude::*;

use super::cases;
use super::mesh::{Wallet, recent_send};
use super::properties::{check_compaction, check_proof, decided};
use super::world::*;

const STEPS: usize = 40;

proptest! {
    #![proptest_config(cases(150))]

    #[test]
    fn among_many_cheats_every_proof_gives_the_wallets_verdict(seed: u64) {
        run(seed);
    }
}

fn run(seed: u64) {
    let (mut world, mut rng) = (World::of_cheats(seed), StdRng::seed_from_u64(!seed));
    let (mut wallet, mut seen) = (Wallet::new(), 0);
    let mut one_of = |chances: &[f64]| *chances.choose(&mut rng).unwrap();
    let (block_chance, proof_chance) = (one_of(&[0.3, 1.0, 1.0]), one_of(&[0.0, 0.0, 0.1, 0.5]));
    let leaf_chances = [(); ACCOUNTS].map(|()| one_of(&[0.0, 0.0, 0.05, 0.2, 0.6]));
    for _ in 0..STEPS {
        world.step();
        for (id, _) in &world.blocks[seen..] {
            if rng.random_bool(block_chance) {
                wallet.show(&whole_chain(&world, id));
            }
        }
        seen = world.blocks.len();

        let prover = world.prover();
        let mut builder = Builder::new(&prover, ANY_SIZE);
        for (account, leaf_chance) in (0..ACCOUNTS).map(address).zip(leaf_chances) {
            if rng.random_bool(leaf_chance) {
                builder.add_base(prover.newest(&account).unwrap().id(), &[], rng.random_range(0..9)).unwrap();
            }
        }
        if rng.random_bool(proof_chance)
            && let Some((payee, send)) = recent_send(&world, &mut rng)
        {
            builder.add_payment(&payee, &send, Sources::Fewest).unwrap();
        }
        wallet.show(&builder.finish());

        if rng.random_bool(0.2) {
            let payments = decided(&world, &wallet.held);
            for (payee, send) in &payments {
                check_proof(&world, &wallet.held, payee, send);
            }
            check_compaction(&world, &wallet.held, &Vec::from_iter(payments.choose_multiple(&mut rng, 3).copied()));
        }
    }
}

/// A block with all before it, back to its `open`, as its owner can always show it.
fn whole_chain(world: &World, id: &BlockId) -> Evidence {
    let lineage = world.full.lineage(world.full.find(id).unwrap());
    let mut bodies = Vec::from_iter(lineage.map(|at| world.full.block(at).body));
    let Some(Body::Open(enrolment)) = bodies.pop() else { unreachable!("every chain starts with an open") };
    bodies.reverse();
    let prev = network().open_id(id.account).hash;
    let run = Run { account: id.account, seq: 1, prev, bodies, proof: Some(signature(id)) };
    let runs = if id.seq == 0 { Vec::new() } else { vec![run] };
    Evidence { roots: Vec::new(), bases: vec![Base::Open(enrolment)], runs }
}
