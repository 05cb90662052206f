//! Which time counts towards the deadline of a send whose money has not come.
#![allow(clippy::unwrap_used)]

mod rig;

use std::time::Duration;

use kestrel_lattice::fixture::send;
use kestrel_lattice::*;
use kestrel_ledger::*;
use rig::*;

const SHORT: Settings = Settings { cheat_deadline: Duration::from_secs(100), ..SETTINGS };

/// A ledger with one waiting send. A cheat has claimed its source twice.
struct Waiting {
    process: Process,
    database: Sqlite,
    send: BlockId,
}

impl Waiting {
    fn new(settings: Settings, is_cheat: bool, notes: impl FnOnce(Address) -> NoteChanges) -> Self {
        let economy = Economy::new(0);
        let fixture = &economy.fixture;
        let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
        database.write_notes(&notes(fixture.address(3))).unwrap();
        process.settlement = Settlement::new(fixture.ledger.clone(), settings, Duration::ZERO);
        economy.show(&mut process.lattice);
        let source =
            fixture.network.id(&Block::after(&economy.blocks[ACCOUNTS as usize].0, send(fixture.address(1), 70)));
        let mut head = economy.blocks[1].0;
        for _ in 0..=u8::from(is_cheat) {
            head = add(&mut process, fixture, 1, head, Body::Receive { source });
        }
        let send = add(&mut process, fixture, 1, head, send(fixture.address(2), 70));
        Self { process, database, send }
    }

    /// Takes so many steps, each `gap` after the last, and tells whether the send has been forced.
    fn is_forced_after(&mut self, steps: u32, gap: Duration) -> bool {
        for _ in 0..steps {
            self.process.now += gap - SETTINGS.interval;
            self.process.step(&mut self.database).unwrap();
        }
        let lattice = &self.process.lattice;
        lattice.is_anchored(lattice.find(&self.send).unwrap())
    }
}

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn by_default_only_the_agency_forces_the_send_of_an_account_that_has_not_cheated() {
    let mut case = Waiting::new(SETTINGS, false, |_| NoteChanges::new());
    let waited = (1000 * DAY).as_millis() as u64;
    case.database.write_notes(&[(Note::Waiting(case.send), Some(waited))].into()).unwrap();
    assert!(!case.is_forced_after(100, DAY));
    assert!(case.process.settlement.force(&case.process.lattice, case.send));
    assert!(case.is_forced_after(3, SECOND));
}

#[test]
fn a_pause_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |_| NoteChanges::new());
    assert!(!case.is_forced_after(10, DAY));
    assert!(case.is_forced_after(100, SECOND));
}

#[test]
fn time_with_a_full_disk_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |_| NoteChanges::new());
    case.process.settlement.set_storage_full(true);
    assert!(!case.is_forced_after(200, SECOND));
    case.process.settlement.set_storage_full(false);
    assert!(!case.is_forced_after(90, SECOND));
    assert!(case.is_forced_after(20, SECOND));
}

#[test]
fn time_in_which_it_waits_for_a_gateway_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |gateway| [(Note::Gateway(gateway), Some(0))].into());
    assert!(!case.is_forced_after(200, SECOND));
    case.process.settlement.overrule().unwrap();
    assert!(!case.is_forced_after(90, SECOND));
    assert!(case.is_forced_after(20, SECOND));
}
