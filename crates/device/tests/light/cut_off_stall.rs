//! A light wallet that has been to town pays a full node that has been cut off meanwhile.

use kestrel_lattice::BlockId;
use kestrel_wallet::history::Advice;
use kestrel_wallet::{Check, Refusal};

use crate::behind::advice;
use crate::catching_up::new_node;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYER: usize = 3;
const FRIEND: usize = 4;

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
fn so_it_does_if_she_has_signed_out_of_its_range_and_has_a_witness() {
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
fn so_she_is_if_she_has_left_town_before_her_claim_was_settled() {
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

/// She pays a light friend with money from town, in range of a certified kiosk that has been cut off meanwhile.
fn check_beside_cut_off_kiosk(has_bought_there: bool) -> Check {
    let mut mesh = Mesh::new("LGGll");
    visit_town(&mut mesh, |mesh| _ = mesh.pay(GATEWAY, PAYER, 300));
    mesh.chain(&[STALL, PAYER, FRIEND, STALL]);
    mesh.wait(10);
    if has_bought_there {
        mesh.pay(PAYER, STALL, 1);
    }
    let send = mesh.pay(PAYER, FRIEND, BALANCE + 200);
    mesh.wait(70);
    assert!(mesh.is_applied(FRIEND, &send));
    mesh.check(FRIEND, &send)
}

#[test]
fn a_kiosk_that_only_witnesses_does_not_make_her_money_from_town_risky() {
    assert_eq!(check_beside_cut_off_kiosk(false), Check::Unchecked);
}

#[test]
#[should_panic(expected = "honest money is risky")]
fn nor_does_one_at_which_she_has_bought() {
    assert_eq!(check_beside_cut_off_kiosk(true), Check::Unchecked, "honest money is risky");
}

#[test]
#[should_panic(expected = "the stall has not seen it")]
fn a_payment_through_a_light_relay_reaches_the_stall() {
    let mut mesh = after_town(|mesh| _ = mesh.pay(PAYER, GATEWAY, 300));
    mesh.chain(&[PAYER, FRIEND, STALL]);
    mesh.wait(10);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.wait(200);
    assert!(mesh.is_applied(STALL, &send), "the stall has not seen it");
}
