//! An owner should not have to wait for her full node's download of everybody else's history (B28).

use kestrel_device::Message;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;

/// The owner starts with an empty disk beside a gateway. Other people's blocks are slow to come, as a month of them is.
fn pays(kinds: &str, is_download_held_up: bool) -> bool {
    let mut mesh = Mesh::new(kinds);
    mesh.lose_disk(OWNER);
    mesh.meddle(move |_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) if to == OWNER && is_download_held_up => Vec::new(),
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
    assert!(pays("LGF", true), "the owner cannot pay");
}

#[test]
fn control_a_light_wallet_does() {
    assert!(pays("LGl", true));
}

#[test]
fn control_a_full_node_does_once_it_has_the_blocks() {
    assert!(pays("LGF", false));
}
