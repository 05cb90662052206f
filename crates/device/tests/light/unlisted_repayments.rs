//! A repayment that a light wallet holds, and has no room to list, is still a repayment when it is listed later.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Purpose, StoredProof};
use kestrel_proof::Prover;
use kestrel_sync::Config;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
/// These two accounts have no device.
const DEBTOR: usize = 3;
const FRIEND: usize = 4;

/// The history lists 16 payments of one payer that bring nothing. These wait for a source that comes after a compaction.
#[test]
fn a_repayment_that_is_listed_after_a_compaction_is_no_sale() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(STALL, Config { light_slack_bytes: 0, ..Config::DEFAULT });
    mesh.is_settling = false;
    let gift = Block::after(&mesh.town.heads[FRIEND], send(mesh.address(DEBTOR), 100));
    let source = mesh.town.lattice.network().id(&gift);
    mesh.town.send(DEBTOR, FRIEND, BALANCE);
    mesh.town.sign(DEBTOR, Body::Receive { source });
    let repays =
        Purpose::Repays { send: BlockId { account: mesh.address(DEBTOR), ..source }, face: 1.try_into().unwrap() };
    let body = send(mesh.address(STALL), 1).with_purpose(repays);
    let repayments = Vec::from_iter((0..24).map(|_| mesh.town.sign(DEBTOR, body.clone())));
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(30);
    let last = repayments.last().unwrap();
    mesh[STALL].look_up_payment(last);
    mesh.wait(30);
    let is_held = |mesh: &Mesh, id: &BlockId| mesh[STALL].light_wallet().unwrap().held().block(id).is_some();
    let held_unlisted =
        |mesh: &Mesh| repayments.iter().filter(|id| is_held(mesh, id) && mesh[STALL].payment(id).is_none()).count();
    for _ in 0..40 {
        mesh.pay(GATEWAY, STALL, 1);
        mesh.wait(1);
    }
    assert!(held_unlisted(&mesh) > 0, "the history has room for them all");

    let proof = StoredProof::Signed(mesh.town.keys[FRIEND].sign_block(&source));
    mesh[GATEWAY].admit(|lattice| lattice.insert(&source, &gift, Some(&proof)));
    mesh.within(60, |mesh| {
        let view = mesh[STALL].view().unwrap();
        let listed = Vec::from_iter(repayments.iter().filter_map(|id| view.payment(id)));
        assert!(listed.iter().all(|payment| payment.repays.is_some()), "a repayment looks like a sale");
        listed.len() == repayments.len()
    });
}
