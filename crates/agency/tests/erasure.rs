//! An erased household's details are in no file and never come back, and it is found if it enrols again.

use std::collections::BTreeSet;
use std::fs::{self, File};

use kestrel_agency::books::{
    Books, Call, Details, Error, FILE, KioskList, Member, Registration, Role, RoundRow, Status,
};
use kestrel_agency::grants::{Grant, Kind, Name};
use kestrel_lattice::Address;
use kestrel_lattice::fixture::Fixture;

use crate::books::{household, refusal};
use crate::offices::{Offices, account, has_bytes};

const LEAVER: &str = "Zzyzx Quux|918273645|5550100199|Xanadu";
const SECRETS: [&str; 7] = ["zzyzx", "quux", "918273645", "0100199", "xanadu", "4471100", "qwghlm"];

/// Account 1 is the leaver's. She has a bank account, a correction, and another that waits. Her neighbours fill some pages of the file.
fn enrolled() -> Offices {
    let offices = Offices::new(1000);
    offices.enrol(1, 1, Details { bank: "4471100".into(), ..household(LEAVER) });
    (100..140).for_each(|number| offices.enrol(number, 2, household(&format!("Neighbour {number}|{number}||Ford"))));
    offices.read(&offices.list());
    let (mut books, moved) = (offices.books(), Details { place: "Qwghlm".into(), ..household(LEAVER) });
    let body = serde_json::to_string(&moved).unwrap();
    books.correct(&account(1), moved, (offices.network.agency_address(), 3)).unwrap();
    let call = Call { method: "PUT".into(), target: format!("/v1/households/{}", account(1)) };
    books
        .propose(
            &Member { name: "A".into(), role: Role::Officer },
            &call,
            (body.as_bytes(), Some(&body)),
            ("", None),
            3,
        )
        .unwrap();
    offices
}

fn erase(offices: &Offices, number: u16) -> Result<(), Error> {
    let mut books = offices.books();
    books.erase(&books.accounts_to_erase(&[account(number)])?, &[5].into(), 50)?;
    books.wipe(offices.town.path())
}

fn traces(offices: &Offices) -> Vec<&'static str> {
    SECRETS.into_iter().filter(|secret| has_bytes(&offices.town, secret.as_bytes())).collect()
}

fn back_up(offices: &Offices) -> File {
    offices.books().back_up(&offices.network, &offices.key, offices.town.path()).unwrap()
}

fn restore(offices: &Offices, backup: &File) {
    Books::restore(&offices.network, &offices.key, backup, offices.town.path(), 1).unwrap();
    offices.books().wipe(offices.town.path()).unwrap();
}

fn tell_kiosk(offices: &Offices) {
    let order = offices.books().erasure_order(&offices.network, &offices.key, None).unwrap().unwrap();
    offices.desk().obey_erasure_order(&offices.network, &offices.kiosk.address(), &order, 60).unwrap();
    offices.desk().wipe(offices.valley.path()).unwrap();
}

fn waits_for_kiosk(offices: &Offices) -> bool {
    !offices.books().erasure_progress(offices.town.path()).unwrap().kiosks.is_empty()
}

/// Whether a new record waits for a decision, and once that is to pay it, is still known as the twin of account 1.
fn is_found_again(offices: &Offices, number: u16, details: &str) -> bool {
    offices.enrol(number, 70, household(details));
    offices.fetch();
    let found = offices.household(number);
    if found.status == Status::Ok {
        return false;
    }
    assert_eq!((found.doubt.as_deref(), found.twin), (Some("erased"), Some(account(1).to_string())));
    offices.books().decide(&account(number), true, 80).unwrap();
    assert_eq!(offices.household(number).status, Status::Ok);
    offices.books().twins().unwrap()[&account(number)].contains(&account(1))
}

#[test]
fn no_file_keeps_the_details_and_no_old_list_or_backup_brings_them_back() {
    let offices = enrolled();
    let (old_list, old_backup) = (offices.list(), back_up(&offices));
    // That leaves an earlier copy of the books in the folder. An open connection keeps the log.
    restore(&offices, &old_backup);
    let reader = offices.books();
    assert_eq!(traces(&offices), SECRETS);
    erase(&offices, 1).unwrap();
    erase(&offices, 1).unwrap();
    assert_eq!(traces(&offices), [""; 0]);
    assert!(reader.proposals().unwrap().is_empty() && reader.find("Zzyzx").unwrap().is_empty());
    reader.check_supersedes(&offices.network, &offices.key, &old_backup, offices.town.path()).unwrap();
    drop(reader);

    assert_eq!(offices.read(&old_list).added, 0);
    restore(&offices, &old_backup);
    assert_eq!(traces(&offices), [""; 0]);
    let (mut books, erased) = (offices.books(), offices.household(1));
    assert_eq!((erased.erased, erased.status, books.tally().unwrap().households), (true, Status::Excluded, 40));
    assert_eq!(refusal(books.decide(&account(1), true, 90)), "erased");
    assert_eq!(refusal(books.correct(&account(1), household(LEAVER), (account(0), 90))), "erased");
    books.check().unwrap();
    assert!(is_found_again(&offices, 2, LEAVER));
}

#[test]
fn a_household_that_enrols_again_is_found_by_any_detail_that_would_have_found_it() {
    for (again, is_found) in [
        ("Other|918-273-645||", true),
        ("Other||+1 555 0100199|", true),
        ("QUUX, Zzyzx|||xanadu", true),
        ("Zzyzx Quux|||Qwghlm", true),
        ("Zzyzx Quux|111222||Xanadu", false),
        ("Other|111222|5560100199|Xanadu", false),
    ] {
        let offices = enrolled();
        erase(&offices, 1).unwrap();
        erase(&offices, 100).unwrap();
        assert_eq!(is_found_again(&offices, 2, again), is_found, "{again}");
    }
}

#[test]
fn twins_stay_twins_whichever_is_erased() {
    for (erased, other) in [(1, 2), (2, 1)] {
        let offices = enrolled();
        offices.enrol(2, 9, household("Other|918273645||"));
        offices.fetch();
        erase(&offices, erased).unwrap();
        assert_eq!(offices.household(other).status, if other == 1 { Status::Ok } else { Status::Doubtful });
        offices.books().decide(&account(other), true, 80).unwrap();
        assert_eq!(offices.books().twins().unwrap()[&account(other)], [account(erased)]);
    }
}

#[test]
fn erasing_either_record_frees_no_phone_that_is_reported_lost() {
    for erased in [1, 2] {
        let offices = enrolled();
        offices.enrol(2, 9, Details { lost_phone: true, ..household(LEAVER) });
        offices.fetch();
        let recorded = Vec::from_iter(offices.books().lost_phones(&[]).unwrap().open);
        assert_eq!(recorded.len(), 1);
        erase(&offices, erased).unwrap();
        if erased == 1 {
            offices.books().decide(&account(2), true, 80).unwrap();
        }
        assert_eq!(offices.books().lost_phones(&recorded).unwrap().ended, [].into());
    }
}

#[test]
fn every_phone_of_a_household_is_erased_whichever_is_named() {
    for named in [1, 2, 3] {
        let offices = enrolled();
        offices.enrol(2, 9, Details { lost_phone: true, ..household(LEAVER) });
        offices.fetch();
        offices.books().set_closings(&[(account(1), Some(account(2))), (account(2), Some(account(3)))].into()).unwrap();
        erase(&offices, named).unwrap();
        let books = offices.books();
        assert_eq!(traces(&offices), [""; 0]);
        assert!(books.doubtful().unwrap().is_empty());
        assert!(books.held_back().unwrap().into_keys().eq([1, 2, 3].map(account)));
        books.check().unwrap();
    }
}

#[test]
fn a_kiosk_is_told_until_its_list_shows_the_tombstone_and_again_after_an_old_disk() {
    let offices = enrolled();
    offices.fetch();
    let old_disk = fs::read(offices.desk_file()).unwrap();
    let db = rusqlite::Connection::open(offices.desk_file()).unwrap();
    let record: Vec<u8> = db.query_row("SELECT sealed FROM enrolments WHERE id = 1", [], |row| row.get(0)).unwrap();
    drop(db);
    erase(&offices, 1).unwrap();
    for _ in 0..2 {
        fs::write(offices.desk_file(), &old_disk).unwrap();
        offices.fetch();
        assert!(waits_for_kiosk(&offices) && has_bytes(&offices.valley, &record));
        tell_kiosk(&offices);
        assert!(waits_for_kiosk(&offices) && !has_bytes(&offices.valley, &record));
        offices.fetch();
        assert!(!waits_for_kiosk(&offices));
    }
    assert_eq!(traces(&offices), [""; 0]);
}

#[test]
fn a_kiosk_on_old_books_counts_as_unconfirmed_before_its_list_is_read() {
    for is_old in [true, false] {
        let offices = enrolled();
        let old_disk = fs::read(offices.desk_file()).unwrap();
        erase(&offices, 1).unwrap();
        tell_kiosk(&offices);
        offices.fetch();
        if is_old {
            fs::write(offices.desk_file(), old_disk).unwrap();
        }
        offices.books().note_old_books(&offices.open(&offices.next_page())).unwrap();
        assert_eq!(waits_for_kiosk(&offices), is_old);
    }
}

#[test]
fn a_kiosks_list_brings_the_erasure_back_to_an_agency_that_has_lost_it() {
    for has_backup in [true, false] {
        let mut offices = enrolled();
        let (old_list, old_backup) = (offices.list(), back_up(&offices));
        erase(&offices, 1).unwrap();
        tell_kiosk(&offices);
        offices.town = tempfile::tempdir().unwrap();
        if has_backup {
            restore(&offices, &old_backup);
        }
        assert_eq!(offices.read(&offices.list()).damaged, 0);
        offices.books().wipe(offices.town.path()).unwrap();
        offices.read(&old_list);
        assert_eq!(traces(&offices), [""; 0]);
        assert!(is_found_again(&offices, 2, LEAVER));
    }
}

#[test]
fn only_the_agency_can_make_a_tombstone_or_an_order() {
    let (offices, mut thief) = (enrolled(), enrolled());
    thief.key = Fixture::new(1).key(2);
    erase(&thief, 1).unwrap();
    let order = thief.books().erasure_order(&thief.network, &thief.key, None).unwrap().unwrap();
    assert_eq!(
        refusal(offices.desk().obey_erasure_order(&offices.network, &offices.kiosk.address(), &order, 60)),
        "bad-file"
    );
    // The order's one tombstone follows its first line, a count, two addresses and a length, and comes before its signature.
    let tombstone = &order["kestrel erasure order 1\n".len() + 1 + 64 + 2..order.len() - 64];
    let db = rusqlite::Connection::open(offices.desk_file()).unwrap();
    db.execute("UPDATE enrolments SET sealed = ? WHERE id = 1", [tombstone]).unwrap();
    assert_eq!((offices.read(&offices.list()).damaged, offices.household(1).erased), (1, false));
}

#[test]
fn an_erasure_waits_for_the_bank_and_for_another_household_on_the_same_key() {
    let offices = enrolled();
    let (mut books, stall) = (offices.books(), BTreeSet::from([account(1)]));
    let with_bank = books.stalls(&[(account(1), Some(offices.kiosk.address()))].into(), account(0)).unwrap();
    books.record_batch(6, &Vec::from_iter(with_bank.into_values())).unwrap();
    assert_eq!(refusal(books.erase(&stall, &[6].into(), 50)), "cash-due");

    let registrations = vec![Registration { address: account(1), time: 9, details: household("Xanadu Guest|777||") }];
    let list =
        KioskList { kiosk: Address([9; 32]), time: 0, ends: None, damaged: 0, registrations, erasures: Vec::new() };
    books.import(&list, false).unwrap();
    assert_eq!(refusal(erase(&offices, 1)), "shared-key");
    books.decide(&books.find("777").unwrap()[0].address.parse().unwrap(), false, 9).unwrap();
    erase(&offices, 1).unwrap();
    assert_eq!(traces(&offices), [""; 0]);
    books.check().unwrap();
}

#[test]
fn an_interrupted_wipe_is_finished_and_a_damaged_copy_is_named() {
    let offices = enrolled();
    let (folder, copy) = (offices.town.path(), "office-before-7.sqlite");
    fs::write(folder.join(copy), &fs::read(folder.join(FILE)).unwrap()[100..]).unwrap();
    offices.books().erase(&[account(1)].into(), &BTreeSet::new(), 50).unwrap();
    assert!(!offices.books().erasure_progress(folder).unwrap().wiped);
    offices.books().wipe(folder).unwrap();
    let progress = offices.books().erasure_progress(folder).unwrap();
    assert_eq!((progress.wiped, progress.damaged_copies), (true, vec![copy.to_owned()]));
    fs::remove_file(folder.join(copy)).unwrap();
    assert_eq!(traces(&offices), [""; 0]);
}

#[test]
fn a_rounds_row_loses_its_reference_and_keeps_its_keys_whether_it_comes_before_the_erasure_or_after() {
    let offices = enrolled();
    let programme = Name::new(Kind::Programme, "Große Flut 1 11");
    let grants = [(2, 1, "918273645"), (3, 1, "Zzyzx"), (4, 1, ""), (5, 100, "case 17")]
        .map(|(line, to, text)| Grant::new(&programme, line, account(to), 50.try_into().unwrap(), text));
    let record = |file: u8, fault: Option<&str>| {
        let rows = grants.iter().map(|it| RoundRow {
            line: it.line,
            grant: Some((it.to, it.amount)),
            reference: it.reference.clone(),
            fault: fault.map(str::to_owned),
        });
        offices.books().record_round(&programme, ([file; 32], ""), rows.collect(), 9).unwrap();
    };
    record(1, None);
    erase(&offices, 1).unwrap();
    record(1, Some("excluded-household"));
    record(2, None);
    assert_eq!(traces(&offices), [""; 0]);
    assert!(!has_bytes(&offices.town, &grants[0].keys.current.0));
    let books = offices.books();
    for id in [1, 2] {
        let (round, rows) = books.round(id).unwrap();
        let stored = books.grants_of_round(&round, &rows).unwrap();
        assert!(stored.iter().map(|it| &it.keys).eq(grants.iter().map(|it| &it.keys)));
        assert!(stored.iter().map(|it| &it.reference).eq(["", "", "", "case 17"]));
    }
    books.check().unwrap();
}

#[test]
fn a_file_that_is_proposed_after_an_erasure_is_wiped_once_its_proposal_has_ended() {
    for is_approved in [true, false] {
        let offices = enrolled();
        erase(&offices, 1).unwrap();
        let [one, other] = ["A", "B"].map(|name| Member { name: name.into(), role: Role::Approver });
        let (mut books, call) = (offices.books(), Call { method: "POST".into(), target: "/v1/grants".into() });
        let id = books.propose(&one, &call, (LEAVER.repeat(500).as_bytes(), None), ("", None), 60).unwrap();
        if is_approved {
            books.approve(&other, id, &call, None, 61).unwrap();
            books.finish_job(id, &serde_json::json!({})).unwrap();
        } else {
            books.decline(&other, id, 61).unwrap();
        }
        books.wipe(offices.town.path()).unwrap();
        assert_eq!(traces(&offices), [""; 0]);
    }
}

#[test]
fn a_kiosk_no_longer_knows_an_erased_id_number() {
    let offices = enrolled();
    erase(&offices, 1).unwrap();
    tell_kiosk(&offices);
    let twin = |number, details| {
        let (network, kiosk) = (&offices.network, &offices.kiosk.key);
        offices.desk().record_enrolment(network, kiosk, (account(number), 70), Some(household(details))).unwrap()
    };
    assert_eq!((twin(2, "Other|918273645||"), twin(3, "Other|100||")), (None, Some(account(100).to_string())));
}

#[test]
fn an_erased_key_is_refused_or_listed() {
    let offices = enrolled();
    let (old_list, doubts) = (offices.list(), || offices.books().doubtful().unwrap());
    erase(&offices, 1).unwrap();
    tell_kiosk(&offices);
    let again = Some(household(LEAVER));
    let refused = offices.desk().record_enrolment(&offices.network, &offices.kiosk.key, (account(1), 70), again);
    assert_eq!(refusal(refused), "erased");
    offices.read(&old_list);
    assert!(doubts().is_empty());

    // A kiosk that has lost its books knows of no erasure.
    fs::remove_file(offices.desk_file()).unwrap();
    offices.enrol(1, 70, household(LEAVER));
    assert_eq!(offices.read(&offices.list()).doubtful, 1);
    assert_eq!(doubts()[0].household.doubt.as_deref(), Some("erased-key"));
    assert_eq!(refusal(offices.books().decide(&account(1), true, 80)), "erased");
    offices.books().decide(&account(1), false, 80).unwrap();
    offices.fetch();
    assert!(doubts().is_empty() && traces(&offices).is_empty() && waits_for_kiosk(&offices));
}
