//! Cashing out after a new ledger key has voided payments that were retired.

use kestrel_agency::books::{Books, Details, Error, FILE};
use kestrel_agency::cash_out::DoubtfulSum;
use kestrel_lattice::{Checkpoint, Handover, SecretKey, Successor};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STALL: usize = 1;

/// The stall hands in 30 cents, which batch 1 retires. Under a new key, its payment of `cents` to `payee` has that place.
fn town_with_rival(payee: usize, cents: u64) -> Town {
    add_rival(Town::new(&[1000, 100]), payee, cents)
}

fn add_rival(mut town: Town, payee: usize, cents: u64) -> Town {
    let (network, fork) = (town.fixture.network.clone(), town.heads[STALL]);
    let send = town.pay(STALL, 0, 30);
    retire(&mut town, &Redemption { send, amount: 30.try_into().unwrap(), ordinal: send.seq, received: 0 }, 1);
    town.heads[STALL] = fork;
    town.pay(STALL, payee, cents);

    let ((after, prev), key) = (town.lattice.last_checkpoint(), SecretKey::from_seed([1; 32]));
    let successor = Successor { key: key.public(), after, repeats_to: after + 2 };
    let handover = Some(Handover::sign(&network, &town.keys[0], 1, successor).into());
    town.lattice
        .insert_checkpoint(&Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) });
    town.lattice.update();
    anchor(&mut town);
    town
}

/// Anchors every head, under the new key.
fn anchor(town: &mut Town) {
    let ((last, prev), key) = (town.lattice.last_checkpoint(), SecretKey::from_seed([1; 32]));
    let mut heads = Vec::from_iter(town.heads.iter().copied().filter(|head| !town.lattice.is_anchored(town.at(head))));
    heads.sort();
    town.lattice.insert_checkpoint(&Checkpoint::sign(&town.fixture.network, &key, last + 1, prev, heads));
    town.lattice.update();
}

#[test]
fn a_stall_gets_in_cash_just_what_it_has_finally_handed_in() {
    for seed in 0..60 {
        let (rng, folder) = (&mut ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (payee, rival) = (rng.random_range(0..2) * 2, rng.random_range(1..6) * 10);
        let (mut town, mut books) = (town_with_rival(payee, rival), Books::open(&folder.path().join(FILE)).unwrap());
        let (stall, agency) = (town.heads[STALL].account, town.heads[0].account);
        books
            .correct(&stall, Details { name: "Stall".into(), bank: "1".into(), ..Details::default() }, (agency, 0))
            .unwrap();
        let households = books.stalls(&[(stall, None)].into(), agency).unwrap();
        books.record_batch(1, &[households[&stall].clone()]).unwrap();

        let (mut handed_in, was_paid) = (if payee == 0 { rival } else { 0 }, rng.random_bool(0.5));
        let (mut cash, mut unfiled) = if was_paid { (30, vec![]) } else { (0, vec![1]) };
        let steps = Vec::from_iter((0..8).map(|_| rng.random_range(0..3)));
        for (step, tag) in [&steps[..], &[2; 9], &[1, 2]].concat().into_iter().zip(2..) {
            let (book, withheld) = (CashBook::whole(&town.lattice), books.withheld().unwrap());
            match step {
                0 => {
                    let cents = rng.random_range(1..5) * 10;
                    town.pay(STALL, 0, cents);
                    handed_in += cents;
                }
                1 if !book.owed(&withheld).is_empty() => {
                    books.record_batch(tag, &[households[&stall].clone()]).unwrap();
                    book.owed(&withheld).iter().for_each(|redemption| _ = retire(&mut town, redemption, tag));
                    unfiled.push(tag);
                }
                2 if !unfiled.is_empty() => {
                    let tag = unfiled.remove(rng.random_range(0..unfiled.len()));
                    let batch = book.batches().iter().find(|batch| batch.tag == tag).unwrap();
                    let payouts = book.payouts(&town.lattice, batch, &withheld).unwrap();
                    let file = String::from_utf8(books.bank_file(batch, &payouts, &households).unwrap()).unwrap();
                    for row in file.lines().skip(1) {
                        cash += row.split(',').nth(3).unwrap().replace('.', "").parse::<u64>().unwrap();
                        assert!(cash <= handed_in, "seed {seed}");
                    }
                }
                _ => continue,
            }
            anchor(&mut town);
        }
        assert_eq!(cash, handed_in.max(if was_paid { 30 } else { 0 }), "seed {seed}");
        let last = town.lattice.last_checkpoint().0;
        crate::ranges::assert_agreement(&town, 3..=last);
    }
}

#[test]
fn a_new_ledger_key_excuses_no_retirement_beyond_what_the_agency_has_claimed() {
    for (stall, cents, is_founded) in [(STALL, 10_u64, true), (STALL, 11, false), (2, 1, false)] {
        let mut town = town_with_rival(0, 10);
        let (send, amount) = (town.heads[stall], cents.try_into().unwrap());
        let batch = retire(&mut town, &Redemption { send, amount, ordinal: 77, received: 0 }, 2);
        anchor(&mut town);
        let unfounded = CashBook::whole(&town.lattice).first_unfounded(&town.lattice);
        assert_eq!(unfounded, if is_founded { None } else { Some(batch.seq) });
    }
}

#[test]
fn the_audits_warn_only_of_what_a_short_retirement_has_moved() {
    for left in [0, 10, 30] {
        let mut town = Town::new(&[1000, 100]);
        let reserve = town.lattice.balance(town.account(0));
        town.pay(0, 2, reserve - left);
        let mut town = add_rival(town, 2, 10);
        assert_eq!(CashBook::whole(&town.lattice).voided(&town.lattice), left);
        let last = town.lattice.last_checkpoint().0;
        town.pay(2, STALL, 1);
        anchor(&mut town);
        for range in crate::ranges::assert_agreement(&town, [last, last + 1]) {
            assert_eq!(range.summary.voided, left);
        }
    }
}

/// A voided send may be on no disk, so an invented one looks the same. See journal/voided-cash-outs.md.
#[test]
#[should_panic(expected = "the audit only warns")]
fn the_audit_does_not_excuse_the_retirement_of_an_invented_claim() {
    let mut town = town_with_rival(0, 30);
    let send = BlockId { seq: 9, ..town.heads[2] };
    town.sign(0, Body::Receive { source: send });
    retire(&mut town, &Redemption { send, amount: 5.try_into().unwrap(), ordinal: 9, received: 0 }, 2);
    anchor(&mut town);
    let book = CashBook::whole(&town.lattice);
    assert_eq!(book.voided(&town.lattice), 5);
    assert!(book.first_unfounded(&town.lattice).is_some(), "the audit only warns");
}

fn books_with_bank_account(folder: &tempfile::TempDir, town: &Town, bank: &str) -> Books {
    let mut books = Books::open(&folder.path().join(FILE)).unwrap();
    let details = Details { name: "Stall".into(), bank: bank.into(), ..Details::default() };
    books.correct(&town.heads[STALL].account, details, (town.heads[0].account, 0)).unwrap();
    books
}

/// The file of batch 1. Books that were lost since it was signed have no record of it, and need its accounts approved anew.
fn first_file(books: &mut Books, town: &Town, is_recorded: bool) -> Vec<u8> {
    let stall = town.heads[STALL].account;
    let stalls = Vec::from_iter(books.stalls(&[(stall, None)].into(), town.heads[0].account).unwrap().into_values());
    if is_recorded {
        books.record_batch(1, &stalls).unwrap();
    } else {
        books.record_lost_batch(1, &stalls).unwrap();
    }
    bank_file(books, town).unwrap()
}

fn bank_file(books: &Books, town: &Town) -> Result<Vec<u8>, Error> {
    let (book, stall) = (CashBook::whole(&town.lattice), town.heads[STALL].account);
    let households = books.stalls(&[(stall, None)].into(), town.heads[0].account).unwrap();
    let payouts = book.payouts(&town.lattice, &book.batches()[0], &books.withheld().unwrap()).unwrap();
    books.bank_file(&book.batches()[0], &payouts, &households)
}

/// The chain is the same whether or not the file went before the new key, so a person says. See journal/voided-cash-outs.md.
#[test]
fn a_sum_that_a_file_left_out_is_owed_though_the_books_are_lost() {
    let (mut town, folders) = (town_with_rival(2, 10), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let [mut lost, mut new] = folders.each_ref().map(|folder| books_with_bank_account(folder, &town, "1"));
    first_file(&mut lost, &town, true);
    town.pay(STALL, 0, 30);
    anchor(&mut town);
    let owed = |books: &Books| CashBook::whole(&town.lattice).owed(&books.withheld().unwrap());
    assert_eq!(owed(&lost)[0].amount.cents(), 30);
    assert_eq!(doubtful_sums(&lost, &town), []);
    // A copy says nothing about the original.
    first_file(&mut new, &town, false);
    let [sum] = doubtful_sums(&new, &town)[..] else { panic!("it counts as paid") };
    assert_eq!((sum.held.amount.cents(), owed(&new)), (30, vec![]));
    new.decide_sum(&sum, false).unwrap();
    assert_eq!((owed(&new), doubtful_sums(&new, &town)), (owed(&lost), vec![]));
}

fn doubtful_sums(books: &Books, town: &Town) -> Vec<DoubtfulSum> {
    CashBook::whole(&town.lattice).doubtful_sums(&books.withheld().unwrap(), &books.originals().unwrap())
}

#[test]
fn a_voided_sum_is_held_as_far_as_it_is_made_good_until_it_is_known_to_be_paid() {
    for is_original_known in [false, true] {
        let (mut town, folder) = (town_with_rival(2, 10), tempfile::tempdir().unwrap());
        let books = books_with_bank_account(&folder, &town, "1");
        let held_and_owed = |town: &Town| -> (u64, u64) {
            let owed = CashBook::whole(&town.lattice).owed(&books.withheld().unwrap());
            let held = doubtful_sums(&books, town).iter().map(|sum| sum.held.amount.cents()).sum();
            (held, owed.iter().map(|it| it.amount.cents()).sum())
        };
        assert_eq!(held_and_owed(&town), (0, 0));
        for (cents, expected) in [(10, (10, 0)), (40, (30, 20))] {
            town.pay(STALL, 0, cents);
            anchor(&mut town);
            assert_eq!(held_and_owed(&town), expected);
        }
        if is_original_known {
            books.record_original(1).unwrap();
        } else {
            books.decide_sum(&doubtful_sums(&books, &town)[0], true).unwrap();
        }
        assert_eq!(held_and_owed(&town), (0, 20));
    }
}

/// Nor did an earlier version record the accounts of a batch.
#[test]
fn books_that_lack_a_batch_give_no_copy_until_its_accounts_are_approved() {
    let (town, folders) = (town_with_rival(0, 30), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let original = first_file(&mut books_with_bank_account(&folders[0], &town, "1"), &town, true);
    let [mut kept, mut lost] = folders.each_ref().map(|it| books_with_bank_account(it, &town, "2"));
    assert_eq!(first_file(&mut kept, &town, false), original);
    assert_eq!(crate::books::refusal(bank_file(&lost, &town)), "no-record");
    let approved = first_file(&mut lost, &town, false);
    assert!(String::from_utf8_lossy(&approved).contains(",2,0.30,"));
    assert_eq!(bank_file(&books_with_bank_account(&folders[1], &town, "3"), &town).unwrap(), approved);
}

#[test]
fn a_voided_sum_that_a_first_file_has_paid_is_not_held() {
    let (mut town, folder) = (town_with_rival(2, 10), tempfile::tempdir().unwrap());
    let mut books = books_with_bank_account(&folder, &town, "1");
    town.pay(STALL, 0, 30);
    anchor(&mut town);
    assert!(String::from_utf8(first_file(&mut books, &town, true)).unwrap().contains(",0.30,"));
    assert_eq!(doubtful_sums(&books, &town), []);
}
