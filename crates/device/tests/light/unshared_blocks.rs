//! A light wallet sends no block ahead of others that only its disk has. Without that disk, its owner would wait for ever.

use kestrel_device::Message;
use kestrel_wallet::note::RequestName;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const NO_DEVICE: usize = 3;

/// Her key signs so many blocks that no other device gets. Returns her disk from before.
fn sign_unshared_blocks(mesh: &mut Mesh, blocks: usize) -> kestrel_store::MemoryDisk {
    assert!(mesh[OWNER].keep_all());
    let old = mesh.backup(OWNER);
    (0..blocks).for_each(|_| _ = mesh.pay(OWNER, OWNER, 1));
    old
}

fn signs_again_on(mesh: &mut Mesh, old: kestrel_store::MemoryDisk) -> bool {
    mesh.start_from(OWNER, old);
    mesh.stop_meddling();
    mesh.join(GATEWAY, OWNER);
    mesh.wait(300);
    mesh[OWNER].may_sign()
}

#[test]
fn the_head_of_a_sale_takes_her_unshared_blocks_along() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.wait(10);
    let order = mesh.order(NO_DEVICE, 5);
    mesh.read_voucher(OWNER, order.to);
    mesh.meddle(
        |from, _, message| {
            if from == OWNER && !matches!(message, Message::Expedited(_)) { Vec::new() } else { vec![message] }
        },
    );
    let old = sign_unshared_blocks(&mut mesh, 3);
    mesh[OWNER].pay_request(&order, None, Some(RequestName::of_key(b"sale"))).unwrap();
    mesh.wait(2);
    assert!(signs_again_on(&mut mesh, old), "only an overrule ends her wait");
}
