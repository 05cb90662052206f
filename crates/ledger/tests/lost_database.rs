//! A ledger starts on an empty database that has replaced a lost one. Its witnesses are early, late, empty or absent.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_ledger::testing::{first_roster, roster};
use kestrel_ledger::{Database, Rosters, Settlement, Sqlite, State, create_replacement};
use kestrel_node::{EncodedRoster, GatewayAnswer};

use crate::rig::{Economy, Process, SETTINGS, in_memory};

const OLD: [u8; 4] = [0, 1, 2, 3];
const NEW: [u8; 4] = [4, 5, 6, 7];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Presence {
    Early,
    Late,
    Empty,
    Absent,
}

const PRESENCES: [Presence; 4] = [Presence::Early, Presence::Late, Presence::Empty, Presence::Absent];

/// The database that is lost, and the process on the empty one. That has other blocks, so a number that it signs again differs.
struct Scene {
    economy: Economy,
    lost: Sqlite,
    released: u64,
    kept: EncodedRoster,
    process: Process,
    database: Sqlite,
    _folder: tempfile::TempDir,
}

impl Scene {
    fn new(rosters: impl FnOnce(&Economy) -> Rosters) -> Self {
        let (mut economy, mut other) = (Economy::new(0), Economy::new(1));
        economy.grow(8);
        other.grow(8);
        let fixture = &economy.fixture;
        let (mut lost, mut before) = (in_memory(&fixture.network), Process::new(fixture));
        economy.show(&mut before.lattice);
        before.finish(&mut lost);
        let kept = (*before.settlement.report().roster.unwrap()).clone();

        let folder = tempfile::tempdir().unwrap();
        create_replacement(folder.path(), &fixture.network).unwrap();
        let settlement =
            Settlement::new(&fixture.network, fixture.ledger.clone(), rosters(&economy), SETTINGS, Duration::ZERO);
        let mut process = Process { settlement, notaries: before.notaries, ..Process::new(fixture) };
        process.notaries.reach_only(OLD.into_iter().chain(NEW));
        other.show(&mut process.lattice);
        let (released, database) = (lost.tip().unwrap().number, Sqlite::in_folder(folder.path()).unwrap());
        Self { economy, lost, released, kept, process, database, _folder: folder }
    }

    fn with_new_notaries() -> Self {
        Self::new(|economy| roster(&economy.fixture, 2, NEW).into())
    }

    fn gateway(&self, index: u64) -> Address {
        self.economy.fixture.address(1 + index)
    }

    /// Gateway 0 has every checkpoint, and gateway 1 only the first.
    fn sound_answer(&self, index: u64) -> GatewayAnswer {
        let list = [(self.gateway(0), 0), (self.gateway(1), 0)].into();
        GatewayAnswer {
            highest: if index == 0 { self.released } else { 1 },
            list,
            is_certified: true,
            is_caught_up: true,
        }
    }

    /// Runs for an hour with these gateways linked. Those with a list have kept the roster too.
    fn run(&mut self, linked: Vec<(Address, GatewayAnswer)>) {
        if linked.iter().any(|(_, answer)| !answer.list.is_empty()) {
            self.process.settlement.hear_rosters([self.kept.clone()]);
        }
        self.process.settlement.hear(linked.into_iter().map(|(gateway, answer)| (gateway, Some(answer))));
        self.process.finish(&mut self.database);
        self.process.now += Duration::from_secs(3600);
        self.process.finish(&mut self.database);
    }

    fn has_signed_again(&mut self) -> bool {
        let shared = self.database.tip().unwrap().number.min(self.released);
        (1..=shared).any(|number| self.database.entry(number) != self.lost.entry(number))
    }

    fn has_gone_on(&mut self) -> bool {
        self.database.tip().unwrap().number > self.released
    }
}

#[test]
fn no_number_is_signed_again_whichever_witnesses_are_early_late_empty_or_absent() {
    let pairs = || PRESENCES.into_iter().flat_map(|one| PRESENCES.map(|other| [one, other]));
    for (gateways, notaries) in pairs().flat_map(|gateways| pairs().map(move |notaries| (gateways, notaries))) {
        // The first stands for one old notary, and the second for the other three.
        let of_notary = |number: u8| notaries[usize::from(number > 0)];
        // No disk that the ledger can ask is then sure to have the last checkpoint.
        if gateways[0] == Presence::Empty && notaries[1] == Presence::Empty {
            continue;
        }
        for has_roster_file in [true, false] {
            let mut scene = if has_roster_file {
                Scene::new(|it| first_roster(&it.fixture).into())
            } else {
                Scene::with_new_notaries()
            };
            for number in OLD.into_iter().filter(|number| of_notary(*number) == Presence::Empty) {
                scene.process.notaries.lose_disk(number);
            }
            for is_late in [false, true] {
                let is_in_reach = |presence| presence != Presence::Absent && (is_late || presence != Presence::Late);
                scene.process.notaries.reach_only(OLD.into_iter().filter(|it| is_in_reach(of_notary(*it))).chain(NEW));
                let new_kiosk = GatewayAnswer { is_certified: true, ..GatewayAnswer::default() };
                let stranger = GatewayAnswer::default();
                let mut linked = vec![(scene.gateway(2), new_kiosk.clone()), (scene.gateway(3), stranger)];
                for (index, presence) in (0..).zip(gateways).filter(|(_, presence)| is_in_reach(*presence)) {
                    let answer =
                        if presence == Presence::Empty { new_kiosk.clone() } else { scene.sound_answer(index) };
                    linked.push((scene.gateway(index), answer));
                }
                scene.run(linked);
                assert!(!scene.has_signed_again(), "{gateways:?}, {notaries:?}, {has_roster_file}");
            }
            let are_sound = |all: [Presence; 2]| all.iter().all(|it| [Presence::Early, Presence::Late].contains(it));
            if are_sound(notaries) && (has_roster_file || are_sound(gateways)) {
                assert!(scene.has_gone_on(), "{gateways:?}, {notaries:?}, {has_roster_file}");
            }
        }
    }
}

#[test]
fn a_stranger_is_no_witness_nor_is_a_kiosk_that_has_its_checkpoints_from_a_neighbour() {
    let mut scene = Scene::with_new_notaries();
    let stranger = GatewayAnswer { is_certified: false, list: [(scene.gateway(2), 0)].into(), ..scene.sound_answer(1) };
    let new_kiosk = GatewayAnswer { list: [].into(), ..scene.sound_answer(1) };
    scene.process.settlement.hear([(scene.gateway(2), Some(stranger)), (scene.gateway(3), Some(new_kiosk))]);
    scene.process.finish(&mut scene.database);
    scene.run(Vec::new());
    assert!(scene.process.settlement.report().awaits_any_gateway);
}

#[test]
fn only_the_agency_s_original_folder_shows_that_the_network_is_new() {
    for is_caught_up in [true, false] {
        let mut scene = Scene::with_new_notaries();
        let answer = GatewayAnswer { is_caught_up, ..GatewayAnswer::default() };
        scene.run(vec![(scene.gateway(2), answer.clone())]);
        assert_eq!(scene.process.settlement.state(), State::Listening);
        scene.run(vec![(scene.gateway(2), answer.clone()), (scene.economy.fixture.address(0), answer)]);
        assert_eq!(scene.process.settlement.state(), if is_caught_up { State::Signing } else { State::Listening });
    }
}

/// The operator has overruled, and no block has come yet.
fn taken_over_by_overrule() -> Scene {
    let mut scene = Scene::with_new_notaries();
    scene.process.lattice = Process::new(&scene.economy.fixture).lattice;
    scene.run(Vec::new());
    scene.process.settlement.overrule().unwrap();
    scene.run(Vec::new());
    assert!(scene.process.settlement.report().roster.is_some());
    scene
}

fn link_late(scene: &mut Scene) {
    let mut other = Economy::new(1);
    other.grow(8);
    other.show(&mut scene.process.lattice);
    scene.run(vec![(scene.gateway(1), scene.sound_answer(1))]);
}

#[test]
fn a_roster_that_comes_after_the_first_has_taken_over_is_heard_once() {
    let mut scene = taken_over_by_overrule();
    scene.process.notaries.reach_only(NEW.into_iter().chain([0, 1]));
    link_late(&mut scene);
    let report = scene.process.settlement.report();
    assert!(report.awaits_notaries() && report.roster.is_none() && !scene.has_signed_again());

    scene.process.notaries.reach_only(NEW.into_iter().chain([0, 1, 2]));
    scene.run(Vec::new());
    assert!(scene.has_gone_on() && !scene.has_signed_again());

    // They may be switched off now, though another kiosk has yet to come.
    let fixture = &scene.economy.fixture;
    let rosters = roster(fixture, 2, NEW).into();
    scene.process.settlement =
        Settlement::new(&fixture.network, fixture.ledger.clone(), rosters, SETTINGS, scene.process.now);
    scene.process.notaries.reach_only(NEW);
    link_late(&mut scene);
    let report = scene.process.settlement.report();
    assert_eq!((report.state, report.notaries.len(), report.roster.is_some()), (State::Signing, 4, true));
}

#[test]
fn a_late_kiosk_does_not_halt_finality_with_a_roster_that_the_agency_has_given_up() {
    let mut scene = taken_over_by_overrule();
    scene.process.notaries.reach_only(NEW);
    link_late(&mut scene);
    assert_eq!(scene.process.settlement.state(), State::Listening);
    let latest = roster(&scene.economy.fixture, 3, NEW);
    scene.process.settlement.notaries().appoint(Rosters { forgotten_before: Some(3), ..latest.into() });
    scene.run(Vec::new());
    assert_eq!(scene.process.settlement.state(), State::Signing);
}
