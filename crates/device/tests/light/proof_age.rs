//! An old proof is weighed against what the stall's place could have had.

use kestrel_lattice::BlockId;
use kestrel_sync::Config;
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;

use super::behind::advice;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const PAYER: usize = 1;
const STALL: usize = 2;
const VISITOR: usize = 3;
const BYSTANDER: usize = 4;
/// This account has no device.
const IN_TOWN: usize = 5;

/// The ledger settles a payment of all this account's money, two days after everybody's leaf was made.
fn spend_in_town_two_days_later(mesh: &mut Mesh, spender: usize) {
    mesh[LEDGER].set_minute(MINUTE + 48 * 60);
    mesh.town.send(spender, IN_TOWN + 1, BALANCE);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
}

fn visit(mesh: &mut Mesh, visitor: usize, host: usize) {
    mesh.join(visitor, host);
    mesh.wait(30);
    mesh.cut(visitor, host);
}

fn pay_stall(mesh: &mut Mesh) -> BlockId {
    mesh.join(PAYER, STALL);
    mesh.wait(90);
    mesh.pay(PAYER, STALL, 700)
}

#[track_caller]
fn assert_accepted_unchecked(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(10, |mesh| advice(mesh, STALL, send) != Some(Advice::Risky));
    assert_eq!((advice(mesh, STALL, send), mesh.check(STALL, send)), (Some(Advice::Accept), Check::Unchecked));
}

#[track_caller]
fn assert_outdated(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(70, |mesh| advice(mesh, STALL, send) != Some(Advice::Accept) && !mesh.is_claimed(STALL, send));
    assert_eq!((advice(mesh, STALL, send), mesh.check(STALL, send)), (Some(Advice::Risky), Check::Outdated));
}

#[test]
fn visitors_root_does_not_outdate_a_resident_even_after_a_compaction_and_a_restart() {
    let mut mesh = Mesh::new("Lllll");
    mesh.join(PAYER, STALL);
    mesh.wait(90);
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    visit(&mut mesh, VISITOR, LEDGER);
    mesh.configure(STALL, Config { light_slack_bytes: 0, ..Config::DEFAULT });
    visit(&mut mesh, VISITOR, STALL);
    for _ in 0..2 {
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
        mesh.wait(1);
    }
    assert_eq!(mesh[STALL].state_root().unwrap().minute, MINUTE + 48 * 60);
    let send = pay_stall(&mut mesh);
    assert_accepted_unchecked(&mut mesh, &send);
}

#[test]
fn visitors_root_outdates_the_spent_money_of_a_stranger_who_comes_after_it() {
    let mut mesh = Mesh::new("Lllll");
    spend_in_town_two_days_later(&mut mesh, PAYER);
    visit(&mut mesh, VISITOR, LEDGER);
    visit(&mut mesh, VISITOR, STALL);
    let send = pay_stall(&mut mesh);
    assert_outdated(&mut mesh, &send);
}

#[test]
fn stall_from_town_accepts_a_proof_as_old_as_a_bystanders_leaf_and_keeps_that_advice_when_she_leaves() {
    let mut mesh = Mesh::new("Lllll");
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    visit(&mut mesh, STALL, LEDGER);
    mesh.join(BYSTANDER, STALL);
    let send = pay_stall(&mut mesh);
    assert_accepted_unchecked(&mut mesh, &send);
    mesh.cut_off(STALL);
    assert_accepted_unchecked(&mut mesh, &send);
}

#[test]
fn old_proof_of_spent_money_is_risky_where_everybody_else_has_a_new_leaf() {
    let mut mesh = Mesh::new("Lllll");
    mesh.join(BYSTANDER, STALL);
    mesh.wait(90);
    spend_in_town_two_days_later(&mut mesh, PAYER);
    visit(&mut mesh, STALL, LEDGER);
    let send = pay_stall(&mut mesh);
    assert_outdated(&mut mesh, &send);
}

#[test]
fn visitors_root_does_not_outdate_a_cut_off_kiosks_own_payment() {
    let mut mesh = Mesh::new("LGlll");
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    visit(&mut mesh, VISITOR, LEDGER);
    visit(&mut mesh, VISITOR, STALL);
    let send = pay_stall(&mut mesh);
    assert_accepted_unchecked(&mut mesh, &send);
}

/// The kiosk's word on its own payment never counts, and the ledger's newer root comes before the payment is final.
#[test]
fn a_kiosks_accepted_payment_is_not_outdated_when_the_road_opens() {
    let mut mesh = Mesh::new("LGlll");
    let send = pay_stall(&mut mesh);
    assert_accepted_unchecked(&mut mesh, &send);
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    mesh.is_settling = false;
    mesh.join(PAYER, LEDGER);
    mesh.throughout(60, |mesh| mesh.check(STALL, &send) != Check::Outdated);
    assert_eq!(mesh[STALL].state_root().unwrap().minute, MINUTE + 48 * 60);
}

/// The stall cannot tell this from spent money.
#[test]
#[should_panic(expected = "honest money is risky")]
fn honest_money_from_a_place_that_has_been_cut_off_for_longer_is_accepted() {
    let mut mesh = Mesh::new("Lllll");
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    visit(&mut mesh, STALL, LEDGER);
    let send = pay_stall(&mut mesh);
    mesh.wait(10);
    assert_eq!(advice(&mut mesh, STALL, &send), Some(Advice::Accept), "honest money is risky");
}

/// Only the ledger's clock dates a proof, so a jump of it looks like two days in which the payer has stayed away.
#[test]
#[should_panic(expected = "honest money is outdated")]
fn a_jump_of_the_ledgers_clock_outdates_no_proof() {
    let mut mesh = Mesh::new("Lllll");
    visit(&mut mesh, PAYER, LEDGER);
    spend_in_town_two_days_later(&mut mesh, IN_TOWN);
    mesh[LEDGER].set_minute(MINUTE + 1);
    visit(&mut mesh, STALL, LEDGER);
    let send = pay_stall(&mut mesh);
    mesh.wait(10);
    assert_ne!(mesh.check(STALL, &send), Check::Outdated, "honest money is outdated");
}
