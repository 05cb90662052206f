//! Connections that share the statuses derive them once, and never see those of another state of the register.

use std::fs;

use kestrel_agency::books::{Books, Details, FILE, Status, StatusCache};
use rusqlite::Connection;

use crate::books::household;
use crate::offices::{Offices, account};

/// Account 2 has the ID number of account 1.
fn with_twins() -> (Offices, StatusCache) {
    let offices = Offices::new(100);
    offices.enrol(1, 1, household("Amal|111222||"));
    offices.enrol(2, 2, household("Badr|111222||"));
    offices.fetch();
    (offices, StatusCache::default())
}

fn status(offices: &Offices, cache: &StatusCache, number: u16) -> Status {
    offices.books().with_cache(cache).household(&account(number)).unwrap().unwrap().status
}

fn connect(offices: &Offices) -> Connection {
    Connection::open(offices.town.path().join(FILE)).unwrap()
}

/// Changes the register as damage does, with no new version.
fn let_in_unnoticed(offices: &Offices) {
    let db = connect(offices);
    let version: Vec<u8> = db.query_row("SELECT version FROM register_version", [], |row| row.get(0)).unwrap();
    offices.books().decide(&account(2), true, 5).unwrap();
    db.execute("UPDATE register_version SET version = ?", [version]).unwrap();
}

#[test]
fn statuses_are_kept_until_the_register_changes_or_is_checked() {
    let (offices, cache) = with_twins();
    assert_eq!(status(&offices, &cache, 2), Status::Doubtful);
    offices.books().set_currency("KES").unwrap();
    let_in_unnoticed(&offices);
    assert_eq!(status(&offices, &cache, 2), Status::Doubtful);
    offices.books().with_cache(&cache).check_register().unwrap();
    assert_eq!(status(&offices, &cache, 2), Status::Ok);
    offices.books().decide(&account(2), false, 6).unwrap();
    assert_eq!(status(&offices, &cache, 2), Status::Excluded);
}

#[test]
fn an_old_disk_that_is_changed_in_another_way_has_its_own_statuses() {
    let (offices, cache) = with_twins();
    let path = offices.town.path().join(FILE);
    let old_disk = fs::read(&path).unwrap();
    for (is_paid, outcome) in [(true, Status::Ok), (false, Status::Excluded)] {
        fs::write(&path, &old_disk).unwrap();
        offices.books().decide(&account(2), is_paid, 5).unwrap();
        assert_eq!(status(&offices, &cache, 2), outcome);
    }
}

#[test]
fn a_restore_ends_the_statuses_of_damaged_books() {
    let (offices, cache) = with_twins();
    let backup = offices.books().back_up(&offices.network, &offices.key, offices.town.path()).unwrap();
    let_in_unnoticed(&offices);
    assert_eq!(status(&offices, &cache, 2), Status::Ok);
    Books::restore(&offices.network, &offices.key, &backup, offices.town.path(), 1).unwrap();
    assert_eq!(status(&offices, &cache, 2), Status::Doubtful);
}

#[test]
fn the_statuses_read_only_tables_whose_every_write_draws_a_new_version() {
    let (offices, _) = with_twins();
    offices.enrol(3, 3, Details { lost_phone: true, ..household("Amal|111222||") });
    offices.fetch();
    offices.books().set_closings(&[(account(1), Some(account(3))), (account(2), Some(account(4)))].into()).unwrap();
    let held_back = offices.books().held_back().unwrap();
    assert!(!held_back.is_empty());

    let db = connect(&offices);
    let unwatched = "SELECT name FROM pragma_table_list WHERE strict AND name != 'register_version'
                     AND (SELECT count(*) FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = pragma_table_list.name) < 3";
    let names =
        db.prepare(unwatched).unwrap().query_map([], |row| row.get(0)).unwrap().collect::<Result<Vec<String>, _>>();
    for name in names.unwrap() {
        db.execute_batch(&format!("DROP TABLE {name}")).unwrap();
    }
    assert_eq!(offices.books().held_back().unwrap(), held_back);
}
