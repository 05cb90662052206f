//! A village that only a walker joins to the ledger is cut off, although its distance to the ledger seldom becomes infinite.

use kestrel_wallet::Check;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALKER: usize = 2;
const STALL: usize = 3;
const PAYER: usize = 4;
const KIOSK: usize = 5;
const VILLAGE: [usize; 3] = [STALL, PAYER, KIOSK];

/// The village's distances have counted to infinity so often that they may now rise only slowly.
#[test]
fn no_honest_payment_is_unanswered_after_a_walker_has_left_for_good() {
    let mut mesh = Mesh::new("LGlllG");
    mesh.chain(&[STALL, PAYER, KIOSK, STALL]);
    mesh.chain(&[LEDGER, GATEWAY, WALKER]);
    for seconds in [10; 12].into_iter().chain([70]) {
        mesh.wait(10);
        VILLAGE.iter().for_each(|node| mesh.join(WALKER, *node));
        mesh.wait(seconds);
        VILLAGE.iter().for_each(|node| mesh.cut(WALKER, *node));
    }
    let mut paid = Vec::new();
    for _ in 0..15 {
        paid.push(mesh.pay(PAYER, STALL, 1));
        mesh.wait(1);
        mesh.throughout(9, |mesh| paid.iter().all(|id| mesh.check(STALL, id) != Check::Unanswered));
    }
    assert!(paid.iter().all(|id| mesh.is_claimed(STALL, id)));
}
