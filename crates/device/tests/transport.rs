//! The shortest paths through the transport, on devices that have just started.

use kestrel_light::Destination;
use kestrel_wallet::Check;

use crate::rig::{LEDGER, Mesh};

/// Devices that have just started again, with no links.
fn restarted(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    for node in 0..kinds.len() {
        mesh.cut_power(node);
    }
    mesh
}

#[test]
fn a_payment_between_light_wallets_becomes_final() {
    let (mut mesh, payer, stall) = (restarted("LGllll"), 4, 5);
    mesh.chain(&[LEDGER, 1, 2, 3, payer, stall]);
    mesh.within(15, |mesh| mesh[payer].may_sign() && mesh[stall].may_sign());
    assert_eq!(mesh.route(stall), Some((Destination::Ledger, 5)));
    let send = mesh.pay(payer, stall, 100);
    mesh.within(5, |mesh| mesh.is_final(payer, &send) && mesh.is_final(stall, &send));
    assert!(!mesh[3].heard().contains_key("floor"));
}

#[test]
fn a_cut_off_kiosk_passes_a_check_and_joins_the_ledger_by_a_circuit_when_the_road_heals() {
    let (mut mesh, kiosk, payer, stall) = (restarted("LGllGll"), 4, 5, 6);
    mesh.chain(&[LEDGER, 1, 2]);
    mesh.chain(&[3, kiosk, payer, stall]);
    mesh.within(150, |mesh| mesh[payer].may_sign() && mesh[stall].may_sign());
    let send = mesh.pay(payer, stall, 100);
    mesh.within(5, |mesh| mesh.is_applied(stall, &send) && mesh.check(stall, &send) == Check::Passed);
    mesh.join(2, 3);
    mesh.within(15, |mesh| mesh[kiosk].circuits() == 1 && mesh.is_final(stall, &send));
}
