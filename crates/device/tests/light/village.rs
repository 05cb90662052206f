//! Light wallets that no route joins to a full node.

use kestrel_device::Message;
use kestrel_device::{SettlementReport, SettlementState};
use kestrel_lattice::Verdict;
use kestrel_wallet::Check;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALKER: usize = 2;
const VILLAGE: [usize; 5] = [3, 4, 5, 6, 7];

fn village() -> Mesh {
    let mut mesh = Mesh::new("LGllllll");
    mesh.join(LEDGER, GATEWAY);
    mesh.chain(&VILLAGE);
    mesh.wait(3);
    mesh
}

fn visit(mesh: &mut Mesh, node: usize) {
    mesh.join(WALKER, node);
    mesh.wait(40);
    mesh.cut_off(WALKER);
}

#[test]
fn money_goes_round_a_village_between_wallets_that_are_not_neighbours() {
    let mut mesh = village();
    // Each pays on all that it has, so each proof of funds has all the payments before it.
    for (payer, payee) in [(3, 7), (7, 4), (4, 6), (6, 3), (3, 5)] {
        let (cents, before) = (mesh.balance(payer), mesh.balance(payee));
        let send = mesh.pay(payer, payee, cents);
        mesh.within(3, |mesh| mesh.is_saved(payer, &send) && mesh.balance(payee) == before + cents);
        assert_eq!((mesh.verdict(payee, &send), mesh.check(payee, &send)), (Some(Verdict::Applied), Check::Unchecked));
    }
    assert_eq!(VILLAGE.map(|wallet| mesh.balance(wallet)), [0, 0, 5 * BALANCE, 0, 0]);
}

#[test]
fn a_payee_that_was_away_is_paid_by_a_wallet_that_only_carried_the_payment() {
    let mut mesh = village();
    let send = mesh.pay(3, WALKER, 7);
    mesh.wait(5);
    mesh.cut_off(3);
    mesh.join(WALKER, 7);
    mesh.within(2, |mesh| mesh.is_applied(WALKER, &send) && mesh.balance(WALKER) == BALANCE + 7);
}

#[test]
fn a_walker_brings_payments_out_and_finality_back() {
    for restarts in [false, true] {
        let mut mesh = village();
        let mut sends = Vec::new();
        for (payer, payee, cents) in [(3, 7, 500), (7, 4, BALANCE + 200), (5, 6, 1), (5, 3, 2)] {
            sends.push((payer, payee, mesh.pay(payer, payee, cents)));
            mesh.wait(3);
        }
        for stop in [5, GATEWAY, 5] {
            visit(&mut mesh, stop);
            if restarts {
                mesh[WALKER].close().unwrap();
                mesh.cut_power(WALKER);
            }
            mesh.wait(60);
        }
        assert_eq!(mesh[LEDGER].lattice().provisional(), 0);
        for (payer, payee, send) in sends {
            let is_final = [LEDGER, payer, payee].map(|node| mesh.is_final(node, &send));
            assert_eq!(is_final, [true; 3], "from {payer} to {payee}, with restarts: {restarts}");
        }
        assert_eq!(VILLAGE.map(|wallet| mesh.witnessed(wallet)), [0; 5]);
    }
}

#[test]
fn a_witness_delivers_a_payment_whose_payer_is_never_seen_again() {
    let mut mesh = village();
    let send = mesh.pay(3, GATEWAY, 7);
    mesh.within(1, |mesh| mesh.is_saved(3, &send));
    mesh.cut_off(3);
    mesh.cut_power(4);
    mesh.wait(600);
    mesh.join(4, GATEWAY);
    mesh.within(5, |mesh| mesh.is_final(LEDGER, &send) && mesh.witnessed(4) == 0);
}

#[test]
fn stalls_that_were_paid_the_same_money_learn_of_it_when_they_meet_and_tell_the_village() {
    const CHEAT: usize = WALKER;
    let mut mesh = village();
    mesh.cut(4, 5);
    let before = mesh.backup(CHEAT);
    let sends = [3, 7].map(|stall| {
        mesh.start_from(CHEAT, before.copy());
        mesh.join(CHEAT, stall);
        mesh.within(7, |mesh| mesh[CHEAT].may_sign());
        let send = mesh.pay(CHEAT, stall, BALANCE);
        mesh.within(1, |mesh| mesh.is_claimed(stall, &send));
        (send, stall)
    });
    mesh.cut_off(CHEAT);
    mesh.join(4, 5);
    let (winner, loser) = (sends.iter().min().unwrap(), sends.iter().max().unwrap());
    mesh.within(3, |mesh| {
        VILLAGE.iter().all(|wallet| mesh[*wallet].light_wallet().unwrap().flagged().iter().eq([&winner.0.account]))
            && mesh.verdict(loser.1, &loser.0) == Some(Verdict::Lost)
    });
    assert_eq!([winner.1, loser.1].map(|stall| mesh.balance(stall)), [2 * BALANCE, BALANCE]);
}

#[test]
fn a_full_node_that_reaches_the_ledger_over_a_circuit_is_not_taken_for_a_gateway() {
    let (mut mesh, gateway, wallet, phone) = (Mesh::new("LGlF"), 1, 2, 3);
    // Each has visited the ledger while the mesh was set up, and would count until a report had listed it.
    let gateways = [gateway, wallet, phone].map(|node| (mesh.address(node), 0)).into();
    mesh[LEDGER].set_settlement(SettlementReport { gateways, ..SettlementState::Signing.into() });
    mesh.chain(&[gateway, LEDGER, wallet, phone]);
    let send = mesh.pay(gateway, wallet, 1);
    mesh.within(60, |mesh| mesh.is_final(phone, &send));
    let heard = Vec::from_iter(mesh[LEDGER].linked_gateways().map(|(address, _)| address));
    assert_eq!(heard, [mesh.address(gateway), mesh.address(wallet)]);
}

#[test]
fn a_payee_gets_a_source_that_the_wallets_between_her_and_the_payer_do_not_carry() {
    let [first_payer, payer, .., payee] = VILLAGE;
    let mut mesh = village();
    let not_carried = mesh.address(first_payer);
    mesh.meddle(move |from, _, mut message| {
        if let Message::Light(kestrel_light::Message::Offer(items)) = &mut message
            && from == payer
        {
            items.retain(|item| item.account() != not_carried);
        }
        vec![message]
    });
    let source = mesh.pay(first_payer, payer, 100);
    mesh.within(3, |mesh| mesh.is_claimed(payer, &source));
    let send = mesh.pay(payer, payee, BALANCE + 100);
    mesh.within(3, |mesh| mesh.verdict(payee, &send) == Some(Verdict::Waiting));
    mesh.within(10, |mesh| mesh.is_claimed(payee, &send));
}
