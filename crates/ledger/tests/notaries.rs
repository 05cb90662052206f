//! What a ledger concludes from its notaries when its own database cannot be trusted.

use std::time::Duration;

use kestrel_ledger::testing::{MemoryDisk, Notaries, first_roster, roster};
use kestrel_ledger::{Database, Notary, Roster, Rosters, Settlement, State};

use kestrel_node::{EncodedRoster, GatewayAnswer};

use crate::rig::{Economy, Place, Process, SETTINGS, in_memory};

const FIRST: [u8; 4] = [0, 1, 2, 3];
const FRESH: [u8; 4] = [4, 5, 6, 7];

/// A ledger that has settled some blocks with the first four notaries.
fn settled_ledger(database: &mut dyn Database) -> (Economy, Process) {
    let mut economy = Economy::new(0);
    economy.grow(8);
    let mut process = Process::new(&economy.fixture);
    economy.show(&mut process.lattice);
    process.finish(database);
    assert!(database.tip().unwrap().number > 2);
    (economy, process)
}

fn empty_database() -> impl Database {
    in_memory(&Economy::new(0).fixture.network)
}

/// A process with no log, that has these notaries and these rosters, and has been brought every block.
fn start(economy: &Economy, notaries: Notaries, rosters: &[&Roster]) -> Process {
    let (fixture, mut earlier) = (&economy.fixture, Vec::from_iter(rosters.iter().copied().cloned()));
    let rosters = Rosters { latest: earlier.pop().unwrap(), earlier, ..first_roster(fixture).into() };
    let settlement = Settlement::new(&fixture.network, fixture.ledger.clone(), rosters, SETTINGS, Duration::ZERO);
    let mut process = Process { settlement, notaries, ..Process::new(fixture) };
    economy.show(&mut process.lattice);
    process
}

fn refill_notaries(process: &mut Process, database: &mut dyn Database) {
    for _ in 0..20 {
        process.step(database).unwrap();
        // Notaries are refilled between intervals.
        while let Some(request) =
            process.notaries.prepare(&mut process.settlement, &process.lattice, process.now, false)
        {
            process.settlement.release(&mut process.lattice, request.run(database)).unwrap();
        }
    }
}

fn rot_second_entry(place: &Place) {
    place
        .execute("DROP TRIGGER checkpoints_never_change; UPDATE checkpoints SET entry = x'00' WHERE number = 2")
        .unwrap();
}

/// Appoints these in the place of the first four, and brings all into reach. Returns both rosters.
fn appoint(economy: &Economy, process: &mut Process, members: [u8; 4]) -> [Roster; 2] {
    let (old, new) = (first_roster(&economy.fixture), roster(&economy.fixture, 2, members));
    process.settlement.notaries().appoint(Rosters { earlier: vec![old.clone()], ..new.clone().into() });
    process.notaries.reach_only(FIRST.into_iter().chain(members));
    [old, new]
}

fn listed(process: &Process) -> Vec<u8> {
    process.settlement.report().notaries.iter().map(|notary| notary.address.0[0]).collect()
}

#[test]
fn a_lost_database_and_a_roster_that_never_took_over_sign_no_number_again_whoever_answers() {
    for fresh in [FRESH, [3, 4, 5, 6], [2, 3, 4, 5]] {
        for in_reach in 0..16 {
            let mut lost = empty_database();
            let (economy, mut before) = settled_ledger(&mut lost);
            let old_in_reach = Vec::from_iter(FIRST.into_iter().filter(|notary| in_reach & (1 << notary) != 0));
            before.notaries.lose_disk(3);
            before.notaries.reach_only(old_in_reach.iter().copied().chain(FRESH));
            let rosters = [&first_roster(&economy.fixture), &roster(&economy.fixture, 2, fresh)];
            let (mut process, mut database) = (start(&economy, before.notaries, &rosters), empty_database());
            // With other blocks, a number that is signed again gets another checkpoint.
            let mut other = Economy::new(1);
            other.grow(8);
            process.lattice = Process::new(&economy.fixture).lattice;
            other.show(&mut process.lattice);
            process.finish(&mut database);

            let (tip, released) = (database.tip().unwrap().number, lost.tip().unwrap().number);
            for number in 1..=tip.min(released) {
                assert!(
                    database.entry(number) == lost.entry(number),
                    "{fresh:?} and {old_in_reach:?} sign {number} again"
                );
            }
            assert!(old_in_reach.len() < 4 || tip >= released, "it must go on once all answer");
        }
    }
}

/// A ledger with an empty database and a roster that names no earlier one. Its only gateway has no checkpoint, and has kept this roster.
fn start_beside_a_lagging_gateway(notaries: Notaries, kept: EncodedRoster) -> Process {
    let mut other = Economy::new(1);
    other.grow(8);
    let mut process = start(&other, notaries, &[&roster(&other.fixture, 2, FRESH)]);
    process.settlement.hear([(other.fixture.address(3), Some(GatewayAnswer::default()))]);
    process.settlement.hear_rosters([kept]);
    process
}

#[test]
fn new_notaries_wait_for_a_quorum_of_the_roster_that_a_gateway_has_kept() {
    for in_reach in 0..16_u8 {
        let mut lost = empty_database();
        let (_, mut before) = settled_ledger(&mut lost);
        let kept = before.settlement.report().roster.expect("the gateways are given the roster");
        before.notaries.lose_disk(3);
        before.notaries.reach_only(FIRST.into_iter().filter(|notary| in_reach & (1 << notary) != 0).chain(FRESH));
        let (mut process, mut database) =
            (start_beside_a_lagging_gateway(before.notaries, (*kept).clone()), empty_database());
        process.finish(&mut database);
        let (tip, released) = (database.tip().unwrap().number, lost.tip().unwrap().number);
        for number in 1..=tip.min(released) {
            assert!(database.entry(number) == lost.entry(number), "{in_reach:b} signs {number} again");
        }
        if in_reach.count_ones() < 3 {
            assert!(tip <= released && process.settlement.overrule().is_err());
        }
        process.notaries.reach_only(FIRST.into_iter().chain(FRESH));
        process.finish(&mut database);
        assert!(database.tip().unwrap().number > released, "it must go on once all answer");
        assert!(database.entry(released) == lost.entry(released));
    }
}

#[test]
fn a_kept_roster_is_not_awaited_if_it_is_forged_or_the_agency_has_given_it_up() {
    for is_forged in [false, true] {
        let (economy, mut before) = settled_ledger(&mut empty_database());
        let mut kept = (*before.settlement.report().roster.unwrap()).clone();
        *kept.bytes.last_mut().unwrap() ^= u8::from(is_forged);
        before.notaries.reach_only(FRESH);
        let (mut process, mut database) = (start_beside_a_lagging_gateway(before.notaries, kept), empty_database());
        process.finish(&mut database);
        if !is_forged {
            assert_eq!(process.settlement.state(), State::Listening);
            let latest = roster(&economy.fixture, 3, FRESH);
            process.settlement.notaries().appoint(Rosters { forgotten_before: Some(3), ..latest.into() });
            process.finish(&mut database);
        }
        assert_eq!(process.settlement.state(), State::Signing);
    }
}

#[test]
fn a_roster_begins_alone_once_a_quorum_of_each_earlier_one_has_said_that_it_knows_nothing() {
    let economy = Economy::new(0);
    let rosters = [&first_roster(&economy.fixture), &roster(&economy.fixture, 2, FRESH)];
    let (mut process, mut database) = (start(&economy, Notaries::new(&economy.fixture), &rosters), empty_database());
    for (in_reach, state) in [(2..8, State::Listening), (1..8, State::Signing)] {
        process.notaries.reach_only(in_reach);
        process.finish(&mut database);
        assert_eq!(process.settlement.state(), state);
    }
}

#[test]
fn a_database_may_have_gone_back_in_time_until_a_quorum_has_been_heard() {
    let (economy, before) = settled_ledger(&mut empty_database());
    let (mut process, mut database) =
        (start(&economy, before.notaries, &[&first_roster(&economy.fixture)]), empty_database());
    for (in_reach, may_be_restored) in [(0..0, true), (0..2, true), (0..3, false), (0..0, false)] {
        process.notaries.reach_only(in_reach.clone());
        process.finish(&mut database);
        assert_eq!(process.settlement.report().may_be_restored, may_be_restored, "with {in_reach:?}");
    }
}

#[test]
fn a_notary_is_refilled_from_the_others_past_an_entry_that_has_rotted_in_the_database() {
    let place = Place::all(&Economy::new(0).fixture.network).swap_remove(0);
    let mut database = place.connect();
    let (_, mut process) = settled_ledger(&mut *database);
    rot_second_entry(&place);
    process.notaries.lose_disk(0);
    refill_notaries(&mut process, &mut *database);
    assert!(process.settlement.report().notaries.iter().all(|notary| notary.missing_entries == Some(0)));
}

/// Two ledgers are given different new rosters. The first reaches the old notaries 0 and 1,
/// and the second 2 and 3. Returns whether the second can sign once all are in reach.
fn signs_after_two_changes(have_heard_all: bool) -> bool {
    let mut database = empty_database();
    let (mut economy, before) = settled_ledger(&mut database);
    let (old, mut notaries) = (first_roster(&economy.fixture), before.notaries);
    let mut ledgers = [(); 2].map(|()| start(&economy, Notaries::new(&economy.fixture), &[&old]));
    let mut run = |ledger: &mut Process, in_reach: &[u8]| {
        notaries.reach_only(in_reach.iter().copied().chain(4..12));
        std::mem::swap(&mut ledger.notaries, &mut notaries);
        ledger.finish(&mut database);
        std::mem::swap(&mut ledger.notaries, &mut notaries);
    };
    for (ledger, (serial, members)) in ledgers.iter_mut().zip([(2, FRESH), (3, [8, 9, 10, 11])]) {
        if have_heard_all {
            run(ledger, &FIRST);
        }
        let latest = roster(&economy.fixture, serial, members);
        ledger.settlement.notaries().appoint(Rosters { earlier: vec![old.clone()], ..Roster::into(latest) });
    }
    let [first, second] = &mut ledgers;
    run(first, &[0, 1]);
    run(second, &[2, 3]);
    let before = second.lattice.last_checkpoint();
    economy.grow(8);
    economy.show(&mut second.lattice);
    run(second, &FIRST);
    second.lattice.last_checkpoint() != before
}

#[test]
fn a_ledger_that_has_heard_no_quorum_begins_no_change_of_the_roster() {
    assert!(signs_after_two_changes(false));
}

#[test]
fn two_changes_of_the_roster_at_once_do_not_split_the_notaries() {
    assert!(signs_after_two_changes(true), "the notaries are split");
}

/// Three notaries know of nothing after the stale ledger's tip, and the fourth shows that another ledger has gone on.
#[test]
fn a_quorum_of_stale_answers_confirms_no_head_query_while_a_later_checkpoint_is_known() {
    for has_gone_on in [false, true] {
        let mut database = empty_database();
        let (mut economy, mut stale) = settled_ledger(&mut database);
        let notaries = std::mem::replace(&mut stale.notaries, Notaries::new(&economy.fixture));
        if has_gone_on {
            economy.grow(8);
        }
        let mut other = start(&economy, notaries, &[&first_roster(&economy.fixture)]);
        other.notaries.reach_only(1..4);
        other.finish(&mut database);

        stale.notaries = other.notaries;
        stale.notaries.reach_only(FIRST);
        stale.notaries.lose_disk(1);
        stale.notaries.lose_disk(2);
        stale.settlement.set_questions(1);
        assert!(stale.notaries.answer_once(&mut stale.settlement, stale.now));
        stale.settlement.prepare(&stale.lattice, stale.now, false);
        assert_eq!(stale.settlement.report().confirmed_questions, Some(u64::from(!has_gone_on)));
    }
}

#[test]
fn a_ledger_that_has_lost_its_database_fetches_all_from_the_old_notaries_before_it_retires_them() {
    let mut lost = empty_database();
    let (economy, before) = settled_ledger(&mut lost);
    let rosters = [&first_roster(&economy.fixture), &roster(&economy.fixture, 2, FRESH)];
    let (mut process, mut database) = (start(&economy, before.notaries, &rosters), empty_database());
    // The notaries first answer just after the database has been read.
    process.notaries.reach_only([]);
    process.finish(&mut database);
    process.notaries.reach_only(FIRST.into_iter().chain(FRESH));
    process.finish(&mut database);
    assert_eq!((process.settlement.state(), database.tip()), (State::Signing, lost.tip()));
    refill_notaries(&mut process, &mut database);
    assert_eq!(listed(&process), FRESH);
}

#[test]
fn the_listed_notaries_refill_a_database_that_is_lost_during_a_change_of_the_roster() {
    for are_filled in [false, true] {
        let mut lost = empty_database();
        let (mut economy, mut before) = settled_ledger(&mut lost);
        let [old, new] = appoint(&economy, &mut before, FRESH);
        let settled = lost.tip().unwrap();
        economy.grow(8);
        economy.show(&mut before.lattice);
        before.finish(&mut lost);
        assert!(lost.tip().unwrap().number > settled.number, "settlement goes on during the change");
        if are_filled {
            refill_notaries(&mut before, &mut lost);
            assert_eq!(listed(&before), FRESH);
        }

        before.notaries.reach_only(listed(&before));
        let (mut process, mut database) = (start(&economy, before.notaries, &[&old, &new]), empty_database());
        process.finish(&mut database);
        assert_eq!((process.settlement.state(), database.tip()), (State::Signing, lost.tip()));
    }
}

#[test]
fn one_dead_notary_is_retired_before_its_successor_is_filled() {
    let mut database = empty_database();
    let (economy, mut process) = settled_ledger(&mut database);
    appoint(&economy, &mut process, [1, 2, 3, 4]);
    process.notaries.reach_only(1..5);
    process.finish(&mut database);
    assert_eq!(listed(&process), [1, 2, 3, 4]);
    assert!(process.settlement.report().notaries[3].missing_entries > Some(0));
}

#[test]
fn a_rotten_entry_holds_up_a_change_of_the_roster_only_while_a_notary_can_supply_it() {
    for is_on_old_notaries in [true, false] {
        let place = Place::all(&Economy::new(0).fixture.network).swap_remove(0);
        let mut database = place.connect();
        let (economy, mut process) = settled_ledger(&mut *database);
        rot_second_entry(&place);
        if !is_on_old_notaries {
            FIRST.into_iter().for_each(|notary| process.notaries.lose_disk(notary));
        }
        appoint(&economy, &mut process, FRESH);
        refill_notaries(&mut process, &mut *database);
        assert_eq!(listed(&process), FRESH);
        let notaries = process.settlement.report().notaries;
        assert_eq!(notaries.iter().all(|notary| notary.missing_entries == Some(0)), is_on_old_notaries);
    }
}

#[test]
fn a_ledger_that_loses_power_in_any_round_of_a_change_needs_only_the_notaries_that_it_listed() {
    const NEW: [u8; 4] = [1, 2, 3, 4];
    for rounds in 0.. {
        let mut database = empty_database();
        let (economy, mut before) = settled_ledger(&mut database);
        let [old, new] = appoint(&economy, &mut before, NEW);
        let proposer = before.settlement.notaries();
        proposer.link_up(new.members().last().unwrap());
        let is_over = !(0..rounds).all(|_| before.notaries.answer_once(&mut before.settlement, before.now));

        // Any one notary may be away.
        let listed = listed(&before);
        before.notaries.reach_only(listed.iter().copied().filter(|notary| *notary != 1));
        let mut process = start(&economy, before.notaries, &[&old, &new]);
        process.finish(&mut database);
        assert_eq!(process.settlement.state(), State::Signing, "after {rounds} rounds, with {listed:?}");
        if is_over {
            return assert_eq!(listed, NEW);
        }
    }
}

#[test]
fn an_idle_ledger_fills_notaries_however_distant() {
    for round_trip in [100, 600, 3000].map(Duration::from_millis) {
        let mut database = empty_database();
        let (economy, _) = settled_ledger(&mut database);
        let (fixture, roster) = (&economy.fixture, first_roster(&economy.fixture));
        let Process { mut settlement, mut lattice, mut now, .. } = start(&economy, Notaries::new(fixture), &[&roster]);
        let mut notaries = FIRST.map(|_| Notary::open(&fixture.network, MemoryDisk::default()).unwrap());
        roster.members().for_each(|member| settlement.notaries().link_up(member));
        for _ in 0..100 {
            let requests = settlement.notaries().poll(now);
            while let Some(request) = settlement.prepare(&lattice, now, false) {
                settlement.release(&mut lattice, request.run(&mut database)).unwrap();
            }
            now += round_trip;
            for (member, request) in requests {
                let notary = &mut notaries[usize::from(member.address.0[0])];
                settlement.notaries().hear(&member, notary.handle(&fixture.ledger.public(), request).unwrap(), now);
            }
        }
        let held = Vec::from_iter(settlement.report().notaries.iter().map(|it| (it.checkpoint, it.missing_entries)));
        assert_eq!(held, [(Some(database.tip().unwrap().number), Some(0)); 4], "behind {round_trip:?}");
    }
}
