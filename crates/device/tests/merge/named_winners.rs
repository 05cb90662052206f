//! When one valley's history is anchored, the other's double spends are rejected long before that history has crossed.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::{Verdict, plain};
use kestrel_sync::gossip;

use super::SHARED;
use super::rig::{FAST, Mesh, SLOW};
use super::uplinks::anchor;

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const FAR: usize = 2;

#[test]
fn every_flip_is_final_at_the_far_end_before_its_bundle_has_come() {
    let (near, far) = (SHARED.trade(0..300, 30_000), SHARED.trade(150..400, 30_000));
    let mut mesh = Mesh::new(&[Some(&near), Some(&near), Some(&far)]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.join(LEDGER, GATEWAY, FAST);
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.phones[GATEWAY].lattice().provisional() == 0
    });
    mesh.cut_off(LEDGER);
    mesh.join(LEDGER, GATEWAY, SLOW / 2);
    let later = mesh.now + std::time::Duration::from_secs(5);
    let began = mesh.until(|mesh| mesh.now >= later);

    let gossiped = Rc::new(Cell::new(0));
    let count = gossiped.clone();
    mesh.meddler = Box::new(move |from, message| {
        if let Message::Gossip(gossip::Message::Runs(runs)) = &message
            && from == GATEWAY
        {
            count.set(count.get() + runs.len());
        }
        vec![message]
    });
    mesh.join(GATEWAY, FAR, SLOW);
    let forked = 150..300;
    let doomed = Vec::from_iter(far.blocks[SHARED.blocks.len()..].iter().filter(|(who, ..)| forked.contains(who)));
    let rejected = mesh.until(|mesh| {
        let lattice = mesh.phones[FAR].lattice();
        let mut statuses = doomed.iter().map(|(_, id, _)| lattice.status(lattice.find(id).unwrap()));
        statuses.all(|status| status.verdict == Verdict::Lost && status.is_final)
    });
    assert!(rejected - began < 10.0, "it took {} s", rejected - began);
    assert_eq!(mesh.phones[FAR].lattice().last_checkpoint().0, 0);
    assert!(gossiped.get() < 10, "{} rivals went to the ledger one by one", gossiped.get());
    let (said, due) = plain::said_and_due(mesh.phones[FAR].lattice());
    assert!(said == due);

    mesh.until(|mesh| {
        anchor(mesh);
        mesh.agrees() && mesh.phones[FAR].lattice().last_checkpoint() == mesh.phones[LEDGER].lattice().last_checkpoint()
    });
    assert!(mesh.phones.iter().all(|phone| phone.equivocation().is_none()));
    assert_eq!(mesh.phones[FAR].lattice().enforced_winners().count(), 0);
}
