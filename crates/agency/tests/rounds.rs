//! One file of grants after another, against the agency's chain and wallet log. `{1}` stands for the address of account 1.

use std::collections::BTreeMap;

use kestrel_agency::catalogue::{Catalogue, LookAlike};
use kestrel_agency::grants::{
    Fault, GrantFile, Kind, KioskPayments, Median, Name, Outcome, RepeatSearch, Repeated, Round,
};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Address, Block, BlockId, BlockStore, Body, Hash, Purpose, StoredProof};
use kestrel_wallet::name_key::NameKey;
use kestrel_wallet::names::{AgencyRecord, NameIndex, NamedOrder, PaymentName};
use kestrel_wallet::succession::OrderedClosings;
use kestrel_wallet::{LogEntry, Owner};

struct Agency {
    town: Town,
    owner: Owner,
    index: NameIndex,
    /// The first of its blocks that the test has signed.
    first_seq: u32,
    /// Each account that it has ordered closed, and the heir.
    ordered: Vec<(usize, usize)>,
    twins: BTreeMap<Address, Vec<Address>>,
    /// Whether it holds back unusual amounts and repeats, as the console does unless a person has said otherwise.
    looks_for_mistakes: bool,
    /// All the reasons of the last row that was held back.
    reasons: Vec<Fault>,
    kiosk_payments: KioskPayments,
    /// The due date of its next rounds.
    due: Option<u32>,
}

#[derive(Debug, Default, PartialEq)]
struct Run {
    due: Vec<u64>,
    paid: Vec<u64>,
    faults: Vec<(u64, Fault)>,
}

impl Agency {
    fn new() -> Self {
        let town = Town::new(&[0, 0, 0]);
        Self {
            owner: empty_log(&town),
            index: NameIndex::new(NameKey::of(&town.keys[0])),
            first_seq: town.heads[0].seq + 1,
            ordered: Vec::new(),
            twins: BTreeMap::new(),
            looks_for_mistakes: false,
            reasons: Vec::new(),
            kiosk_payments: KioskPayments::default(),
            due: None,
            town,
        }
    }

    fn lose_disk(&mut self) {
        (self.owner, self.index) = (empty_log(&self.town), NameIndex::new(self.owner.name_key()));
    }

    fn record(&mut self) -> AgencyRecord<'_, impl BlockStore + use<>> {
        self.index.update(&self.town.lattice, self.town.account(0));
        AgencyRecord { lattice: &self.town.lattice, index: &self.index, owner: &self.owner }
    }

    /// The lines of each outcome, and the orders. `rows` are `{account},cents,reference`, and the first is line 2.
    fn check(&mut self, programme: &str, rows: &str, confirmed: &str) -> (Run, Vec<NamedOrder>) {
        let mut text = format!("address,cents,reference\n{}", rows.replace(' ', "\n"));
        for (number, head) in self.town.heads.iter().enumerate() {
            text = text.replace(&format!("{{{number}}}"), &head.account.to_string());
        }
        let mut file = GrantFile::read(&self.town.fixture.network, programme, "", text.as_bytes()).unwrap();
        file.grants.sort_by_key(|grant| grant.to);
        let (programme, confirmed) = (Name::new(Kind::Programme, programme), confirmed.parse().unwrap());
        let payees = file.grants.iter().map(|grant| (grant.to, grant.line)).collect();
        let mut round = Round {
            programme,
            confirmed,
            seen_reasons: None,
            payees,
            held_back: Default::default(),
            twins: self.twins.clone().into(),
            has_lost_records: false,
            is_screened: false,
            unnamed_from: Some(self.first_seq),
            closings: self.closings(),
            stopped: Default::default(),
            kiosk_payments: self.kiosk_payments.clone(),
            median: None,
            repeated: Repeated::default(),
            minute: 0,
            due: self.due,
        };
        if self.looks_for_mistakes {
            round.median = Median::of(&file.grants);
            let (mut search, record) = (RepeatSearch::new(&round, &file.grants, Default::default()), self.record());
            round.repeated = std::iter::repeat_with(|| search.step(&record, &round, 2)).flatten().next().unwrap();
        }
        let record = self.record();
        let mut outcomes =
            Vec::from_iter(file.grants.chunk_by(|a, b| a.to == b.to).flat_map(|rows| round.judge(&record, rows)));
        outcomes.sort_by_key(|(row, _)| row.line);

        let (mut run, mut orders) = (Run { faults: file.faults, ..Run::default() }, Vec::new());
        for (row, outcome) in outcomes {
            match outcome {
                Outcome::Paid(_) => run.paid.push(row.line),
                Outcome::Fault(fault) => run.faults.push((row.line, fault)),
                Outcome::HeldBack(reasons) => {
                    run.faults.push((row.line, reasons[0]));
                    self.reasons = reasons;
                }
                Outcome::Due(order, _) => {
                    run.due.push(row.line);
                    orders.push(order);
                }
            }
        }
        (run, orders)
    }

    fn closings(&self) -> OrderedClosings {
        let address = |number: usize| self.town.heads[number].account;
        self.ordered.iter().map(|(account, heir)| (address(*account), address(*heir))).collect()
    }

    fn pay(&mut self, rows: &str, confirmed: &str) -> Run {
        let (run, orders) = self.check("May", rows, confirmed);
        orders.iter().for_each(|order| self.sign_named(order));
        run
    }

    fn close(&mut self, account: usize, heir: usize) {
        self.town.anchor();
        self.town.close(account, heir);
    }

    fn sign_named(&mut self, named: &NamedOrder) {
        let body = self.index.body(&self.town.lattice, named);
        self.town.heads[0] = self.sign_after(self.town.heads[0], body, named.order.request);
    }

    /// Pays a row as the versions before names did.
    fn pay_unnamed(&mut self, programme: &str, account: usize, cents: u64, reference: &str) {
        let to = self.town.heads[account].account;
        let request = Name::new(Kind::Programme, programme).keys(&to, reference).current;
        self.town.heads[0] = self.sign_after(self.town.heads[0], Body::send(to, cents.try_into().unwrap(), 0), request);
    }

    fn sign_after(&mut self, head: BlockId, body: Body, request: Hash) -> BlockId {
        let (network, block) = (&self.town.fixture.network, Block::after(&head, body));
        let id = network.id(&block);
        let signature = self.town.keys[0].sign_block(&id);
        self.town.lattice.insert(&id, &block, Some(&StoredProof::Signed(signature)));
        self.town.lattice.update();
        self.owner.record(network, LogEntry::Signed { block, signature, request: Some(request), recovered: None });
        id
    }

    /// Anchors the chain, and signs the orders on a branch that leaves it after `head`, with their names in the clear.
    fn sign_losers(&mut self, mut head: BlockId, orders: &[NamedOrder]) {
        self.town.anchor();
        for named in orders {
            head = self.sign_after(head, body(named), named.order.request);
        }
    }

    /// Returns the amounts.
    fn repeat_lost(&mut self) -> Vec<u64> {
        let (mut amounts, closings) = (Vec::new(), self.closings());
        loop {
            self.index.update(&self.town.lattice, self.town.account(0));
            let Some(named) = self.index.next_lost(&self.town.lattice, &closings) else { return amounts };
            self.sign_named(&named);
            amounts.push(named.order.amount.cents());
        }
    }
}

fn empty_log(town: &Town) -> Owner {
    Owner::open(town.keys[0].clone(), &town.fixture.network, Vec::new(), true, Default::default())
}

fn body(NamedOrder { name, order, due, .. }: &NamedOrder) -> Body {
    Body::Send {
        to: order.to,
        amount: order.amount,
        minute: 0,
        purpose: Some(Box::new(Purpose::Name((*name).into()))),
        tag: None,
        due: *due,
    }
}

fn run(due: &[u64], paid: &[u64], faults: &[(u64, Fault)]) -> Run {
    Run { due: due.into(), paid: paid.into(), faults: faults.into() }
}

#[test]
fn a_paid_account_is_held_back_whatever_its_reference() {
    let (mut agency, held) = (Agency::new(), Fault::PaidBefore(50));
    assert_eq!(agency.pay("{1},50,00101 {2},50,h2", ""), run(&[2, 3], &[], &[]));
    assert_eq!(agency.pay("{2},50,h2 {1},55,00101", ""), run(&[], &[2], &[(3, Fault::Changed)]));
    assert_eq!(agency.pay("{1},50,101 {2},60,H2 {3},50,", ""), run(&[4], &[], &[(2, held), (3, held)]));
    assert_eq!(agency.pay("{1},50,00101 {1},50,101", ""), run(&[], &[2], &[(3, held)]));
    assert_eq!(agency.check("June", "{1},50,00101", "").0, run(&[2], &[], &[]));
}

#[test]
fn a_second_household_on_one_phone_is_paid_once_when_confirmed() {
    let (mut agency, held) = (Agency::new(), Fault::PaidBefore(50));
    assert_eq!(agency.pay("{1},50, {2},50, {2},50,", ""), run(&[2, 3], &[], &[(4, Fault::Duplicate(3))]));
    let corrected = "{1},50,H1 {2},50,H2 {2},50,H3";
    assert_eq!(agency.pay(corrected, ""), run(&[], &[], &[(2, held), (3, held), (4, held)]));
    assert_eq!(agency.pay(corrected, "4"), run(&[4], &[], &[(2, held), (3, held)]));
    assert_eq!(agency.pay(corrected, "4"), run(&[], &[4], &[(2, held), (3, Fault::PaidBefore(100))]));
    agency.lose_disk();
    assert_eq!(agency.pay(corrected, "4"), run(&[], &[2, 3, 4], &[]));
    assert_eq!(agency.pay("{2},50,H0 {2},50,H2 {2},50,H3", "4").due, Vec::<u64>::new());
}

#[test]
fn an_interrupted_run_goes_on_unasked_only_up_to_the_approved_rows() {
    for loses_disk in [false, true] {
        let (mut agency, file) = (Agency::new(), "{1},10,a {1},20,b {1},30,c");
        let (_, orders) = agency.check("May", file, "");
        agency.sign_named(&orders[0]);
        if loses_disk {
            agency.lose_disk();
        }
        assert_eq!(agency.pay(&format!("{file} {{1}},40,d"), "").due, Vec::<u64>::new());
        assert_eq!(agency.pay("{1},20,b {1},30,c", "").due, Vec::<u64>::new());
        assert_eq!(agency.pay("{1},30,c {1},10,a {1},20,b", ""), run(&[2, 4], &[3], &[]));
        assert_eq!(agency.pay(file, ""), run(&[], &[2, 3, 4], &[]));
    }
}

#[test]
fn the_chain_says_what_a_programme_has_paid_after_a_lost_disk() {
    let mut agency = Agency::new();
    agency.pay("{1},50,a {2},50,b", "");
    agency.lose_disk();
    assert_eq!(agency.pay("{1},50,a {2},55,b {3},50,c", ""), run(&[4], &[2], &[(3, Fault::PaidBefore(50))]));
    assert_eq!(agency.check("June", "{1},50,a", "").0, run(&[2], &[], &[]));

    let (catalogue, chain) = (Catalogue::default(), agency.record().totals());
    let is_new = |name| catalogue.is_new(&Name::new(Kind::Programme, name), &chain);
    assert_eq!(["MAY", "Máy.", "June"].map(is_new), [Ok(false), Err(LookAlike(None)), Ok(true)]);
    let listed = catalogue.list(Kind::Programme, chain);
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| (it.name, it.total.cents))), [(None, 150)]);
}

#[test]
fn nothing_that_an_earlier_version_paid_is_due_again() {
    let (mut agency, held) = (Agency::new(), Fault::PaidBeforeUpgrade);
    agency.pay_unnamed("May", 1, 50, "00101");
    agency.pay_unnamed("May", 2, 50, "");
    assert_eq!(agency.pay("{1},50,00101 {2},50, {3},50,", ""), run(&[4], &[2, 3], &[]));
    assert_eq!(agency.pay("{1},50,101 {2},50,102", ""), run(&[], &[], &[2, 3].map(|it| (it, Fault::PaidBefore(50)))));
    assert_eq!(agency.pay("{1},50,a101", ""), run(&[], &[], &[(2, held)]));
    assert_eq!(agency.check("Máy", "{2},50,", "").0, run(&[], &[], &[(2, held)]));
    agency.lose_disk();
    assert_eq!(agency.pay("{1},50,00101 {3},50,", ""), run(&[], &[3], &[(2, held)]));
}

#[test]
fn an_ordinary_payment_after_the_first_name_holds_no_grant_back() {
    let mut agency = Agency::new();
    agency.pay("{1},50,", "");
    agency.town.send(0, 2, 50);
    assert_eq!(agency.pay("{2},50,", "").due, [2]);
}

#[test]
fn only_the_losers_whose_names_the_winning_branch_lacks_are_signed_again() {
    let (mut agency, file) = (Agency::new(), "{2},20,102 {1},10,101 {3},30,a {3},31,b");
    let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", file, ""));
    agency.pay("{1},10,00101", "");
    agency.sign_losers(fork, &losers);
    agency.sign_losers(fork, &losers[2..]);
    let mut repeated = agency.repeat_lost();
    repeated.sort();
    assert_eq!(repeated, [20, 30, 31]);
    assert_eq!(agency.pay(file, ""), run(&[], &[2, 3, 4, 5], &[]));
    agency.lose_disk();
    assert_eq!(agency.repeat_lost(), Vec::<u64>::new());
}

#[test]
fn a_loser_is_not_signed_again_if_the_winning_branch_has_paid_another_of_the_households_phones() {
    for (lost, paid, repeated) in [
        ("{1},50,", "{2},50,", &[][..]),
        ("{2},50,", "{1},50,", &[]),
        ("{1},50,", "{3},50,", &[50]),
        ("{1},50, {2},60,", "{2},60,", &[50]),
        ("{1},50, {2},60,", "{3},50,", &[50, 60]),
    ] {
        for is_only_ordered in [false, true] {
            let mut agency = Agency::new();
            let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", lost, ""));
            agency.pay(paid, "");
            if is_only_ordered {
                agency.ordered.push((1, 2))
            } else {
                agency.close(1, 2)
            }
            agency.sign_losers(fork, &losers);
            assert_eq!(agency.repeat_lost(), repeated, "{lost} lost and {paid} paid");
        }
    }
}

#[test]
fn a_loser_is_not_signed_again_if_the_winning_branch_has_paid_the_households_duplicate() {
    for (original, duplicate, repeated) in [(1, 2, &[][..]), (2, 1, &[]), (1, 3, &[50])] {
        let mut agency = Agency::new();
        let [original, duplicate] = [original, duplicate].map(|account: usize| agency.town.heads[account].account);
        agency.index.set_twins([(original, vec![duplicate])].into());
        let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", "{1},50,", ""));
        agency.pay("{2},50,", "");
        agency.sign_losers(fork, &losers);
        assert_eq!(agency.repeat_lost(), repeated);
    }
}

#[test]
fn a_loser_from_a_lost_disk_counts_as_paid_once_it_is_signed_again() {
    let mut agency = Agency::new();
    let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", "{2},20,a", ""));
    agency.pay("{1},10,", "");
    agency.sign_losers(fork, &losers);
    agency.lose_disk();
    assert_eq!(agency.repeat_lost(), [20]);
    assert_eq!(agency.pay("{2},20,a", ""), run(&[], &[2], &[]));
}

#[test]
fn a_loser_that_an_earlier_version_may_have_paid_is_not_signed_again() {
    let mut agency = Agency::new();
    agency.pay_unnamed("April", 2, 20, "");
    let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", "{1},10, {2},20,", "3"));
    agency.pay_unnamed("May", 1, 10, "");
    agency.sign_losers(fork, &losers);
    assert_eq!(agency.repeat_lost(), [20]);
}

#[test]
fn a_loser_without_the_agencys_signature_is_not_signed_again() {
    let mut agency = Agency::new();
    let forged = Block::after(&agency.town.heads[0].clone(), body(&agency.check("May", "{2},20,", "").1[0]));
    agency.pay("{1},10,", "");
    agency.town.anchor();
    agency.town.lattice.insert(&agency.town.fixture.network.id(&forged), &forged, None);
    agency.town.lattice.update();
    assert_eq!(agency.repeat_lost(), Vec::<u64>::new());
}

#[test]
fn a_row_for_the_heir_of_a_paid_account_is_held_back_until_it_is_confirmed() {
    let (mut agency, held) = (Agency::new(), Fault::PaidOtherAccount(50));
    agency.pay("{1},50,a", "");
    agency.close(1, 2);
    assert_eq!(agency.pay("{1},50,a {2},50,a", ""), run(&[], &[2], &[(3, held)]));
    agency.close(2, 3);
    assert_eq!(agency.pay("{2},50,a {3},50,a", ""), run(&[], &[], &[(2, held), (3, held)]));
    assert_eq!(agency.check("June", "{3},50,a", "").0, run(&[2], &[], &[]));
    assert_eq!(agency.pay("{3},50,b", "2"), run(&[2], &[], &[]));
    assert_eq!(agency.pay("{3},50,b", "2"), run(&[], &[2], &[]));
}

#[test]
fn a_row_for_an_heir_whose_closing_is_only_ordered_is_held_back() {
    let (mut agency, held) = (Agency::new(), Fault::PaidOtherAccount(50));
    agency.ordered = vec![(1, 2)];
    assert_eq!(agency.check("May", "{1},50,a {2},50,a", "").0, run(&[3], &[], &[(2, Fault::HeirListed(3))]));
    agency.pay("{1},50,a", "");
    assert_eq!(agency.pay("{2},50,a", ""), run(&[], &[], &[(2, held)]));
    agency.close(2, 3);
    assert_eq!(agency.pay("{3},50,a", ""), run(&[], &[], &[(2, held)]));
}

#[test]
fn an_heirs_row_stays_held_back_though_the_heir_is_to_be_closed_to_the_agency() {
    let mut agency = Agency::new();
    agency.pay("{1},50,a", "");
    agency.close(1, 2);
    agency.ordered = vec![(2, 0), (3, 0)];
    assert_eq!(agency.pay("{2},50,a {3},50,a", ""), run(&[3], &[], &[(2, Fault::PaidOtherAccount(50))]));
}

#[test]
fn a_file_with_a_closed_account_and_its_heir_pays_only_the_heir() {
    let (mut agency, file) = (Agency::new(), "{1},50,a {2},50,a");
    agency.close(1, 2);
    assert_eq!(agency.check("May", "{1},50,a", "").0, run(&[2], &[], &[]));
    assert_eq!(agency.pay(file, ""), run(&[3], &[], &[(2, Fault::HeirListed(3))]));
    assert_eq!(agency.pay(file, ""), run(&[], &[3], &[(2, Fault::PaidOtherAccount(50))]));
}

#[test]
fn a_file_with_two_closed_accounts_of_one_heir_pays_only_the_first() {
    let (mut agency, file) = (Agency::new(), "{2},50,a {1},50,a");
    agency.close(1, 3);
    assert_eq!(agency.check("May", file, "").0, run(&[2, 3], &[], &[]));
    agency.ordered = vec![(2, 3)];
    let with_heir = run(&[4], &[], &[(2, Fault::HeirListed(4)), (3, Fault::HeirListed(4))]);
    assert_eq!(agency.check("May", "{2},50,a {1},50,a {3},50,a", "").0, with_heir);
    assert_eq!(agency.check("May", file, "3").0, run(&[2, 3], &[], &[]));
    assert_eq!(agency.pay(file, ""), run(&[2], &[], &[(3, Fault::HeirListed(2))]));
    assert_eq!(agency.pay(file, ""), run(&[], &[2], &[(3, Fault::PaidOtherAccount(50))]));
}

#[test]
fn a_closed_heir_is_paid_though_its_earlier_phone_comes_first() {
    let mut agency = Agency::new();
    agency.ordered = vec![(1, 2), (2, 3)];
    assert_eq!(agency.pay("{1},50,a {2},50,a", ""), run(&[3], &[], &[(2, Fault::HeirListed(3))]));
}

#[test]
fn the_heir_of_an_account_that_an_earlier_version_paid_is_held_back() {
    let mut agency = Agency::new();
    agency.pay_unnamed("May", 1, 50, "a");
    agency.close(1, 2);
    assert_eq!(agency.pay("{2},50,a", ""), run(&[], &[], &[(2, Fault::PaidBeforeUpgrade)]));
}

#[test]
fn the_twin_of_an_account_that_an_earlier_version_paid_is_held_back() {
    let mut agency = Agency::new();
    agency.pay_unnamed("May", 1, 50, "a");
    agency.twins.insert(agency.town.heads[2].account, vec![agency.town.heads[1].account]);
    assert_eq!(agency.pay("{2},50,a", ""), run(&[], &[], &[(2, Fault::PaidBeforeUpgrade)]));
}

#[test]
fn branches_that_number_an_accounts_rows_differently_pay_each_row_once() {
    for (winners, missing) in [("{1},100,b", &[30, 100][..]), ("{1},30,c", &[100, 100]), ("{1},100,a {1},100,b", &[30])]
    {
        let (mut agency, file) = (Agency::new(), "{1},30,c {1},100,a {1},100,b");
        let (fork, (_, losers)) = (agency.town.heads[0], agency.check("May", file, ""));
        agency.pay(winners, "");
        agency.lose_disk();
        agency.sign_losers(fork, &losers);
        let due = Vec::from_iter(agency.check("May", file, "").1.iter().map(|due| due.order.amount.cents()));
        assert!(due.is_empty() || due == missing, "{due:?}");

        let mut repeated = agency.repeat_lost();
        repeated.sort();
        assert_eq!(repeated, missing);
        assert_eq!(agency.pay(file, ""), run(&[], &[2, 3, 4], &[]));
        agency.lose_disk();
        assert_eq!(agency.repeat_lost(), Vec::<u64>::new());
        assert_eq!(agency.pay(file, ""), run(&[], &[2, 3, 4], &[]));
    }
}

#[test]
fn no_programme_grants_a_missing_send_again_that_an_earlier_version_has_granted() {
    let (mut agency, held) = (Agency::new(), run(&[], &[], &[(2, Fault::PaidBefore(50))]));
    let payment = Body::send(agency.town.heads[1].account, 50.try_into().unwrap(), 0);
    let send = agency.town.fixture.network.id(&Block::after(&agency.town.heads[3], payment));
    let [row, edited_row, heirs_row] = ["{1},50", "{1},55", "{2},50"].map(|start| format!("{start},{send}"));
    let order = agency.check("May", &row, "").1[0].order;
    let name = PaymentName { series: Name::new(Kind::Programme, "May").series(), ordinal: 0, approved: 1 };
    agency.town.heads[0] = agency.sign_after(agency.town.heads[0], body(&NamedOrder::new(name, order)), order.request);
    assert_eq!(agency.check("June", &row, "").0, run(&[], &[2], &[]));
    agency.close(1, 2);
    let heirs_run = agency.check("June", &heirs_row, "").0;
    agency.lose_disk();
    for row in [&row, &edited_row, &heirs_row] {
        assert_eq!(agency.check("June", row, "").0, held, "{row}");
    }
    assert_eq!(heirs_run, held);
    assert_eq!(agency.pay(&row, ""), run(&[], &[2], &[]));
    assert_eq!(agency.check("June", &row, "2").0, run(&[2], &[], &[]));
}

#[test]
fn a_grant_for_a_missing_send_names_it_and_is_signed_once_after_a_fork_or_a_lost_disk() {
    let mut agency = Agency::new();
    let send = BlockId { seq: 9, ..agency.town.heads[3] };
    let [row, edited_row, heirs_row] = ["{1},50", "{1},55", "{2},50"].map(|start| format!("{start},{send}"));
    let (fork, order) = (agency.town.heads[0], agency.check("May", &row, "").1[0]);
    agency.pay("{1},50,food", "");
    agency.town.anchor();
    agency.sign_after(fork, agency.index.body(&agency.town.lattice, &order), order.order.request);
    assert_eq!(agency.repeat_lost(), [50]);
    let signed = agency.town.lattice.purpose(agency.town.at(&agency.town.heads[0]));
    assert_eq!(signed, Some(Purpose::Repays { send, face: order.order.amount }));

    agency.close(1, 2);
    agency.lose_disk();
    assert_eq!(agency.check("June", &row, "2").0, run(&[], &[2], &[]));
    assert_eq!(agency.check("June", &edited_row, "2").0, run(&[], &[], &[(2, Fault::Changed)]));
    assert_eq!(agency.check("June", &heirs_row, "").0, run(&[], &[], &[(2, Fault::PaidBefore(50))]));
}

#[test]
fn a_short_grant_is_topped_up_by_no_more_than_it_lacks_and_only_to_its_payee() {
    let mut agency = Agency::new();
    let reserve = agency.town.lattice.balance(agency.town.account(0));
    agency.town.sign(0, kestrel_lattice::fixture::send(agency.town.heads[3].account, reserve - 30));
    agency.pay("{1},50,food", "");
    let short = agency.town.heads[0];
    let refused = run(&[], &[], &[(2, Fault::NotLacking)]);
    assert_eq!(agency.check("Rest", &format!("{{1}},20,{short}"), "").0, refused);
    agency.town.anchor();
    for row in [format!("{{1}},21,{short}"), format!("{{2}},20,{short}")] {
        assert_eq!(agency.check("Rest", &row, "").0, refused);
    }
    agency.town.sign(0, kestrel_lattice::fixture::mint(20));
    assert_eq!(agency.pay(&format!("{{1}},20,{short}"), "2"), run(&[2], &[], &[]));
    let owing = kestrel_lattice::debts::Debts::new(&agency.town.lattice).owing(agency.town.at(&short));
    assert_eq!((owing.owed, owing.repaid), (0, 20));
}

#[test]
fn a_row_for_a_send_shows_both_earlier_payments() {
    let mut agency = Agency::new();
    let send = BlockId { seq: 9, ..agency.town.heads[3] };
    let (_, orders) = agency.check("Losses", &format!("{{1}},50,{send}"), "");
    agency.sign_named(&orders[0]);
    agency.close(1, 2);
    agency.pay("{2},7,bus", "");
    agency.check("May", &format!("{{2}},50,{send}"), "");
    assert_eq!(agency.reasons, [Fault::PaidBefore(7), Fault::PaidBefore(50)]);
}

/// What is due of a row that an earlier version paid as `00101`, once a person has wrongly created its programme as a new one.
fn due_in_an_old_programme_that_is_created_as_new(reference: &str) -> Vec<u64> {
    let mut agency = Agency::new();
    agency.pay_unnamed("May", 1, 50, "00101");
    agency.first_seq = u32::MAX;
    // Only a reference that has nothing of the old one needs that.
    agency.looks_for_mistakes = !reference.ends_with("101");
    agency.pay(&format!("{{1}},50,{reference}"), "").due
}

#[test]
fn an_old_programme_that_is_created_as_new_knows_references_that_a_spreadsheet_has_changed() {
    for reference in ["00101", "101", "0000101"] {
        assert_eq!(due_in_an_old_programme_that_is_created_as_new(reference), [0; 0], "{reference}");
    }
}

#[test]
fn an_old_programme_that_is_created_as_new_knows_wholly_new_references() {
    assert!(due_in_an_old_programme_that_is_created_as_new("HH-7").is_empty(), "it is paid twice");
}

#[test]
fn grants_with_their_names_in_the_clear_count_and_are_signed_again_under_those_names() {
    let (mut agency, file) = (Agency::new(), "{1},10,a {2},20,b {3},30,c");
    let (_, orders) = agency.check("May", file, "");
    agency.town.sign(0, body(&orders[0]));
    let fork = agency.town.heads[0];
    agency.sign_named(&orders[2]);
    agency.sign_losers(fork, &orders[1..]);
    agency.lose_disk();
    assert_eq!(agency.repeat_lost(), [20]);
    assert_eq!(agency.pay(file, ""), run(&[], &[2, 3, 4], &[]));

    let lattice = &agency.town.lattice;
    let signed = lattice.winners(agency.town.account(0)).iter_from(fork.seq).map(|at| lattice.purpose(at));
    let in_clear = signed.map(|purpose| purpose == Some(Purpose::Name(orders[0].name.into())));
    assert_eq!(Vec::from_iter(in_clear), [true, false, true]);
}

#[test]
fn a_file_that_another_programme_has_just_paid_stays_held_back_when_its_other_rows_are_paid() {
    let (mut agency, file) = (Agency::new(), "{1},50, {2},50, {3},50,");
    agency.looks_for_mistakes = true;
    agency.check("April", "{1},50, {2},50,", "").1.iter().for_each(|order| agency.sign_named(order));
    assert_eq!(agency.check("May", "{1},50, {2},60, {3},50,", "").0, run(&[2, 3, 4], &[], &[]));
    assert_eq!(agency.pay(file, ""), run(&[4], &[], &[(2, Fault::Repeat), (3, Fault::Repeat)]));
    assert_eq!(agency.pay(file, "2"), run(&[2], &[4], &[(3, Fault::Repeat)]));
    assert_eq!(agency.pay(file, ""), run(&[], &[2, 4], &[(3, Fault::Repeat)]));
}

#[test]
fn a_round_that_is_paid_ahead_repeats_only_the_rounds_of_the_week_in_which_it_falls_due() {
    let (mut agency, file, day) = (Agency::new(), "{1},50, {2},50,", 24 * 60);
    agency.looks_for_mistakes = true;
    for (programme, due) in [("May", None), ("June", Some(30 * day)), ("July", Some(60 * day))] {
        agency.due = due;
        let (outcome, orders) = agency.check(programme, file, "");
        assert_eq!((outcome, orders[0].due), (run(&[2, 3], &[], &[]), due));
        orders.iter().for_each(|order| agency.sign_named(order));
    }
    agency.due = Some(33 * day);
    assert_eq!(agency.check("Rice", file, "").0, run(&[], &[], &[(2, Fault::Repeat), (3, Fault::Repeat)]));
    assert_eq!(agency.check("June", file, "").0, run(&[], &[2, 3], &[]));
}

#[test]
fn a_tenfold_amount_is_held_back_until_it_is_confirmed() {
    let (mut agency, file, held) = (Agency::new(), "{1},5, {2},50, {3},500,", Fault::UnusualAmount(50));
    agency.looks_for_mistakes = true;
    assert_eq!(agency.check("May", "{1},6, {2},50, {3},499,", "").0, run(&[2, 3, 4], &[], &[]));
    assert_eq!(agency.pay(file, ""), run(&[2, 3], &[], &[(4, held)]));
    assert_eq!(agency.pay(file, ""), run(&[], &[2, 3], &[(4, held)]));
    assert_eq!(agency.pay(file, "4"), run(&[4], &[2, 3], &[]));
}

#[test]
fn a_running_round_leaves_out_a_household_that_a_kiosk_has_paid_since_its_check() {
    let (mut agency, file, kiosk) = (Agency::new(), "{1},50, {2},50,", 3);
    agency.town.pay(0, kiosk, 100);
    agency.kiosk_payments.read(&agency.town.lattice, &agency.town.heads[kiosk].account, &Default::default());
    assert_eq!(agency.check("May", file, "").0, run(&[2, 3], &[], &[]));
    agency.kiosk_payments.update(&agency.town.lattice);
    assert_eq!(agency.check("May", file, "").0, run(&[2, 3], &[], &[]));
    agency.town.send(kiosk, 1, 50);
    agency.kiosk_payments.update(&agency.town.lattice);
    assert_eq!(agency.check("May", file, "").0, run(&[3], &[], &[(2, Fault::PaidByKiosk(50))]));
}
