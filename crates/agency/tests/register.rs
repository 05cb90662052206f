//! The register is a function of what was said and decided, whatever the order of arrival.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_agency::books::{Books, Details, FILE, GrantScale, KioskList, Registration, Status};
use kestrel_lattice::Address;
use kestrel_wallet::lost_phones::Report;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::books::{address, household, refusal};

fn list(kiosk: u8, records: impl IntoIterator<Item = (u8, Details)>) -> KioskList {
    let record = |(account, details)| Registration { address: address(account), time: u64::from(account), details };
    KioskList {
        kiosk: address(kiosk),
        time: 0,
        ends: None,
        damaged: 0,
        erasures: Vec::new(),
        registrations: records.into_iter().map(record).collect(),
    }
}

#[test]
fn lists_renewals_corrections_and_closings_in_any_order_give_one_register_and_the_same_payments() {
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
        let decisions = [(); 4].map(|()| (address(rng.random_range(1..14)), rng.random_bool(0.5)));
        let mut register = || {
            let folder = tempfile::tempdir().unwrap();
            let (mut books, mut closed) = (Books::open(&folder.path().join(FILE)).unwrap(), BTreeMap::new());
            // People decide in view of all the records. Everything then comes again, in another order.
            for decisions in [&decisions[..], &[]] {
                let mut events = Vec::from_iter(0..16);
                events.shuffle(rng);
                for event in events {
                    let whole = &lists[event % 3];
                    let first = |count| KioskList {
                        registrations: whole.registrations[..count].into(),
                        erasures: Vec::new(),
                        ..*whole
                    };
                    match event {
                        0..3 => _ = books.import(whole, false).unwrap(),
                        3..6 => _ = books.import(&first(2), false).unwrap(),
                        // A list from before its kiosk's certificate was renewed.
                        6..9 => _ = books.import(&first(3), true).unwrap(),
                        9..12 => {
                            let (account, details) = corrections[event - 9].clone();
                            books.correct(&address(account), details, (address(0), 99)).unwrap();
                        }
                        _ => {
                            closed.extend([closings[event - 12]]);
                            books.set_closings(&closed).unwrap();
                        }
                    }
                    let contested = books.contested().unwrap().into_iter().map(|account| (account, address(105)));
                    books.set_registrars(&Vec::from_iter(contested)).unwrap();
                }
                for (account, is_paid) in decisions {
                    assert!(["", "no-household"].contains(&refusal(books.decide(account, *is_paid, 99))));
                }
            }
            books.check().unwrap();
            let all = books.stalls(&(1..16).map(|it| (address(it), Some(address(105)))).collect(), address(0)).unwrap();
            let grants = books.grants_file(&GrantScale { each: 100, per_member: 10, place: "hill".into() }).unwrap();
            let payments = (String::from_utf8(grants), books.held_back().unwrap(), books.twins().unwrap());
            format!("{:?}", (all, books.doubtful().unwrap(), books.tally().unwrap(), payments))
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
        ("ΟΔΥΣΣΈΑΣ|||", "οδυσσεας|||", true),
        ("Пётр Ильин|||", "ИЛЬИН\u{a0}ПЕТР|||", true),
        ("Nguyễn Đức|||", "Nguye\u{302}\u{303}n\u{200b} Duc|||", true),
        ("IŞIK İnan|||", "ışık inan|||", true),
        ("A|ＡＢ－１２３４||", "B|'ab001234||", true),
        ("A||০১৭১২-৩৪৫৬৭৮|", "B||\u{202a}+880 1712 345678\u{202c}|", true),
        ("王 伟|||", "王伟|||", true),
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
fn a_search_finds_a_phone_number_with_any_prefix_and_none_that_only_ends_alike() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.import(&list(9, [(1, household("A||0712000111|")), (2, household("B||0722000111|"))]), false).unwrap();
    for (text, names) in [("0712000111", "A"), ("+254 722 000 111", "B"), ("2000111", "AB")] {
        assert_eq!(String::from_iter(books.find(text).unwrap().into_iter().map(|it| it.details.name)), names);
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
    let replaced = [(5, "replaced", None), (6, "ok", None), (7, "replaced", None), (8, "excluded", Some(7))];
    for (account, status, twin) in rows.into_iter().chain(replaced) {
        let id_number = match account {
            ..5 => "111",
            5..7 => "555",
            7.. => "777",
        };
        let doubt = twin.map(|_| "id-number");
        let insert =
            "INSERT INTO households VALUES (NULL, ?, ?, ?, 'Mended', ?, '', '', 2, 0, ?, ?, ?, NULL, NULL, '', '')";
        db.execute(insert, (text(account), text(9), account.min(5), id_number, status, doubt, twin.map(text))).unwrap();
    }
    db.execute("INSERT INTO bank_accounts VALUES (?, ?, '777')", [text(1), text(9)]).unwrap();
    drop(db);

    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.set_closings(&[5, 7].map(|old| (address(old), Some(address(old + 1)))).into()).unwrap();
    books.import(&list(9, [(1, household("Mistyped|111||")), (6, household("Heir|555||"))]), false).unwrap();
    let all = books.stalls(&(1..7).map(|it| (address(it), Some(address(9)))).collect(), Address([0; 32])).unwrap();
    let statuses = Vec::from_iter(all.values().map(|household| household.status));
    assert_eq!(statuses, [Status::Ok, Status::Ok, Status::Excluded, Status::Doubtful, Status::Replaced, Status::Ok]);
    assert_eq!(books.household(&address(8)).unwrap().unwrap().status, Status::Excluded);
    let [first, heir] = [1, 6].map(|account| &all[&address(account)].details);
    assert_eq!([&first.name, &first.bank, &heir.name], ["Mended", "777", "Heir"]);
}

/// The files are what commit a973a480 left in a throwaway agency's folder, and what its API had answered.
#[test]
fn books_that_the_previous_release_wrote_give_the_answers_that_it_gave() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(FILE), include_bytes!("fixtures/office-a973a480.sqlite")).unwrap();
    let old: Value = serde_json::from_str(include_str!("fixtures/office-a973a480.json")).unwrap();
    let parse = |text: &Value| text.as_str().unwrap().parse::<Address>().unwrap();
    let (mut books, agency) = (Books::open(&folder.path().join(FILE)).unwrap(), parse(&old["agency"]));
    let closings = old["closings"].as_object().unwrap().iter();
    let closings =
        closings.map(|(account, heir)| (account.parse().unwrap(), Some(parse(heir)).filter(|it| *it != agency)));
    books.set_closings(&closings.collect()).unwrap();
    books.check().unwrap();

    for was in old["households"].as_array().unwrap() {
        let account = parse(&was["address"]);
        let is = json!(books.stalls(&[(account, Some(parse(&was["kiosk"])))].into(), agency).unwrap()[&account]);
        for field in ["kiosk", "time", "status", "details"] {
            assert_eq!(is[field], was[field], "{was}");
        }
    }
    let grants =
        String::from_utf8(books.grants_file(&GrantScale { each: 100, per_member: 10, place: "".into() }).unwrap());
    assert_eq!(json!(BTreeSet::from_iter(grants.unwrap().lines().skip(2))), old["grants"]);
    assert_eq!(
        json!([json!(books.tally().unwrap()), json!(books.proposals().unwrap())]),
        json!([old["tally"], old["proposals"]])
    );
    assert_eq!(books.round(1).unwrap().1.len(), old["rounds"][0]["rows"]);
    assert_eq!(books.currency().unwrap(), "KES");
    assert!(books.sign_in("A", "a long password").unwrap().is_some());
}

/// Kiosk 100 has enrolled account 5. A thief then reports that account, and a new one with its ID number, as enrolled earlier.
fn after_a_thiefs_list(stolen_kiosk: u8) -> (u32, [Status; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.import(&list(100, [(5, household("Amal|1234||"))]), false).unwrap();
    books.import(&list(101, [(6, household("Badr|||"))]), false).unwrap();
    let mut forged =
        list(stolen_kiosk, [(1, household("Thief|1234||")), (5, Details { members: 99, ..household("Amal|1234||") })]);
    forged.registrations[1].time = 2;
    books.import(&forged, false).unwrap();
    books.set_registrars(&Vec::from_iter(books.contested().unwrap().into_iter().map(|it| (it, address(100))))).unwrap();
    let [victim, thief] = [5, 1].map(|account| books.household(&address(account)).unwrap().unwrap());
    (victim.details.members, [victim.status, thief.status])
}

#[test]
fn a_backdated_record_neither_changes_a_household_nor_takes_its_place() {
    for stolen_kiosk in [100, 101] {
        assert_eq!(after_a_thiefs_list(stolen_kiosk), (3, [Status::Ok, Status::Doubtful]));
    }
    assert_eq!(after_a_thiefs_list(102).0, 3);
}

#[test]
#[should_panic(expected = "the victim waits")]
fn a_kiosk_that_has_reported_nothing_since_cannot_make_a_household_doubtful() {
    assert_eq!(after_a_thiefs_list(102).1[0], Status::Ok, "the victim waits");
}

#[test]
fn reversing_an_exclusion_covers_only_the_twin_that_is_shown() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let records = [(1, "A|1234||"), (2, "B||0712345678|"), (3, "C|1234|0712345678|")];
    books.import(&list(9, records.map(|(account, text)| (account, household(text)))), false).unwrap();
    let statuses = [false, true, true].map(|is_paid| {
        books.decide(&address(3), is_paid, 1).unwrap();
        books.household(&address(3)).unwrap().unwrap().status
    });
    assert_eq!(statuses, [Status::Excluded, Status::Doubtful, Status::Ok]);
}

#[test]
fn a_twins_twin_and_a_twin_that_is_closed_count_as_the_same_household() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let records = [(1, "A|1234||"), (2, "B|1234|0712345678|"), (3, "C||0712345678|")];
    books.import(&list(9, records.map(|(account, text)| (account, household(text)))), false).unwrap();
    for closings in [vec![], vec![(address(2), None)], vec![(address(2), Some(address(7)))]] {
        books.set_closings(&closings.into_iter().collect()).unwrap();
        let twins = books.twins().unwrap().remove(&address(1)).unwrap();
        assert!(twins.contains(&address(2)) && twins.contains(&address(3)), "{twins:?}");
    }
}

/// People enrol twice, misspell their names and share numbers. An officer answers each question truly, and phones are then closed.
#[test]
fn after_true_decisions_each_household_is_paid_once_whatever_is_closed() {
    for seed in 0..60 {
        let (rng, folder) = (&mut ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (mut books, mut closings) = (Books::open(&folder.path().join(FILE)).unwrap(), BTreeMap::new());
        let phones = [(); 4].map(|()| rng.random_range(1..3) * 1_111_111);
        let (mut records, mut owners) = (Vec::new(), BTreeMap::<Address, usize>::new());
        for account in 1..14 {
            let open = Vec::from_iter(owners.keys().copied().filter(|it| !closings.contains_key(it)));
            let lost = open.choose(rng).copied().filter(|_| rng.random_bool(0.4));
            let owner = lost.map_or(rng.random_range(0..4), |lost| owners[&lost]);
            let text = format!(
                "{}{}||{}|Camp {account}",
                ["Amal", "Bilal", "Chidi", "Dana"][owner],
                "h".repeat(rng.random_range(0..2)),
                phones[owner]
            );
            records.push((account, Details { lost_phone: lost.is_some(), ..household(&text) }));
            owners.insert(address(account), owner);
            closings.extend(lost.map(|lost| (lost, Some(address(account)))));
            // The officer says so with the order, or else when the register asks.
            if let Some(lost) = lost.filter(|_| (seed + u64::from(account)) % 2 == 0) {
                books.say_same_household(&lost, &address(account), true, 1).unwrap();
            }
            books.import(&list(99, records.clone()), false).unwrap();
            let host = open.iter().find(|it| Some(**it) != lost && owners[it] != owner).filter(|_| account == 13);
            for shared_phone in [None, host.map(|host| (address(account), Some(*host)))] {
                closings.extend(shared_phone);
                books.set_closings(&closings).unwrap();
                while let Some(asked) = books.doubtful().unwrap().choose(rng) {
                    let (one, twin) = (asked.household.address.parse().unwrap(), asked.twin.as_ref());
                    let is_duplicate = twin.is_some_and(|twin| owners[&twin.address.parse().unwrap()] == owners[&one]);
                    let closing =
                        asked.replacement.as_ref().map(|it| [&it.account, &it.heir].map(|it| it.parse().unwrap()));
                    match closing.filter(|[old, _]| is_duplicate && closings.contains_key(old)) {
                        Some([old, heir]) => books.say_same_household(&old, &heir, true, 1).unwrap(),
                        None => books.decide(&one, !is_duplicate, 1).unwrap(),
                    }
                }
                let held_back = books.held_back().unwrap();
                let latest = |mut account: Address| {
                    while let Some(&Some(heir)) =
                        closings.get(&account).filter(|heir| owners[&heir.unwrap()] == owners[&account])
                    {
                        account = heir;
                    }
                    (owners[&account], account)
                };
                let paid =
                    BTreeSet::from_iter(owners.keys().copied().filter(|it| !held_back.contains_key(it)).map(latest));
                let households = BTreeSet::from_iter(owners.values());
                assert!(paid.iter().map(|(owner, _)| owner).eq(households), "seed {seed}, account {account}: {paid:?}");
            }
        }
    }
}

#[test]
fn a_duplicate_is_shown_beside_its_namesake_however_many_share_their_number() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let records =
        (1..12).map(|account| (account, household(&format!("Name {}||7654321|Camp {account}", account.min(10)))));
    books.import(&list(99, records), false).unwrap();
    while let Some(asked) =
        books.doubtful().unwrap().first().filter(|it| it.household.address != address(11).to_string())
    {
        books.decide(&asked.household.address.parse().unwrap(), true, 1).unwrap();
    }
    assert_eq!(books.doubtful().unwrap()[0].household.twin, Some(address(10).to_string()));
}

/// Records of any likeness are closed to each other. Only an officer's answer takes one out of the rounds, and it always does.
#[test]
fn a_closed_household_is_replaced_exactly_when_an_officer_has_said_so() {
    for seed in 0..40 {
        let (rng, folder) = (&mut ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        let records = Vec::from_iter((1..9).map(|account| {
            let [name, phone, place] = [2, 3, 2].map(|most| rng.random_range(0..most));
            let id_number = if rng.random_bool(0.5) { format!("77{account}") } else { String::new() };
            let details = household(&format!("Name {name}|{id_number}|{}|Camp {place}", phone * 1_111_111));
            (account, Details { lost_phone: rng.random_bool(0.3), ..details })
        }));
        books.import(&list(99, records), false).unwrap();
        let (mut closings, mut said_same) = (BTreeMap::new(), BTreeSet::new());
        for old in 1..8 {
            let heir = address(rng.random_range(old + 1..9));
            closings.insert(address(old), Some(heir));
            if let Some(is_same) = [None, Some(false), Some(true)][rng.random_range(0..3)] {
                books.say_same_household(&address(old), &heir, is_same, 1).unwrap();
                said_same.extend(Some(old).filter(|_| is_same));
            }
            books.set_closings(&closings).unwrap();
            let replaced = BTreeSet::from_iter((1..9).filter(|it| status(&books, *it) == Status::Replaced));
            assert_eq!(replaced, said_same, "seed {seed}");
            for asked in books.doubtful().unwrap() {
                let (one, twin) = (asked.household.details, asked.twin.map(|it| it.details).unwrap_or_default());
                match asked.household.doubt.unwrap().as_str() {
                    "id-number" => assert_eq!(one.id_number, twin.id_number, "seed {seed}"),
                    "phone" => assert_eq!(one.phone, twin.phone, "seed {seed}"),
                    "name" => assert_eq!((one.name, one.place), (twin.name, twin.place), "seed {seed}"),
                    _ => {}
                }
            }
        }
    }
}

/// Up to eight households may give one phone number or one ID number, and have said that they lost a phone that no list has.
#[test]
fn no_closing_takes_a_household_out_of_the_rounds_unasked() {
    for seed in 0..40 {
        let (rng, folder) = (&mut ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        let records = Vec::from_iter((1..9).map(|account| {
            let (name, id_number) = match rng.random_range(0..4) {
                0 => ("Namesake".into(), format!("77{account}")),
                1 => (format!("Name {account}"), String::new()),
                _ => (format!("Name {account}"), "1234".into()),
            };
            let phone = if rng.random_bool(0.8) { "7654321" } else { "" };
            let details = household(&format!("{name}|{id_number}|{phone}|Hill"));
            (account, Details { lost_phone: name != "Namesake" && rng.random_bool(0.3), ..details })
        }));
        books.import(&list(99, records), false).unwrap();
        while let Some(asked) = books.doubtful().unwrap().first() {
            books.decide(&asked.household.address.parse().unwrap(), true, 1).unwrap();
        }
        for _ in 0..20 {
            let [old, step] = [8, 7].map(|count| rng.random_range(0..count));
            let [old, heir] = [old, (old + step + 1) % 8].map(|at| address(at + 1));
            books.set_closings(&[(old, Some(heir))].into()).unwrap();
            let status = books.household(&old).unwrap().unwrap().status;
            assert!(matches!(status, Status::Ok | Status::Doubtful), "seed {seed}: {} to {}", old.0[0], heir.0[0]);
        }
    }
}

/// A closed record, its heir, whether that has reported a lost phone, and whether version 9 of the books merged the two.
const CLOSINGS: [(&str, &str, bool, bool); 11] = [
    ("Amal||1111111|", "Emel||1111111|", false, true),
    ("Amal|1234||", "Emel|1234||", false, true),
    ("Amal|1234|1111111|", "Amal|1243|1111111|", false, true),
    ("Amal|||Hill", "Amal|||Camp", false, true),
    ("Amal|1234||Hill", "Amal|||Camp", false, true),
    ("Amal|1234||", "Emel|||", true, true),
    ("Amal|1234||", "Amal|1243||", true, true),
    ("Amal||7654321|", "Bilal||7654321|", false, false),
    ("Amal|1234|1111111|", "Bilal|5678|1111111|", false, false),
    ("Amal|1234||", "Amal|5678||", false, false),
    ("Amal|1234||", "Bilal|5678||", true, false),
];

/// Account 2 is closed to account 3.
fn closed_to_heir(old: &str, heir: Details) -> (Books, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.import(&list(99, (1..).zip([household("Chief||7654321|"), household(old), heir])), false).unwrap();
    books.set_closings(&[(address(2), Some(address(3)))].into()).unwrap();
    (books, folder)
}

fn status(books: &Books, account: u8) -> Status {
    books.household(&address(account)).unwrap().unwrap().status
}

#[test]
fn a_closing_merges_two_records_when_an_officer_says_that_they_are_one_household() {
    for (old, heir, lost_phone, _) in CLOSINGS {
        let (books, _folder) = closed_to_heir(old, Details { lost_phone, ..household(heir) });
        assert_eq!(status(&books, 2), Status::Doubtful, "{old} to {heir}");
        for (is_same, expected) in [(true, Status::Replaced), (false, Status::Doubtful), (true, Status::Replaced)] {
            books.say_same_household(&address(2), &address(3), is_same, 1).unwrap();
            books.say_same_household(&address(2), &address(1), !is_same, 1).unwrap();
            assert_eq!(status(&books, 2), expected, "{old} to {heir}");
            books.check().unwrap();
        }
    }
}

#[test]
fn a_closing_to_a_namesake_with_no_id_number_keeps_both_households() {
    let (books, _folder) = closed_to_heir("Amal|1234||Hill", household("Amal|||Camp"));
    assert_eq!(status(&books, 2), Status::Doubtful, "nobody is asked");
    books.decide(&address(2), true, 1).unwrap();
    assert_eq!(books.tally().unwrap().households, 3);
}

#[test]
fn records_that_name_one_person_are_merged_unless_an_officer_says_otherwise() {
    for (heir, lost_phone) in [("Amal|1234||", false), ("Amal|1234||", true)] {
        let (books, _folder) = closed_to_heir("Amal|1234||", Details { lost_phone, ..household(heir) });
        assert_eq!([2, 3].map(|it| status(&books, it)), [Status::Replaced, Status::Ok]);
        books.say_same_household(&address(2), &address(3), false, 1).unwrap();
        assert_eq!(status(&books, 2), Status::Doubtful);
    }
}

#[test]
fn a_closing_with_no_answer_keeps_a_household_that_shares_only_an_id_number_with_its_heir() {
    let (books, _folder) = closed_to_heir("Amal|1234||", replacement("Bilal|1234||"));
    assert_eq!(status(&books, 2), Status::Doubtful, "a household is dropped");
}

#[test]
fn a_household_that_is_closed_to_a_neighbours_stall_stays_in_the_register() {
    let (books, _folder) = closed_to_heir("Amal|||", Details { members: 0, ..household("Bilal|||") });
    let members = || books.details(&address(3)).unwrap().unwrap().members;
    assert_eq!((status(&books, 2), members()), (Status::Doubtful, 0));
    books.say_same_household(&address(2), &address(3), true, 1).unwrap();
    assert_eq!((status(&books, 2), members()), (Status::Replaced, 3));
}

fn replacement(details: &str) -> Details {
    Details { lost_phone: true, ..household(details) }
}

fn lost_phones(books: &Books) -> Vec<Address> {
    let reports = books.lost_phones(&[]).unwrap().open;
    BTreeSet::from_iter(reports.iter().map(|report| report.account)).into_iter().collect()
}

#[test]
fn paying_a_replacement_frees_no_phone_with_its_name_or_id_number() {
    for (new, is_same_person) in [("Amal|1234||", true), ("Amal||7654321|", true), ("Bilal||7654321|", false)] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        books.import(&list(99, [(1, household("Amal|1234|7654321|")), (2, replacement(new))]), false).unwrap();
        assert_eq!(lost_phones(&books), [address(1)]);
        books.decide(&address(2), true, 1).unwrap();
        assert_eq!(lost_phones(&books).len(), usize::from(is_same_person), "{new}");
        books.decide(&address(2), false, 2).unwrap();
        assert_eq!(lost_phones(&books), []);
    }
}

#[test]
fn a_replacement_that_is_replaced_in_its_turn_is_lost_too() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let records = [household("Amal|1234||"), replacement("Amal|1234||"), replacement("Amal|1234||")];
    books.import(&list(99, (1..).zip(records)), false).unwrap();
    assert_eq!(lost_phones(&books), [1, 2].map(address));
}

#[test]
fn new_books_end_no_report_until_they_have_both_records_and_a_decision() {
    let lists = [list(98, [(1, household("Amal|1234||"))]), list(99, [(2, replacement("Amal|1234||"))])];
    let recorded = [Report::new(address(1), &address(2).to_string())];
    for order in [[0, 1], [1, 0]] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        for at in order {
            books.import(&lists[at], false).unwrap();
            assert_eq!(books.lost_phones(&recorded).unwrap().ended, [].into());
        }
        assert_eq!(books.lost_phones(&recorded).unwrap().open, recorded.into());
        books.decide(&address(2), false, 1).unwrap();
        assert_eq!(books.lost_phones(&recorded).unwrap().ended, recorded.into());
    }
}

#[test]
fn books_that_lack_the_decision_behind_a_report_do_not_end_it() {
    let open_books = |decisions: &[(bool, u64)]| {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        books.import(&list(99, [(1, household("Amal|1234||")), (2, replacement("Amal|1234||"))]), false).unwrap();
        decisions.iter().for_each(|(is_paid, time)| books.decide(&address(2), *is_paid, *time).unwrap());
        (books, folder)
    };
    let recorded = Vec::from_iter(open_books(&[(false, 50), (true, 50)]).0.lost_phones(&[]).unwrap().open);
    assert_eq!(recorded.len(), 1);
    let ended = |decisions| open_books(decisions).0.lost_phones(&recorded).unwrap().ended.len();
    assert_eq!(ended(&[(false, 50)]), 0, "an old disk");
    assert_eq!(ended(&[(false, 50), (true, 50), (true, 60)]), 0, "a later decision that upholds it");
    assert_eq!(ended(&[(false, 50), (true, 50), (false, 50)]), 1, "a later exclusion");
    assert_eq!(ended(&[(false, 60)]), 1, "a later exclusion, in books that were filled again");
}

/// What an officer does to account 2, which replaces account 1. A correction is given as the details that it leaves.
#[derive(Clone, Copy, Debug)]
enum Act {
    Decide(bool),
    Correct(&'static str, bool),
}

#[test]
fn old_books_end_a_report_only_by_an_act_that_would_end_it_in_any_books() {
    use Act::{Correct, Decide};
    const SAME: &str = "Amal|1234||";
    let books_after = |acts: &[(Act, u64)]| {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        books.import(&list(99, [(1, household(SAME)), (2, replacement(SAME))]), false).unwrap();
        for &(act, time) in acts {
            match act {
                Decide(is_paid) => books.decide(&address(2), is_paid, time).unwrap(),
                Correct(text, lost_phone) => {
                    books.correct(&address(2), Details { lost_phone, ..household(text) }, (address(0), time)).unwrap();
                }
            }
        }
        (books, folder)
    };
    for (ending, reversal, unrelated) in [
        (Decide(false), Decide(true), Correct("Amal|1234|7654321|", true)),
        (Correct("Bilal|5678||", true), Correct(SAME, true), Correct("Bilal|5678|7654321|", true)),
        (Correct("Bilal|5678||", true), Correct(SAME, true), Decide(true)),
        (Correct(SAME, false), Correct(SAME, true), Correct("Amal|1234|7654321|", false)),
        (Correct(SAME, false), Correct(SAME, true), Decide(true)),
    ] {
        let on_chain = |acts| Vec::from_iter(books_after(acts).0.lost_phones(&[]).unwrap().open);
        let reversed = [(ending, 10), (reversal, 20)];
        let (first, upheld) = (on_chain(&[]), on_chain(&reversed));
        let ended = |acts: &[(Act, u64)], recorded| books_after(acts).0.lost_phones(recorded).unwrap().ended.len();
        assert_eq!(ended(&[(ending, 10)], &first), 1, "{ending:?}");
        assert_eq!(ended(&[(ending, 10), (unrelated, 30)], &upheld), 0, "{ending:?}, and then {unrelated:?}");
        assert_eq!(ended(&[(ending, 10), (Decide(false), 30)], &upheld), 1, "{ending:?}, and then an exclusion");
        assert_eq!(ended(&[(ending, 10), (reversal, 30), (ending, 40)], &upheld), 1, "{ending:?} again");
    }
}

/// Those that came after version 17.
const LATER_TABLES: &str =
    "DROP TABLE exclusion_steps; DROP TABLE read_lists; DROP TABLE returned_keys; DROP TABLE tombstoned;";

/// Makes the books in a folder those of version 9, and opens them again.
fn upgraded(books: Books, folder: &tempfile::TempDir) -> Books {
    drop(books);
    let downgrade = "DROP TABLE heirs; DROP TABLE pending_merges; DROP TABLE second_households; DROP TABLE jobs;
        DROP TABLE decided_kiosk_payments; DROP TABLE ended_reports; DROP TABLE list_cursors; DROP TABLE erasures;
        DROP TABLE erased_hashes; DROP TABLE erased_twins; DROP TABLE unerased_at_kiosks; DROP TABLE pending_wipes;
        DROP TABLE unerased_copies; DROP TABLE erased_references; DROP TABLE register_version;
        ALTER TABLE proposals DROP COLUMN seen_reasons; PRAGMA user_version = 9";
    let db = rusqlite::Connection::open(folder.path().join(FILE)).unwrap();
    let triggers = "SELECT group_concat('DROP TRIGGER ' || name, ';') FROM sqlite_schema WHERE instr(sql, 'UPDATE register_version')";
    db.execute_batch(&db.query_row(triggers, [], |row| row.get::<_, String>(0)).unwrap()).unwrap();
    db.execute_batch(LATER_TABLES).unwrap();
    db.execute_batch(downgrade).unwrap();
    drop(db);
    Books::open(&folder.path().join(FILE)).unwrap()
}

#[test]
fn an_upgrade_from_version_16_keeps_the_merge_of_a_respelt_replacement() {
    for (heir, answer, was_merged) in [
        (replacement("Emel|1234||"), None, true),
        (replacement("Emel|1234||"), Some(false), false),
        (replacement("Emel|5678||"), None, false),
        (household("Emel|1234||"), None, false),
    ] {
        let (books, folder) = closed_to_heir("Amal|1234||", heir.clone());
        answer.inspect(|is_same| books.say_same_household(&address(2), &address(3), *is_same, 1).unwrap());
        drop(books);
        // The books may not have heard of the closing yet.
        let downgrade =
            "DELETE FROM closings; ALTER TABLE proposals DROP COLUMN seen_reasons; PRAGMA user_version = 16";
        let downgrade = format!("{LATER_TABLES} {downgrade}");
        rusqlite::Connection::open(folder.path().join(FILE)).unwrap().execute_batch(&downgrade).unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        books.set_closings(&[(address(2), Some(address(3)))].into()).unwrap();
        books.check().unwrap();
        assert_eq!([2, 3].map(|it| status(&books, it)) == [Status::Replaced, Status::Ok], was_merged, "{heir:?}");
        // An erasure takes these too.
        assert_eq!(books.earlier_phones(&address(3)).unwrap().contains(&address(2)), was_merged, "{heir:?}");
    }
}

#[test]
fn an_upgrade_keeps_the_merges_that_the_books_had_and_infers_no_later_one() {
    let stall = ("Amal|||", "Stall|||", false, true);
    for (old, heir, lost_phone, was_merged) in CLOSINGS.into_iter().chain([stall]) {
        let members = if heir == stall.1 { 0 } else { 3 };
        let (books, folder) = closed_to_heir(old, Details { lost_phone, members, ..household(heir) });
        let mut books = upgraded(books, &folder);
        books.check().unwrap();
        books.set_closings(&[(address(2), Some(address(3)))].into()).unwrap();
        if was_merged {
            assert_eq!([2, 3].map(|it| status(&books, it)), [Status::Replaced, Status::Ok], "{old} to {heir}");
            assert_eq!(books.tally().unwrap().households, 2);
        } else {
            assert_eq!(status(&books, 2), Status::Doubtful, "{old} to {heir}");
        }
        books.import(&list(99, [(4, household("Chief|||Camp"))]), false).unwrap();
        books.set_closings(&[(address(2), Some(address(3))), (address(1), Some(address(4)))].into()).unwrap();
        assert_eq!(status(&books, 1), Status::Doubtful);
        books.check().unwrap();
    }
}

#[test]
fn a_widow_is_asked_about_for_a_true_reason_and_one_answer_settles_it() {
    let widow = Details { lost_phone: true, ..household("Widow|22222||") };
    let (mut books, _folder) = closed_to_heir("Husband|11111||", widow);
    let doubts =
        |books: &Books| Vec::from_iter(books.doubtful().unwrap().into_iter().map(|it| it.household.doubt.unwrap()));
    assert_eq!(doubts(&books), ["heir", "shared-phone"]);
    for asked in books.doubtful().unwrap() {
        let closing = asked.replacement.unwrap();
        assert_eq!([closing.account, closing.heir], [2, 3].map(|it| address(it).to_string()));
    }
    books.say_same_household(&address(2), &address(3), true, 1).unwrap();
    assert_eq!((doubts(&books).len(), books.tally().unwrap().households), (0, 2));
    books.import(&list(99, [(4, household("Other|11111||"))]), false).unwrap();
    assert_eq!(doubts(&books), ["closed-account"]);
}

/// The rows of a file that gives 1.00 to each member.
fn rows(books: &Books, place: &str) -> Vec<(u8, String)> {
    let file = books.grants_file(&GrantScale { each: 0, per_member: 100, place: place.into() }).unwrap();
    let row =
        |line: &str| line.split_once(',').map(|(to, amount)| (to.parse::<Address>().unwrap().0[0], amount.to_owned()));
    String::from_utf8(file).unwrap().lines().skip(2).filter_map(row).collect()
}

#[test]
fn a_second_household_on_one_key_is_found_asked_about_and_paid_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let second = Details { members: 7, ..household("Bilal|22222|7654321|Valley") };
    books.import(&list(100, [(1, household("Amal|11111|7654321|Town"))]), false).unwrap();
    for (kiosk, details, added) in [(101, second.clone(), 1), (102, second.clone(), 0), (103, household("Amal|||"), 0)]
    {
        let imported = books.import(&list(kiosk, [(1, details)]), false).unwrap();
        assert_eq!((imported.added, imported.doubtful), (added, added));
    }
    let mut books = upgraded(books, &folder);
    books.set_closings(&BTreeMap::new()).unwrap();
    let [found] = &books.find("22222").unwrap()[..] else { panic!("the second household has vanished") };
    let account = Some(address(1).to_string());
    assert_eq!((found.doubt.as_deref(), &found.twin, &found.shared_account), (Some("same-key"), &account, &account));
    assert_eq!((status(&books, 1), rows(&books, "")), (Status::Ok, vec![(1, "3.00".into())]));

    let bilal = found.address.parse().unwrap();
    let reported = |books: &Books| books.details(&address(1)).unwrap().map(|it| (it.name, it.place, it.members));
    assert_eq!(reported(&books), Some(("Amal".into(), "Town".into(), 3)));
    books.decide(&bilal, true, 1).unwrap();
    assert_eq!(reported(&books), Some(("Amal + Bilal".into(), "Town + Valley".into(), 10)));
    assert_eq!((books.tally().unwrap().people, rows(&books, "")), (10, vec![(1, "10.00".into())]));
    assert_eq!(rows(&books, "valley"), [(1, "7.00".into())]);
    assert!(books.twins().unwrap().is_empty() && books.held_back().unwrap().is_empty());

    books.set_closings(&[(address(1), Some(address(2)))].into()).unwrap();
    while books.household(&bilal).unwrap().unwrap().status == Status::Doubtful {
        books.decide(&bilal, true, 1).unwrap();
    }
    assert_eq!(rows(&books, ""), [(2, "10.00".into())]);

    // Bilal gets a phone of his own.
    books.import(&list(101, [(3, Details { phone: String::new(), ..second })]), false).unwrap();
    assert_eq!(rows(&books, ""), [(2, "3.00".into()), (3, "7.00".into())]);
    assert_eq!(books.doubtful().unwrap()[0].household.twin, Some(address(3).to_string()));
    assert_eq!(books.twins().unwrap()[&address(3)], [address(1)]);
    books.check().unwrap();
}

#[test]
fn a_round_for_one_place_keeps_the_order_of_its_words() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let places = ["Zone A, Block B", "zone a block b", "Zone B, Block A", "Zone C, Block A"];
    books
        .import(&list(99, (1..).zip(places).map(|(at, place)| (at, household(&format!("N{at}|||{place}"))))), false)
        .unwrap();
    assert_eq!(Vec::from_iter(rows(&books, places[0]).into_iter().map(|(account, _)| account)), [1, 2]);
    let listed = Vec::from_iter(books.places(places[0]).unwrap().into_iter().map(|it| (it.place, it.included)));
    assert_eq!(listed, [(0, true), (2, false), (1, true)].map(|(at, included)| (places[at].to_owned(), included)));
}

/// See journal/common-number.md.
#[test]
#[should_panic(expected = "she is paid twice")]
fn a_duplicate_under_another_name_is_found_by_a_number_that_many_share() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let names = ["Chidi", "Dana", "Emeka", "Farah", "Amal Said", "Umm Yusuf"];
    books.import(&list(99, (1..).zip(names.map(|name| household(&format!("{name}||7654321|"))))), false).unwrap();
    while let Some(asked) = books.doubtful().unwrap().first() {
        let is_duplicate = asked.household.twin == Some(address(5).to_string());
        books.decide(&asked.household.address.parse().unwrap(), !is_duplicate, 1).unwrap();
    }
    assert_eq!(books.tally().unwrap().households, 5, "she is paid twice");
}

/// Each decision is about an account, in this order. Account 1 is then closed to `heir`, or to the agency.
fn decided_and_closed(records: &[&str], decisions: &[(u8, bool)], heir: Option<u8>) -> (Books, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    books.import(&list(99, (1..).zip(records.iter().map(|text| household(text)))), false).unwrap();
    for &(account, is_paid) in decisions {
        books.decide(&address(account), is_paid, 1).unwrap();
    }
    books.set_closings(&[(address(1), heir.map(address))].into()).unwrap();
    (books, folder)
}

#[test]
fn joining_two_excluded_accounts_brings_back_no_earlier_decision_to_pay() {
    let (books, _folder) = decided_and_closed(&["Amal|1234||"; 2], &[(2, true), (1, false), (2, false)], Some(2));
    assert_eq!(books.household(&address(2)).unwrap().unwrap().status, Status::Excluded);
}

#[test]
fn an_exclusion_that_a_closing_has_ended_clears_no_other_twin() {
    let records = ["Amal|||Ford", "Amal|1234||Camp", "Amal|1234||Ford"];
    let (books, _folder) = decided_and_closed(&records, &[(3, false)], Some(3));
    books.say_same_household(&address(1), &address(3), true, 1).unwrap();
    assert_eq!(books.tally().unwrap().households, 1);
}

#[test]
fn an_excluded_twin_that_is_closed_to_the_agency_stays_a_twin() {
    let (books, _folder) = decided_and_closed(&["Amal|1234||"; 2], &[(1, false), (2, true)], None);
    assert_eq!(books.twins().unwrap()[&address(2)], [address(1)]);
}

#[test]
fn an_excluded_households_earlier_account_is_held_back_though_it_has_no_record() {
    let (mut books, _folder) = decided_and_closed(&["Amal|||"], &[(1, false)], None);
    books.set_closings(&[(address(9), Some(address(8))), (address(8), Some(address(1)))].into()).unwrap();
    assert!(books.held_back().unwrap().into_keys().eq([1, 8, 9].map(address)));
}

#[test]
fn a_paid_namesake_hides_no_record_that_is_excluded_or_closed_to_the_agency() {
    for (decisions, closed) in [(&[(2, false)][..], 9), (&[], 2)] {
        let (mut books, _folder) = decided_and_closed(&["Ali|111||", "Ali|222||", "Ali|||"], decisions, None);
        books.set_closings(&[(address(closed), None)].into()).unwrap();
        books.decide(&address(3), true, 1).unwrap();
        assert_eq!(books.doubtful().unwrap()[0].household.twin, Some(address(2).to_string()));
    }
}

#[test]
fn an_exclusion_that_a_new_phone_inherits_ends_only_when_it_is_reversed() {
    let records = ["Amal|1234||", "Bilal|5678|7654321|", "Amal|1234|7654321|"];
    let (books, _folder) = decided_and_closed(&records, &[(1, false), (3, true)], Some(3));
    let status = || books.household(&address(3)).unwrap().unwrap().status;
    assert_eq!(status(), Status::Excluded);
    for (is_paid, expected) in [(true, Status::Ok), (false, Status::Excluded), (true, Status::Ok)] {
        books.decide(&address(3), is_paid, 2).unwrap();
        assert_eq!(status(), expected);
    }
}

#[test]
fn an_heir_keeps_a_correction_unless_the_two_are_still_told_apart() {
    for (decisions, members) in [(&[(2, true)][..], 3), (&[(2, true), (2, false)], 1)] {
        let (mut books, _folder) = decided_and_closed(&["Amal|1234||"; 2], decisions, Some(2));
        books.correct(&address(1), Details { members: 1, ..household("Amal|1234||") }, (address(0), 9)).unwrap();
        assert_eq!(books.details(&address(2)).unwrap().unwrap().members, members);
    }
}

#[test]
fn a_later_phones_number_is_as_senior_as_that_phone() {
    // Account 1 is replaced by 3, which gives a new number. The others enrol in the order of their accounts.
    for (other, details, doubtful) in
        [(2, "Bilal|999|7654321|", 3), (4, "Bilal|999|7654321|", 4), (2, "Amal|1234|7654321|", 2)]
    {
        let folder = tempfile::tempdir().unwrap();
        let mut books = Books::open(&folder.path().join(FILE)).unwrap();
        let mut records =
            [(1, household("Amal|1234||")), (3, replacement("Amal|1234|7654321|")), (other, household(details))];
        records.sort_by_key(|(account, _)| *account);
        books.import(&list(99, records), false).unwrap();
        books.set_closings(&[(address(1), Some(address(3)))].into()).unwrap();
        let waiting = Vec::from_iter(books.doubtful().unwrap().into_iter().map(|it| it.household.address));
        assert_eq!(waiting, [address(doubtful).to_string()], "{other} {details}");
        books.decide(&address(doubtful), true, 9).unwrap();
        assert!(books.held_back().unwrap().is_empty());
    }
}
