//! The register is a function of what was said and decided, whatever the order of arrival.

use std::collections::BTreeMap;

use kestrel_agency::books::{Books, Details, FILE, GrantScale, KioskList, Registration, Status};
use kestrel_lattice::Address;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::books::{address, household};

fn list(kiosk: u8, records: impl IntoIterator<Item = (u8, Details)>) -> KioskList {
    let record = |(account, details)| Registration { address: address(account), time: u64::from(account), details };
    KioskList { kiosk: address(kiosk), time: 0, ends: None, registrations: records.into_iter().map(record).collect() }
}

#[test]
fn lists_corrections_and_closings_in_any_order_give_one_register() {
    for seed in 0..25 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut invent = |account| {
            let [name, id, phone, members, lost, bank] = [6, 9, 9, 4, 4, 3].map(|most| rng.random_range(0..most));
            let details = household(&format!("Name {name}|{}|{}|Hill", id * 111, phone * 1_111_111));
            (account, Details { members, lost_phone: lost == 0, bank: "7".repeat(bank as usize), ..details })
        };
        let lists = [1..6, 5..10, 9..13].map(|accounts| list(100 + accounts.start, accounts.map(&mut invent)));
        let corrections = [2, 9, 13].map(invent);
        let closings = [1, 3, 6, 8].map(|it| (address(it), (it != 6).then(|| address(rng.random_range(it + 1..16)))));
        let mut register = || {
            let folder = tempfile::tempdir().unwrap();
            let (mut books, mut closed) = (Books::open(&folder.path().join(FILE)).unwrap(), BTreeMap::new());
            let mut events = Vec::from_iter((0..10).chain(0..10));
            events.shuffle(rng);
            for event in events {
                match event {
                    0..3 => _ = books.import(&lists[event], false).unwrap(),
                    3..6 => {
                        let (account, details) = corrections[event - 3].clone();
                        books.correct(&address(account), details, (address(0), 99)).unwrap();
                    }
                    _ => {
                        closed.extend([closings[event - 6]]);
                        books.set_closings(&closed).unwrap();
                    }
                }
            }
            let all = books.stalls(&(1..16).map(|it| (address(it), Some(address(105)))).collect(), address(0)).unwrap();
            let grants = books.grants_file(&GrantScale { each: 100, per_member: 10, place: "hill".into() }).unwrap();
            format!("{:?}", (all, books.doubtful().unwrap(), books.twins().unwrap(), books.tally().unwrap(), grants))
        };
        let first = register();
        (0..3).for_each(|_| assert_eq!(register(), first, "seed {seed}"));
    }
}

#[test]
fn names_places_and_numbers_are_compared_alike_in_any_script() {
    for (one, other, is_same) in [
        ("A||+227 90 12 34 56|", "B||90 12 34 56|", true),
        ("A||03 123456|", "B||+961 3 123456|", true),
        ("A||0712345678|", "B||0722345678|", false),
        ("A|૧૨૩૪||", "B|1234||", true),
        ("\u{643}ر\u{64a}م عبد الله|||", "\u{6a9}ـر\u{6cc}م عبدالله|||", true),
        ("Łucja N’Diaye|||North Camp", "Ndiaye, Lucja|||Camp, north", true),
        ("A|||Camp 1 block 2", "A|||Camp 2 block 1", false),
        ("कमल|||", "कोमल|||", false),
        ("မောင်|||", "မင်း|||", false),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        let imported = books.import(&list(9, [(1, household(one)), (2, household(other))]), false).unwrap();
        assert_eq!(imported.doubtful, usize::from(is_same), "{one} and {other}");
        assert!(!books.find(&household(one).name).unwrap().is_empty(), "{one}");
    }
}

#[test]
fn books_of_version_4_keep_their_statuses_corrections_and_bank_accounts() {
    let folder = tempfile::tempdir().unwrap();
    let db = rusqlite::Connection::open(folder.path().join(FILE)).unwrap();
    for name in ["1-books", "2-cash-out", "3-staff", "4-bank-accounts"] {
        db.execute_batch(&std::fs::read_to_string(format!("src/books/schema/{name}.sql")).unwrap()).unwrap();
    }
    db.pragma_update(None, "user_version", 4).unwrap();
    let text = |account| address(account).to_string();
    let rows = [(1, "ok", None), (2, "ok", Some(1)), (3, "excluded", Some(1)), (4, "doubtful", Some(1))];
    for (account, status, twin) in rows.into_iter().chain([(5, "replaced", None), (6, "ok", None)]) {
        let (id_number, doubt) = (if account < 5 { "111" } else { "555" }, twin.map(|_| "id-number"));
        let insert =
            "INSERT INTO households VALUES (NULL, ?, ?, ?, 'Mended', ?, '', '', 2, 0, ?, ?, ?, NULL, NULL, '', '')";
        db.execute(insert, (text(account), text(9), account.min(5), id_number, status, doubt, twin.map(text))).unwrap();
    }
    db.execute("INSERT INTO bank_accounts VALUES (?, ?, '777')", [text(1), text(9)]).unwrap();
    drop(db);

    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.set_closings(&[(address(5), Some(address(6)))].into()).unwrap();
    books.import(&list(9, [(1, household("Mistyped|111||")), (6, household("Heir|555||"))]), false).unwrap();
    let all = books.stalls(&(1..7).map(|it| (address(it), Some(address(9)))).collect(), Address([0; 32])).unwrap();
    let statuses = Vec::from_iter(all.values().map(|household| household.status));
    assert_eq!(statuses, [Status::Ok, Status::Ok, Status::Excluded, Status::Doubtful, Status::Replaced, Status::Ok]);
    let [first, heir] = [1, 6].map(|account| &all[&address(account)].details);
    assert_eq!([&first.name, &first.bank, &heir.name], ["Mended", "777", "Heir"]);
}
