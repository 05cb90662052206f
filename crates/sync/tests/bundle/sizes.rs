//! What things cost in a bundle.

use kestrel_lattice::Body;
use rand::prelude::*;

use super::world::{World, after_bodies, copy, pack, unpack};

#[test]
fn one_payment_costs_little_more_than_its_signatures() {
    let world = World::new(1, 300);
    let peer = world.enrolled();
    let mut packer = copy(&peer);
    world.pay(&mut packer, 17, 230, 1_250);
    let bytes = pack(&packer, &peer).len();
    assert!(bytes <= 2 * (64 + 48) + 40, "{bytes}");
}

#[test]
fn a_checkpoint_a_second_costs_an_eighth_of_its_signature_and_about_a_byte_a_payment() {
    let (world, mut rng) = (World::new(1, 200), StdRng::seed_from_u64(1));
    let mut peer = world.enrolled();
    let (mut ledger, seconds, payments) = (copy(&peer), 240, 23);
    for second in 0..seconds {
        for _ in 0..payments {
            let (payer, payee) = (rng.random_range(0..200), rng.random_range(0..200));
            let (to, amount) = (world.opens[payee].account, 100.try_into().unwrap());
            let source = world.extend(&mut ledger, payer, Body::send(to, amount, second / 60));
            world.extend(&mut ledger, payee, Body::Receive { source });
        }
        world.anchor(&mut ledger, usize::MAX);
    }
    let bytes = pack(&ledger, &peer);
    unpack(&bytes, &mut peer).unwrap();
    assert_eq!((peer.digest(), peer.provisional()), (ledger.digest(), 0));

    let overhead = after_bodies(&bytes).len() as f64 - f64::from(8 * seconds);
    assert!(overhead <= 1.1 * f64::from(seconds * payments), "{overhead}");
}
