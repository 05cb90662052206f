//! Bundles that must be refused.

use kestrel_coder::{Bodies, Entry, Segment};
use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockStore, Checkpoint, Hash, StoredProof};
use kestrel_sync::bundle::{Decoded, Error};
use proptest::prelude::{ProptestConfig, prop_assert, proptest};
use rand::prelude::*;

use super::tangles::Tangle;
use super::world::{Device, World, after_bodies, check, copy, ids, pack, unpack};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn damaged_bytes_never_add_what_the_packer_does_not_hold(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let (packer, mut peer) = (tangle.device(&mut rng), tangle.device(&mut rng));
        let (honest, due) = (pack(&packer, &peer), &ids(&packer) | &ids(&peer));
        for _ in 0..60 {
            let (mut bytes, at) = (honest.clone(), rng.random_range(0..honest.len()));
            match rng.random_range(0..5) {
                0 => bytes.truncate(at),
                1 => bytes.insert(at, rng.random()),
                2 => rng.fill(&mut bytes[at..]),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
            _ = unpack(&bytes, &mut peer);
        }
        prop_assert!(ids(&peer).is_subset(&due));
        unpack(&honest, &mut peer).unwrap();
        prop_assert!(ids(&peer) == due);
    }
}

/// What a peer says to a bundle from a packer that has done this to its own lattice.
fn answer(mischief: impl FnOnce(&World, &mut Device)) -> Result<(), Error> {
    let world = World::new(1, 3);
    let peer = world.enrolled();
    let mut packer = copy(&peer);
    world.extend(&mut packer, 0, mint(9));
    mischief(&world, &mut packer);
    packer.update();
    check(&pack(&packer, &peer), &peer).map(|_| ())
}

#[test]
fn a_packer_is_not_believed() {
    assert_eq!(answer(|_, _| ()), Ok(()));
    let signed_by_another = answer(|world, packer| {
        let theft = world.next(packer, 1, send(world.opens[2].account, 5));
        let id = packer.network().id(&theft);
        packer.insert(&id, &theft, Some(&StoredProof::Signed(world.keys[2].sign_block(&id))));
    });
    let minted_by_a_resident = answer(|world, packer| _ = world.extend(packer, 1, mint(5)));
    let enrolled_elsewhere = answer(|_, packer| {
        let open = Fixture::new(2).open(7);
        packer.insert(&packer.network().id(&open), &open, None);
    });
    let anchored_by_an_impostor = answer(|world, packer| {
        let theft = world.next(packer, 1, send(world.opens[2].account, 5));
        let id = packer.network().id(&theft);
        packer.insert(&id, &theft, None);
        packer.insert_checkpoint(&Checkpoint::sign(packer.network(), &world.keys[2], 1, Hash::default(), vec![id]));
    });
    assert_eq!(
        [signed_by_another, minted_by_a_resident, enrolled_elsewhere, anchored_by_an_impostor],
        [Err(Error::Unproved); 4]
    );
}

#[test]
fn a_device_that_lacks_the_past_or_guesses_it_wrongly_is_told_so() {
    let world = World::new(1, 2);
    let (mut behind, mut astray, mut peer) = (world.enrolled(), world.enrolled(), world.enrolled());
    world.extend(&mut astray, 0, mint(1));
    world.extend(&mut peer, 0, mint(2));
    let mut packer = copy(&peer);
    world.pay(&mut packer, 0, 1, 1);
    let bytes = pack(&packer, &peer);

    assert_eq!(unpack(&bytes, &mut world.empty()), Err(Error::PastMissing));
    assert_eq!(unpack(&bytes, &mut behind), Err(Error::PastMissing));
    assert_eq!(unpack(&bytes, &mut astray), Err(Error::Unproved));
    assert_eq!((behind.len(), astray.len(), astray.store().addresses()), (2, 3, 2));
}

#[test]
fn accounts_enrolled_since_do_not_spoil_a_short_prefix() {
    let world = World::new(1, 200);
    let (mut packer, mut peer) = (world.empty(), world.empty());
    for device in [&mut packer, &mut peer] {
        world.opens[..100].iter().for_each(|open| _ = world.hear(device, open));
    }
    (1..100).for_each(|payee| world.pay(&mut packer, 0, payee, 1));
    let bytes = pack(&packer, &peer);
    world.opens[100..].iter().for_each(|open: &Block| _ = world.hear(&mut peer, open));
    assert_eq!(unpack(&bytes, &mut peer).unwrap().blocks, 198);
}

/// The same honest bundle, with other bodies in it.
fn with_bodies(honest: &[u8], bodies: &Bodies) -> Vec<u8> {
    let (coded, rest) = (kestrel_coder::encode(bodies), after_bodies(honest));
    let length = [coded.len() as u8 | 0x80, (coded.len() >> 7) as u8 | 0x80, (coded.len() >> 14) as u8];
    [&honest[..2], &length[..], &coded, rest].concat()
}

#[test]
fn a_few_bytes_may_not_unpack_to_many_blocks_but_an_honest_packer_may_send_them() {
    let world = World::new(1, 1);
    let mut peer = world.enrolled();
    let mut packer = copy(&peer);
    world.extend(&mut packer, 0, mint(1));
    let segments = vec![Segment { account: 0, len: 100_000 }];
    let bomb = with_bodies(
        &pack(&packer, &peer),
        &Bodies { accounts: 1, segments, entries: vec![Entry::Mint { amount: 1 }; 100_000] },
    );
    assert_eq!(Decoded::decode(&bomb).err(), Some(Error::TooLarge));

    (1..3_000).for_each(|_| _ = world.extend(&mut packer, 0, mint(1)));
    assert_eq!(unpack(&pack(&packer, &peer), &mut peer).unwrap().blocks, 3_000);
}
