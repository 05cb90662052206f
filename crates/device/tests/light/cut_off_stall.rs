//! A light wallet that has been to town pays a full node that has been cut off meanwhile.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Block, BlockId, Body, StoredProof, Verdict};
use kestrel_light::{Item, Message as Light};
use kestrel_store::MemoryDisk;
use kestrel_wallet::history::Advice;
use kestrel_wallet::{Check, Refusal};

use super::behind::advice;
use super::catching_up::new_node;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYER: usize = 3;
const FRIEND: usize = 4;
const NEIGHBOUR: usize = 5;

/// What the payer does in town is settled, and she leaves.
fn visit_town(mesh: &mut Mesh, trade: impl FnOnce(&mut Mesh)) {
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.wait(10);
    trade(mesh);
    mesh.wait(130);
    mesh.cut_off(PAYER);
    mesh.wait(10);
}

fn after_town(trade: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = Mesh::new("LGFll");
    visit_town(&mut mesh, trade);
    mesh
}

fn meet(mesh: &mut Mesh, payer: usize, payee: usize) {
    mesh.join(payer, payee);
    mesh.wait(10);
}

#[track_caller]
fn assert_accepted(mesh: &mut Mesh, seconds: u64, send: &BlockId) {
    mesh.within(seconds, |mesh| advice(mesh, STALL, send) == Some(Advice::Accept));
}

#[test]
fn the_stall_accepts_a_payer_whose_last_payments_were_settled_elsewhere() {
    for payments in [1, 20, 1500] {
        let mut mesh = after_town(|mesh| (0..payments).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 1)));
        meet(&mut mesh, PAYER, STALL);
        let order = mesh.order(STALL, 700);
        mesh.within(15, |mesh| mesh[PAYER].pay(&order).is_ok());
        let send = mesh[PAYER].pay(&order).unwrap();
        assert_accepted(&mut mesh, 2, &send);
        mesh.join(GATEWAY, STALL);
        mesh.within(60, |mesh| mesh.is_final(STALL, &send));
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn the_stall_accepts_a_payer_from_town_who_has_signed_out_of_its_range_and_has_a_witness() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
    meet(&mut mesh, PAYER, FRIEND);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));
    mesh.join(PAYER, STALL);
    assert_accepted(&mut mesh, 30, &send);
}

#[test]
fn she_can_spend_there_only_the_money_that_the_stall_knows_of_and_is_refused_before_she_signs_for_more() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    meet(&mut mesh, PAYER, STALL);
    let order = mesh.order(STALL, BALANCE + 1);
    assert_eq!(mesh.submit(PAYER, &order), Err(Refusal::PayeeIsBehind));
    assert_eq!(mesh.balance(PAYER), BALANCE + 300);
    let send = mesh.pay(PAYER, STALL, BALANCE);
    assert_accepted(&mut mesh, 2, &send);
    let order = mesh.order(STALL, 300);
    assert_eq!(mesh.submit(PAYER, &order), Err(Refusal::PayeeIsBehind));
    mesh.join(GATEWAY, STALL);
    mesh.within(30, |mesh| mesh[PAYER].pay(&order).is_ok());
}

#[test]
fn after_a_lost_disk_she_is_accepted_or_refused_before_she_signs() {
    let mut mesh = after_town(|mesh| {
        mesh.pay(PAYER, GATEWAY, 300);
        mesh.wait(10);
        mesh.lose_disk(PAYER);
        mesh.join(GATEWAY, PAYER);
    });
    meet(&mut mesh, PAYER, STALL);
    let order = mesh.order(STALL, 700);
    match mesh.submit(PAYER, &order) {
        Ok(send) => assert_accepted(&mut mesh, 5, &send),
        Err(refusal) => assert_eq!(refusal, Refusal::PayeeIsBehind),
    }
}

#[test]
fn a_payer_who_left_town_before_her_claim_was_settled_is_accepted_or_refused_before_she_signs() {
    for earlier_sends in [0, 1] {
        let mut mesh = Mesh::new("LGFll");
        (0..earlier_sends).for_each(|_| _ = mesh.town.send(5, 6, 1));
        let source = mesh.town.send(5, PAYER, 300);
        mesh.town.anchor();
        mesh.publish_to(LEDGER);
        mesh.is_settling = false;
        visit_town(&mut mesh, |_| {});
        assert!(mesh.is_claimed(PAYER, &source));
        meet(&mut mesh, PAYER, STALL);
        let order = mesh.order(STALL, BALANCE + 300);
        match mesh.submit(PAYER, &order) {
            Ok(send) => assert_accepted(&mut mesh, 5, &send),
            Err(refusal) => assert_eq!(refusal, Refusal::PayeeIsBehind),
        }
    }
}

#[test]
fn a_neighbour_who_needs_her_money_is_refused() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    meet(&mut mesh, PAYER, FRIEND);
    let source = mesh.pay(PAYER, FRIEND, BALANCE + 300);
    mesh.within(10, |mesh| mesh.is_claimed(FRIEND, &source));
    mesh.cut_off(PAYER);
    meet(&mut mesh, FRIEND, STALL);
    let order = mesh.order(STALL, BALANCE + 1);
    assert_eq!(mesh.submit(FRIEND, &order), Err(Refusal::PayeeIsBehind));
    let send = mesh.pay(FRIEND, STALL, 700);
    assert_accepted(&mut mesh, 5, &send);
}

#[test]
fn a_stall_that_has_a_stand_in_takes_all_her_money() {
    let mut mesh = new_node("LGFl");
    mesh.cut_off(STALL);
    mesh.cut_off(LEDGER);
    visit_town(&mut mesh, |mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    meet(&mut mesh, PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, BALANCE + 300);
    mesh.within(10, |mesh| mesh.is_applied(STALL, &send));
}

/// She cannot ask a stall that is out of her range.
#[test]
#[should_panic(expected = "the stall cannot judge it")]
fn money_from_town_that_she_has_signed_away_out_of_range_reaches_the_stall() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    let send = mesh.pay(PAYER, STALL, BALANCE + 300);
    mesh.join(PAYER, STALL);
    mesh.wait(200);
    assert!(mesh.is_applied(STALL, &send), "the stall cannot judge it");
}

#[test]
fn the_stall_s_yes_is_not_used_for_a_second_payment_of_that_amount() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, BALANCE));
    meet(&mut mesh, PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, BALANCE - 100);
    assert_accepted(&mut mesh, 2, &send);
    let order = mesh.order(STALL, BALANCE - 100);
    assert_eq!(mesh.submit(PAYER, &order), Err(Refusal::PayeeIsBehind));
}

/// Repeats an order for more than the stall knows of, as a client does, and returns the first answer that is not to wait.
fn order_money_from_town(mesh: &mut Mesh) -> Result<BlockId, Refusal> {
    let order = mesh.order(STALL, BALANCE + 1);
    mesh.submit_within(60, PAYER, &order)
}

#[test]
fn an_order_that_is_made_as_the_link_comes_up_asks_the_stall_too() {
    for steps in 0..6 {
        let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
        mesh.join(PAYER, STALL);
        (0..steps).for_each(|_| mesh.step());
        assert_eq!(order_money_from_town(&mut mesh), Err(Refusal::PayeeIsBehind), "after {steps} steps");
    }
}

#[test]
fn such_an_order_is_paid_within_a_second_if_the_payee_can_judge_it() {
    for payee in [STALL, FRIEND, GATEWAY] {
        let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
        mesh.join(PAYER, payee);
        let order = mesh.order(payee, 700);
        let send = mesh.submit_within(1, PAYER, &order).unwrap();
        mesh.within(5, |mesh| mesh.is_applied(payee, &send));
    }
}

#[test]
fn a_slow_no_is_not_taken_for_silence() {
    for seconds in [2, 8, 25] {
        let mut mesh = after_town(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
        meet(&mut mesh, PAYER, STALL);
        mesh.delay(STALL, PAYER, Duration::from_secs(seconds));
        assert_eq!(order_money_from_town(&mut mesh), Err(Refusal::PayeeIsBehind), "after {seconds} s");
    }
}

#[test]
fn a_silent_stall_holds_up_only_orders_to_itself_and_only_while_its_link_lasts() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
    mesh.join(PAYER, FRIEND);
    meet(&mut mesh, PAYER, STALL);
    mesh.silence(STALL);
    let order = mesh.order(STALL, 700);
    mesh.throughout(30, |mesh| mesh[PAYER].pay(&order) == Err(Refusal::Checking));
    mesh.pay(PAYER, FRIEND, 1);
    mesh.cut(PAYER, STALL);
    mesh.submit(PAYER, &order).unwrap();
}

#[test]
fn a_dead_link_that_lingers_beside_a_new_one_holds_up_no_order() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
    let key = mesh[STALL].identity().key.public();
    mesh[PAYER].link_up(kestrel_sync::Peer(0), key);
    meet(&mut mesh, PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, 700);
    assert_accepted(&mut mesh, 2, &send);
}

/// A certified kiosk has been cut off while she was in town. She is in its range, and so are two light wallets.
fn beside_cut_off_kiosk(trade: impl FnOnce(&mut Mesh)) -> Mesh {
    let mut mesh = Mesh::new("LGGlll");
    visit_town(&mut mesh, trade);
    mesh.chain(&[STALL, PAYER, FRIEND, STALL, NEIGHBOUR, PAYER]);
    mesh.wait(10);
    mesh
}

fn after_buying_at_kiosk() -> Mesh {
    let mut mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    mesh.pay(PAYER, STALL, 1);
    mesh
}

fn pay_and_await_claim(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) {
    let send = mesh.pay(payer, payee, cents);
    mesh.within(70, |mesh| mesh.is_claimed(payee, &send));
}

fn check_of_payment(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) -> Check {
    let send = mesh.pay(payer, payee, cents);
    mesh.wait(70);
    assert!(mesh.is_applied(payee, &send));
    mesh.check(payee, &send)
}

#[test]
fn a_kiosk_that_only_witnesses_does_not_make_her_money_from_town_risky() {
    let mut mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Unchecked);
}

#[test]
fn a_kiosk_at_which_she_has_bought_does_not_make_her_money_from_town_risky() {
    let mut mesh = after_buying_at_kiosk();
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Unchecked, "honest money is risky");
}

#[track_caller]
fn assert_acceptable(check: Check, what: &str) {
    assert!(matches!(check, Check::Unchecked | Check::Passed), "{what} is {check:?}");
}

#[test]
fn the_light_stall_is_never_told_that_it_is_risky_even_after_a_restart() {
    let mut mesh = after_buying_at_kiosk();
    let send = mesh.pay(PAYER, FRIEND, BALANCE + 200);
    mesh.throughout(10, |mesh| mesh.check(FRIEND, &send) != Check::Failed);
    assert!(mesh.is_claimed(FRIEND, &send));
    mesh.cut_power(FRIEND);
    mesh.join(FRIEND, STALL);
    mesh.throughout(70, |mesh| mesh.check(FRIEND, &send) != Check::Failed);
    assert_acceptable(mesh.check(FRIEND, &send), "honest money after a restart");
    mesh.join(GATEWAY, STALL);
    mesh.within(60, |mesh| mesh.is_final(FRIEND, &send));
}

#[test]
fn money_that_a_traveller_has_earned_in_the_village_is_not_risky() {
    let mut mesh = after_buying_at_kiosk();
    pay_and_await_claim(&mut mesh, PAYER, FRIEND, BALANCE + 200);
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, 500);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, 550), Check::Unchecked);
}

/// Her neighbour has been to town too. The kiosk cannot judge his payment to her if it needs the money that he got there.
fn after_payment_from_another_traveller(cents: u64) -> Mesh {
    let mut mesh = beside_cut_off_kiosk(|mesh| {
        mesh.join(GATEWAY, NEIGHBOUR);
        mesh.pay(GATEWAY, PAYER, 300);
        mesh.pay(GATEWAY, NEIGHBOUR, 300);
        mesh.wait(130);
        mesh.cut_off(NEIGHBOUR);
    });
    mesh.pay(PAYER, STALL, 1);
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, cents);
    mesh
}

#[test]
fn a_payment_from_another_traveller_does_not_make_her_own_money_risky() {
    let mut mesh = after_payment_from_another_traveller(500);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Passed);
}

/// She pays her neighbour, who needs that money for his own payment.
fn check_of_money_spent_again(mut mesh: Mesh, cents: u64) -> Check {
    pay_and_await_claim(&mut mesh, PAYER, NEIGHBOUR, cents);
    mesh.join(NEIGHBOUR, FRIEND);
    check_of_payment(&mut mesh, NEIGHBOUR, FRIEND, BALANCE + 1)
}

#[test]
fn money_from_a_traveller_is_not_risky_when_it_is_spent_again() {
    for (from, to) in [(GATEWAY, PAYER), (PAYER, GATEWAY)] {
        let mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(from, to, 300));
        assert_eq!(check_of_money_spent_again(mesh, 500), Check::Passed);
    }
}

#[test]
fn money_that_a_traveller_has_received_in_town_is_not_risky_when_it_is_spent_again() {
    let mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    assert_acceptable(check_of_money_spent_again(mesh, BALANCE + 200), "honest money");
}

/// She earns money in the village, and passes it on in town to her friend, who comes home with her and spends it.
fn check_of_money_that_was_settled_in_town(is_paid_in_town: bool) -> Check {
    let mut mesh = beside_cut_off_kiosk(|_| {});
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, 2000);
    for traveller in [PAYER, FRIEND] {
        mesh.cut_off(traveller);
        mesh.join(GATEWAY, traveller);
    }
    mesh.wait(130);
    if is_paid_in_town {
        pay_and_await_claim(&mut mesh, GATEWAY, PAYER, 5);
    }
    pay_and_await_claim(&mut mesh, PAYER, FRIEND, BALANCE + 1500);
    mesh.wait(130);
    [PAYER, FRIEND].into_iter().for_each(|traveller| mesh.cut_off(traveller));
    mesh.chain(&[PAYER, STALL, FRIEND, NEIGHBOUR]);
    mesh.wait(20);
    check_of_payment(&mut mesh, PAYER, NEIGHBOUR, 1);
    check_of_payment(&mut mesh, FRIEND, NEIGHBOUR, BALANCE + 1000)
}

#[test]
fn a_traveller_s_final_money_is_not_risky_for_where_it_came_from() {
    assert_acceptable(check_of_money_that_was_settled_in_town(false), "the control");
    assert_acceptable(check_of_money_that_was_settled_in_town(true), "final money");
}

#[test]
fn village_money_is_not_risky_because_she_has_also_received_some_in_town() {
    let mut mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, 500);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 400), Check::Passed);
}

#[test]
fn kiosk_accepts_village_money_from_a_payer_who_has_also_received_some_in_town() {
    let mut mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    pay_and_await_claim(&mut mesh, PAYER, FRIEND, BALANCE);
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, 500);
    let send = mesh.pay(PAYER, STALL, 400);
    assert_accepted(&mut mesh, 5, &send);
    assert_eq!((mesh.check(STALL, &send), mesh[STALL].has_stand_in()), (Check::Unchecked, false));
}

#[test]
fn an_order_that_the_kiosk_has_refused_does_not_make_her_money_from_town_risky() {
    let mut mesh = beside_cut_off_kiosk(|mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    assert_eq!(order_money_from_town(&mut mesh), Err(Refusal::PayeeIsBehind));
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Unchecked);
}

#[test]
fn a_payment_through_the_kiosk_is_saved_and_accepted() {
    for kinds in ["LGGll", "LGGlF", "LGFll"] {
        let mut mesh = Mesh::new(kinds);
        visit_town(&mut mesh, |mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
        mesh.chain(&[PAYER, STALL, FRIEND]);
        mesh.wait(10);
        let send = mesh.pay(PAYER, FRIEND, 700);
        mesh.within(15, |mesh| mesh.is_saved(PAYER, &send) && advice(mesh, FRIEND, &send) == Some(Advice::Accept));
    }
}

/// The kiosk is linked to two light stalls. A cheat has had payments settled in town.
fn stalls_around_kiosk() -> Mesh {
    let mut mesh = Mesh::new("LGGlll");
    visit_town(&mut mesh, |mesh| (0..20).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 5)));
    mesh.chain(&[FRIEND, STALL, NEIGHBOUR]);
    mesh
}

/// A copy of the cheat's phone, on which he has signed a payment that nobody has seen.
struct Spend {
    disk: MemoryDisk,
    send: BlockId,
    stall: usize,
}

/// Leaves his own phone in town, as it was before.
fn sign_on_copy(mesh: &mut Mesh, stall: usize) -> Spend {
    meet(mesh, PAYER, GATEWAY);
    let order = mesh.order(stall, BALANCE - 1000);
    mesh.cut_off(PAYER);
    let before = mesh.backup(PAYER);
    let send = mesh.submit_within(70, PAYER, &order).unwrap();
    mesh.wait(1);
    let disk = mesh.backup(PAYER);
    mesh.start_from(PAYER, before);
    Spend { disk, send, stall }
}

/// Returns the stall's check, as soon as it has one.
fn present(mesh: &mut Mesh, Spend { disk, send, stall }: Spend, is_near_kiosk: bool) -> Check {
    mesh.start_from(PAYER, disk);
    mesh.join(PAYER, stall);
    if is_near_kiosk {
        mesh.join(PAYER, STALL);
    }
    mesh.within(30, |mesh| mesh.is_applied(stall, &send) && mesh.check(stall, &send) != Check::Pending);
    mesh.check(stall, &send)
}

#[track_caller]
fn assert_not_sold(mesh: &mut Mesh, spend: Spend) {
    let (stall, send) = (spend.stall, spend.send);
    mesh.start_from(PAYER, spend.disk);
    mesh.join(PAYER, stall);
    for _ in 0..1000 {
        mesh.step();
        assert_ne!(advice(mesh, stall, &send), Some(Advice::Accept), "the second stall is not warned");
    }
    assert!(matches!(advice(mesh, stall, &send), Some(Advice::Risky | Advice::Refuse)));
}

#[test]
fn a_cheat_who_has_been_to_town_cannot_spend_twice_around_the_kiosk() {
    for is_near_kiosk in [false, true] {
        let mut mesh = stalls_around_kiosk();
        let other = sign_on_copy(&mut mesh, NEIGHBOUR);
        meet(&mut mesh, PAYER, GATEWAY);
        mesh.wait(130);
        mesh.cut_off(PAYER);
        if is_near_kiosk {
            mesh.join(PAYER, STALL);
        }
        meet(&mut mesh, PAYER, FRIEND);
        assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE - 1000), Check::Passed);
        assert_not_sold(&mut mesh, other);
    }
}

/// He has more payments settled, and then his wallet restored, so that his wallet log lacks his settled blocks.
fn restore_in_town(mesh: &mut Mesh, cents: u64) {
    meet(mesh, PAYER, GATEWAY);
    (0..100).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, cents));
    mesh.wait(130);
    mesh.lose_disk(PAYER);
    mesh.join(GATEWAY, PAYER);
    mesh.wait(130);
    mesh.cut_off(PAYER);
}

#[test]
fn a_cheat_who_keeps_his_settled_blocks_from_the_kiosk_cannot_spend_twice_around_it() {
    for is_near_kiosk in [false, true] {
        let mut mesh = stalls_around_kiosk();
        restore_in_town(&mut mesh, 1);
        let (one, other) = (sign_on_copy(&mut mesh, FRIEND), sign_on_copy(&mut mesh, NEIGHBOUR));
        assert_eq!(present(&mut mesh, one, is_near_kiosk), Check::Unchecked);
        assert_not_sold(&mut mesh, other);
    }
}

#[test]
fn an_honest_payer_who_has_lost_her_settled_blocks_still_trades_at_each_stall() {
    let mut mesh = stalls_around_kiosk();
    restore_in_town(&mut mesh, 1);
    for stall in [FRIEND, NEIGHBOUR, FRIEND] {
        mesh.cut_off(PAYER);
        meet(&mut mesh, PAYER, stall);
        assert_eq!(check_of_payment(&mut mesh, PAYER, stall, 700), Check::Unchecked);
    }
}

/// The two branches that the kiosk is shown have no sequence number in common.
#[test]
fn a_cheat_who_withholds_his_blocks_cannot_spend_from_two_leaves_around_the_kiosk() {
    let mut mesh = stalls_around_kiosk();
    restore_in_town(&mut mesh, 1);
    let older = sign_on_copy(&mut mesh, NEIGHBOUR);
    restore_in_town(&mut mesh, 2);
    let newer = sign_on_copy(&mut mesh, FRIEND);
    assert_eq!(present(&mut mesh, newer, false), Check::Unchecked);
    assert_not_sold(&mut mesh, older);
}

#[test]
fn honest_provisional_money_that_the_kiosk_cannot_judge_is_unchecked() {
    for own_payment in [BALANCE + 400, BALANCE + 200] {
        let mut mesh = after_payment_from_another_traveller(BALANCE + 200);
        assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, own_payment), Check::Unchecked);
    }
}

/// A cheat spends all his money at the kiosk, and out of its reach spends that again on a traveller. She needs it, and her money
/// from town, to pay a light stall. So the kiosk has her payment as waiting, and has not seen its source.
fn pay_with_money_that_was_spent_at_the_kiosk() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGGlll");
    visit_town(&mut mesh, |mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    let backup = mesh.backup(NEIGHBOUR);
    meet(&mut mesh, NEIGHBOUR, STALL);
    pay_and_await_claim(&mut mesh, NEIGHBOUR, STALL, BALANCE);
    mesh.start_from(NEIGHBOUR, backup);
    meet(&mut mesh, NEIGHBOUR, PAYER);
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, BALANCE);
    mesh.pay(PAYER, NEIGHBOUR, BALANCE + 300);
    mesh.wait(2);
    mesh.cut_off(NEIGHBOUR);

    let cheat = mesh.address(NEIGHBOUR);
    mesh.meddle(move |_, to, message| {
        let evidence = match &message {
            Message::Light(Light::Query { query, .. }) => &query.evidence,
            Message::Light(Light::FloodedQuery(_)) => return Vec::new(),
            Message::Light(Light::Supply(_, evidence)) => evidence,
            _ => return vec![message],
        };
        if to == STALL && evidence.runs.iter().any(|run| run.account == cheat) { Vec::new() } else { vec![message] }
    });
    mesh.chain(&[STALL, PAYER, FRIEND, STALL]);
    mesh.wait(1);
    let send = mesh.pay(PAYER, FRIEND, 500);
    (mesh, send)
}

/// Seed 144115196495913960.
#[test]
fn her_own_claim_does_not_end_the_wait_for_the_kiosks_word_on_a_source() {
    let (mut mesh, send) = pay_with_money_that_was_spent_at_the_kiosk();
    mesh.within(40, |mesh| mesh.check(FRIEND, &send) == Check::Delayed);
    mesh.cut_off(FRIEND);
    mesh.wait(1);
    mesh[FRIEND].claim_anyway(send).unwrap();
    mesh.throughout(100, |mesh| advice(mesh, FRIEND, &send) != Some(Advice::Accept));
    assert!(mesh.is_claimed(FRIEND, &send));
    mesh.cut_power(FRIEND);
    mesh.join(FRIEND, PAYER);
    mesh.throughout(100, |mesh| advice(mesh, FRIEND, &send) != Some(Advice::Accept));
}

#[test]
fn provisional_money_that_was_spent_at_the_kiosk_is_never_accepted_however_slow_its_rival_is() {
    let (mut mesh, send) = pay_with_money_that_was_spent_at_the_kiosk();
    mesh.throughout(40, |mesh| advice(mesh, FRIEND, &send) != Some(Advice::Accept));
    assert!(mesh.is_applied(FRIEND, &send) && mesh.verdict(STALL, &send) == Some(Verdict::Waiting));

    withhold_proofs_of_cheating(&mut mesh);
    mesh.throughout(200, |mesh| advice(mesh, FRIEND, &send) != Some(Advice::Accept) && !mesh.is_claimed(FRIEND, &send));
    assert!(matches!(advice(&mut mesh, FRIEND, &send), Some(Advice::Risky | Advice::Refuse)));
}

/// Only the kiosk's reports can then warn the light stall.
fn withhold_proofs_of_cheating(mesh: &mut Mesh) {
    mesh.meddle(|_, _, message| match message {
        Message::Light(Light::Supply(Item::Conflict(_), _)) => Vec::new(),
        _ => vec![message],
    });
}

/// Shows the kiosk alone a rival of this account's last block, which loses.
fn show_kiosk_a_fork(mesh: &mut Mesh, account: usize) {
    let (network, lattice) = (mesh.town.fixture.network.clone(), mesh[STALL].lattice());
    let head = lattice.winners(lattice.account(&mesh.address(account)).unwrap()).last().unwrap();
    let (prev, winner, to) = (lattice.block(head).prev_id().unwrap(), lattice.id(head), mesh.address(GATEWAY));
    let mut rivals = (0..).map(|minute| Block::after(&prev, Body::send(to, 1.try_into().unwrap(), minute)));
    let rival = rivals.find(|block| network.id(block) > winner).unwrap();
    let id = network.id(&rival);
    let proof = StoredProof::Signed(mesh.town.keys[account].sign_block(&id));
    mesh[STALL].admit(|lattice| lattice.insert(&id, &rival, Some(&proof)));
    assert_eq!(mesh[STALL].lattice().conflicted().len(), 1);
}

#[test]
fn money_from_town_fails_the_check_if_the_kiosk_knows_that_its_payer_is_a_cheat() {
    let mut mesh = after_buying_at_kiosk();
    mesh.wait(5);
    withhold_proofs_of_cheating(&mut mesh);
    show_kiosk_a_fork(&mut mesh, PAYER);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Failed);
}

#[test]
fn money_that_a_traveller_has_from_a_cheat_whom_the_kiosk_knows_fails_the_check() {
    let mut mesh = after_buying_at_kiosk();
    pay_and_await_claim(&mut mesh, NEIGHBOUR, PAYER, 500);
    withhold_proofs_of_cheating(&mut mesh);
    show_kiosk_a_fork(&mut mesh, NEIGHBOUR);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 700), Check::Failed);
}

#[test]
fn money_from_town_waits_while_the_kiosk_awaits_a_backlog() {
    let mut mesh = after_buying_at_kiosk();
    mesh.cut_off(GATEWAY);
    mesh.wait(70);
    mesh.meddle(|from, _, message| match message {
        Message::Session(_) | Message::Feed(_) if from == GATEWAY => Vec::new(),
        Message::Gossip(kestrel_sync::gossip::Message::Runs(_)) if from == GATEWAY => Vec::new(),
        _ => vec![message],
    });
    mesh.join(GATEWAY, STALL);
    mesh.wait(10);
    assert_eq!(check_of_payment(&mut mesh, PAYER, FRIEND, BALANCE + 200), Check::Delayed);

    let (&send, _) = mesh[FRIEND].light_wallet().unwrap().open_entries().find(|(_, it)| it.claim.is_none()).unwrap();
    mesh.cut_off(FRIEND);
    mesh.within(60, |mesh| mesh.check(FRIEND, &send) == Check::Unanswered);
}

#[test]
fn a_payment_through_a_light_relay_reaches_the_stall() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
    mesh.chain(&[PAYER, FRIEND, STALL]);
    mesh.wait(10);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.wait(200);
    assert!(mesh.is_applied(STALL, &send), "the stall has not seen it");
}

#[test]
fn a_payment_reaches_the_stall_within_seconds_through_two_relays_and_after_many_payments_in_town() {
    for (kinds, payments) in [("LGFlll", 1), ("LGGlll", 1), ("LGFlll", 2500), ("LGGlll", 2500)] {
        let mut mesh = Mesh::new(kinds);
        visit_town(&mut mesh, |mesh| (0..payments).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 1)));
        mesh.chain(&[PAYER, FRIEND, NEIGHBOUR, STALL]);
        mesh.wait(10);
        let send = mesh.pay(PAYER, STALL, 700);
        assert_accepted(&mut mesh, 10, &send);
        mesh.join(GATEWAY, STALL);
        mesh.within(60, |mesh| mesh.is_final(STALL, &send));
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_node_on_her_route_gets_her_settled_blocks_only_once_she_has_signed_again() {
    let mut mesh = Mesh::new("LGGll");
    let mut settled = None;
    visit_town(&mut mesh, |mesh| settled = Some(mesh.pay(PAYER, GATEWAY, 300)));
    mesh.chain(&[PAYER, FRIEND, STALL]);
    mesh.throughout(60, |mesh| mesh[STALL].lattice().find(&settled.unwrap()).is_none());
    let send = mesh.pay(PAYER, FRIEND, 700);
    mesh.within(5, |mesh| mesh.check(FRIEND, &send) == Check::Passed);
}

/// Her queries end at another full node, which has no link to the stall.
#[test]
fn a_payment_reaches_a_stall_at_which_her_route_does_not_end() {
    let (near, far) = ([NEIGHBOUR, PAYER, FRIEND, STALL], [NEIGHBOUR, 6, PAYER, FRIEND, 7, STALL]);
    for (kinds, road) in [("LGFllG", &near[..]), ("LGFllF", &near), ("LGFllGll", &far), ("LGFllFll", &far)] {
        let mut mesh = Mesh::new(kinds);
        visit_town(&mut mesh, |mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
        mesh.chain(road);
        mesh.wait(10);
        let send = mesh.pay(PAYER, STALL, 700);
        mesh.wait(200);
        assert!(mesh.is_applied(STALL, &send), "the stall has not seen it in {kinds}");
    }
}
