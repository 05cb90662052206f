//! Aggregates: made for many heads, passed on whole, and repaired when a share was garbled.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Aggregate, BlockStore, BlsSignature, Proof, Ref, Signed, StoredProof};
use kestrel_sync::bundle::{Checked, Decoded, Draft, Error, Repair, Unrepaired};
use kestrel_sync::{BadRun, Config, Run};
use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};
use rand::prelude::*;

use super::world::{Device, World, copy, ids, missing, pack, unpack};

const PEOPLE: usize = 150;

/// Everyone pays once, and `spoil` may change each share on its way.
fn busy(world: &World, mut spoil: impl FnMut(usize, BlsSignature) -> Option<BlsSignature>) -> Device {
    let mut device = world.enrolled();
    for payer in 0..PEOPLE {
        let block = world.next(&device, payer, send(world.opens[0].account, 5));
        let id = device.network().id(&block);
        let signed = world.keys[payer].sign_block(&id);
        device.insert(
            &id,
            &block,
            Some(&StoredProof::Signed(Signed { bls: spoil(payer, signed.bls.unwrap()), ..signed })),
        );
    }
    device.update();
    device
}

fn signed_blocks(device: &Device) -> usize {
    (PEOPLE as u32..device.len()).filter_map(|at| device.signed(Ref(at))).count()
}

fn fails(bytes: &[u8], device: &Device) -> Unrepaired {
    match Decoded::decode(bytes).unwrap().resolve(device).unwrap().verify().unwrap() {
        Checked::Unrepaired(unrepaired) => unrepaired,
        Checked::Verified(_) => panic!("a garbled share went unnoticed"),
    }
}

fn repair(bytes: &[u8], device: &mut Device, giver: &Device) {
    let mut unrepaired = fails(bytes, device);
    let repair = unrepaired.request(7).prepare(giver).unwrap().run();
    let mut lie = postcard::to_stdvec(&repair).unwrap();
    *lie.last_mut().unwrap() ^= 1;
    assert_eq!(unrepaired.repair(postcard::from_bytes(&lie).unwrap()), Err(Error::Unproved));
    unrepaired.repair(repair).unwrap();
    let Checked::Verified(verified) = unrepaired.review() else { panic!("one request is enough") };
    verified.admit(device).unwrap();
}

/// A carried bundle leaves out the blocks that its reader has brought, which may lie in the middle of a chain.
#[test]
fn an_account_whose_chain_comes_in_two_segments_does_not_spoil_an_aggregate() {
    let world = World::new(1, PEOPLE as u64);
    let (mut packer, mut reader) = (busy(&world, |_, share| Some(share)), world.enrolled());
    let payment = send(world.opens[0].account, 5);
    world.extend(&mut reader, 9, payment.clone());
    let [brought, _] = [&mut reader, &mut packer].map(|device| world.extend(device, 9, payment.clone()));
    world.extend(&mut packer, 9, payment);
    let mut missing = missing(&packer, &world.enrolled());
    missing.blocks.retain(|at| packer.id(*at) != brought);
    unpack(&Draft::extract(&packer, &missing).encode(), &mut reader).unwrap();
    assert_eq!(ids(&reader), ids(&packer));
}

#[test]
fn aggregated_heads_cost_a_few_bytes_and_only_a_fork_keeps_its_signatures() {
    let world = World::new(1, PEOPLE as u64);
    let (mut packer, mut peer) = (busy(&world, |_, share| Some(share)), world.enrolled());
    world.hear(&mut packer, &world.next(&peer, 9, send(world.opens[1].account, 6)));
    let bytes = pack(&packer, &peer);
    assert!(bytes.len() < 4 * PEOPLE + 2 * 64, "{}", bytes.len());
    unpack(&bytes, &mut peer).unwrap();
    assert_eq!((ids(&peer), signed_blocks(&peer)), (ids(&packer), 2));
}

#[test]
fn an_aggregate_is_passed_on_whole_to_a_peer_that_lacks_one_head_of_it() {
    let world = World::new(1, PEOPLE as u64);
    let (packer, mut relay, mut peer) = (busy(&world, |_, share| Some(share)), world.enrolled(), world.enrolled());
    unpack(&pack(&packer, &relay), &mut relay).unwrap();
    (PEOPLE as u32 + 1..packer.len()).for_each(|at| _ = world.hear(&mut peer, &packer.block(Ref(at))));
    let bytes = pack(&copy(&relay), &peer);
    assert!(bytes.len() < 64 * 5, "{}", bytes.len());
    assert_eq!(unpack(&bytes, &mut peer).unwrap().blocks, 1);
}

#[test]
fn an_aggregate_alone_proves_one_branch_of_a_fork_and_nothing_else() {
    let world = World::new(1, PEOPLE as u64);
    let (mut holder, mut other, stranger) = (world.enrolled(), world.enrolled(), world.empty());
    unpack(&pack(&busy(&world, |_, share| Some(share)), &holder), &mut holder).unwrap();
    let cheat = world.extend(&mut other, 9, send(world.opens[1].account, 6)).account;
    let head = holder.winner(holder.account(&cheat).unwrap(), 1).unwrap();
    let run = Run::ending_at(&holder, head, 0);
    assert!(postcard::to_stdvec(&run).unwrap().len() < 4_600);
    assert_eq!(run.last_id(other.network()), Ok(holder.id(head)));

    let mut changed = run.clone();
    changed.bodies[1] = send(world.opens[2].account, 5);
    let mut spliced = changed.clone();
    let Some(Proof::Aggregated(aggregate)) = &mut spliced.proof else { panic!("an aggregated head has no signature") };
    let forged = world.fixture.network.id(&world.next(&world.enrolled(), 9, changed.bodies[1].clone()));
    *aggregate.heads.iter_mut().find(|head| head.account == cheat).unwrap() = forged;
    assert_eq!(Run::verify_all(&other, vec![changed, spliced], |_| false), vec![Err(BadRun::Signature); 2]);
    assert!(matches!(run.clone().verify(&stranger, |_| false), Err(BadRun::UnknownKeys(_))));

    run.verify(&other, |_| false).unwrap().insert(&mut other);
    assert!(other.is_forked(other.account(&cheat).unwrap()));
    other.update();
    let mut next = world.enrolled();
    assert_eq!(unpack(&pack(&other, &next), &mut next).unwrap().blocks, 2);
}

#[test]
fn garbled_bls_signatures_cost_only_their_own_heads_signatures_and_a_relay_can_repair_them_too() {
    let world = World::new(1, PEOPLE as u64);
    let wrong = world.keys[0].sign_block(&world.fixture.network.id(&world.opens[0])).bls;
    let packer = busy(&world, |payer, share| match payer {
        3 | 4 | 77 => wrong,
        20 => Some(BlsSignature([0xff; 48])),
        21 => None,
        _ => Some(share),
    });
    let [mut peer, mut third, mut fourth] = [(); 3].map(|()| world.enrolled());
    let bytes = pack(&packer, &peer);
    assert!(fails(&bytes, &peer).request(7).prepare(&third).is_none());
    repair(&bytes, &mut peer, &packer);
    repair(&bytes, &mut third, &peer);
    unpack(&pack(&third, &fourth), &mut fourth).unwrap();
    for device in [&peer, &third, &fourth] {
        assert_eq!((ids(device), signed_blocks(device)), (ids(&packer), 5));
    }
}

#[test]
fn a_forged_head_is_not_repaired_by_any_answer() {
    let world = World::new(1, PEOPLE as u64);
    let (mut packer, peer) = (busy(&world, |_, share| Some(share)), world.enrolled());
    let theft = world.next(&packer, 1, send(world.opens[2].account, 5));
    let id = packer.network().id(&theft);
    packer.insert(&id, &theft, Some(&StoredProof::Signed(world.keys[2].sign_block(&id))));
    let bytes = pack(&packer, &peer);
    let mut unrepaired = fails(&bytes, &peer);
    let answer = unrepaired.request(7).prepare(&packer).unwrap().run();
    assert_eq!(unrepaired.repair(answer.clone()), Err(Error::Unproved));

    let (honest, mut rng) = (postcard::to_stdvec(&answer).unwrap(), StdRng::seed_from_u64(1));
    for _ in 0..40 {
        let mut changed = honest.clone();
        *changed.choose_mut(&mut rng).unwrap() ^= 1 << rng.random_range(0..2);
        if let Ok(answer) = postcard::from_bytes::<Repair>(&changed) {
            assert!(unrepaired.repair(answer).is_err());
        }
    }
    assert!(matches!(unrepaired.review(), Checked::Unrepaired(_)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3))]

    #[test]
    fn valleys_that_trade_fork_settle_and_meet_in_any_order_agree(seed: u64) {
        let (world, mut rng) = (World::new(seed, PEOPLE as u64), StdRng::seed_from_u64(seed));
        let mut valleys = [(); 4].map(|()| world.enrolled());
        for _ in 0..8 {
            let (from, to) = (rng.random_range(0..4), rng.random_range(0..4));
            let people: Vec<usize> = (0..PEOPLE).filter(|person| person % 2 == from % 2 || *person < 3).collect();
            for _ in 0..*[3, 20, 200].choose(&mut rng).unwrap() {
                let [payer, payee] = [(); 2].map(|()| *people.choose(&mut rng).unwrap());
                world.pay(&mut valleys[from], payer, payee, rng.random_range(1..9));
            }
            if from == 0 {
                world.anchor(&mut valleys[0], 100);
            }
            let (bytes, due) = (pack(&valleys[from], &valleys[to]), &ids(&valleys[from]) | &ids(&valleys[to]));
            unpack(&bytes, &mut valleys[to]).unwrap();
            prop_assert_eq!(ids(&valleys[to]), due);
        }
        for (from, to) in [(0, 1), (1, 2), (2, 3), (3, 2), (2, 1), (1, 0)] {
            unpack(&pack(&valleys[from], &valleys[to]), &mut valleys[to]).unwrap();
        }
        prop_assert_eq!(valleys.each_ref().map(Device::digest), [valleys[3].digest(); 4]);
    }
}

#[test]
fn a_bundle_of_many_aggregates_has_larger_ones() {
    let world = World::new(1, PEOPLE as u64);
    let packer = busy(&world, |_, share| Some(share));
    let heads_a_aggregate = |aggregate| {
        let mut peer = world.enrolled();
        let bytes = Draft::extract(&packer, &missing(&packer, &peer))
            .encode_at(Config { aggregate_heads: aggregate, ..Config::DEFAULT });
        unpack(&bytes, &mut peer).unwrap();
        peer.store().aggregate(0).heads.len()
    };
    assert_eq!([2, 3].map(heads_a_aggregate), [4, 3]);
    const { assert!(2 * Config::DEFAULT.aggregate_heads <= Aggregate::MOST_HEADS) };
}
