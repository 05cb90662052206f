//! A village whose phones are starting one after another does not act as if it were cut off.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::{Destination, Message as Light};
use kestrel_sync::session::Message as Session;

use crate::rig::Mesh;

const HUB: usize = 1;
const KIOSK: usize = 12;

/// The errand lists and the advertisements that are sent.
fn count(mesh: &mut Mesh) -> Rc<[Cell<u32>; 2]> {
    let counts = Rc::<[Cell<u32>; 2]>::default();
    let counter = counts.clone();
    mesh.on_send = Box::new(move |_, _, message, _| match message {
        Message::Light(Light::Errands(..)) => counter[0].update(|count| count + 1),
        Message::Session(Session::Advert(..)) => counter[1].update(|count| count + 1),
        _ => {}
    });
    counts
}

/// Wallets start so many seconds apart, each in range of all before it. The last is a kiosk with a payment to settle.
fn start_village(seconds_apart: u64) -> (Mesh, Rc<[Cell<u32>; 2]>) {
    let mut mesh = Mesh::new("LlllllllllllG");
    mesh.pay(KIOSK, HUB, 5);
    mesh.wait(1);
    let counts = count(&mut mesh);
    for node in HUB..=KIOSK {
        mesh.cut_power(node);
        (HUB..node).for_each(|earlier| mesh.join(node, earlier));
        mesh.wait(seconds_apart);
    }
    (mesh, counts)
}

#[test]
fn errands_and_advertisements_wait_while_new_links_keep_coming() {
    let (mut mesh, counts) = start_village(6);
    mesh.throughout(20, |_| counts.iter().all(|count| count.get() == 0));
    mesh.within(6, |_| counts.iter().all(|count| count.get() > 0));
}

#[test]
fn they_do_not_wait_in_a_village_that_has_started_all_at_once() {
    let (mut mesh, counts) = start_village(0);
    mesh.within(16, |_| counts.iter().all(|count| count.get() > 0));
}

#[test]
fn a_full_node_whose_only_neighbour_comes_from_such_a_village_advertises_without_waiting() {
    let (mut mesh, _) = start_village(6);
    mesh.cut_power(KIOSK);
    mesh.join(KIOSK, HUB);
    let counts = count(&mut mesh);
    mesh.within(16, |_| counts[1].get() > 0);
}

#[test]
fn a_neighbour_that_keeps_restarting_holds_them_back_for_five_minutes_at_most() {
    let (mut mesh, _) = start_village(6);
    let counts = count(&mut mesh);
    while mesh.uptime(HUB).as_secs() < 300 {
        assert_eq!(counts[0].get(), 0);
        mesh.cut_power(KIOSK);
        (HUB..KIOSK).for_each(|other| mesh.join(KIOSK, other));
        mesh.wait(10);
    }
    mesh.within(1, |_| counts[0].get() > 0);
}

/// A line of thirty wallets grows shorter by one link at a time, as relays near the gateway start.
#[test]
fn small_gains_in_a_long_route_are_announced_together() {
    let (mut mesh, last) = (Mesh::new(&format!("LG{}", "l".repeat(30))), 31);
    mesh.chain(&Vec::from_iter(0..=last));
    mesh.wait(5);
    let announcements = Rc::new(Cell::new(0));
    let counter = announcements.clone();
    mesh.on_send = Box::new(move |_, to, message, _| {
        if to == last && matches!(message, Message::Light(Light::Route(_) | Light::Distances(_))) {
            counter.update(|count| count + 1);
        }
    });
    for relay in 3..8 {
        mesh.join(1, relay);
        mesh.wait(5);
    }
    assert_eq!(announcements.get(), 0);
    // A relay that has passed on the first gains holds back the last for another minute.
    mesh.within(120, |mesh| mesh.route(last) == Some((Destination::Ledger, last - 5)));
    mesh.wait(120);
    assert!(announcements.get() <= 4, "{announcements:?}");

    mesh.join(1, last - 2);
    mesh.within(1, |mesh| mesh.route(last) == Some((Destination::Ledger, 4)));
}
