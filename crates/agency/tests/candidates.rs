//! Only the records that a change can touch are compared, and the statuses are those that comparing all would give.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_agency::books::{Books, Details, FILE, StatusCache};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rusqlite::Connection;
use serde_json::{Value, json};

use crate::books::household;
use crate::offices::{Offices, account};

const HOUSEHOLDS: u16 = 60;

/// Many share a rough key: anagrams, namesakes, and numbers that only end alike. The fewer the `choices`, the larger those groups.
fn invent(rng: &mut ChaCha8Rng, choices: usize) -> Details {
    let names = ["Amal Badr", "Lama Badr", "Badr Amal", "Mala Darb", "Chidi", "Dichi", "Nori", "Iron", "Sule", "Elus"];
    let name = names[rng.random_range(0..choices)];
    let id_number = if rng.random_ratio(1, 12) { String::new() } else { rng.random_range(1000..1300).to_string() };
    let prefix = if rng.random_ratio(1, 12) { String::new() } else { rng.random_range(10..100).to_string() };
    let phone = format!("{prefix}555010{}", rng.random_range(0..choices));
    let place = ["Ford 12", "Ford 21", "Weir"][rng.random_range(0..3)];
    Details { lost_phone: rng.random_ratio(1, 30), ..household(&format!("{name}|{id_number}|{phone}|{place}")) }
}

fn statuses(books: &Books) -> Value {
    let households = Vec::from_iter((0..HOUSEHOLDS).map(|number| books.household(&account(number)).unwrap()));
    json!([households, format!("{:?} {:?}", books.twins().unwrap(), books.held_back().unwrap())])
}

fn connect(offices: &Offices) -> Connection {
    Connection::open(offices.town.path().join(FILE)).unwrap()
}

fn erased_twins(offices: &Offices) -> BTreeSet<(String, String)> {
    let db = connect(offices);
    let mut query = db.prepare("SELECT address, erased FROM erased_twins").unwrap();
    query.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

#[test]
fn after_any_changes_the_statuses_are_those_of_comparing_every_record() {
    let (mut unmarked, mut matched) = (0, 0);
    for seed in 0..8 {
        let (rng, offices) = (&mut ChaCha8Rng::seed_from_u64(seed), Offices::new(1000));
        let (choices, agency) = (rng.random_range(1..=10), offices.network.agency_address());
        for number in 0..HOUSEHOLDS {
            offices.enrol(number, number.into(), invent(rng, choices));
            if number % 10 < 9 {
                continue;
            }
            offices.fetch();
            let mut books = offices.books();
            let [corrected, decided, erased] = [0; 3].map(|_| account(rng.random_range(0..=number)));
            // Each is refused if that account is erased already.
            _ = books.correct(&corrected, invent(rng, choices), (agency, 90));
            _ = books.decide(&decided, rng.random(), 90);
            books.erase(&books.accounts_to_erase(&[erased]).unwrap(), &BTreeSet::new(), 90).unwrap();
        }
        let (found, twins) = (statuses(&offices.books()), erased_twins(&offices));
        matched += twins.len();

        // A correction that changes nothing compares its record with every tombstone.
        let mut books = offices.books();
        for number in 0..HOUSEHOLDS {
            _ = books.correct(&account(number), offices.household(number).details, (agency, 99));
        }
        let is_kept =
            |(address, _): &(String, String)| !books.household(&address.parse().unwrap()).unwrap().unwrap().erased;
        assert!(erased_twins(&offices).into_iter().filter(is_kept).eq(twins.into_iter().filter(is_kept)), "{seed}");
        let mark_all = "UPDATE households SET may_be_doubtful = 1 WHERE NOT may_be_doubtful";
        unmarked += connect(&offices).execute(mark_all, []).unwrap();
        assert_eq!(statuses(&offices.books()), found, "seed {seed}");
    }
    assert!(unmarked > 10 && matched > 10, "{unmarked} and {matched}");
}

/// Most are like one or two others, so the register has many small groups that changes join and split.
fn invent_sparse(rng: &mut ChaCha8Rng) -> Details {
    let [name, id_number, phone] = [0; 3].map(|_| rng.random_range(1000..1100));
    let id_number = if rng.random_ratio(1, 4) { String::new() } else { id_number.to_string() };
    let details = household(&format!("Amal {name}|{id_number}|555{phone}|Ford"));
    Details { lost_phone: rng.random_ratio(1, 10), members: rng.random_range(0..6), ..details }
}

#[test]
fn deriving_what_each_change_touches_gives_what_deriving_all_does() {
    for seed in 0..8 {
        let (rng, offices) = (&mut ChaCha8Rng::seed_from_u64(seed), Offices::new(1000));
        let (cache, agency) = (StatusCache::default(), offices.network.agency_address());
        (0..40).for_each(|number| offices.enrol(number, number.into(), invent_sparse(rng)));
        offices.fetch();
        let (mut books, mut closings) = (offices.books().with_cache(&cache), BTreeMap::new());
        for step in 0..80 {
            let [one, other] = [0; 2].map(|_| rng.random_range(0..HOUSEHOLDS));
            // The books refuse some of these, as for an account that is erased or has no record.
            match rng.random_range(0..11) {
                0 => _ = books.correct(&account(one), invent_sparse(rng), (agency, 90)),
                1..=3 => _ = books.decide(&account(one), rng.random(), 90),
                4 => _ = books.accounts_to_erase(&[account(one)]).and_then(|it| books.erase(&it, &[].into(), 90)),
                5 if one < other => {
                    closings.insert(account(one), Some(account(other)));
                    _ = books.say_same_household(&account(one), &account(other), rng.random(), 90);
                }
                6 if one < other => _ = closings.insert(account(one), rng.random::<bool>().then(|| account(other))),
                7 if rng.random() => _ = closings.pop_first(),
                8 | 9 => {
                    if let Some((closed, Some(heir))) = closings.iter().choose(rng) {
                        _ = books.say_same_household(closed, heir, rng.random(), 90);
                    }
                }
                _ => {
                    offices.enrol(one, rng.random_range(0..90), invent_sparse(rng));
                    offices.fetch();
                }
            }
            books.set_closings(&closings).unwrap();
            assert_eq!(statuses(&books), statuses(&offices.books()), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn namesakes_with_their_own_id_numbers_are_not_judged_until_one_has_none() {
    let offices = Offices::new(10);
    let marked = || -> u32 {
        offices.fetch();
        connect(&offices)
            .query_row("SELECT count(*) FROM households WHERE may_be_doubtful", [], |row| row.get(0))
            .unwrap()
    };
    offices.enrol(1, 1, household("Amal|111222|115550100|Ford"));
    offices.enrol(2, 2, household("Amal|333444|225550100|Ford"));
    offices.enrol(3, 3, household("Lama|||Ford"));
    assert_eq!(marked(), 0);
    offices.enrol(4, 4, household("Amal|||Ford"));
    assert_eq!(marked(), 3);
}
