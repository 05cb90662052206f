//! A village that has traded for days behind its cut-off gateway, as the uplink returns.

use std::time::Duration;

use kestrel_lattice::BlockId;

use super::hamlet::join_by_radio;
use super::restored_balance::told_balance;
use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const FIRST: usize = 2;
const WALLETS: usize = 100;
const STALLS: usize = 3;
const CUSTOMER: usize = FIRST + STALLS;

/// Most payments go to the stalls, which pay their takings on. One road leads to the gateway.
fn village(payments: usize) -> Mesh {
    let (mut mesh, mut dice) = (Mesh::new(&format!("LG{}", "l".repeat(WALLETS))), Dice::new(1));
    let mut balances = vec![BALANCE; WALLETS];
    for _ in 0..payments {
        let (payers, payees) = if dice.roll(0..10) < 4 { (STALLS, WALLETS) } else { (WALLETS, STALLS) };
        let (payer, payee) = (dice.roll(0..payers), dice.roll(0..payees));
        let cents = balances[payer] / 4;
        mesh.town.pay(FIRST + payer, FIRST + payee, cents);
        balances[payer] -= cents;
        balances[payee] += cents;
    }
    mesh.publish_to(GATEWAY);
    mesh.has_lanes = true;
    for wallet in FIRST..FIRST + WALLETS {
        mesh.lose_disk(wallet);
        mesh[wallet].overrule_wait().unwrap();
    }
    for wallet in 0..WALLETS {
        join_by_radio(&mut mesh, FIRST + wallet, FIRST + (wallet + 1) % WALLETS);
        join_by_radio(&mut mesh, FIRST + wallet, FIRST + (wallet + dice.roll(2..15)) % WALLETS);
    }
    join_by_radio(&mut mesh, GATEWAY, FIRST + WALLETS / 2);
    mesh.within(120, |mesh| (0..WALLETS).all(|wallet| told_balance(mesh, FIRST + wallet) == Some(balances[wallet])));
    mesh.wait(60);
    mesh
}

fn pay(mesh: &mut Mesh, payer: usize, payee: usize) -> BlockId {
    let order = mesh.order(payee, 1);
    mesh.within(120, |mesh| mesh[payer].pay(&order).is_ok());
    mesh[payer].pay(&order).unwrap()
}

/// For a payment that is ordered as the uplink returns.
fn time_to_final(mut mesh: Mesh) -> Duration {
    mesh.join(LEDGER, GATEWAY);
    mesh.limit_rate(LEDGER, GATEWAY, 10_000);
    mesh.delay(LEDGER, GATEWAY, Duration::from_millis(350));
    mesh.delay(GATEWAY, LEDGER, Duration::from_millis(350));
    let (began, send) = (mesh.now, pay(&mut mesh, CUSTOMER, FIRST));
    mesh.within(120, |mesh| mesh.is_final(FIRST, &send) && mesh.is_final(CUSTOMER, &send));
    mesh.now - began
}

/// The payment cannot settle before the backlog, and every wallet asks about all its old payments at that moment.
#[test]
#[should_panic(expected = "the payment was final only after")]
fn a_new_payment_is_final_within_15_seconds_as_the_uplink_returns() {
    let limit = Duration::from_secs(15);
    assert!(time_to_final(village(0)) <= limit, "the control");
    let taken = time_to_final(village(15 * WALLETS));
    assert!(taken <= limit, "the payment was final only after {taken:?}");
}
