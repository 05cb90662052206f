//! The ledger closes accounts on the agency's order, and forwards their money.

mod circles;
mod due_dates;
mod latest_order;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::*;
use kestrel_ledger::*;
use rand::Rng;

use crate::rig::{Economy, Place, Process, SETTINGS, add, audit, in_memory};

const OWNER: u64 = 1;
const HEIR: u64 = 2;
const STALL: u64 = 3;
const MINUTE: u32 = 30_000_000;

fn order(fixture: &Fixture, account: u64, heir: u64, last_checkpoint: u64) -> ClosingInstruction {
    let (account, heir) = (fixture.address(account), fixture.address(heir));
    ClosingInstruction::without_terms(
        account,
        ClosingOrder::sign(&fixture.network, &fixture.key(0), account, heir, last_checkpoint),
    )
}

fn with_terms(fixture: &Fixture, order: ClosingInstruction, terms: ClosingTerms) -> ClosingInstruction {
    ClosingInstruction::sign(&fixture.network, &fixture.key(0), order.account, order.order, terms)
}

/// A ledger on which accounts 0 to 4 are open, and the owner has 500 settled cents.
struct Office {
    fixture: Fixture,
    ledger: Process,
    database: Sqlite,
    orders_given: u64,
    cashing_out_ends: Option<u32>,
}

impl Office {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let (ledger, database) = (Process::new(&fixture), in_memory(&fixture.network));
        let mut office = Self { ledger, database, fixture, orders_given: 0, cashing_out_ends: Some(0) };
        office.ledger.settlement.hear_end_of_cashing_out(office.cashing_out_ends);
        for account in 0..5 {
            let open = office.fixture.open(account);
            office.ledger.lattice.insert(&office.fixture.network.id(&open), &open, None);
        }
        office.sign(0, mint(1000));
        let source = office.pay(0, OWNER, 500);
        office.sign(OWNER, Body::Receive { source });
        office.finish();
        office
    }

    fn account(&self, account: u64) -> Acct {
        self.ledger.lattice.account(&self.fixture.address(account)).unwrap()
    }

    fn head(&self, account: u64) -> BlockId {
        self.ledger.lattice.id(self.ledger.lattice.winners(self.account(account)).last().unwrap())
    }

    fn sign(&mut self, account: u64, body: Body) -> BlockId {
        let head = self.head(account);
        add(&mut self.ledger, &self.fixture, account, head, body)
    }

    fn pay(&mut self, payer: u64, payee: u64, cents: u64) -> BlockId {
        self.sign(payer, send(self.fixture.address(payee), cents))
    }

    fn order(&mut self, account: u64, heir: u64) {
        self.orders_given += 1;
        let order = order(&self.fixture, account, heir, 1000);
        let terms = ClosingTerms { given: self.orders_given, uncollected: None };
        self.ledger.settlement.hear_closing_orders([with_terms(&self.fixture, order, terms)], MINUTE);
    }

    fn finish(&mut self) {
        self.ledger.finish(&mut self.database);
        audit(&mut self.database, &self.ledger.lattice);
    }

    /// Starts a new process with an empty block log.
    fn restart(&mut self, daily_closings: usize, minute: u32) {
        self.ledger = Process::new(&self.fixture);
        let settings = Settings { daily_closings, ..SETTINGS };
        self.ledger.restart(&self.fixture, settings);
        self.ledger.settlement.hear_closing_orders(None::<ClosingInstruction>, minute);
        self.ledger.settlement.hear_end_of_cashing_out(self.cashing_out_ends);
        self.finish();
    }

    fn heir_of(&self, account: u64) -> Option<Acct> {
        self.ledger.lattice.heir(self.account(account))
    }

    fn forwarded(&self, account: u64) -> u64 {
        self.ledger.lattice.forwarded(self.account(account))
    }
}

#[test]
fn a_close_beats_the_thiefs_unanchored_send_and_later_payments_reach_the_heir() {
    let mut office = Office::new();
    let gift = office.pay(0, OWNER, 30);
    office.finish();
    office.sign(OWNER, Body::Receive { source: gift });
    let theft = office.pay(OWNER, STALL, 530);
    office.order(OWNER, HEIR);
    office.finish();
    let status = office.ledger.lattice.status(office.ledger.lattice.find(&theft).unwrap());
    assert_eq!((status.verdict, status.is_final), (Verdict::Lost, true));
    assert_eq!(office.forwarded(OWNER), 530);

    office.pay(0, OWNER, 7);
    office.finish();
    office.restart(0, MINUTE);
    office.pay(0, OWNER, 3);
    office.finish();
    assert_eq!(office.forwarded(OWNER), 540);
    assert_eq!(office.ledger.lattice.balance(office.account(OWNER)), 0);
}

#[test]
fn money_follows_a_line_of_heirs_and_no_circle_is_ever_closed() {
    let mut office = Office::new();
    office.order(OWNER, HEIR);
    office.finish();
    office.order(HEIR, OWNER);
    office.order(STALL, 4);
    office.order(4, STALL);
    office.finish();
    assert_eq!(office.heir_of(HEIR), None);
    assert!(office.heir_of(STALL).is_some() != office.heir_of(4).is_some());

    office.order(HEIR, 0);
    office.pay(0, OWNER, 7);
    office.finish();
    assert_eq!(office.forwarded(HEIR), 507);
    assert!(!office.database.notes().unwrap().keys().any(|note| matches!(note, Note::Closing(..))));
}

#[test]
fn a_lapsed_order_closes_nothing_and_a_later_order_corrects_an_earlier_one() {
    let mut office = Office::new();
    let last = office.ledger.lattice.last_checkpoint().0;
    office.ledger.settlement.hear_closing_orders([order(&office.fixture, OWNER, HEIR, last)], MINUTE);
    office.finish();
    assert_eq!(office.heir_of(OWNER), None);

    let orders = [order(&office.fixture, OWNER, HEIR, last + 2), order(&office.fixture, OWNER, STALL, last + 1)];
    office.ledger.settlement.hear_closing_orders(orders, MINUTE);
    office.finish();
    assert_eq!(office.heir_of(OWNER), Some(office.account(HEIR)));
}

#[test]
fn a_restart_neither_renews_the_quota_nor_forgets_the_orders_that_wait_for_it() {
    let mut office = Office::new();
    office.restart(1, MINUTE);
    (1..4).for_each(|account| office.order(account, 0));
    office.finish();
    assert!(office.ledger.settlement.report().is_over_quota);
    for (quota, minute, closed) in [(1, MINUTE + 1439, 1), (1, MINUTE + 1440, 2), (2, MINUTE + 1440, 3)] {
        office.restart(quota, minute);
        assert_eq!(office.ledger.lattice.closed_accounts().count(), closed);
    }
    assert!(!office.ledger.settlement.report().is_over_quota);
}

#[test]
fn an_order_that_was_altered_in_the_database_is_dropped() {
    let mut office = Office::new();
    let ClosingInstruction { account, order: genuine, .. } = order(&office.fixture, OWNER, HEIR, 1000);
    let altered = Note::Closing(account, ClosingOrder { heir: office.fixture.address(STALL), ..genuine });
    office.database.write_notes(&[(altered, Some(0))].into()).unwrap();
    office.restart(1, MINUTE);
    assert_eq!(office.heir_of(OWNER), None);
}

#[test]
fn a_repeated_closing_keeps_its_ids_and_pays_a_claim_that_is_anchored_already() {
    let mut first = Office::new();
    first.order(OWNER, HEIR);
    first.finish();

    let mut again = Office::new();
    again.sign(HEIR, Body::Receive { source: first.head(OWNER) });
    let source = again.pay(0, HEIR, 1);
    again.sign(HEIR, Body::Receive { source });
    again.finish();
    again.order(OWNER, HEIR);
    again.finish();
    assert_eq!(again.head(OWNER), first.head(OWNER));
    assert_eq!(again.ledger.lattice.final_balance(again.account(HEIR)), 501);
}

#[test]
fn two_processes_that_crash_forward_every_cent_of_an_unruly_economy_once() {
    for seed in 0..6 {
        let mut economy = Economy::new(seed);
        let fixture = economy.fixture.clone();
        let place = Place::all(&fixture.network).pop().unwrap();
        let mut processes = [(); 2].map(|()| (Process::new(&fixture), place.connect()));
        let orders = [(1, 2), (3, 0), (2, 4)].map(|(account, heir)| order(&fixture, account, heir, u64::MAX));
        for round in 0..90 {
            economy.grow(1);
            let (process, database) = &mut processes[economy.rng.random_range(0..2)];
            economy.show(&mut process.lattice);
            process.settlement.hear_closing_orders(orders[..round / 25].iter().copied(), MINUTE);
            (0..8).for_each(|_| process.step(&mut **database).unwrap());
            if economy.rng.random_bool(0.05) {
                process.prepare().map(|request| request.run(&mut **database));
                *process = Process::new(&fixture);
            }
        }
        let [(process, database), _] = &mut processes;
        economy.show(&mut process.lattice);
        process.settlement.hear_closing_orders(orders, MINUTE);
        process.finish(&mut **database);
        audit(&mut **database, &process.lattice);

        let lattice = &process.lattice;
        assert!(lattice.closed_accounts().count() >= 2, "seed {seed}");
        assert!(lattice.closed_accounts().all(|account| lattice.final_balance(account) == 0), "seed {seed}");
        for at in lattice.unclaimed_sends().filter(|at| lattice.is_anchored(*at) && lattice.moved(*at) > 0) {
            let LocalBody::Send { to, .. } = lattice.fields(at).body else { unreachable!() };
            assert_eq!(lattice.heir(to), None, "seed {seed}");
        }
    }
}

#[test]
fn only_those_whom_a_kiosk_enrolled_before_it_was_closed_can_be_heirs() {
    let mut office = Office::new();
    let enrol = |office: &mut Office, account| {
        let (network, kiosk) = (&office.fixture.network, office.fixture.key(STALL));
        let certificate = network.certify(&office.fixture.key(0), kiosk.public());
        let open = Block::open(network.enrol(&kiosk, Some(certificate), office.fixture.key(account).public()));
        office.ledger.lattice.insert(&network.id(&open), &open, None);
        office.ledger.lattice.update();
        office.finish();
    };
    enrol(&mut office, 10);
    office.order(STALL, 0);
    office.finish();
    enrol(&mut office, 11);
    office.restart(200, MINUTE);
    office.order(OWNER, 11);
    office.finish();
    assert_eq!(office.heir_of(OWNER), None);
    office.order(OWNER, 10);
    office.finish();
    assert_eq!(office.heir_of(OWNER), Some(office.account(10)));
}
