//! What keeps the roads clear when thousands of phones share them.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::{Destination, Message as Light, Request, Way};

use crate::rig::Mesh;

const RELAY: usize = 2;
const FAR_END: usize = 5;

fn road_to_a_kiosk() -> Mesh {
    let mut mesh = Mesh::new("LGllllGl");
    mesh.join(FAR_END, WALLET);
    mesh.chain(&[0, 1, 2, 3, 4, 5, 6]);
    mesh.wait(30);
    mesh
}

fn destination(mesh: &Mesh) -> Option<Destination> {
    mesh.route(FAR_END).map(|(destination, _)| destination)
}

#[test]
fn a_relay_s_restart_changes_no_route_beyond_its_neighbours() {
    let mut mesh = road_to_a_kiosk();
    mesh.cut_power(RELAY);
    mesh.throughout(1, |mesh| destination(mesh) == Some(Destination::Ledger));
    mesh.chain(&[RELAY - 1, RELAY, RELAY + 1]);
    mesh.throughout(10, |mesh| destination(mesh) == Some(Destination::Ledger));
}

#[test]
fn the_route_through_a_relay_that_stays_away_is_withdrawn() {
    let mut mesh = road_to_a_kiosk();
    mesh.cut_power(RELAY);
    mesh.within(4, |mesh| destination(mesh) == Some(Destination::Certified));
}

/// The road from the gateway forks at wallet 2 into two long ones, each with a kiosk at its end.
fn forked_road(kiosks: usize) -> Mesh {
    let mut mesh = Mesh::new("LGllllllllGlllllllG");
    mesh.chain(&[0, 1, 2]);
    for first in [3, 11].into_iter().take(kiosks) {
        mesh.chain(&Vec::from_iter([2].into_iter().chain(first..first + 8)));
        mesh.wait(10);
    }
    mesh
}

#[test]
fn a_kiosk_takes_no_parent_that_is_far_from_its_route() {
    assert_eq!(forked_road(2)[1].circuits(), 2);
}

#[test]
fn the_feed_of_two_circuits_crosses_their_road_about_once() {
    let [one, two] = [1, 2].map(|kiosks| {
        let (mut mesh, bytes) = (forked_road(kiosks), Rc::new(Cell::new(0)));
        let counter = bytes.clone();
        mesh.on_send = Box::new(move |from, to, message, bytes| {
            if (from, to, message.purpose()) == (1, 2, "circuits") {
                counter.set(counter.get() + bytes);
            }
        });
        for _ in 0..10 {
            (0..200).for_each(|payee| _ = mesh.town.send(19, 20 - payee % 2 * 20, 1 + payee as u64 % 7));
            mesh.town.anchor();
            mesh.publish_to(0);
            mesh.wait(6);
        }
        assert_eq!(mesh[10].lattice().last_checkpoint(), mesh[0].lattice().last_checkpoint());
        bytes.get()
    });
    assert!(two < one * 3 / 2, "{one} bytes for one, and {two} for two");
}

const WALLET: usize = 7;

/// The wallet's nearest node is the kiosk, whose circuit stalls. Returns the count of the watches that stand at the gateway for her.
fn stall_the_kiosk_s_circuit(mesh: &mut Mesh) -> Rc<Cell<usize>> {
    let (watches, asker, mut last) = (Rc::new(Cell::new(0)), mesh.address(WALLET), None);
    let counter = watches.clone();
    mesh.meddle(move |from, to, message| {
        match &message {
            Message::Light(Light::Circuit(..)) => return Vec::new(),
            _ if (from, to) != (RELAY, RELAY - 1) => {}
            Message::Light(Light::Query { label, query, .. }) if query.question.asker == asker => {
                if let Request::Watch(_) = query.question.request {
                    last = Some(*label);
                }
            }
            Message::Light(Light::Cancel(label)) if last == Some(*label) => last = None,
            _ => {}
        }
        counter.set(last.iter().count());
        vec![message]
    });
    watches
}

#[test]
fn a_wallet_that_restarts_behind_a_lagging_kiosk_asks_the_gateway_and_comes_back() {
    let mut mesh = road_to_a_kiosk();
    let watches = stall_the_kiosk_s_circuit(&mut mesh);
    mesh.pay(1, 8, 1);
    mesh.wait(2);
    mesh.cut_power(WALLET);
    mesh.join(FAR_END, WALLET);
    mesh.within(8, |mesh| mesh[WALLET].has_compared());
    mesh.wait(2);
    assert_eq!(watches.get(), 0);
}

#[test]
fn a_claim_that_a_kiosk_is_slow_to_settle_does_not_go_to_the_gateway() {
    let mut mesh = road_to_a_kiosk();
    mesh.town.send(8, WALLET, 5);
    mesh.town.anchor();
    mesh.is_settling = false;
    let grant = mesh.town.heads[8];
    mesh.publish_to(0);
    mesh.within(5, |mesh| mesh.is_claimed(WALLET, &grant));
    let asker = mesh.address(WALLET);
    mesh.on_send = Box::new(move |_, _, message, _| {
        if let Message::Light(Light::Query { query, .. }) = message {
            let is_watch = matches!(query.question.request, Request::Watch(_));
            assert!(!is_watch || query.question.asker != asker || query.way == Way::Shortcut);
        }
    });
    mesh.wait(90);
}
