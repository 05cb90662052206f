//! Sends that are dated by the day and claimed in batches lose nobody any money, on a full node or a light wallet.

use std::time::Duration;

use kestrel_device::{Lookup, guard_file};
use kestrel_lattice::{BlockId, Day, Verdict};
use kestrel_store::{Disk, File, MemoryDisk};
use kestrel_sync::Config;
use kestrel_wallet::history::{Advice, Money};
use kestrel_wallet::note::{Note, RequestName};
use kestrel_wallet::page::{Limit, Row};
use kestrel_wallet::{Order, Refusal};

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYERS: [usize; 2] = [3, 4];
const KINDS: [&str; 4] = ["LGFFF", "LGlll", "LGlFF", "LGFll"];
/// Stands for the day that a wallet runs before its requests offer the day.
const WARM_UP_SECONDS: u64 = 200;

/// A village that has been cut off for so long, in which nobody has paid yet.
fn new_village(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    for node in [STALL, PAYERS[0], PAYERS[1]] {
        mesh.configure(node, Config { offer_day_after: Duration::from_secs(WARM_UP_SECONDS), ..Config::DEFAULT });
    }
    mesh.chain(&[PAYERS[0], STALL, PAYERS[1], PAYERS[0]]);
    mesh.wait(5);
    assert_eq!(mesh[STALL].day_to_offer(), None, "a lost disk may have offered the day of the start");
    mesh.wait(WARM_UP_SECONDS);
    mesh
}

/// The same, once each payer has paid the stall one cent.
fn village(kinds: &str) -> Mesh {
    let mut mesh = new_village(kinds);
    mesh.pay(PAYERS[0], PAYERS[1], 2);
    mesh.pay(PAYERS[1], PAYERS[0], 2);
    mesh.wait(3);
    for payer in PAYERS {
        let first = buy_at(&mut mesh, payer, 1, MINUTE + 1);
        assert_eq!(row(&mut mesh, STALL, &first).minute, Some(MINUTE + 1), "the first send of a later minute is exact");
        assert!(mesh.is_claimed(STALL, &first));
    }
    mesh
}

/// Pays a new request of the stall's, and waits until the stall counts the money.
#[track_caller]
fn buy(mesh: &mut Mesh, payer: usize, cents: u64) -> BlockId {
    buy_at(mesh, payer, cents, MINUTE)
}

#[track_caller]
fn buy_at(mesh: &mut Mesh, payer: usize, cents: u64, minute: u32) -> BlockId {
    let order = Order { minute, ..mesh.order(STALL, cents) };
    let name = RequestName::of_key(&order.request.0);
    if let Some(day) = mesh[STALL].day_to_offer() {
        mesh[payer].note_offered_day(order.to, name, day);
    }
    mesh.within(6, |mesh| {
        !matches!(mesh[payer].pay_request(&order, None, Some(name)), Err(Refusal::Checking | Refusal::CheckingPayee))
    });
    let send = match mesh[payer].pay_request(&order, None, Some(name)) {
        Err(Refusal::MaybePaid(earlier)) => mesh[payer].pay_request(&order, Some(earlier), Some(name)),
        paid => paid,
    };
    mesh.wait(3);
    send.unwrap()
}

const LIMIT: Limit = Limit { cents: 100, written_off: 0 };

fn row(mesh: &mut Mesh, node: usize, send: &BlockId) -> Row {
    while !mesh[node].review_history() {}
    let page = mesh[node].page(LIMIT);
    page.row(page.number_of(send).unwrap())
}

fn advice(mesh: &mut Mesh, send: &BlockId) -> Advice {
    row(mesh, STALL, send).advice.unwrap().1
}

fn money(mesh: &mut Mesh) -> Money {
    while !mesh[STALL].review_history() {}
    mesh[STALL].page(LIMIT).summary().money.unwrap()
}

fn claimed_at(mesh: &Mesh, send: &BlockId) -> Option<u32> {
    mesh[STALL].view().unwrap().payment(send)?.claimed_at
}

fn is_claimed_at_ledger(mesh: &Mesh, send: &BlockId) -> bool {
    let lattice = mesh[LEDGER].lattice();
    lattice.find(send).is_some_and(|at| lattice.claim(at).is_some())
}

fn reach_ledger(mesh: &mut Mesh) {
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
}

#[test]
fn the_first_send_after_a_start_is_exact_though_the_day_is_offered() {
    for kinds in KINDS {
        let mut mesh = new_village(kinds);
        for payer in PAYERS {
            assert_eq!(mesh[STALL].day_to_offer(), Some(Day::of(MINUTE)), "{kinds}");
            let first = buy(&mut mesh, payer, 1);
            assert_eq!(row(&mut mesh, STALL, &first).minute, Some(MINUTE), "{kinds}");
            assert!(mesh.is_claimed(STALL, &first), "{kinds}");
        }
    }
}

#[test]
fn accepted_money_shows_and_counts_against_the_limit_at_once_and_is_claimed_in_order_when_the_day_ends() {
    for kinds in KINDS {
        let mut mesh = village(kinds);
        let mut sends = [0, 1, 0, 1].map(|payer| buy(&mut mesh, PAYERS[payer], 20));
        for send in &sends {
            let row = row(&mut mesh, STALL, send);
            assert_eq!((row.day, row.state.claimed), (Some(Day::of(MINUTE)), true), "{kinds}");
            assert_eq!((claimed_at(&mesh, send), advice(&mut mesh, send)), (None, Advice::Accept), "{kinds}");
        }
        let accepted = money(&mut mesh);
        assert_eq!((accepted.balance, accepted.provisional, accepted.at_risk), (BALANCE + 82, 82, 82), "{kinds}");
        assert_eq!(mesh[STALL].page(LIMIT).summary().proved_balance, BALANCE + 82, "{kinds}");
        let too_much = buy(&mut mesh, PAYERS[0], 19);
        assert_eq!(advice(&mut mesh, &too_much), Advice::Risky, "{kinds}");

        let before = money(&mut mesh);
        mesh[STALL].set_minute(MINUTE + 24 * 60);
        mesh.within(65, |mesh| mesh.balance(STALL) == BALANCE + 101);
        assert_eq!(money(&mut mesh), before, "{kinds}");
        let history = mesh[STALL].owner().unwrap().history().before((u32::MAX, u32::MAX));
        assert!(history.map(|(number, _)| number).is_sorted_by(|a, b| a > b), "the sales keep their order");
        sends.sort();
        assert!(sends.map(|send| claimed_at(&mesh, &send).unwrap()).is_sorted(), "{kinds}");
    }
}

#[test]
fn accepted_money_can_be_spent_at_once() {
    for kinds in KINDS {
        let mut mesh = village(kinds);
        let income = buy(&mut mesh, PAYERS[0], 50);
        mesh.pay(STALL, PAYERS[1], 2);
        assert_eq!(claimed_at(&mesh, &income), None, "{kinds}");
        let send = mesh.pay(STALL, PAYERS[1], BALANCE + 50);
        mesh.within(5, |mesh| mesh.is_applied(PAYERS[1], &send));
        assert_eq!(money(&mut mesh).balance, 0, "{kinds}");
    }
}

#[test]
fn with_the_ledger_in_reach_everything_is_exact_and_claimed_at_once() {
    for kinds in KINDS {
        let mut mesh = village(kinds);
        let batched = buy(&mut mesh, PAYERS[0], 50);
        mesh.is_settling = false;
        reach_ledger(&mut mesh);
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &batched));
        let send = buy(&mut mesh, PAYERS[0], 5);
        assert_eq!(row(&mut mesh, STALL, &send).minute, Some(MINUTE), "{kinds}");
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    }
}

#[test]
fn a_power_cut_loses_no_accepted_money_even_if_the_payer_has_gone() {
    for kinds in KINDS {
        let mut mesh = village(kinds);
        mesh.cut(PAYERS[0], PAYERS[1]);
        mesh.cut(STALL, PAYERS[1]);
        let send = buy(&mut mesh, PAYERS[0], 50);
        assert_eq!((advice(&mut mesh, &send), claimed_at(&mesh, &send)), (Advice::Accept, None), "{kinds}");
        mesh.cut_off(PAYERS[0]);
        mesh.cut_power(STALL);
        mesh.join(STALL, PAYERS[1]);
        mesh.within(30, |mesh| mesh.balance(STALL) == BALANCE + 52);
        assert_eq!((advice(&mut mesh, &send), money(&mut mesh).at_risk), (Advice::Accept, 52), "{kinds}");
        reach_ledger(&mut mesh);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &send) && is_claimed_at_ledger(mesh, &send));
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_restored_payer_who_buys_the_same_thing_twice_pays_twice() {
    for kinds in KINDS {
        let (mut mesh, [payer, other]) = (village(kinds), PAYERS);
        mesh.cut(payer, other);
        mesh.cut(STALL, other);
        let old = mesh.backup(payer);
        let mut sends = vec![buy(&mut mesh, payer, 30)];
        assert!(row(&mut mesh, STALL, &sends[0]).day.is_some(), "{kinds}");
        // Twice from one backup, each time after meeting only a phone that knows nothing of the earlier sales.
        for later in 1..=2 {
            let day = mesh[STALL].day_to_offer().unwrap();
            mesh.cut_off(STALL);
            mesh.start_from(payer, old.copy());
            mesh.join(payer, other);
            mesh.within(130, |mesh| mesh[payer].may_sign());
            mesh.cut_off(payer);
            mesh.wait(WARM_UP_SECONDS);
            let order = kestrel_wallet::Order { minute: MINUTE + later, ..mesh.order(STALL, 30) };
            let name = RequestName::of_key(&order.request.0);
            mesh[payer].note_offered_day(order.to, name, day);
            mesh.within(70, |mesh| mesh[payer].pay_request(&order, None, Some(name)).is_ok());
            let send = mesh[payer].pay(&order).unwrap();
            assert!(send.seq == sends[0].seq && !sends.contains(&send), "{kinds}");
            sends.push(send);
        }
        mesh.join(payer, STALL);
        mesh.wait(10);
        reach_ledger(&mut mesh);
        // The second sale was lost with its disk, and nobody saw it.
        mesh.within(200, |mesh| mesh[payer].may_sign());
        mesh.within(100, |mesh| mesh.balance(STALL) == BALANCE + 62);
        assert_eq!(mesh[LEDGER].lattice().conflicted().len(), 1, "only the payer has forked: {kinds}");
    }
}

#[test]
fn a_stall_on_an_old_disk_does_not_take_an_accepted_payment_for_a_new_one() {
    for kinds in KINDS {
        let (mut mesh, [payer, other]) = (village(kinds), PAYERS);
        mesh.cut(payer, other);
        mesh.cut(STALL, other);
        let old = mesh.backup(STALL);
        let send = buy(&mut mesh, payer, 30);
        assert_eq!(advice(&mut mesh, &send), Advice::Accept, "{kinds}");
        mesh.start_from(STALL, old);
        mesh.join(STALL, other);
        mesh.within(130, |mesh| mesh[STALL].may_sign());
        assert_eq!(mesh[STALL].day_to_offer(), None, "{kinds}");

        let name = RequestName::of_key(b"second sale");
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(name).unwrap();
        let note = Note { send, payee: mesh.address(STALL), request: Some(name), time: 0, words: Default::default() };
        mesh[payer].send_note(note);
        mesh.join(payer, STALL);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &send));
        assert_eq!(advice(&mut mesh, &send), Advice::Risky, "{kinds}");
        assert!(!mesh[STALL].answer_request(name, &send).unwrap(), "{kinds}");

        let honest = buy(&mut mesh, other, 5);
        assert_eq!(advice(&mut mesh, &honest), Advice::Accept, "{kinds}");
        assert!(mesh[STALL].answer_request(name, &honest).unwrap(), "{kinds}");
    }
}

#[test]
fn an_old_disk_does_not_claim_its_batch_a_second_time() {
    for kinds in KINDS {
        let mut mesh = village(kinds);
        let send = buy(&mut mesh, PAYERS[0], 30);
        let old = mesh.backup(STALL);
        reach_ledger(&mut mesh);
        mesh.within(30, |mesh| is_claimed_at_ledger(mesh, &send));
        mesh.pay(STALL, PAYERS[1], 7);
        mesh.wait(30);
        mesh.start_from(STALL, old);
        mesh.chain(&[GATEWAY, STALL, PAYERS[0]]);
        mesh.within(130, |mesh| mesh[STALL].may_sign());
        mesh.wait(30);
        assert_eq!(money(&mut mesh).balance, BALANCE + 25, "{kinds}");
        mesh.assert_nobody_cheated();
        assert!(!mesh[STALL].view().unwrap().is_forked(), "{kinds}");
    }
}

#[test]
fn an_accepted_payment_that_flips_counts_against_the_limit_across_a_restart() {
    for kinds in KINDS {
        let (mut mesh, [payer, other]) = (village(kinds), PAYERS);
        mesh.cut(payer, other);
        mesh.cut(STALL, other);
        let old = mesh.backup(payer);
        let send = buy(&mut mesh, payer, 30);
        mesh.start_from(payer, old);
        mesh.chain(&[LEDGER, GATEWAY, payer]);
        mesh.within(130, |mesh| mesh[payer].may_sign());
        let rival = mesh.pay(payer, GATEWAY, BALANCE - 1);
        mesh.within(30, |mesh| mesh.is_final(GATEWAY, &rival));
        mesh.cut_off(LEDGER);
        mesh.cut_off(payer);
        mesh.join(GATEWAY, STALL);
        mesh.within(90, |mesh| mesh.verdict(STALL, &send) == Some(Verdict::Lost));
        mesh.wait(3);
        assert_eq!(money(&mut mesh).lost, 30, "{kinds}");
        mesh.cut_power(STALL);
        mesh.join(GATEWAY, STALL);
        mesh.within(130, |mesh| mesh[STALL].may_sign());
        assert_eq!((money(&mut mesh).lost, money(&mut mesh).balance), (30, BALANCE + 2), "{kinds}");
    }
}

/// The stall shows a request and restarts before the customer pays it. Returns its advice, and whether the till counts the payment.
fn sale_across_a_restart(kinds: &str, is_by_day: bool) -> (Advice, bool) {
    let (mut mesh, [payer, other]) = (village(kinds), PAYERS);
    let (order, day) = (mesh.order(STALL, 30), mesh[STALL].day_to_offer().unwrap());
    let name = RequestName::of_key(b"sale");
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(name).unwrap();
    if is_by_day {
        mesh[payer].note_offered_day(order.to, name, day);
    }
    mesh.cut_power(STALL);
    mesh.chain(&[payer, STALL, other]);
    mesh.within(130, |mesh| mesh[STALL].may_sign());
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(name).unwrap();
    mesh.wait(1);
    mesh.within(70, |mesh| mesh[payer].pay_request(&order, None, Some(name)).is_ok());
    let send = mesh[payer].pay(&order).unwrap();
    mesh.within(30, |mesh| mesh.is_claimed(STALL, &send));
    (advice(&mut mesh, &send), mesh[STALL].answer_request(name, &send).unwrap())
}

/// It stays Risky, since the stall cannot tell this from an old disk: see `journal/day-clock.md`.
#[test]
fn the_owner_can_count_a_payment_dated_by_the_day_after_a_restart() {
    assert_eq!(KINDS.map(|kinds| sale_across_a_restart(kinds, true)), [(Advice::Risky, true); 4]);
}

/// Expected to fail: the next test gives the stall the same disk, and must not be told this.
#[test]
#[should_panic(expected = "an honest payment is Risky")]
fn a_payment_dated_by_the_day_is_accepted_after_a_restart() {
    assert_eq!(sale_across_a_restart(KINDS[1], true).0, Advice::Accept, "an honest payment is Risky");
}

#[test]
fn a_disk_from_while_a_request_was_open_does_not_serve_its_payment_again() {
    for kinds in KINDS {
        let (mut mesh, [payer, other]) = (village(kinds), PAYERS);
        let (order, day) = (mesh.order(STALL, 30), mesh[STALL].day_to_offer().unwrap());
        let name = RequestName::of_key(b"sale");
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(name).unwrap();
        mesh[payer].note_offered_day(order.to, name, day);
        let disk = mesh.backup(STALL);
        mesh.within(6, |mesh| mesh[payer].pay_request(&order, None, Some(name)).is_ok());
        let send = mesh[payer].pay(&order).unwrap();
        mesh.wait(3);
        assert_eq!(advice(&mut mesh, &send), Advice::Accept);

        // The payer stays away until she has caught up, as an honest one who had yet to pay would.
        mesh.cut_off(payer);
        mesh.lose_disk(other);
        mesh.start_from(STALL, disk);
        mesh.chain(&[GATEWAY, STALL]);
        mesh.within(130, |mesh| mesh[STALL].may_sign());
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(name).unwrap();
        mesh.join(payer, STALL);
        mesh.within(70, |mesh| mesh.is_claimed(STALL, &send));
        assert_eq!(advice(&mut mesh, &send), Advice::Risky, "{kinds}");
    }
}

#[test]
fn control_a_request_for_the_exact_minute_is_answered_after_a_restart() {
    assert_eq!(KINDS.map(|kinds| sale_across_a_restart(kinds, false)), [(Advice::Accept, true); 4]);
}

#[test]
fn a_stall_whose_guard_names_a_lost_batch_denies_none_of_it_and_tells_no_balance_without_it() {
    for (kinds, is_restored) in KINDS.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        println!("{kinds}, restored: {is_restored}");
        let (mut mesh, guard) = (village(kinds), MemoryDisk::default());
        mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
        assert!(mesh[STALL].keep_all());
        let mut disk = mesh.backup(STALL);
        mesh.cut_off(PAYERS[1]);
        let sales = [buy(&mut mesh, PAYERS[0], 20), buy(&mut mesh, PAYERS[0], 30)];
        assert_eq!(mesh[STALL].batched_cents(), 50);
        if !is_restored {
            disk = mesh.backup(STALL);
        }
        let is_right = |mesh: &mut Mesh| {
            let denies = sales.iter().any(|sale| mesh[STALL].look_up_payment(sale) == Lookup::Absent);
            !denies
                && (!mesh[STALL].has_compared() || mesh.balance(STALL) + mesh[STALL].batched_cents() == BALANCE + 52)
        };
        for _ in 0..2 {
            mesh.start_from(STALL, disk);
            mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
            mesh.join(STALL, PAYERS[1]);
            mesh.throughout(200, is_right);
            assert!(mesh[STALL].may_sign() && mesh[STALL].keep_all());
            assert_eq!((mesh[STALL].can_overrule(), mesh[STALL].has_compared()), (is_restored, !is_restored));
            disk = mesh.backup(STALL);
        }
        mesh.chain(&[LEDGER, GATEWAY, STALL, PAYERS[0]]);
        mesh.throughout(130, is_right);
        assert!(mesh[STALL].has_compared());
    }
}

fn start_with_guard(mesh: &mut Mesh, disk: MemoryDisk, guard: &MemoryDisk) {
    mesh.start_from(STALL, disk);
    mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
}

#[test]
fn a_restart_does_not_undo_her_overrule_of_the_wait_for_a_lost_batch_but_a_second_restore_does() {
    for kinds in KINDS {
        let (mut mesh, guard) = (village(kinds), MemoryDisk::default());
        mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
        assert!(mesh[STALL].keep_all());
        let old = mesh.backup(STALL);
        mesh.cut_off(PAYERS[1]);
        let sale = buy(&mut mesh, PAYERS[0], 30);
        for is_restored in [true, false, true] {
            let disk = if is_restored { old.copy() } else { mesh.backup(STALL) };
            start_with_guard(&mut mesh, disk, &guard);
            mesh.join(STALL, PAYERS[1]);
            mesh.within(130, |mesh| mesh[STALL].may_sign());
            assert_eq!(mesh[STALL].has_compared(), !is_restored, "{kinds}");
            if is_restored {
                assert_eq!(mesh[STALL].given_up_sales(), []);
                mesh.within(130, |mesh| mesh[STALL].can_give_up_income());
                assert!(mesh[STALL].overrule_wait().unwrap());
            }
            assert_eq!(mesh[STALL].given_up_sales(), [sale], "{kinds}");
        }
    }
}

/// Her usual guard is read-only for one run, which keeps the guard in another folder.
#[test]
fn a_batch_that_only_a_guard_in_another_folder_names_is_waited_for() {
    for (kinds, signs_meanwhile) in KINDS.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let (mut mesh, usual, other) = (village(kinds), MemoryDisk::default(), MemoryDisk::default());
        let name = guard_file(&mesh.address(STALL));
        let content = |guard: &MemoryDisk| [guard.clone().open(&name).unwrap().bytes().to_vec()];
        mesh[STALL].open_guard(usual.clone(), &[]).unwrap();
        assert!(mesh[STALL].keep_all());
        mesh[STALL].open_guard(other.clone(), &content(&usual)).unwrap();
        if signs_meanwhile {
            mesh.pay(STALL, PAYERS[1], 1);
            mesh.wait(10);
            assert!(mesh[STALL].keep_all());
        }
        let old = mesh.backup(STALL);
        mesh.cut_off(PAYERS[1]);
        let sale = buy(&mut mesh, PAYERS[0], 30);

        mesh.start_from(STALL, old);
        mesh[STALL].open_guard(usual, &content(&other)).unwrap();
        mesh.join(STALL, PAYERS[1]);
        mesh.within(130, |mesh| mesh[STALL].may_sign());
        assert!(!mesh[STALL].has_compared(), "{kinds}: her balance lacks the sale");
        mesh.within(130, |mesh| mesh[STALL].can_give_up_income());
        assert!(mesh[STALL].overrule_wait().unwrap());
        assert_eq!(mesh[STALL].given_up_sales(), [sale], "{kinds}");
    }
}

/// A batched sale of 30 cents loses for good, and its payer stays away. The stall is restored with her guard, and counts that loss.
fn stall_with_a_loss_in_a_lost_batch(kinds: &str) -> (Mesh, MemoryDisk) {
    let (mut mesh, guard, payer) = (village(kinds), MemoryDisk::default(), PAYERS[0]);
    mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
    assert!(mesh[STALL].keep_all());
    let [old_stall, old_payer] = [STALL, payer].map(|node| mesh.backup(node));
    let sale = buy(&mut mesh, payer, 30);
    mesh.start_from(payer, old_payer);
    mesh.chain(&[LEDGER, GATEWAY, payer]);
    mesh.within(130, |mesh| mesh[payer].may_sign());
    let rival = mesh.pay(payer, GATEWAY, BALANCE - 1);
    mesh.within(30, |mesh| mesh.is_final(GATEWAY, &rival));
    mesh.cut_off(payer);
    start_with_guard(&mut mesh, old_stall, &guard);
    mesh.join(GATEWAY, PAYERS[1]);
    mesh.within(200, |mesh| mesh.verdict(GATEWAY, &sale) == Some(Verdict::Lost));
    mesh.join(GATEWAY, STALL);
    mesh.within(200, |mesh| mesh[STALL].has_compared() && money(mesh).lost == 30);
    assert!(!mesh.is_claimed(STALL, &sale));
    mesh.wait(30);
    (mesh, guard)
}

#[test]
fn a_loss_in_a_lost_batch_counts_throughout_a_change_of_role() {
    for kinds in ["LGFFF", "LGlll"] {
        println!("{kinds}");
        let (mut mesh, guard) = stall_with_a_loss_in_a_lost_batch(kinds);
        assert!(mesh[STALL].keep_all());
        mesh.change_role(STALL);
        mesh[STALL].open_guard(guard, &[]).unwrap();
        mesh.delay(GATEWAY, STALL, Duration::from_millis(1500));
        mesh.join(GATEWAY, STALL);
        mesh.throughout(130, |mesh| !mesh[STALL].has_compared() || money(mesh).lost == 30);
        assert!(mesh[STALL].has_compared());
    }
}

#[test]
fn a_loss_that_the_guard_still_names_holds_up_no_restart() {
    for kinds in ["LGFFF", "LGlll"] {
        let (mut mesh, guard) = stall_with_a_loss_in_a_lost_batch(kinds);
        let paid = mesh.pay(STALL, GATEWAY, 5);
        mesh.within(30, |mesh| mesh.is_final(STALL, &paid));
        assert!(mesh[STALL].keep_all());
        let disk = mesh.backup(STALL);
        start_with_guard(&mut mesh, disk, &guard);
        mesh.join(PAYERS[1], STALL);
        mesh.within(60, |mesh| mesh[STALL].has_compared());
        assert_eq!((money(&mut mesh).lost, mesh[STALL].given_up_sales()), (30, Vec::new()), "{kinds}");
    }
}

/// A light wallet's history forgets the payments that have brought nothing, unless she has claimed them.
#[test]
fn a_loss_in_a_lost_batch_outlasts_a_full_history() {
    let (mut mesh, _) = stall_with_a_loss_in_a_lost_batch("LGlll");
    mesh.configure(STALL, Config { light_history: 8, ..Config::DEFAULT });
    (0..20).for_each(|_| _ = mesh.pay(GATEWAY, STALL, 1));
    mesh.wait(130);
    assert_eq!(money(&mut mesh).lost, 30, "her limit is free again");
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    mesh.join(GATEWAY, STALL);
    mesh.wait(130);
    assert_eq!(money(&mut mesh).lost, 30, "a restart has freed her limit");
}
