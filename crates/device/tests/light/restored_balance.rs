//! An owner who has lost her disk and has overruled the wait for the ledger is told her whole balance, or none.

use std::time::Duration;

use crate::rig::{BALANCE, Mesh};

const KIOSK: usize = 1;
const OWNER: usize = 2;
const NEIGHBOUR: usize = 3;
/// These two have no device.
const PAYER: usize = 4;
const TRADER: usize = 5;
const WHOLE: u64 = 2 * BALANCE + 1;

pub(super) fn told_balance(mesh: &Mesh, node: usize) -> Option<u64> {
    let view = mesh[node].view().unwrap();
    (mesh[node].has_compared() && view.is_proved_balance_known()).then(|| view.balance().cents)
}

/// Her receive has just come back from the cut-off kiosk, and its send has not. The proof is too large to fetch.
fn get_receive_back() -> Mesh {
    let mut mesh = Mesh::new("LGll");
    (0..3000).for_each(|_| _ = mesh.town.send(TRADER, 0, 1));
    mesh.town.pay(TRADER, PAYER, 100);
    let send = mesh.town.send(PAYER, OWNER, WHOLE - BALANCE);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, OWNER);
    mesh.wait(5);
    assert_eq!(told_balance(&mesh, OWNER), Some(WHOLE));

    mesh.lose_disk(OWNER);
    mesh.join(KIOSK, OWNER);
    mesh.delay(KIOSK, OWNER, Duration::from_millis(200));
    assert!(mesh[OWNER].overrule_wait().unwrap());
    mesh.within(30, |mesh| mesh[OWNER].view().unwrap().is_caught_up());
    assert_eq!(mesh.verdict(OWNER, &send), None);
    mesh
}

fn is_told(mesh: &mut Mesh) -> bool {
    told_balance(mesh, OWNER).inspect(|told| assert_eq!(*told, WHOLE, "her balance leaves out a claim")).is_some()
}

#[test]
fn her_balance_waits_for_a_route_that_breaks_before_her_claims_are_confirmed() {
    let mut mesh = get_receive_back();
    mesh.cut_off(OWNER);
    mesh.throughout(20, |mesh| !is_told(mesh));
    mesh.join(KIOSK, OWNER);
    mesh.delay(KIOSK, OWNER, Duration::from_millis(200));
    mesh.within(60, is_told);
}

#[test]
fn the_wait_for_her_balance_outlasts_a_restart_and_takes_an_overrule_of_its_own() {
    let mut mesh = get_receive_back();
    mesh.cut_off(OWNER);
    mesh.wait(1);
    mesh.cut_power(OWNER);
    mesh.join(NEIGHBOUR, OWNER);
    mesh.within(300, |mesh| !is_told(mesh) && mesh[OWNER].can_give_up_income());
    assert!(mesh[OWNER].overrule_wait().unwrap());
    mesh.within(1, |mesh| told_balance(mesh, OWNER) == Some(BALANCE));
}
