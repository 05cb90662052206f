//! The ledger relays the agency's queries to kiosks, and one answer to each.

use kestrel_device::{Dispatch, LONGEST_DISPATCH, Message};

use crate::rig::{LEDGER, Mesh};

const AGENCY: usize = 1;
const KIOSK: usize = 2;
const OTHER: usize = 3;

fn linked() -> Mesh {
    let mut mesh = Mesh::new("LAGG");
    for gateway in [AGENCY, KIOSK, OTHER] {
        mesh.join(LEDGER, gateway);
    }
    mesh.wait(5);
    mesh
}

/// Sends a dispatch that names the kiosk, and returns the nodes that get it.
fn send(mesh: &mut Mesh, from: usize, length: usize) -> Vec<usize> {
    let dispatch = Dispatch { kiosk: mesh.address(KIOSK), bytes: vec![7; length] };
    assert!(mesh[from].send_dispatch(&dispatch));
    mesh.wait(10);
    [AGENCY, KIOSK, OTHER].into_iter().filter(|node| mesh[*node].take_dispatches().contains(&dispatch)).collect()
}

#[test]
fn only_the_kiosk_that_was_asked_reaches_the_agency_and_only_once() {
    let mesh = &mut linked();
    assert_eq!(send(mesh, KIOSK, 10), [0; 0], "unasked");
    assert_eq!(send(mesh, AGENCY, 10), [KIOSK]);
    assert_eq!(send(mesh, OTHER, 10), [0; 0], "in the kiosk's name");
    assert_eq!(send(mesh, KIOSK, LONGEST_DISPATCH + 1), [0; 0], "too long");
    assert_eq!(send(mesh, KIOSK, LONGEST_DISPATCH), [AGENCY]);
    assert_eq!(send(mesh, KIOSK, 10), [0; 0], "a second answer");
}

#[test]
fn a_node_takes_dispatches_only_from_the_ledger() {
    let mut mesh = linked();
    mesh.join(OTHER, KIOSK);
    mesh.wait(5);
    let dispatch = Dispatch { kiosk: mesh.address(KIOSK), bytes: vec![7] };
    mesh.say(OTHER, KIOSK, Message::Dispatch(dispatch.clone()));
    mesh.wait(1);
    assert_eq!(mesh[KIOSK].take_dispatches(), []);
    mesh.cut(LEDGER, KIOSK);
    mesh.wait(30);
    assert!(!mesh[KIOSK].send_dispatch(&dispatch));
}
