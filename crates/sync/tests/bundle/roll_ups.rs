//! A bundle with roll-ups is smaller, is passed on as it came, and proves no more than the ledger has signed.

use kestrel_lattice::fixture::mint;
use kestrel_lattice::{Hash, RollUp, RollUpSigner};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Draft, Error, singles};
use rand::prelude::*;

use super::world::{Device, World, copy, missing, pack, unpack};

/// A ledger with 300 checkpoints of a few payments each, its roll-ups, and a copy from when it had 20.
fn history() -> (Device, Vec<RollUp>, Device) {
    let (world, mut rng) = (World::new(5, 40), StdRng::seed_from_u64(5));
    let (mut ledger, mut early) = (world.enrolled(), world.empty());
    world.extend(&mut ledger, 0, mint(100_000));
    (1..40).for_each(|account| world.pay(&mut ledger, 0, account, 2000));
    for number in 1..=300 {
        for _ in 0..rng.random_range(1..5) {
            world.pay(&mut ledger, rng.random_range(1..40), rng.random_range(1..40), 5);
        }
        world.anchor(&mut ledger, 1000);
        if number == 20 {
            early = copy(&ledger);
        }
    }
    let roll_ups = RollUpSigner::new(128).advance(&ledger, &world.fixture.ledger, usize::MAX);
    assert_eq!(Vec::from_iter(roll_ups.iter().map(RollUp::numbers)), [1..=128, 129..=256]);
    (ledger, roll_ups, early)
}

fn taker(mut device: Device) -> Device {
    device.take_roll_ups();
    device
}

fn pack_with(packer: &Device, peer: &Device, roll_ups: &[RollUp]) -> Vec<u8> {
    let draft = Draft::extract(packer, &MissingSet { roll_ups: Some(roll_ups.into()), ..missing(packer, peer) });
    assert_eq!(draft.checkpoints() as u64, packer.last_checkpoint().0 - peer.last_checkpoint().0);
    draft.encode()
}

fn fill(reader: &mut Device, ledger: &Device) {
    for roll_up in Vec::from_iter(reader.unfilled_roll_ups().copied()) {
        let bytes = singles::encode(ledger, roll_up.numbers()).unwrap();
        singles::decode(reader, &roll_up, &bytes).unwrap().iter().for_each(|it| _ = reader.insert_checkpoint(it));
        reader.update();
    }
    assert_eq!((reader.missing_checkpoints(), reader.equivocation()), (0, None));
}

#[test]
fn a_reader_agrees_before_it_has_the_single_checkpoints_and_can_pass_them_on_afterwards() {
    let (ledger, roll_ups, early) = history();
    let (mut reader, mut agency) = (taker(copy(&early)), copy(&early));
    let bytes = pack_with(&ledger, &reader, &roll_ups);
    assert!(bytes.len() < pack(&ledger, &reader).len());
    assert_eq!(unpack(&bytes, &mut agency), Err(Error::RolledUp));
    unpack(&bytes, &mut reader).unwrap();
    assert_eq!((reader.digest(), reader.missing_checkpoints()), (ledger.digest(), 128));

    fill(&mut reader, &ledger);
    unpack(&pack(&reader, &agency), &mut agency).unwrap();
    assert_eq!(agency.digest(), ledger.digest());
}

#[test]
fn a_node_with_gaps_passes_its_roll_ups_on_to_a_peer_that_has_some_of_their_checkpoints() {
    let (ledger, roll_ups, early) = history();
    let mut relay = taker(Device::new(ledger.network().clone(), Default::default()));
    unpack(&pack_with(&ledger, &relay, &roll_ups), &mut relay).unwrap();
    let [mut second, mut third] = [copy(&early), copy(&early)].map(taker);
    unpack(&pack_with(&relay, &second, &[]), &mut second).unwrap();
    unpack(&pack_with(&second, &third, &[]), &mut third).unwrap();
    assert_eq!((third.digest(), third.missing_checkpoints()), (ledger.digest(), 236));
    fill(&mut third, &ledger);
}

#[test]
fn an_altered_roll_up_proves_nothing() {
    let (ledger, roll_ups, early) = history();
    let [first, second] = roll_ups[..] else { panic!("there are two") };
    for altered in [
        RollUp { signature: first.signature, ..second },
        RollUp { last: 192, hash: ledger.counted_hash(192).unwrap(), ..second },
    ] {
        let mut reader = taker(copy(&early));
        assert_eq!(unpack(&pack_with(&ledger, &reader, &[altered]), &mut reader), Err(Error::Unproved));
        assert_eq!(reader.len(), early.len());
    }
    // One for another chain is not packed at all.
    let reader = taker(copy(&early));
    assert_eq!(pack_with(&ledger, &reader, &[RollUp { hash: Hash::MAX, ..second }]), pack(&ledger, &reader));
}

#[test]
fn no_damage_to_the_single_checkpoints_gives_other_checkpoints() {
    let (ledger, roll_ups, early) = history();
    let mut reader = taker(early);
    unpack(&pack_with(&ledger, &reader, &roll_ups), &mut reader).unwrap();
    let bytes = singles::encode(&ledger, roll_ups[1].numbers()).unwrap();
    let checkpoints = singles::decode(&reader, &roll_ups[1], &bytes).unwrap();
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1 << (place % 8);
        for damaged in [&damaged[..], &bytes[..place]] {
            assert!(singles::decode(&reader, &roll_ups[1], damaged).is_none_or(|read| read == checkpoints));
        }
    }
}
