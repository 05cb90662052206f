//! What enrolled keys can do to the bundles of honest devices: each short name, sum and cap in turn.

use std::collections::BTreeMap;

use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::{Block, BlockId, Body, Hash, Ref, StoredProof};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Decoded, Draft, Error, LONGEST_SEGMENT};

use super::world::{Device, World, copy, ids, missing, pack, unpack};

/// Two rivals after `prev` whose hashes are alike to `short`.
fn colliding(world: &World, prev: &BlockId, short: impl Fn(&Hash) -> &[u8]) -> [Block; 2] {
    let (block, mut seen) = (|cents| Block::after(prev, send(prev.account, cents)), BTreeMap::new());
    let collides = |n| Some([seen.insert(short(&world.fixture.network.id(&block(n)).hash).to_vec(), n)?, n]);
    (1..).find_map(collides).unwrap().map(block)
}

/// Adds blocks that have no proof to an account, and then one that has.
fn run(world: &World, device: &mut Device, account: usize, length: u32) {
    let mut block = world.next(device, account, mint(1));
    for _ in 1..length {
        let id = device.network().id(&block);
        device.insert(&id, &block, None);
        block = Block::after(&id, mint(1));
    }
    world.hear(device, &block);
}

#[test]
fn rivals_whose_hashes_start_alike_are_told_apart_in_whichever_order_they_came() {
    let world = World::new(1, 3);
    let rivals = colliding(&world, &world.fixture.network.id(&world.opens[1]), |hash| &hash.0[..4]);
    for held in [&[0][..], &[1], &[0, 1], &[1, 0]] {
        let [mut packer, mut peer] = [(); 2].map(|()| world.enrolled());
        held.iter().for_each(|rival| _ = world.hear(&mut peer, &rivals[*rival]));
        let source = world.hear(&mut packer, &rivals[1]);
        world.hear(&mut packer, &Block::after(&source, send(source.account, 1)));
        world.extend(&mut packer, 2, Body::Receive { source });
        unpack(&pack(&packer, &peer), &mut peer).unwrap();
        assert!(ids(&peer).is_superset(&ids(&packer)));
    }
}

#[test]
fn a_base_that_is_named_in_full_must_still_be_held() {
    let world = World::new(1, 1);
    let (mut peer, mut behind) = (world.enrolled(), world.enrolled());
    let [base, _] = [1, 2].map(|cents| world.hear(&mut peer, &world.next(&behind, 0, mint(cents))));
    let mut packer = copy(&peer);
    world.hear(&mut packer, &Block::after(&base, mint(3)));
    assert_eq!(unpack(&pack(&packer, &peer), &mut behind), Err(Error::PastMissing));
}

#[test]
fn losers_whose_hashes_end_alike_do_not_hide_each_other() {
    let world = World::new(1, 2);
    let mut ledger = world.enrolled();
    world.extend(&mut ledger, 1, send(world.opens[0].account, 1 << 40));
    world.anchor(&mut ledger, 100);
    let rivals = colliding(&world, &world.fixture.network.id(&world.opens[1]), |hash| &hash.0[28..]);
    let [mut one, mut other] = rivals.map(|rival| {
        let mut device = copy(&ledger);
        world.hear(&mut device, &rival);
        device
    });
    assert!(one.digest() == other.digest() && one.fingerprint() != other.fingerprint());
    unpack(&pack(&one, &other), &mut other).unwrap();
    unpack(&pack(&other, &one), &mut one).unwrap();
    assert_eq!(one.fingerprint(), other.fingerprint());
}

#[test]
fn a_stretch_that_no_reader_would_take_is_left_out_and_spoils_nothing_else() {
    let world = World::new(1, 3);
    let [mut packer, mut peer] = [(); 2].map(|()| world.enrolled());
    let payment = world.next(&packer, 0, send(world.opens[1].account, 1));
    let source = packer.network().id(&payment);
    packer.insert(&source, &payment, None);
    packer.update();
    run(&world, &mut packer, 0, LONGEST_SEGMENT);
    let claim = world.next(&packer, 1, Body::Receive { source });
    let other = world.next(&packer, 2, send(world.opens[1].account, 1));
    let honest = [claim, other].map(|block| world.hear(&mut packer, &block));
    unpack(&pack(&packer, &peer), &mut peer).unwrap();
    assert!(honest.iter().all(|id| peer.find(id).is_some()) && peer.find(&source).is_none());
}

#[test]
fn a_longer_chain_is_split_where_it_has_proofs() {
    let world = World::new(1, 1);
    let [mut packer, mut peer] = [(); 2].map(|()| world.enrolled());
    [10, 20, LONGEST_SEGMENT, 1].into_iter().for_each(|length| run(&world, &mut packer, 0, length));
    // If these three heads kept their BLS signatures, they would be summed, and the sum would not hold.
    let config = kestrel_sync::Config { aggregate_heads: 2, ..kestrel_sync::Config::DEFAULT };
    unpack(&Draft::extract(&packer, &missing(&packer, &peer)).encode_at(config), &mut peer).unwrap();
    assert_eq!(peer.fingerprint(), packer.fingerprint());
}

/// This took hours while each head's proof cost a look at every rival.
#[test]
fn a_hundred_thousand_rivals_are_packed_in_linear_time() {
    let world = World::new(1, 1);
    let (mut packer, open) = (world.enrolled(), world.fixture.network.id(&world.opens[0]));
    for block in (1..=100_000).map(|cents| Block::after(&open, mint(cents))) {
        packer.insert(&packer.network().id(&block), &block, Some(&StoredProof::default()));
    }
    let missing = MissingSet { mark: packer.len(), blocks: (1..packer.len()).map(Ref).collect(), ..Default::default() };
    assert_eq!(Decoded::decode(&Draft::extract(&packer, &missing).encode()).unwrap().blocks(), 100_000);
}
