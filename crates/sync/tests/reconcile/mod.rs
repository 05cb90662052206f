//! Reconciliations against a naive difference of sets, and against a peer or a link that misbehaves.

mod cheats;
mod golden;
mod heads;
mod world;

use kestrel_lattice::Ref;
use kestrel_sync::reconcile::{Asker, Error, Message};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::Rng;
use rand::seq::IndexedRandom;
use world::{Device, Wire, World, check, finish, reconcile};

/// Two devices with a partly shared past, in different orders, and a cut to force or none.
fn tangle(world: &mut World) -> ([Device; 2], Option<u32>) {
    let pick = |world: &mut World, among: &[f64]| *among.choose(&mut world.rng).expect("not empty");
    let (accounts, size) = (world.rng.random_range(1..40), pick(world, &[0.0, 10.0, 100.0, 600.0]) as usize);
    let (twins, forks) = (pick(world, &[0.0, 0.0, 0.2]), pick(world, &[0.0, 0.02, 0.5]));
    for _ in 0..accounts {
        let twin = world.rng.random_bool(twins);
        world.enrol(twin);
    }
    world.trade(0..accounts, size, forks);
    let shared = world.rng.random_range(0..=world.blocks.len());
    let ends = [(); 2].map(|()| {
        let (early, late) = (pick(world, &[1.0, 1.0, 0.98, 0.3, 0.0]), pick(world, &[1.0, 0.9, 0.5, 0.0]));
        let keeps = |index: &usize| world.rng.random_bool(if *index < shared { early } else { late });
        let kept: Vec<usize> = (0..world.blocks.len()).filter(keeps).collect();
        let first_pass: Vec<usize> = kept.iter().copied().filter(|_| world.rng.random_bool(0.97)).collect();
        world.device(first_pass.into_iter().chain(kept))
    });
    let anywhere = world.rng.random_range(0..=ends[0].len());
    (ends, *[None, None, Some(0), Some(u32::MAX), Some(anywhere)].choose(&mut world.rng).expect("not empty"))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn a_reconciliation_finds_the_naive_difference_while_the_lattices_grow(seed in any::<u64>()) {
        let mut world = World::new(seed);
        let (mut ends, cut) = tangle(&mut world);
        let marks = [ends[0].len(), ends[1].len()];
        let mut wire = Wire::new(&ends, world.rng.random(), cut);
        while let Some(end) = wire.ready(&mut world.rng) {
            world.enrol(seed % 2 == 0);
            let news = world.trade(0..world.accounts.len(), 5, 0.3);
            let old = world.rng.random_range(0..news[0]);
            world.offer(&mut ends[end], (old..news[0]).take(20).chain(news));
            wire.deliver(&ends, end).unwrap();
        }
        for end in 0..2 {
            let outcome = wire.sides[end].take_outcome().unwrap();
            check(&ends, marks, end, &outcome);
        }
    }

    #[test]
    fn a_lost_or_repeated_message_never_gives_a_wrong_outcome(seed in any::<u64>(), victim in 0..12usize) {
        let mut world = World::new(seed);
        let (ends, cut) = tangle(&mut world);
        let mut wire = Wire::new(&ends, world.rng.random(), cut);
        let mut victim = Some(victim);
        while let Some(end) = wire.ready(&mut world.rng) {
            if victim.take_if(|victim| *victim == wire.messages).is_some() {
                let message = wire.queues[end].pop_front().unwrap();
                if seed % 2 == 0 && wire.sides[end].receive(&ends[end], message.clone()).is_ok() {
                    _ = wire.sides[end].receive(&ends[end], message);
                }
            } else {
                _ = wire.deliver(&ends, end);
            }
        }
        for end in 0..2 {
            if let Some(outcome) = wire.sides[end].take_outcome() {
                check(&ends, [ends[0].len(), ends[1].len()], end, &outcome);
            }
        }
    }

    #[test]
    fn it_finds_the_same_whoever_asks(seed in any::<u64>()) {
        let mut world = World::new(seed);
        let (ends, _) = tangle(&mut world);
        let asker = if seed % 2 == 0 { Asker::Leader } else { Asker::Follower };
        finish(Wire::asked_by(&ends, world.rng.random(), asker), &ends, &mut world.rng);
    }

    /// A liar can always claim to lack more than it does, but garbage must never hide a block that it lacks.
    #[test]
    fn a_spoilt_message_never_hides_a_lacked_block(seed in any::<u64>()) {
        let mut world = World::new(seed);
        let (ends, cut) = tangle(&mut world);
        for victim in 0..16 {
            let mut wire = Wire::new(&ends, world.rng.random(), cut);
            while let Some(end) = wire.ready(&mut world.rng) {
                if wire.messages == victim {
                    wire.queues[end][0] = spoil(&wire.queues[end][0], &mut world);
                }
                _ = wire.deliver(&ends, end);
                assert!(wire.messages < 600 && wire.bytes[end] < 1 << 20);
            }
            for (end, side) in wire.sides.iter_mut().enumerate() {
                let device = &ends[end];
                let Some(missing) = side.take_outcome().map(|outcome| outcome.missing) else { continue };
                let listed = |at: Ref| missing.blocks.binary_search(&at).is_ok() || missing.deferred.contains(&at);
                assert!(missing.blocks.is_sorted() && missing.blocks.iter().all(|at| at.0 < missing.mark));
                assert!((0..missing.mark).map(Ref).all(|at| listed(at) || ends[1 - end].find(&device.id(at)).is_some()));
                assert!((0..missing.mark).map(Ref).all(|at| listed(at) || !device.record(at).prev.is_some_and(listed)));
            }
        }
    }
}

#[test]
fn a_peer_can_make_us_neither_wait_nor_store_without_end() {
    let (world, past) = town(10, 10);
    let ends = [world.device(past.clone()), world.device(past)];
    let message = |size: usize| postcard::from_bytes(&postcard::to_stdvec(&(false, vec![0u8; size])).unwrap()).unwrap();
    for (size, error) in [(0, Error::Malformed), (16_000, Error::TooLong), (20_000, Error::Malformed)] {
        let mut wire = Wire::new(&ends, [0; 16], None);
        let failure = (0..1000).find_map(|_| wire.sides[1].receive(&ends[1], message(size)).err());
        assert_eq!(failure, Some(error));
    }
}

#[test]
fn a_reconciliation_fails_unless_the_last_digests_agree() {
    let (mut world, past) = town(10, 50);
    let ends = [world.device(past[..40].to_vec()), world.device(past)];
    let mut wire = Wire::new(&ends, [0; 16], None);
    let end = loop {
        let end = wire.ready(&mut world.rng).unwrap();
        wire.deliver(&ends, end).unwrap();
        if wire.sides[end].take_outcome().is_some() {
            break 1 - end;
        }
    };
    while wire.queues[end].len() > 1 {
        wire.deliver(&ends, end).unwrap();
    }
    let mut bytes = postcard::to_stdvec(&wire.queues[end][0]).unwrap();
    *bytes.iter_mut().nth_back(3).unwrap() ^= 1;
    assert_eq!(wire.sides[end].receive(&ends[end], postcard::from_bytes(&bytes).unwrap()), Err(Error::Disagreement));
    assert_eq!(wire.sides[end].take_outcome(), None);
}

fn spoil(message: &Message, world: &mut World) -> Message {
    let rng = &mut world.rng;
    let (ends_frame, mut bytes): (bool, Vec<u8>) =
        postcard::from_bytes(&postcard::to_stdvec(message).expect("written")).expect("read");
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..6) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1 => bytes[at] = rng.random(),
        2 => rng.fill(&mut bytes[at..]),
        3 => bytes[at..].fill(0),
        4 => bytes.truncate(at),
        _ => _ = bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f]),
    }
    postcard::from_bytes(&postcard::to_stdvec(&(ends_frame, bytes)).expect("written")).expect("read")
}

/// A world of enrolled accounts with some past, and the indices of all that.
fn town(accounts: usize, past: usize) -> (World, Vec<usize>) {
    let mut world = World::new(7);
    (0..accounts).for_each(|_| world.enrol(false));
    world.trade(0..accounts, past, 0.0);
    let all = (0..world.blocks.len()).collect();
    (world, all)
}

#[test]
fn an_end_that_asks_about_all_accounts_sends_fewer_bytes_than_it_gets() {
    let (mut world, past) = town(6000, 0);
    let news = world.trade(0..6000, 120_000, 0.0);
    // No cut may help.
    let mut by_account = news.clone();
    by_account.sort_by_key(|index| world.blocks[*index].0.account);
    let ends = [&news[..12_000], &by_account].map(|blocks| world.device(past.iter().chain(blocks).copied()));
    let wire = finish(Wire::asked_by(&ends, [1; 16], Asker::Leader), &ends, &mut world.rng);
    assert!(wire.bytes[0] + 1000 < wire.bytes[1], "{:?}", wire.bytes);
}

#[test]
fn a_leader_that_is_far_ahead_and_has_nothing_final_still_finds_the_cut() {
    let (mut world, past) = town(6000, 14_000);
    let news = world.trade(0..6000, 200_000, 0.0);
    let ends = [world.device(past.iter().chain(&news).copied()), world.device(past)];
    let wire = finish(Wire::asked_by(&ends, [1; 16], Asker::Leader), &ends, &mut world.rng);
    assert!(wire.bytes[0] < 4000, "{:?}", wire.bytes);
}

#[test]
fn when_nothing_differs_there_is_one_small_exchange() {
    let (mut world, past) = town(2000, 10_000);
    let (north, south) = (world.trade(0..1000, 500, 0.1), world.trade(1000..2000, 500, 0.1));
    let ends = [[&past[..], &north, &south], [&past, &south, &north]].map(|parts| world.device(parts.concat()));
    let wire = reconcile(&ends, &mut world.rng, None);
    assert!(wire.messages == 2 && wire.bytes[0] + wire.bytes[1] < 500, "{:?}", wire.bytes);
}

#[test]
fn the_chosen_cut_beats_both_extremes_between_two_valleys() {
    let (mut world, past) = town(20_000, 80_000);
    let valleys = [world.trade(0..2000, 10_000, 0.0), world.trade(1990..4000, 10_000, 0.0)];
    let ends = valleys.map(|valley| world.device([&past[..], &valley].concat()));
    let [chosen, heights, rateless] =
        [None, Some(0), Some(u32::MAX)].map(|cut| reconcile(&ends, &mut world.rng, cut).bytes[0]);
    assert!(chosen < heights && 10 * chosen < rateless, "{chosen} {heights} {rateless}");
}

#[test]
fn few_forks_or_many_are_found_among_many_suspects() {
    for forks in [0, 300, 8000] {
        let (mut world, past) = town(5000, 20_000);
        let sides = [(); 2].map(|()| world.trade(0..5000, forks, 1.0));
        let ends = sides.map(|side| world.device([&past[..], &side].concat()));
        reconcile(&ends, &mut world.rng, Some(0));
    }
}

#[test]
fn forks_that_begin_where_two_valleys_parted_cost_one_step_and_about_fourteen_bytes_each() {
    let (mut world, past) = town(2000, 10_000);
    let before = world.accounts.clone();
    let ends = [(); 2].map(|()| {
        world.accounts.clone_from(&before);
        let valley = world.trade(0..200, 3000, 0.0);
        world.device([&past[..], &valley].concat())
    });
    let wire = reconcile(&ends, &mut world.rng, Some(past.len() as u32));
    assert!(wire.messages == 12 && wire.bytes[0] < 200 * 17, "{} {:?}", wire.messages, wire.bytes);
}

#[test]
fn a_fork_deep_in_a_long_chain_takes_few_bytes() {
    let (mut world, past) = town(1, 30_000);
    world.sign(0, true);
    let branch = [vec![past.len()], world.trade(0..1, 20_000, 0.0)].concat();
    let ends = [world.device(past.clone()), world.device([&past[..29_000], &branch].concat())];
    let wire = reconcile(&ends, &mut world.rng, Some(0));
    assert!(wire.bytes[0] < 5000 && wire.messages < 40, "{:?} {}", wire.bytes, wire.messages);
}

#[test]
fn a_new_phone_does_not_hear_of_every_account() {
    let (mut world, past) = town(5000, 5000);
    world.enrol(false);
    let mut ends = [world.device([0, world.blocks.len() - 1]), world.device(past)];
    for _ in 0..2 {
        let wire = reconcile(&ends, &mut world.rng, None);
        assert!(wire.bytes[0] + wire.bytes[1] < 600, "{:?}", wire.bytes);
        ends.reverse();
    }
}

#[test]
fn new_enrolments_cost_about_a_prefix_each() {
    let (mut world, past) = town(5000, 5000);
    let kiosks = [(); 2].map(|()| {
        let start = world.blocks.len();
        (0..2000).for_each(|_| world.enrol(false));
        (start..world.blocks.len()).collect::<Vec<_>>()
    });
    let ends = kiosks.map(|kiosk| world.device([&past[..], &kiosk].concat()));
    let wire = reconcile(&ends, &mut world.rng, None);
    assert!(wire.bytes[0] < 16 * 2000, "{:?}", wire.bytes);
}

#[test]
fn a_small_difference_is_found_in_two_and_a_half_round_trips() {
    let (mut world, past) = town(2000, 10_000);
    let valleys = [world.trade(0..1000, 300, 0.0), world.trade(1000..2000, 200, 0.0)];
    let ends = valleys.map(|valley| world.device([&past[..], &valley].concat()));
    let (mut wire, mut crossings) = (Wire::new(&ends, [0; 16], None), 0);
    while let Some(end) = wire.ready(&mut world.rng) {
        while !wire.queues[end].is_empty() {
            wire.deliver(&ends, end).unwrap();
        }
        crossings += 1;
        assert!(crossings < 4 || wire.sides.iter_mut().all(|side| side.forecast().is_some()));
    }
    assert_eq!(
        (crossings, wire.sides.map(|mut side| side.forecast().map(|it| it.wanted))),
        (5, [Some(200), Some(300)])
    );
}
