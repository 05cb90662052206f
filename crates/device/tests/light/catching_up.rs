//! An owner should not have to wait for her full node's download of everybody else's history (B28).

use kestrel_device::Message;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;

/// The owner starts with an empty disk beside a gateway. Other people's blocks are slow to come, as a month of them is.
fn pays_during_the_download(kinds: &str) -> bool {
    let mut mesh = Mesh::new(kinds);
    mesh.lose_disk(OWNER);
    mesh.meddle(|_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) if to == OWNER => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.wait(120);
    let order = mesh.order(GATEWAY, 7);
    mesh.submit(OWNER, &order).is_ok()
}

#[test]
#[should_panic(expected = "the owner cannot pay")]
fn a_full_node_that_is_far_behind_serves_its_owner() {
    assert!(pays_during_the_download("LGF"), "the owner cannot pay");
}

#[test]
fn control_a_light_wallet_does() {
    assert!(pays_during_the_download("LGl"));
}
