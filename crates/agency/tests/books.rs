//! The register, from a kiosk's desk to the agency's books, and the terms of a kiosk's certificate.

use std::io::{Read, Write};

use kestrel_agency::books::{
    Books, Call, Details, Error, FILE, KioskList, Member, Registration, Role, StaffChange, Status, hash_password,
};
use kestrel_agency::grants::Fault;
use kestrel_agency::{Allowance, Exhausted};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Address, Block, KioskTerms};
use kestrel_wallet::Identity;
use tempfile::TempDir;

const KIOSK: u64 = 1;

struct Office {
    fixture: Fixture,
    folder: TempDir,
    desk: Books,
    books: Books,
}

impl Office {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let [desk, books] = ["desk", FILE].map(|name| Books::open(&folder.path().join(name)).unwrap());
        Self { fixture: Fixture::new(1), folder, desk, books }
    }

    /// `details` is the name, the ID number, the phone number and the place, between bars.
    fn enrol(&mut self, account: u8, details: &str) -> Option<String> {
        let (network, kiosk) = (&self.fixture.network, self.fixture.key(KIOSK));
        self.desk.record_enrolment(network, &kiosk, (address(account), 5), Some(household(details))).unwrap()
    }

    fn list(&self) -> Vec<u8> {
        let (network, key) = (&self.fixture.network, self.fixture.key(KIOSK));
        let certificate = network.certify(&self.fixture.key(0), key.public());
        let enrolment = Some(network.enrol(&key, Some(certificate), key.public()));
        self.desk.kiosk_list(network, &Identity { key, enrolment }, 9).unwrap()
    }

    fn import(&mut self, is_closed: bool) -> (usize, usize, usize) {
        let list = KioskList::open(&self.fixture.network, &self.fixture.key(0), &self.list()).unwrap();
        let imported = self.books.import(&list, is_closed).unwrap();
        (imported.added, imported.doubtful, imported.known)
    }

    fn status(&self, account: u8) -> Status {
        self.books.household(&address(account)).unwrap().unwrap().status
    }
}

pub fn address(account: u8) -> Address {
    Address([account; 32])
}

pub fn household(details: &str) -> Details {
    let [name, id_number, phone, place] =
        <[&str; 4]>::try_from(Vec::from_iter(details.split('|'))).unwrap().map(String::from);
    Details { name, id_number, phone, place, members: 3, ..Details::default() }
}

pub fn refusal<T>(result: Result<T, Error>) -> &'static str {
    if let Err(Error::Refused(code, _)) = result { code } else { "" }
}

#[test]
fn a_household_that_looks_like_an_earlier_one_is_held_back() {
    for (second, doubt) in [
        ("Other|ab ١٢٣-456||", Some("id-number")),
        ("Other||0712 345678|", Some("phone")),
        ("RENE  Dupont|||ndori.", Some("name")),
        ("Dupont, René|AB999999||Ndori", None),
        ("René Dupont|||Elsewhere", None),
    ] {
        let mut office = Office::new();
        office.enrol(1, "René Dupont|AB123456|+254712345678|Ndori");
        assert_eq!(office.enrol(2, second).is_some(), doubt == Some("id-number"));
        office.enrol(3, "Third|none|0|");
        office.enrol(4, "Fourth|none|0|");
        assert_eq!(office.import(false), (4, usize::from(doubt.is_some()), 0), "{second}");
        assert_eq!(office.books.household(&address(2)).unwrap().unwrap().doubt.as_deref(), doubt);
        let held_back = Vec::from_iter(office.books.held_back().unwrap());
        assert_eq!(held_back, Vec::from_iter(doubt.map(|_| (address(2), Fault::DoubtfulHousehold))));
    }
}

#[test]
fn decisions_and_closings_outlast_a_list_that_is_read_again() {
    let mut office = Office::new();
    for account in 1..=3 {
        office.enrol(account, "Amal|1234||");
    }
    assert_eq!(office.desk.desk().unwrap().unsent, 3);
    assert_eq!(office.books.count_strangers(&[address(9)]).unwrap(), 0);
    assert_eq!(office.import(false), (3, 2, 0));
    assert_eq!(office.books.count_strangers(&[address(1), address(9)]).unwrap(), 1);
    assert_eq!(office.desk.desk().unwrap().unsent, 0);
    office.books.decide(&address(2), false, 1).unwrap();
    let closings = [(address(1), Some(address(3))), (address(3), Some(address(4)))];
    for _ in 0..2 {
        office.books.set_closings(&closings.into()).unwrap();
        assert_eq!(office.import(false), (0, 0, 3));
        let statuses = [1, 2, 3, 4].map(|account| office.status(account));
        assert_eq!(statuses, [Status::Replaced, Status::Excluded, Status::Replaced, Status::Ok]);
    }
    office.enrol(5, "Nobody before|||");
    assert_eq!(office.import(true), (1, 1, 3));
}

#[test]
fn a_household_that_loses_two_phones_is_paid_on_the_third() {
    let mut office = Office::new();
    for account in 1..=3 {
        office.enrol(account, "Amal|A-777||");
    }
    office.import(false);
    office.books.set_closings(&[(address(1), Some(address(2)))].into()).unwrap();
    assert_eq!(Vec::from_iter(office.books.twins().unwrap()), [1, 2].map(|it| (address(it), vec![address(3)])));
    office.books.set_closings(&[(address(1), Some(address(2))), (address(2), Some(address(3)))].into()).unwrap();
    assert_eq!([1, 2, 3].map(|account| office.status(account)), [Status::Replaced, Status::Replaced, Status::Ok]);
}

#[test]
fn a_bank_account_counts_only_from_the_stalls_own_kiosk_or_from_the_agency() {
    let (mut office, [stall, crooked, own, agency]) = (Office::new(), [1, 8, 9, 0].map(address));
    let details = |bank: &str| Details { bank: bank.into(), ..household("Badr|||") };
    let counted = |books: &Books| {
        books.stalls(&[(stall, Some(own))].into(), agency).unwrap().remove(&stall).unwrap().details.bank
    };
    let report = |books: &mut Books, kiosk, bank: &str| {
        let registrations = vec![Registration { address: stall, time: 0, details: details(bank) }];
        books
            .import(&KioskList { kiosk, time: 0, ends: None, damaged: 0, registrations, erasures: Vec::new() }, false)
            .unwrap();
        counted(books)
    };
    assert_eq!(report(&mut office.books, crooked, "666"), "");
    assert_eq!(report(&mut office.books, own, "111"), "111");
    assert_eq!(report(&mut office.books, own, "666"), "");
    office.books.correct(&stall, details("222"), (agency, 0)).unwrap();
    assert_eq!([counted(&office.books), report(&mut office.books, own, "111")], ["222"; 2]);
}

#[test]
fn a_search_takes_any_text_and_finds_a_correction() {
    let mut office = Office::new();
    office.enrol(1, "Émile Zola|A-777|0712345678|Ndori");
    office.enrol(2, "أمل حداد|||");
    office.import(false);
    office.books.correct(&address(1), household("Émile Kola|A-777|0712345678|Ndori"), (address(0), 0)).unwrap();
    let found = |text: &str| office.books.find(text).unwrap().len();
    for text in ["emi kol", "KOLA ndo", "a777", "+254 712 345 678", "امل", &address(2).to_string()] {
        assert_eq!(found(text), 1, "{text}");
    }
    for text in ["zola", "\" OR x", "'; DROP TABLE households; --", "NEAR(a b)"] {
        assert_eq!(found(text), 0, "{text}");
    }
    assert_eq!(found(" * "), 2);
}

#[test]
fn only_a_whole_list_of_this_agencys_kiosk_is_read() {
    let mut office = Office::new();
    office.enrol(1, "Amal|||");
    let (list, other) = (office.list(), Fixture::new(2));
    let open = |fixture: &Fixture, list: &[u8]| refusal(KioskList::open(&fixture.network, &fixture.key(0), list));
    assert_eq!(open(&other, &list), "bad-file");
    for at in (0..list.len()).step_by(7) {
        let mut changed = list.clone();
        changed[at] ^= 1;
        assert_eq!([open(&office.fixture, &changed), open(&office.fixture, &list[..at])], ["bad-file"; 2]);
    }
}

#[test]
fn a_backup_replaces_damaged_books_and_a_bad_one_changes_nothing() {
    let mut office = Office::new();
    office.enrol(1, "Amal|||");
    office.import(false);
    let Office { fixture, folder, books, .. } = office;
    let (network, agency, path, mut bytes) = (&fixture.network, fixture.key(0), folder.path().join(FILE), Vec::new());
    books.back_up(network, &agency, folder.path()).unwrap().read_to_end(&mut bytes).unwrap();
    drop(books);
    std::fs::write(&path, [7; 5000]).unwrap();
    let restore = |bytes: &[u8]| {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        Books::restore(network, &agency, &file, folder.path(), 1)
    };
    for bad in [&bytes[..bytes.len() - 1], &bytes[1..], &[]] {
        assert_eq!(refusal(restore(bad)), "bad-file");
        assert!(matches!(Books::open(&path), Err(Error::Damaged)));
    }
    restore(&bytes).unwrap();
    assert_eq!(Books::open(&path).unwrap().find("amal").unwrap().len(), 1);
    assert_eq!(std::fs::read(folder.path().join("office-before-1.sqlite")).unwrap(), [7; 5000]);
}

#[test]
fn a_proposal_is_approved_once_by_another_approver_for_its_own_call() {
    let mut books = Office::new();
    let books = &mut books.books;
    let password_hash = Some(hash_password("a long password", [1; 16]).unwrap());
    let change = |name: &str, role| StaffChange { name: name.into(), role, password_hash: password_hash.clone() };
    assert_eq!(
        refusal(books.change_staff(&[change("A", Role::Approver), change("a", Role::Approver)], true)),
        "two-approvers"
    );
    let first = [change("A", Role::Approver), change("B", Role::Approver), change("C", Role::Officer)];
    books.change_staff(&first, true).unwrap();
    assert_eq!(refusal(books.change_staff(&first, true)), "sign-in");
    assert_eq!(refusal(books.change_staff(&[change("B", Role::Removed)], false)), "two-approvers");
    assert!(books.sign_in("a", "a long password!").unwrap().is_none());
    let [a, b, c] =
        ["a ", "B", "C"].map(|name| -> Member { books.sign_in(name, "a long password").unwrap().unwrap().0 });

    let [mint, close] =
        ["/v1/mints", "/v1/closings"].map(|target| Call { method: "POST".into(), target: target.into() });
    let id = books.propose(&a, &mint, (b"{}", None), ("", None), 0).unwrap();
    assert_eq!(books.propose(&b, &mint, (b"{}", None), ("", None), 0).unwrap(), id);
    assert_eq!([&a, &c].map(|who| refusal(books.approve(who, id, &mint, None, 0))), ["second-person"; 2]);
    assert_eq!(refusal(books.approve(&b, id, &close, None, 0)), "not-waiting");
    assert_eq!(books.approve(&b, id, &mint, None, 0).unwrap().body, b"{}");
    assert_eq!(refusal(books.approve(&b, id, &mint, None, 0)), "not-waiting");
    let log = Vec::from_iter(books.log(9).unwrap().into_iter().map(|line| line.who + &line.action));
    assert_eq!(log, ["Bapproved", "Aprepared"]);

    for role in [Role::Removed, Role::Viewer, Role::Officer] {
        books.change_staff(&[change("C", Role::Officer)], false).unwrap();
        let id = books.propose(&c, &close, (b"{}", None), ("", None), 0).unwrap();
        books.change_staff(&[change("c", role)], false).unwrap();
        assert_eq!(books.approve(&b, id, &close, None, 0).is_ok(), role == Role::Officer);
    }
}

#[test]
fn keys_that_reach_the_ledger_beyond_a_quota_are_void_and_a_renewal_does_not_mend_them() {
    let mut town = Town::new(&[0]);
    let (network, kiosk) = (town.fixture.network.clone(), town.keys[1].clone());
    let certificate = |quota| network.certify_within(&town.keys[0], kiosk.public(), KioskTerms { quota, ends: 10 });
    let (first, renewed) = (certificate(2), certificate(4));
    let mut beyond = Vec::new();
    for (account, certificate) in (10..).zip([&first, &first, &first, &renewed, &renewed]) {
        let allowed = Allowance::of(&town.lattice, certificate).unwrap().check(599);
        let open = Block::open(network.enrol(&kiosk, Some(certificate.clone()), town.fixture.key(account).public()));
        town.heads.push(network.id(&open));
        town.lattice.insert(&network.id(&open), &open, None);
        town.lattice.update();
        assert_eq!(town.lattice.enrolled_by(&kiosk.public().address()), account as u32 - 9);
        town.anchor();
        let is_beyond = town.lattice.is_beyond_quota(&open.account);
        assert_eq!(town.lattice.has_void_voucher(town.lattice.account(&open.account).unwrap()), is_beyond);
        assert_eq!(allowed.err(), Some(Exhausted::Quota).filter(|_| is_beyond));
        beyond.push(is_beyond);
    }
    assert_eq!(beyond, [false, false, true, false, true]);
    assert_eq!(Allowance::of(&town.lattice, &renewed).unwrap().check(600), Err(Exhausted::Ended));
}
