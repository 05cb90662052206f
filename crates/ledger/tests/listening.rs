//! When a ledger that has just started may sign. Any start may be on a snapshot that nobody has announced.

use std::time::Duration;

use crate::rig::*;
use kestrel_lattice::Address;
use kestrel_ledger::*;
use kestrel_node::{GatewayAnswer, GatewayList};

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A ledger that has settled with one gateway linked, and has more to settle.
struct Valley {
    economy: Economy,
    database: Sqlite,
    /// The gateway that it knows, and one that has never linked.
    old: Address,
    new: Address,
}

impl Valley {
    fn new() -> Self {
        let economy = Economy::new(0);
        let (old, new) = (economy.fixture.address(1), economy.fixture.address(2));
        let mut valley = Self { database: in_memory(&economy.fixture.network), economy, old, new };
        valley.run([holding(old, 0)]);
        valley.economy.grow(5);
        valley
    }

    /// Starts a process with the shipped settings, and lets it run for a year with these gateways linked.
    fn run(&mut self, linked: impl IntoIterator<Item = (Address, Option<GatewayAnswer>)>) -> Process {
        let mut process = Process::new(&self.economy.fixture);
        process.restart(&self.economy.fixture, Settings::DEFAULT);
        self.economy.show(&mut process.lattice);
        process.settlement.hear(linked);
        process.finish(&mut self.database);
        process.now += YEAR;
        process.finish(&mut self.database);
        process
    }

    fn tip(&mut self) -> u64 {
        self.database.tip().unwrap().number
    }

    /// The old gateway's answer: it is level with the ledger, and has this list.
    fn listing(&mut self, list: GatewayList) -> (Address, Option<GatewayAnswer>) {
        (self.old, Some(GatewayAnswer { highest: self.tip(), list, ..GatewayAnswer::default() }))
    }
}

#[test]
fn a_start_waits_without_a_limit_and_answers_for_what_it_holds_meanwhile() {
    let mut valley = Valley::new();
    let (tip, old) = (valley.tip(), valley.old);
    for linked in [vec![], vec![(old, None)], vec![holding(old, tip + 1)]] {
        let report = valley.run(linked).settlement.report();
        assert_eq!((report.state, report.awaited_gateways, report.is_caught_up), (State::Listening, vec![old], true));
        assert_eq!(valley.tip(), tip);
    }
    // A gateway that has lost its disk has answered too.
    assert_eq!(valley.run([holding(old, 0)]).lattice.provisional(), 0);
}

#[test]
fn a_gateway_names_another_that_the_snapshot_does_not_list() {
    let mut valley = Valley::new();
    let (tip, new) = (valley.tip(), valley.new);
    let answer = valley.listing([(new, 0)].into());
    assert_eq!(valley.run([answer]).settlement.awaited_gateways(), [new]);
    assert_eq!(valley.run([holding(valley.old, tip)]).settlement.awaited_gateways(), [new], "it has written that down");
    assert_eq!(valley.tip(), tip);
}

#[test]
fn only_the_operator_gives_a_gateway_up_and_that_lasts_until_it_links_again() {
    let mut valley = Valley::new();
    let new = valley.new;
    let stale = valley.listing([(new, 0)].into());
    valley.run([stale.clone()]);
    let lie = valley.listing([(new, 1)].into());
    let mut process = valley.run([lie]);
    assert_eq!(process.settlement.overrule(), Ok(vec![new]));
    assert!(!process.settlement.is_saved(Note::Gateway(new)));
    process.finish(&mut valley.database);
    assert!(process.settlement.is_saved(Note::Gateway(new)));
    assert_eq!(valley.run([stale]).settlement.state(), State::Signing);

    // After this snapshot it linked again.
    let later = valley.listing([(new, 2)].into());
    assert_eq!(valley.run([later]).settlement.awaited_gateways(), [new]);
}

#[test]
fn an_overrule_reaches_the_second_process_and_the_next_backup() {
    let (mut valley, saved) = (Valley::new(), tempfile::tempdir().unwrap());
    back_up(&mut valley.database, saved.path()).unwrap();
    let (mut first, mut second) = (valley.run([]), valley.run([]));
    assert_eq!(first.settlement.overrule(), Ok(vec![valley.old]));
    first.finish(&mut valley.database);
    second.finish(&mut valley.database);
    assert_eq!(second.settlement.state(), State::Signing);

    back_up(&mut valley.database, saved.path()).unwrap();
    let mut backup = Sqlite::in_folder(saved.path()).unwrap();
    let mut restored = in_memory(&valley.economy.fixture.network);
    assert_eq!(restore(&mut restored, Some(&mut backup), Some(&[valley.new])), Ok(vec![valley.new]));
}

#[test]
fn a_gateway_that_another_process_gave_up_is_listed_again_when_it_links() {
    let mut valley = Valley::new();
    let mut first = valley.run([holding(valley.old, 0)]);
    first.settlement.hear([]);
    let mut second = valley.run([]);
    second.settlement.overrule().unwrap();
    second.finish(&mut valley.database);
    first.settlement.hear([(valley.old, None)]);
    first.finish(&mut valley.database);
    assert_eq!(valley.run([]).settlement.awaited_gateways(), [valley.old]);
}

#[test]
fn a_gateway_that_another_process_gave_up_is_listed_again_if_it_has_stayed_linked() {
    for has_news in [false, true] {
        let (mut valley, saved) = (Valley::new(), tempfile::tempdir().unwrap());
        let mut linked = valley.run([holding(valley.old, 0)]);
        let mut other = valley.run([]);
        assert_eq!(other.settlement.overrule(), Ok(vec![valley.old]));
        other.finish(&mut valley.database);
        if has_news {
            valley.economy.grow(20);
            valley.economy.show(&mut linked.lattice);
        }
        // One request finds it out, and the next puts it right, whether they read or commit.
        (0..2).for_each(|_| linked.step(&mut valley.database).unwrap());

        back_up(&mut valley.database, saved.path()).unwrap();
        let mut backup = Sqlite::in_folder(saved.path()).unwrap();
        let mut restored = in_memory(&valley.economy.fixture.network);
        assert_eq!(restore(&mut restored, Some(&mut backup), Some(&[])), Ok(vec![valley.old]));
    }
}

/// The ledger and all that it can ask are byte for byte as they would be had the later checkpoint never been signed.
/// So a rule that waited here would wait after every crash, for a gateway that does not exist.
#[test]
#[should_panic(expected = "it has signed a number again")]
fn a_snapshot_waits_for_a_gateway_that_no_other_has_heard_of() {
    let (mut valley, snapshot) = (Valley::new(), tempfile::tempdir().unwrap());
    let tip = valley.tip();
    let mut process = valley.run([holding(valley.old, tip)]);
    let tip = back_up(&mut valley.database, snapshot.path()).unwrap().number;
    process.settlement.hear([(valley.new, None)]);
    valley.economy.grow(5);
    valley.economy.show(&mut process.lattice);
    process.finish(&mut valley.database);
    assert!(valley.tip() > tip);

    valley.database = Sqlite::in_folder(snapshot.path()).unwrap();
    valley.run([holding(valley.old, tip)]);
    assert_eq!(valley.tip(), tip, "it has signed a number again");
}

/// The gateway gave the later checkpoints to phones that are now cut off, and has since lost its disk. It answers just
/// as it would after a plain crash of the ledger, and to wait for it to catch up would be a deadlock if all were wiped.
#[test]
#[should_panic(expected = "it has signed a number again")]
fn a_snapshot_waits_for_the_phones_behind_a_gateway_that_has_lost_its_disk() {
    let (mut valley, snapshot) = (Valley::new(), tempfile::tempdir().unwrap());
    let tip = back_up(&mut valley.database, snapshot.path()).unwrap().number;
    valley.run([holding(valley.old, tip)]);
    let later = valley.tip();

    valley.database = Sqlite::in_folder(snapshot.path()).unwrap();
    valley.run([holding(valley.old, later)]);
    assert!(later > tip && valley.tip() == tip, "the control: a gateway with its disk stops it");
    valley.run([holding(valley.old, 0)]);
    assert_eq!(valley.tip(), tip, "it has signed a number again");
}

/// So many made-up addresses, which differ with the `round`.
fn invented(round: u8, count: u16) -> GatewayList {
    let address = |index: u16| {
        let mut address = Address::default();
        address.0[..3].copy_from_slice(&[round, index.to_be_bytes()[0], index.to_be_bytes()[1]]);
        address
    };
    (0..count).map(|index| (address(index), 0)).collect()
}

#[test]
fn a_liar_that_links_again_and_again_adds_only_one_list_to_the_database() {
    let mut valley = Valley::new();
    let mut process = valley.run([]);
    for round in 0..5 {
        process.settlement.hear([(
            valley.new,
            Some(GatewayAnswer { highest: 0, list: invented(round, 100), ..GatewayAnswer::default() }),
        )]);
        process.finish(&mut valley.database);
    }
    assert_eq!(gateways(&valley.database.notes().unwrap()).count(), 2 + 100);
}

/// The liar names a gateway that is yet to come. The operator gives it up, and then it links.
#[test]
fn a_liar_cannot_make_the_ledger_deaf_to_the_name_of_a_gateway() {
    for version in [0, 1 << 30, u32::MAX - 1] {
        let (mut valley, snapshot) = (Valley::new(), tempfile::tempdir().unwrap());
        let new = valley.new;
        back_up(&mut valley.database, snapshot.path()).unwrap();
        let lie = valley.listing([(new, version)].into());
        let mut process = valley.run([lie]);
        _ = process.settlement.overrule();
        process.finish(&mut valley.database);
        process.settlement.hear([(new, None)]);
        process.finish(&mut valley.database);

        valley.database = Sqlite::in_folder(snapshot.path()).unwrap();
        let (tip, honest) = (valley.tip(), valley.listing(process.settlement.report().gateways));
        valley.run([honest]);
        assert_eq!(valley.tip(), tip, "it has signed a number again, after a lie of version {version}");
    }
}

/// The operator has overruled a wait, and not the restore that the ledger reads of just afterwards.
#[test]
fn a_ledger_that_reads_of_a_restore_after_an_overrule_listens_again() {
    let mut valley = Valley::new();
    let mut process = valley.run([]);
    let request = process.prepare().unwrap();
    restore(&mut valley.database, None, Some(&[valley.new])).unwrap();
    let response = request.run(&mut valley.database);
    assert_eq!(process.settlement.overrule(), Ok(vec![valley.old]));
    process.settlement.release(&mut process.lattice, response).unwrap();
    process.finish(&mut valley.database);
    let report = process.settlement.report();
    assert_eq!((report.state, report.awaited_gateways), (State::Listening, vec![valley.new]));

    process.settlement.hear([holding(valley.new, 0)]);
    process.now += YEAR;
    process.finish(&mut valley.database);
    let report = process.settlement.report();
    assert!(report.state == State::Signing && !report.may_be_restored);
}
