//! The books' file: creating it, noticing damage, and backups that must not cost the last good copy.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use kestrel_agency::books::{Books, Call, Details, Error, FILE, KioskList, Member, Registration, Role, RoundRow};
use kestrel_agency::grants::{Kind, Name};
use kestrel_lattice::Address;
use kestrel_lattice::fixture::Fixture;
use tempfile::TempDir;

use crate::books::refusal;

struct Node(Fixture, TempDir);

impl Node {
    fn new() -> Self {
        Self(Fixture::new(1), tempfile::tempdir().unwrap())
    }

    fn path(&self) -> PathBuf {
        self.1.path().join(FILE)
    }

    fn books(&self) -> Books {
        Books::open(&self.path()).unwrap()
    }

    fn add(&self, account: u8) {
        let details = Details { name: format!("Household {account}"), members: 1, ..Details::default() };
        self.books().correct(&Address([account; 32]), details, (Address([0; 32]), 1)).unwrap();
    }

    fn back_up(&self) -> Result<File, Error> {
        Books::open(&self.path())?.back_up(&self.0.network, &self.0.key(0), self.1.path())
    }

    fn may_replace(&self, backup: &File) -> Result<(), Error> {
        self.books().check_supersedes(&self.0.network, &self.0.key(0), backup, self.1.path())
    }

    fn restore(&self, backup: &File) -> Result<(), Error> {
        Books::restore(&self.0.network, &self.0.key(0), backup, self.1.path(), 1)
    }
}

#[test]
fn no_backup_replaces_one_that_has_more() {
    let node = Node::new();
    node.add(1);
    let monday = node.back_up().unwrap();
    node.add(2);
    node.may_replace(&monday).unwrap();
    let tuesday = node.back_up().unwrap();

    let node = Node::new();
    assert_eq!(refusal(node.may_replace(&tuesday)), "backup-has-more");
    node.restore(&monday).unwrap();
    (3..9).for_each(|account| node.add(account));
    assert_eq!(refusal(node.may_replace(&tuesday)), "backup-has-more");
    node.restore(&tuesday).unwrap();
    node.may_replace(&tuesday).unwrap();
}

#[test]
fn no_backup_replaces_one_that_has_a_kiosks_second_record_of_an_account() {
    for (name, bank) in [("Amal", "222"), ("Amal Said", "111")] {
        let report = |node: &Node, name: &str, bank: &str| {
            let details = Details { name: name.into(), bank: bank.into(), ..Details::default() };
            let registrations = vec![Registration { address: Address([1; 32]), time: 0, details }];
            let list = KioskList {
                kiosk: Address([9; 32]),
                time: 0,
                ends: None,
                damaged: 0,
                registrations,
                erasures: Vec::new(),
            };
            node.books().import(&list, false).unwrap();
        };
        let (node, old_disk) = (Node::new(), Node::new());
        [&node, &old_disk].into_iter().for_each(|node| report(node, "Amal", "111"));
        let monday = node.back_up().unwrap();
        report(&node, name, bank);
        [&node, &old_disk].into_iter().for_each(|node| node.may_replace(&monday).unwrap());
        assert_eq!(refusal(old_disk.may_replace(&node.back_up().unwrap())), "backup-has-more");
    }
}

#[test]
fn an_empty_backup_does_not_replace_books() {
    let node = Node::new();
    let empty = node.back_up().unwrap();
    node.restore(&empty).unwrap();
    node.add(1);
    assert_eq!(refusal(node.restore(&empty)), "empty-backup");
    assert_eq!(node.books().tally().unwrap().households, 1);
}

#[test]
fn damage_to_any_page_is_noticed_is_not_backed_up_and_is_mended_by_a_restore() {
    let node = Node::new();
    node.add(1);
    let backup = node.back_up().unwrap();
    node.restore(&backup).unwrap();
    let pages = fs::metadata(node.path()).unwrap().len() / 4096;
    for page in 0..=pages {
        let file = File::options().write(true).open(node.path()).unwrap();
        if page < pages { file.write_all_at(&[0; 4096], page * 4096) } else { file.set_len(0) }.unwrap();
        let refused = node.back_up();
        assert!(matches!(refused, Err(Error::Damaged)), "page {page}: {refused:?}");
        node.restore(&backup).unwrap();
        assert_eq!(node.books().tally().unwrap().households, 1);
    }
}

/// A restore that is killed just before its last step leaves that very file in place, without its log.
#[test]
fn the_books_that_a_restore_sets_aside_are_whole_without_their_log() {
    let (running, killed) = (Node::new(), Node::new());
    running.add(1);
    let (backup, _keeps_the_log) = (running.back_up().unwrap(), running.books());
    running.add(2);
    for name in [FILE, &format!("{FILE}-wal")] {
        fs::copy(running.1.path().join(name), killed.1.path().join(name)).unwrap();
    }
    killed.restore(&backup).unwrap();
    fs::rename(killed.1.path().join("office-before-1.sqlite"), killed.path()).unwrap();
    assert_eq!(killed.books().tally().unwrap().households, 2);
}

#[test]
fn new_books_take_calls_that_come_together() {
    for _ in 0..60 {
        let node = Node::new();
        let path = &node.path();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert!(Books::open(path).unwrap().staff().unwrap().is_empty()));
            }
        });
    }
}

#[test]
fn an_old_disk_does_not_replace_a_backup_that_has_a_later_change() {
    let changes: [fn(&Books); 4] = [
        |books| books.say_same_household(&Address([1; 32]), &Address([2; 32]), true, 1).unwrap(),
        |books| books.set_currency("USD").unwrap(),
        |books| books.name_kiosk(&Address([9; 32]), "Hill", None).unwrap(),
        |books| books.decide(&Address([1; 32]), false, 1).unwrap(),
    ];
    for change in changes {
        let node = Node::new();
        node.add(1);
        node.books().set_currency("KES").unwrap();
        node.books().name_kiosk(&Address([9; 32]), "Market", None).unwrap();
        let old_disk = node.back_up().unwrap();
        change(&node.books());
        node.may_replace(&old_disk).unwrap();
        let latest = node.back_up().unwrap();
        node.restore(&old_disk).unwrap();
        assert_eq!(refusal(node.may_replace(&latest)), "backup-has-more");
    }
}

#[test]
fn a_flipped_bit_in_any_text_is_never_backed_up() {
    let (node, [stall, kiosk]) = (Node::new(), [1, 9].map(|it| Address([it; 32])));
    let details = Details { name: "Zubaida".into(), bank: "77001122".into(), ..Details::default() };
    let registrations = vec![Registration { address: stall, time: 1, details }];
    node.books()
        .import(&KioskList { kiosk, time: 1, ends: None, damaged: 0, registrations, erasures: Vec::new() }, false)
        .unwrap();
    node.add(2);
    let (who, call) = (
        Member { name: "Officer".into(), role: Role::Officer },
        Call { method: "POST".into(), target: "/v1/mints".into() },
    );
    node.books().propose(&who, &call, (b"its body", Some("its summary")), ("its digest", None), 1).unwrap();
    let row = RoundRow { line: 2, grant: None, reference: "ref-17".into(), fault: Some("a-fault".into()) };
    node.books().record_round(&Name::new(Kind::Programme, "winter"), ([0; 32], "5,9-12"), vec![row], 1).unwrap();
    node.books().name_kiosk(&kiosk, "Hillside", None).unwrap();
    node.restore(&node.back_up().unwrap()).unwrap();
    let sound = fs::read(node.path()).unwrap();
    let texts = "Zubaida|77001122|Household 2|Officer|mints|its body|its summary|its digest|ref-17|a-fault|winter|5,9-12|Hillside";
    for text in texts.split('|').chain(["viewer", "last_list"]) {
        // The free space of the first page has leftovers of the schema.
        let places = Vec::from_iter((4096..sound.len()).filter(|at| sound[*at..].starts_with(text.as_bytes())));
        assert!(!places.is_empty());
        for (at, bit) in places.into_iter().flat_map(|at| [(at, 1), (at, 0x80)]) {
            fs::write(node.path(), [&sound[..at], &[sound[at] ^ bit], &sound[at + 1..]].concat()).unwrap();
            assert!(matches!(node.back_up(), Err(Error::Damaged)), "{text} at {at}");
        }
    }
}

#[test]
fn a_bank_account_that_version_4_corrected_in_place_does_not_stop_the_next_backup() {
    let node = Node::new();
    node.add(1);
    let report = |bank: &str| {
        let db = rusqlite::Connection::open(node.path()).unwrap();
        db.execute("INSERT OR REPLACE INTO bank_accounts VALUES ('stall', 'agency', ?, 0)", [bank]).unwrap();
        db.execute("DELETE FROM bank_accounts WHERE bank != ?", [bank]).unwrap();
    };
    report("111");
    let backup = node.back_up().unwrap();
    for bank in ["222", ""] {
        report(bank);
        node.may_replace(&backup).unwrap();
    }
}

#[test]
fn only_an_approval_that_was_carried_out_bars_a_restore() {
    let newer = Node::new();
    newer.add(1);
    let (backup, node) = (newer.back_up().unwrap(), Node::new());
    let may_restore = || node.books().are_behind(&node.0.network, &node.0.key(0), &backup, node.1.path()).unwrap();
    let [one, other] = ["A", "B"].map(|name| Member { name: name.into(), role: Role::Approver });
    let (mut books, call) = (node.books(), Call { method: "POST".into(), target: "/v1/mints".into() });
    let id = books.propose(&one, &call, (b"{}", None), ("", None), 0).unwrap();
    books.approve(&other, id, &call, None, 1).unwrap();
    books.fail_job(id, &Default::default(), 1).unwrap();
    assert!(may_restore());
    books.approve(&other, id, &call, None, 2).unwrap();
    assert!(!may_restore());
}
