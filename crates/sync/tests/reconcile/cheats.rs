//! What enrolled keys can do to a reconciliation between two honest devices.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Ref};
use kestrel_sync::reconcile::Outcome;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::Rng;

use super::town;
use super::world::{Device, Wire, World, reconcile};

/// Signs rivals for the place after an account's `open`, each with a branch of `length`. Returns the branches.
fn rivals(world: &mut World, account: usize, count: usize, length: usize) -> Vec<Vec<usize>> {
    let branch = |_| {
        world.accounts[account].truncate(1);
        world.trade(account..account + 1, length, 0.0)
    };
    (0..count).map(branch).collect()
}

/// One reconciliation, after which each end is given what it was found to be missing. Returns the outcomes and the
/// bytes in the busier direction.
fn exchange(world: &mut World, ends: &mut [Device; 2]) -> ([Outcome; 2], usize) {
    let mut wire = Wire::new(ends, world.rng.random(), None);
    while let Some(end) = wire.ready(&mut world.rng) {
        wire.deliver(ends, end).unwrap();
    }
    let outcomes = wire.sides.each_mut().map(|end| end.take_outcome().unwrap());
    for (from, Outcome { missing, .. }) in outcomes.iter().enumerate() {
        let is_held = |at: Ref| ends[1 - from].find(&ends[from].id(at)).is_some();
        let is_listed = |at: Ref| missing.blocks.binary_search(&at).is_ok();
        assert!((0..missing.mark).map(Ref).all(|at| missing.deferred.contains(&at) || is_listed(at) != is_held(at)));
        // A branch's only signature may be on its last block, so no part of a branch is ever sent without the rest.
        assert!(
            missing.deferred.iter().all(|at| !is_listed(*at) && !ends[from].record(*at).prev.is_some_and(is_listed))
        );
    }
    for (from, outcome) in outcomes.iter().enumerate() {
        for at in &outcome.missing.blocks {
            let (id, block) = (ends[from].id(*at), ends[from].block(*at));
            assert!(block.prev_id().is_none_or(|prev| ends[1 - from].find(&prev).is_some()));
            ends[1 - from].insert(&id, &block, None);
        }
        ends[1 - from].update();
    }
    (outcomes, wire.bytes[0].max(wire.bytes[1]))
}

fn ids(device: &Device) -> BTreeSet<BlockId> {
    (0..device.len()).map(|at| device.id(Ref(at))).collect()
}

/// Reconciles until the ends hold the same, and says how often. Each time must be cheap, and must bring something.
fn converge(world: &mut World, ends: &mut [Device; 2]) -> usize {
    let due = &ids(&ends[0]) | &ids(&ends[1]);
    let mut times = 0;
    while ends.iter().any(|end| (end.len() as usize) < due.len()) {
        let (outcomes, bytes) = exchange(world, ends);
        assert!(bytes < 300_000 && outcomes.iter().any(|outcome| !outcome.missing.blocks.is_empty()), "{bytes}");
        times += 1;
    }
    assert!(ends.iter().all(|end| ids(end) == due));
    times
}

#[test]
fn over_a_million_rivals_cost_a_few_bytes_when_few_of_them_differ() {
    let (mut world, past) = town(50, 200);
    let rivals = rivals(&mut world, 0, (1 << 20) + 100, 1).concat();
    let mut ends = [&rivals[3..], &rivals[..rivals.len() - 3]].map(|some| world.device([&past, some].concat()));
    let (outcomes, bytes) = exchange(&mut world, &mut ends);
    assert!(outcomes.iter().all(|outcome| outcome.missing.blocks.len() == 3) && bytes < 10_000, "{bytes}");
}

#[test]
fn a_flood_of_rivals_holds_up_no_other_account_and_arrives_in_turns() {
    let (mut world, past) = town(50, 200);
    let mut ends = [(); 2].map(|()| {
        let (flood, forks) = (rivals(&mut world, 0, 20_000, 2).concat(), world.trade(1..50, 300, 0.1));
        world.device([&past[..], &flood, &forks].concat())
    });
    let (outcomes, _) = exchange(&mut world, &mut ends);
    assert!(outcomes.iter().all(|outcome| !outcome.missing.deferred.is_empty()));
    let cheat = world.blocks[0].0.account;
    assert!((&ids(&ends[0]) ^ &ids(&ends[1])).iter().all(|id| id.account == cheat));
    let times = converge(&mut world, &mut ends);
    assert!(times < 20, "{times}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn two_devices_end_with_the_same_blocks_whatever_colluders_signed(seed in any::<u64>()) {
        let mut world = World::new(seed);
        let cheats = 1 << world.rng.random_range(0..8);
        (0..cheats).for_each(|cheat| world.enrol(cheat % 5 == 4));
        for cheat in 0..cheats {
            let (length, forks) = (world.rng.random_range(1..4), world.rng.random_range(0.0..1.0));
            rivals(&mut world, cheat, 6000 / cheats, length);
            world.trade(cheat..cheat + 1, 6000 / cheats, forks);
        }
        let mut ends = [(); 2].map(|()| {
            let share = world.rng.random_range(0.3..1.0);
            let kept: Vec<usize> = (0..world.blocks.len()).filter(|at| *at < cheats || world.rng.random_bool(share)).collect();
            world.device(kept)
        });
        converge(&mut world, &mut ends);
    }
}

#[test]
fn thousands_of_rivals_for_one_place_are_told_apart() {
    let (mut world, past) = town(1, 0);
    let rivals = rivals(&mut world, 0, 9000, 1).concat();
    let mut ends = [&rivals[..6000], &rivals[3000..]].map(|some| world.device([&past, some].concat()));
    assert!(converge(&mut world, &mut ends) <= 2);
}

#[test]
fn rivals_early_in_one_log_do_not_spoil_the_cut() {
    let (mut world, opens) = town(20_000, 0);
    let (rivals, past) = (rivals(&mut world, 0, 101, 1).concat(), world.trade(1..20_000, 80_000, 0.0));
    let ends = [&rivals[..], &rivals[100..]].map(|early| world.device([&opens, early, &past].concat()));
    let bytes = reconcile(&ends, &mut world.rng, None).bytes;
    assert!(bytes[0] < 4000, "{bytes:?}");
}

#[test]
fn no_address_is_beyond_the_iblt() {
    for first in [0, 1, u64::MAX - 59, u64::MAX - 58, u64::MAX] {
        let (mut world, past) = town(10, 50);
        world.enrol_as(Address(std::array::from_fn(|i| first.to_be_bytes()[i % 8])));
        let own = [vec![past.len()], world.trade(10..11, 2, 0.0)].concat();
        for held in 0..3 {
            let ends = [&own[..], &own[..held]].map(|own| world.device([&past, own].concat()));
            reconcile(&ends, &mut world.rng, Some(u32::MAX));
        }
    }
}
