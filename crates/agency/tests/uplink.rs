//! A kiosk's list, as the agency fetches it in pages.

use std::fs;

use kestrel_agency::books::{Details, FILE, KioskAnswer, KioskQuery};
use kestrel_lattice::fixture::Fixture;

use crate::books::{household, refusal};
use crate::offices::Offices;

/// Long records, so that a few fill a page. The kiosk's clock goes back now and then, and some ID numbers repeat.
fn enrol(offices: &Offices, numbers: std::ops::Range<u16>) {
    for number in numbers {
        let details = household(&format!("Zzyzx {number}|{}||", 1000 + number % 90));
        offices.enrol(number, u64::from(number / 4 + number % 7), Details { place: "村".repeat(200), ..details });
    }
}

fn records(offices: &Offices) -> Vec<String> {
    let db = rusqlite::Connection::open(offices.town.path().join(FILE)).unwrap();
    let mut query =
        db.prepare("SELECT concat_ws(' ', address, time, position, name, is_backdated) FROM records").unwrap();
    query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn pages_that_are_lost_or_repeated_leave_the_register_that_the_whole_list_does() {
    let mut offices = Offices::new(1000);
    enrol(&offices, 0..120);
    let first = offices.next_page();
    assert!(first.len() < 40_000 && !first.windows(5).any(|part| part == b"Zzyzx"));
    offices.books().import_page(&offices.open(&first), false).unwrap().unwrap();
    let second = offices.open(&offices.next_page());
    assert_eq!(offices.fetch(), 2);
    assert_eq!(offices.desk().desk().unwrap().unsent, 0);
    assert_eq!(offices.books().import_page(&second, false).unwrap(), None);
    assert_eq!(offices.books().import_page(&offices.open(&first), false).unwrap().unwrap().added, 0);
    enrol(&offices, 120..130);
    offices.fetch();
    let by_pages = records(&offices);
    assert_eq!((by_pages.len(), offices.read(&offices.list()).added), (130, 0));
    assert_eq!(records(&offices), by_pages);

    offices.town = tempfile::tempdir().unwrap();
    offices.read(&offices.list());
    assert_eq!(records(&offices), by_pages);
    offices.books().check().unwrap();
}

#[test]
fn a_kiosk_on_an_old_disk_starts_again_so_that_no_household_is_skipped() {
    let offices = Offices::new(1000);
    enrol(&offices, 0..2);
    let old_disk = fs::read(offices.desk_file()).unwrap();
    enrol(&offices, 2..4);
    offices.fetch();
    fs::write(offices.desk_file(), old_disk).unwrap();
    // The agency's last record is again the fourth, and a new household stands before it.
    enrol(&offices, 9..10);
    enrol(&offices, 3..4);
    offices.fetch();
    assert_eq!(offices.books().tally().unwrap().households, 5);
}

#[test]
fn a_stolen_kiosk_cannot_fill_the_books() {
    let offices = Offices::new(10);
    enrol(&offices, 0..120);
    assert_eq!(offices.fetch(), 1);
}

#[test]
fn a_changed_answer_and_a_query_that_the_agency_did_not_sign_are_refused() {
    let offices = Offices::new(10);
    offices.enrol(1, 1, household("Amal|||"));
    let answer = offices.next_page();
    for at in (0..answer.len()).step_by(7) {
        let mut changed = answer.clone();
        changed[at] ^= 1;
        assert_eq!(refusal(KioskAnswer::open(&offices.network, &offices.key, &changed)), "bad-file");
        assert_eq!(refusal(KioskAnswer::open(&offices.network, &offices.key, &answer[..at])), "bad-file");
    }
    let forged = KioskQuery::default().sign(&offices.network, &Fixture::new(1).key(1));
    assert_eq!(refusal(KioskQuery::open(&offices.network, &forged)), "bad-file");
}
