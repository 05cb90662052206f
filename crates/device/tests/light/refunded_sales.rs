//! A stall on an old disk, and a sale that the lost disk had refunded.

use kestrel_lattice::BlockId;
use kestrel_wallet::history::Advice;

use crate::debts::rows;
use crate::rig::{LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const CUSTOMER: usize = 2;
const STALL: usize = 3;

fn advice(mesh: &mut Mesh, sale: &BlockId) -> Option<Advice> {
    rows(mesh, STALL).into_iter().find(|row| row.id == *sale)?.advice.map(|(_, advice)| advice)
}

/// An expected failure: without its guard, nothing tells this disk from one that has only been switched off.
#[test]
#[should_panic(expected = "a refunded sale is accepted")]
fn an_old_disk_with_no_guard_does_not_accept_a_refunded_sale() {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, STALL, CUSTOMER]);
    mesh.wait(10);
    let sale = mesh.pay(CUSTOMER, STALL, 300);
    mesh.wait(30);
    mesh.cut_off(CUSTOMER);
    assert!(advice(&mut mesh, &sale) == Some(Advice::Accept) && mesh[STALL].keep_all());
    let old = mesh.backup(STALL);
    let refund = mesh[STALL].refund(&sale, MINUTE).unwrap();
    mesh.within(30, |mesh| mesh.is_final(STALL, &refund));
    assert_eq!(advice(&mut mesh, &sale), Some(Advice::Refuse), "the control");

    mesh.start_from(STALL, old);
    mesh.join(CUSTOMER, STALL);
    mesh.within(200, |mesh| mesh[STALL].may_sign());
    assert_ne!(advice(&mut mesh, &sale), Some(Advice::Accept), "a refunded sale is accepted");
}
