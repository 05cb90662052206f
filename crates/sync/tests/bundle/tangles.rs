//! Bundles between devices that hold random parts of a graph with no structure.

use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::{Address, Amount, Block, BlockId, BlockStore, Body, Chain, Checkpoint, Hash, Ref, plain};
use kestrel_sync::bundle::{Admitted, Draft, Extraction};
use proptest::prelude::{ProptestConfig, prop_assert, prop_assert_eq, proptest};
use rand::prelude::*;

use super::world::{Device, World, check, copy, ids, missing, pack, reconcile, unpack};

/// Blocks that fork anywhere and claim anything, and the checkpoints of a ledger that hears them late or never,
/// anchors receives that still wait, and may err.
pub struct Tangle {
    world: World,
    blocks: Vec<Block>,
    checkpoints: Vec<Checkpoint>,
}

impl Tangle {
    pub fn new(rng: &mut StdRng) -> Self {
        let world = World::new(rng.random(), rng.random_range(1..7));
        let id = |block: &Block| world.fixture.network.id(block);
        let (mut blocks, mut checkpoints, mut ledger) = (world.opens.clone(), Vec::new(), world.enrolled());
        let (forking, anchoring) = (rng.random_range(0.0..0.5), *[0.0, 0.1, 0.3].choose(rng).unwrap());
        for _ in 0..rng.random_range(1..50) {
            let account = world.opens.choose(rng).unwrap().account;
            let own: Vec<&Block> = blocks.iter().filter(|block| block.account == account).collect();
            let prev = id(if rng.random_bool(forking) { own.choose(rng) } else { own.last() }.unwrap());
            let cents = rng.random_range(1..=Amount::MOST) >> rng.random_range(0..64) | 1;
            let any = id(blocks.choose(rng).unwrap());
            let pays_it = |block: &&Block| matches!(block.body, Body::Send { to, .. } if to == account);
            let payment = blocks.iter().filter(pays_it).choose(rng).map_or(any, id);
            let body = match rng.random_range(0..20) {
                0..8 if account == world.opens[0].account => mint(cents),
                8 => Body::Receive { source: BlockId { hash: Hash(rng.random()), seq: rng.random(), ..any } },
                9 => Body::Receive { source: BlockId { account: Address(rng.random()), ..any } },
                10 => Body::send(Address(rng.random()), cents.try_into().unwrap(), rng.random()),
                11 => send(Address(std::array::from_fn(|i| if i < 8 { any.account.0[i] } else { 0 })), cents),
                12..14 => Body::Receive { source: any },
                14..17 => Body::Receive { source: payment },
                _ => send(any.account, cents),
            };
            blocks.push(Block::after(&prev, body));
            if rng.random_bool(anchoring) {
                let cut_off = world.opens.choose(rng).unwrap().account;
                for block in blocks[..rng.random_range(0..=blocks.len())].iter().filter(|it| it.account != cut_off) {
                    ledger.insert(&id(block), block, None);
                }
                ledger.update();
                checkpoints.push(world.anchor(&mut ledger, rng.random_range(1..30)));
            }
        }
        if let Some(Checkpoint { number, heads, .. }) = checkpoints.choose(rng).filter(|_| rng.random_bool(0.1)) {
            let fixture = &world.fixture;
            checkpoints.push(Checkpoint::sign(&fixture.network, &fixture.ledger, *number, Hash::MAX, heads.clone()));
        }
        Self { world, blocks, checkpoints }
    }

    /// A device that has heard some of it, live.
    pub fn device(&self, rng: &mut StdRng) -> Device {
        let (mut device, share) = (self.world.empty(), rng.random_range(0.7..1.0));
        for block in self.blocks.iter().filter(|_| rng.random_bool(share)) {
            if block.prev_id().is_none_or(|prev| device.find(&prev).is_some()) {
                self.world.hear(&mut device, block);
            }
        }
        self.checkpoints.iter().filter(|_| rng.random_bool(share)).for_each(|one| _ = device.insert_checkpoint(one));
        device.update();
        device
    }

    /// A device that holds the same, which came in another order.
    fn twin(&self, device: &Device, rng: &mut StdRng) -> Device {
        let (mut twin, mut left) =
            (self.world.empty(), (0..device.len()).map(|at| device.block(Ref(at))).collect::<Vec<_>>());
        while !left.is_empty() {
            let next = rng.random_range(0..left.len());
            if left[next].prev_id().is_none_or(|prev| twin.find(&prev).is_some()) {
                self.world.hear(&mut twin, &left.swap_remove(next));
            }
        }
        checkpoints(device).iter().rev().for_each(|checkpoint| _ = twin.insert_checkpoint(checkpoint));
        twin.update();
        twin
    }
}

fn checkpoints(device: &Device) -> Vec<Checkpoint> {
    (0..device.store().checkpoints()).map(|index| device.store().checkpoint(index)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(250))]

    #[test]
    fn devices_that_meet_in_any_order_pass_on_all_that_they_hold(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let mut devices: Vec<Device> = (0..3).map(|_| tangle.device(&mut rng)).chain([tangle.world.empty()]).collect();
        for _ in 0..6 {
            devices.shuffle(&mut rng);
            let [packer, peer, ..] = &mut devices[..] else { unreachable!() };
            let (due, counted) = (&ids(packer) | &ids(peer), peer.last_checkpoint().0);
            let bytes = pack(packer, peer);
            unpack(&bytes, peer).unwrap();
            prop_assert_eq!(ids(peer), due);
            for checkpoint in checkpoints(packer).iter().filter(|checkpoint| checkpoint.number > counted) {
                prop_assert!(peer.holds_checkpoint(checkpoint.number, &checkpoint.hash(peer.network())));
            }
            let mut held = checkpoints(peer);
            held.sort_by_key(|checkpoint| checkpoint.number);
            prop_assert_eq!(Chain::uncovered(peer.network(), &held), None);
            prop_assert!(packer.equivocation().is_none() || peer.equivocation().is_some());
            let (said, due) = plain::said_and_due(peer);
            prop_assert!(peer.equivocation().is_some() || said == due);
            prop_assert_eq!(unpack(&bytes, peer), Ok(Admitted::default()));
        }
    }

    #[test]
    fn one_reconciliation_and_its_two_bundles_leave_two_devices_with_the_same(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        // In these a receive may have come long before its source.
        let mut ends = [(); 2].map(|()| tangle.twin(&tangle.device(&mut rng), &mut rng));
        let (due, (missing, _)) = (&ids(&ends[0]) | &ids(&ends[1]), reconcile(&ends, rng.random()));
        let bundles = [0, 1].map(|from| Draft::extract(&ends[from], &missing[from]).encode());
        for (to, end) in ends.iter_mut().enumerate() {
            unpack(&bundles[1 - to], end).unwrap();
            prop_assert_eq!(&ids(end), &due);
        }
        prop_assert!(ends.iter().any(|end| end.equivocation().is_some()) || ends[0].fingerprint() == ends[1].fingerprint());
    }

    #[test]
    fn the_bytes_do_not_depend_on_the_order_of_arrival(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let (packer, peer) = (tangle.device(&mut rng), tangle.device(&mut rng));
        prop_assert_eq!(pack(&packer, &peer), pack(&tangle.twin(&packer, &mut rng), &peer));
    }

    #[test]
    fn a_third_device_takes_the_very_blocks_that_were_packed_or_nothing(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let [packer, peer, mut third] = [(); 3].map(|()| tangle.device(&mut rng));
        let before = ids(&third);
        let news = &ids(&packer) - &ids(&peer);
        let taken = unpack(&pack(&packer, &peer), &mut third).is_ok();
        prop_assert_eq!(ids(&third), if taken { &before | &news } else { before });
    }

    #[test]
    fn blocks_may_arrive_at_both_ends_meanwhile(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let [mut packer, mut peer, late] = [(); 3].map(|()| tangle.device(&mut rng));
        let (missing, due) = (missing(&packer, &peer), &(&ids(&packer) | &ids(&peer)) | &ids(&late));
        let hear_late = |device: &mut Device| (0..late.len()).for_each(|at| _ = tangle.world.hear(device, &late.block(Ref(at))));
        let bytes = Draft::extract(&packer, &missing).encode();
        let equivocation = packer.equivocation();
        let (mut extraction, mut arrivals) = (Extraction::new(&packer, missing.clone()), 0..late.len());
        let in_slices = std::iter::repeat_with(|| {
            let draft = extraction.advance(&packer, 7);
            arrivals.next().map(|at| tangle.world.hear(&mut packer, &late.block(Ref(at))));
            draft
        });
        prop_assert_eq!(&in_slices.flatten().next().unwrap().encode(), &bytes);
        hear_late(&mut packer);
        let again = Draft::extract(&packer, &missing).encode();
        if packer.equivocation() == equivocation {
            prop_assert_eq!(&again, &bytes);
        } else {
            // A late block has let a checkpoint count, and so shown an equivocation. The peer must be shown it too.
            let mut shown = copy(&peer);
            unpack(&again, &mut shown).unwrap();
            prop_assert_eq!(ids(&shown), &ids(&peer) | &missing.blocks.iter().map(|at| packer.id(*at)).collect());
            for checkpoint in packer.checkpoints_numbered(packer.equivocation().unwrap()) {
                prop_assert!(shown.holds_checkpoint(checkpoint.number, &checkpoint.hash(shown.network())));
            }
        }
        let verified = check(&bytes, &peer).unwrap();
        hear_late(&mut peer);
        verified.admit(&mut peer).unwrap();
        prop_assert_eq!(peer.len() as usize, due.len());
        prop_assert_eq!(ids(&peer), due);
    }

    #[test]
    fn a_cut_missing_set_is_read_rightly_by_a_peer_that_holds_later_blocks(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let [packer, peer] = [(); 2].map(|()| tangle.device(&mut rng));
        let packer = tangle.twin(&packer, &mut rng);
        let missing = missing(&packer, &peer);
        for most in 1..missing.blocks.len() {
            let bytes = Draft::extract(&packer, &missing.cut(&packer, most)).encode();
            prop_assert_eq!(check(&bytes, &peer).map(drop), Ok(()));
        }
    }

    #[test]
    fn subsets_of_any_size_bring_everything_in_turns(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let (mut packer, mut peer) = (tangle.world.empty(), tangle.device(&mut rng));
        // Blocks that came in bundles have few proofs.
        (0..3).for_each(|_| _ = unpack(&pack(&tangle.device(&mut rng), &packer), &mut packer).unwrap());
        while !ids(&peer).is_superset(&ids(&packer)) {
            let subset = missing(&packer, &peer).oldest_proved(&packer, rng.random_range(0..8));
            let admitted = unpack(&Draft::extract(&packer, &subset).encode(), &mut peer).unwrap();
            prop_assert!(admitted.blocks > 0 && admitted.blocks as usize == subset.blocks.len());
        }
    }

    #[test]
    fn a_missing_set_cut_to_size_arrives_in_turns(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let tangle = Tangle::new(&mut rng);
        let (mut packer, mut most) = (tangle.world.empty(), 1);
        for _ in 0..4 {
            let bytes = pack(&tangle.device(&mut rng), &packer);
            most = most.max(unpack(&bytes, &mut packer).unwrap().blocks as usize);
        }
        let mut peer = tangle.world.empty();
        while peer.len() < packer.len() {
            let cut = missing(&packer, &peer).cut(&packer, most);
            prop_assert!((1..=most).contains(&cut.blocks.len()));
            let admitted = unpack(&Draft::extract(&packer, &cut).encode(), &mut peer).unwrap();
            prop_assert_eq!(admitted.blocks as usize, cut.blocks.len());
        }
    }
}

#[test]
fn tangles_have_receives_that_are_anchored_before_their_sources_or_without_any() {
    let (mut early, mut unfounded) = (0, 0);
    for seed in 0..250 {
        let Tangle { world, blocks, checkpoints } = Tangle::new(&mut StdRng::seed_from_u64(seed));
        let mut device = world.empty();
        blocks.iter().for_each(|block| _ = device.insert(&device.network().id(block), block, None));
        for checkpoint in &checkpoints {
            device.insert_checkpoint(checkpoint);
            device.update();
            let anchored = (0..device.len()).map(Ref).filter(|at| device.is_anchored(*at));
            for source in anchored.filter_map(|at| device.block(at).source_id()).map(|id| device.find(&id)) {
                early += usize::from(source.is_some_and(|at| !device.status(at).is_final));
                unfounded += usize::from(source.is_none());
            }
        }
    }
    assert!(early >= 25 && unfounded >= 25, "{early} {unfounded}");
}

#[test]
fn a_cut_missing_set_names_accounts_apart_from_those_enrolled_after_the_cut() {
    let world = World::new(1, 400);
    let (mut packer, mut peer) = (world.empty(), world.empty());
    let open = |device: &mut Device, open: &Block| _ = device.insert(&device.network().id(open), open, None);
    world.opens.iter().rev().for_each(|block| open(&mut peer, block));
    world.opens[..100].iter().for_each(|block| open(&mut packer, block));
    (0..100).for_each(|who| _ = world.extend(&mut packer, who, send(world.opens[0].account, 1)));
    world.opens[100..].iter().for_each(|block| open(&mut packer, block));
    let cut = missing(&packer, &peer).cut(&packer, 90);
    assert_eq!(unpack(&Draft::extract(&packer, &cut).encode(), &mut peer).map(|new| new.blocks), Ok(90));
}

#[test]
fn a_missing_set_is_never_cut_to_nothing() {
    let world = World::new(1, 1);
    let (peer, mut packer) = (world.enrolled(), world.enrolled());
    for cents in 1..=2 {
        let unsigned = world.next(&packer, 0, mint(cents));
        packer.insert(&packer.network().id(&unsigned), &unsigned, None);
    }
    (3..=4).for_each(|cents| _ = world.extend(&mut packer, 0, mint(cents)));
    assert_eq!(missing(&packer, &peer).cut(&packer, 1).blocks.len(), 3);
}

#[test]
fn a_block_that_nothing_proves_is_left_out_and_its_claim_waits() {
    let world = World::new(1, 2);
    let mut peer = world.enrolled();
    let mut packer = copy(&peer);
    world.extend(&mut packer, 0, mint(9));
    let unsigned = world.next(&packer, 0, send(world.opens[1].account, 5));
    let source = packer.network().id(&unsigned);
    packer.insert(&source, &unsigned, None);
    world.extend(&mut packer, 1, Body::Receive { source });

    assert_eq!(unpack(&pack(&packer, &peer), &mut peer).unwrap().blocks, 2);
    assert_eq!((peer.find(&source), peer.waiting().len()), (None, 1));
}

#[test]
fn people_enrolled_at_a_kiosk_arrive_with_its_certificate() {
    let world = World::new(1, 1);
    let (fixture, mut packer, mut peer) = (&world.fixture, world.empty(), world.empty());
    for person in 10..30 {
        let kiosk = fixture.key(1 + person % 2);
        let certificate = fixture.network.certify(&world.keys[0], kiosk.public());
        let open = Block::open(fixture.network.enrol(&kiosk, Some(certificate), fixture.key(person).public()));
        packer.insert(&fixture.network.id(&open), &open, None);

        let terms = kestrel_lattice::KioskTerms { quota: 1 + person as u32 % 3, ends: u32::MAX - 1 };
        let certificate = fixture.network.certify_within(&world.keys[0], kiosk.public(), terms);
        let open = Block::open(fixture.network.enrol(&kiosk, Some(certificate), fixture.key(100 + person).public()));
        packer.insert(&fixture.network.id(&open), &open, None);
    }
    unpack(&pack(&packer, &peer), &mut peer).unwrap();
    assert!((0..40).map(Ref).all(|at| peer.block(peer.find(&packer.id(at)).unwrap()) == packer.block(at)));
}

#[test]
fn a_cut_bundle_tells_a_block_from_a_rival_that_its_packer_got_after_the_cut() {
    let world = World::new(1, 1);
    let after = |block: &Block, cents| Block::after(&world.fixture.network.id(block), mint(cents));
    let [ours, rival] = [1, 2].map(|cents| after(&world.opens[0], cents));
    let next = after(&ours, 3);
    let [mut packer, mut peer] = [(); 2].map(|()| world.enrolled());
    [&ours, &next, &after(&next, 4), &rival].into_iter().for_each(|block| _ = world.hear(&mut packer, block));
    [&rival, &ours].into_iter().for_each(|block| _ = world.hear(&mut peer, block));
    [&mut packer, &mut peer].into_iter().for_each(Device::update);
    let cut = missing(&packer, &peer).cut(&packer, 1);
    assert_eq!(unpack(&Draft::extract(&packer, &cut).encode(), &mut peer).map(|new| new.blocks), Ok(1));
}
