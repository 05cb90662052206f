//! A walker's errands, after a new ledger key and on a slow route.

use std::time::Duration;

use kestrel_lattice::Verdict;

use super::ledger_key::replace_ledger;
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;
const WALKER: usize = 4;
const NEIGHBOUR: usize = 5;

/// The walker leaves the gateway, visits one wallet of the hamlet, and comes back.
fn trip(mesh: &mut Mesh, host: usize) {
    for (other, seconds) in [(host, 25), (GATEWAY, 30)] {
        mesh.cut_off(WALKER);
        mesh.wait(15);
        mesh.join(WALKER, other);
        mesh.wait(seconds);
    }
}

/// The payer has a leaf, and the hamlet is then cut off. If `is_voided`, a new ledger key will void that leaf's checkpoint.
fn hamlet(is_voided: bool) -> Mesh {
    let mut mesh = Mesh::new("LGllll");
    if !is_voided {
        mesh.town.send(PAYER, NEIGHBOUR + 1, 1);
        mesh.town.anchor();
        mesh.publish();
    }
    mesh.chain(&[LEDGER, GATEWAY, STALL, PAYER]);
    mesh.join(STALL, NEIGHBOUR);
    mesh.join(WALKER, GATEWAY);
    mesh.wait(20);
    if is_voided {
        let earlier = mesh.pay(PAYER, GATEWAY, 1);
        mesh.within(10, |mesh| mesh.is_final(PAYER, &earlier));
        mesh.wait(5);
    }
    assert_eq!(mesh[LEDGER].lattice().last_checkpoint() != mesh.town.lattice.last_checkpoint(), is_voided);
    mesh.cut(GATEWAY, STALL);
    mesh.wait(20);
    mesh
}

fn name_new_key(mesh: &mut Mesh) {
    replace_ledger(mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(30);
}

#[test]
fn a_saved_payment_whose_payer_has_gone_gets_out_with_a_walker_after_a_new_ledger_key() {
    for (is_voided, host, restarts) in
        [(false, STALL, false), (false, NEIGHBOUR, true), (true, STALL, true), (true, NEIGHBOUR, false)]
    {
        println!("voided: {is_voided}, the walker meets {host}, restarts: {restarts}");
        let mut mesh = hamlet(is_voided);
        let saved = mesh.pay(PAYER, STALL, 500);
        mesh.within(5, |mesh| mesh.is_saved(PAYER, &saved));
        mesh.wait(5);
        mesh.cut_off(PAYER);
        name_new_key(&mut mesh);
        trip(&mut mesh, host);
        if restarts {
            mesh.cut_power(STALL);
            mesh.cut_power(WALKER);
            mesh.join(STALL, NEIGHBOUR);
        }
        trip(&mut mesh, host);
        assert!(mesh.is_final(LEDGER, &saved));
        trip(&mut mesh, host);
        assert!(mesh.is_final(STALL, &saved));
    }
}

/// The stall holds the neighbour's send only as part of a proof of funds.
#[test]
fn the_source_of_a_saved_payment_gets_out_with_a_walker_after_a_new_ledger_key() {
    let mut mesh = hamlet(false);
    mesh.join(PAYER, NEIGHBOUR);
    mesh.cut_off(STALL);
    let source = mesh.pay(PAYER, NEIGHBOUR, 500);
    mesh.within(20, |mesh| mesh.is_claimed(NEIGHBOUR, &source));
    mesh.cut_off(PAYER);
    mesh.join(NEIGHBOUR, STALL);
    let saved = mesh.pay(NEIGHBOUR, STALL, mesh.balance(NEIGHBOUR));
    mesh.within(20, |mesh| mesh.is_claimed(STALL, &saved));
    mesh.cut_off(NEIGHBOUR);
    name_new_key(&mut mesh);
    (0..2).for_each(|_| trip(&mut mesh, STALL));
    assert!(mesh.is_final(LEDGER, &saved));
}

/// Makes the gateway's answers to the walker so late, and lets her measure that.
fn slow_down(mesh: &mut Mesh, millis: u64) {
    mesh.delay(GATEWAY, WALKER, Duration::from_millis(millis));
    for _ in 0..3 {
        let own = mesh.pay(WALKER, GATEWAY, 1);
        mesh.within(60, |mesh| mesh.is_final(WALKER, &own));
    }
}

#[test]
fn a_walker_whose_route_is_slow_runs_her_errands() {
    for millis in [1800, 4000] {
        println!("{millis} ms");
        let mut mesh = hamlet(false);
        let grant = mesh.pay(GATEWAY, STALL, 500);
        slow_down(&mut mesh, millis);
        (0..2).for_each(|_| trip(&mut mesh, STALL));
        assert!(mesh.is_claimed(STALL, &grant));
    }
}

#[test]
fn a_wiped_wallet_whose_route_is_slow_gets_back_the_payments_to_her() {
    let mut mesh = hamlet(false);
    let sends = Vec::from_iter((0..40).map(|_| mesh.pay(GATEWAY, WALKER, 5)));
    mesh.within(30, |mesh| sends.iter().all(|send| mesh.is_claimed(WALKER, send)));
    mesh.wait(10);
    mesh.lose_disk(WALKER);
    mesh.delay(GATEWAY, WALKER, Duration::from_secs(3));
    mesh.join(WALKER, GATEWAY);
    mesh.within(120, |mesh| sends.iter().all(|send| mesh.is_final(WALKER, send)));
}

/// A phone pays the stall and drowns. Its owner restores her key in town, and makes so many payments there.
#[test]
fn walker_who_holds_the_payers_newer_leaf_carries_her_lost_sale() {
    for (walker, payments) in [(WALKER, 1), (WALKER, 3), (PAYER, 1), (PAYER, 3)] {
        println!("the walker is {walker}, after {payments} payments");
        let mut mesh = hamlet(false);
        mesh.cut_off(NEIGHBOUR);
        let sale = mesh.pay(PAYER, STALL, 300);
        mesh.within(70, |mesh| mesh.is_claimed(STALL, &sale));
        mesh.lose_disk(PAYER);
        mesh.join(PAYER, GATEWAY);
        mesh.within(100, |mesh| mesh[PAYER].may_sign());
        for _ in 0..payments {
            let send = mesh.pay(PAYER, GATEWAY, 1);
            mesh.within(30, |mesh| mesh.is_final(PAYER, &send));
        }
        mesh.wait(30);
        // The proof of her next payment starts at her leaf.
        mesh.cut_off(WALKER);
        mesh.cut_off(PAYER);
        mesh.join(PAYER, WALKER);
        mesh.wait(10);
        mesh.pay(PAYER, WALKER, 1);
        mesh.wait(10);
        mesh.chain(&[PAYER, GATEWAY, WALKER]);
        mesh.wait(70);
        assert!(mesh[walker].owners_wallet().unwrap().held().covered_since(&sale).is_some());
        for other in [STALL, GATEWAY, STALL, GATEWAY] {
            mesh.cut_off(walker);
            mesh.wait(70);
            mesh.join(walker, other);
            mesh.wait(30);
        }
        assert_eq!(mesh.verdict(LEDGER, &sale), Some(Verdict::Lost));
    }
}
