//! A full node reaches the ledger along any honest path, whatever a key beside that path does with routes and circuits.

use std::cell::Cell as Counter;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::Destination::Ledger;
use kestrel_light::circuit::Cell;
use kestrel_light::{Message as Light, Route};
use kestrel_sync::{gossip, session};

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const NODE: usize = 2;
const LIAR: usize = 3;
/// More wallets than an advertisement crosses, so that no carried bundle can stand in for a circuit.
const ROAD: [usize; 8] = [4, 5, 6, 7, 8, 9, 10, 11];

fn mesh(liar: char) -> Mesh {
    Mesh::just_cut_off(&format!("LGF{liar}{}", "l".repeat(ROAD.len())))
}

fn build_road(mesh: &mut Mesh) {
    mesh.chain(&[&[LEDGER, GATEWAY], &ROAD[..], &[NODE]].concat());
}

fn name_on_route(mesh: &Mesh, device: usize) -> [u8; 4] {
    *mesh[device].identity().address().0.first_chunk().unwrap()
}

/// The node's flooded queries would get it a carried bundle, so the tests of probes drop them.
fn is_flooded(message: &Message) -> bool {
    matches!(message, Message::Light(Light::FloodedQuery(_)))
}

/// The liar claims to be the ledger, and sends only what `lets_out` allows. What it drops on circuits it drops silently.
fn lie(mesh: &mut Mesh, lets_out: impl FnMut(usize, &Message) -> bool + 'static) {
    lie_with(mesh, false, lets_out);
}

fn lie_with(mesh: &mut Mesh, has_floor: bool, mut lets_out: impl FnMut(usize, &Message) -> bool + 'static) {
    let ledger = name_on_route(mesh, LEDGER);
    let route = Message::from(Light::Route(Some(Route { destination: Ledger, path: vec![ledger] })));
    mesh.meddle(move |from, to, message| match message {
        _ if is_flooded(&message) && !has_floor => Vec::new(),
        _ if from != LIAR => vec![message],
        Message::Light(Light::Route(_)) if to != GATEWAY => vec![route.clone()],
        _ if lets_out(to, &message) => vec![message],
        _ => Vec::new(),
    });
}

fn is_for_wallets(message: &Message) -> bool {
    matches!(message, Message::Light(Light::Hello(_) | Light::Query { .. } | Light::Report(..)))
}

/// The node's own payment becomes final there, which takes a way to the ledger and a way back.
#[track_caller]
fn settles_within(mesh: &mut Mesh, seconds: u64) {
    let send = mesh.pay(NODE, GATEWAY, 7);
    mesh.within(seconds, |mesh| mesh.is_final(NODE, &send));
}

#[test]
fn a_false_full_node_next_door_is_passed_over_for_as_long_as_it_stays() {
    let mut mesh = mesh('F');
    lie(&mut mesh, |_, _| false);
    mesh.join(NODE, LIAR);
    build_road(&mut mesh);
    mesh.within(2, |mesh| mesh.route(NODE) == Some((Ledger, 1)));
    for _ in 0..30 {
        settles_within(&mut mesh, 100);
        mesh.wait(40);
    }
}

#[test]
fn a_node_with_nothing_to_settle_still_hears_of_a_payment_to_it() {
    let mut mesh = mesh('F');
    lie(&mut mesh, |_, _| false);
    mesh.join(NODE, LIAR);
    build_road(&mut mesh);
    let send = mesh.pay(GATEWAY, NODE, 7);
    mesh.within(100, |mesh| mesh.is_final(NODE, &send));
}

#[test]
fn a_circuit_that_a_relay_has_stalled_does_not_keep_out_another_to_the_same_node() {
    let mut mesh = mesh('l');
    mesh.chain(&[LEDGER, GATEWAY, LIAR, NODE]);
    mesh.within(2, |mesh| mesh[NODE].circuits() == 1);
    mesh.wait(2);
    lie(&mut mesh, |_, message| is_for_wallets(message));
    mesh.chain(&[&[GATEWAY], &ROAD[..], &[NODE]].concat());
    settles_within(&mut mesh, 200);
}

/// With no liar, that happens when each has demoted its way to the gateway, and takes the other's second best route.
#[test]
fn two_nodes_whose_routes_pass_through_each_other_do_not_settle_for_the_circuit_between_them() {
    const OTHER: usize = 3;
    const BETWEEN: usize = 12;
    let mut mesh = Mesh::new(&format!("LGFF{}l", "l".repeat(ROAD.len())));
    let [ledger, node, other, between] = [LEDGER, NODE, OTHER, BETWEEN].map(|device| name_on_route(&mesh, device));
    mesh.meddle(move |from, to, message| match message {
        _ if is_flooded(&message) => Vec::new(),
        Message::Light(Light::Route(_)) if from == BETWEEN => {
            let path = vec![ledger, if to == NODE { other } else { node }, between];
            vec![Light::Route(Some(Route { destination: Ledger, path })).into()]
        }
        _ => vec![message],
    });
    mesh.chain(&[NODE, BETWEEN, OTHER]);
    mesh.within(5, |mesh| mesh[NODE].circuits() == 1);
    build_road(&mut mesh);
    settles_within(&mut mesh, 200);
}

/// The search is random. With five wallets drawn, about one probe in ten gets through, and they come two minutes apart.
#[test]
fn a_relay_beside_the_road_that_passes_queries_and_drops_circuits_is_passed_over() {
    for drawn in [&ROAD[4..5], &ROAD[3..]] {
        let mut mesh = mesh('l');
        lie(&mut mesh, |_, message| is_for_wallets(message));
        build_road(&mut mesh);
        mesh.join(LIAR, GATEWAY);
        drawn.iter().for_each(|wallet| mesh.join(LIAR, *wallet));
        mesh.wait(2);
        settles_within(&mut mesh, 3600);
    }
}

/// The same search, with the salts of 300 other starts of the node (B26). Some searches take longer, and the floor must then do.
#[test]
fn such_a_relay_is_passed_over_within_an_hour_whatever_salts_are_drawn() {
    for starts in 1..=300 {
        let mut mesh = mesh('l');
        (0..starts).for_each(|_| mesh.cut_power(NODE));
        mesh.join(GATEWAY, NODE);
        mesh.within(60, |mesh| mesh[NODE].may_sign());
        mesh.cut_off(NODE);
        lie_with(&mut mesh, true, |_, message| is_for_wallets(message));
        build_road(&mut mesh);
        mesh.join(LIAR, GATEWAY);
        ROAD[3..].iter().for_each(|wallet| mesh.join(LIAR, *wallet));
        mesh.wait(2);
        let (began, send) = (mesh.now, mesh.pay(NODE, GATEWAY, 7));
        mesh.within(24 * 3600, |mesh| mesh.is_final(NODE, &send));
        let seconds = (mesh.now - began).as_secs();
        assert!(seconds <= 3600, "the search took over an hour: {seconds} s after {starts} starts");
    }
}

#[test]
fn checkpoints_from_a_neighbour_that_keeps_the_node_s_blocks_from_the_ledger_are_not_enough() {
    let mut mesh = mesh('F');
    mesh.meddle(|from, to, message| match message {
        _ if is_flooded(&message) => Vec::new(),
        Message::Gossip(gossip::Message::Runs(_)) if (from, to) == (NODE, LIAR) => Vec::new(),
        Message::Session(session::Message::Frame(..) | session::Message::Advert(..)) if to == LIAR => Vec::new(),
        // Or a wallet on the road would take the block there, as its witness.
        Message::Owner(kestrel_wallet::Message::Keep(_)) if from == NODE => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[GATEWAY, LIAR, NODE]);
    build_road(&mut mesh);
    mesh.wait(2);
    let (send, began) = (mesh.pay(NODE, GATEWAY, 7), mesh.now);
    while !mesh.is_final(NODE, &send) {
        assert!((mesh.now - began).as_secs() < 500, "it is not final");
        let other = mesh.pay(GATEWAY, LIAR, 1);
        mesh.within(30, |mesh| mesh.is_final(NODE, &other));
        mesh.wait(20);
    }
}

/// The gateway closes each of the node's circuits as needless, until one is a probe.
fn assert_node_with_a_twin_catches_up(idle_seconds: u64, seconds: u64) {
    let mut mesh = mesh('l');
    mesh.wait(idle_seconds);
    let key = mesh[NODE].identity().key.public();
    mesh[GATEWAY].link_up(kestrel_sync::Peer(1 << 40), key);
    mesh.meddle(|_, _, message| if is_flooded(&message) { Vec::new() } else { vec![message] });
    build_road(&mut mesh);
    let send = mesh.pay(GATEWAY, NODE, 7);
    mesh.within(seconds, |mesh| mesh.is_final(NODE, &send));
}

#[test]
fn a_node_catches_up_though_another_with_its_key_is_linked_to_the_only_gateway() {
    assert_node_with_a_twin_catches_up(0, 100);
}

/// The 90 s before a probe run from the first heartbeat that shows the node to be behind, and those come every 25 s.
#[test]
fn a_node_with_a_twin_catches_up_at_any_phase_of_the_heartbeats() {
    (60..85).step_by(5).for_each(|idle_seconds| assert_node_with_a_twin_catches_up(idle_seconds, 25 + 90 + 2));
}

/// How many probes the node opens in an hour in which `each_minute` runs.
fn probes_in_an_hour(mut mesh: Mesh, each_minute: impl Fn(&mut Mesh)) -> usize {
    let probes = Rc::new(Counter::new(0));
    let count = probes.clone();
    mesh.meddle(move |from, _, message| {
        if from == NODE && matches!(message, Message::Light(Light::Circuit(_, Cell::Probe(..)))) {
            count.set(count.get() + 1);
        }
        vec![message]
    });
    for _ in 0..60 {
        each_minute(&mut mesh);
        mesh.wait(60);
    }
    probes.get()
}

#[test]
fn a_node_that_is_in_step_or_cut_off_opens_no_probes_and_an_idle_one_few() {
    let connected = || {
        let mut mesh = mesh('l');
        build_road(&mut mesh);
        mesh
    };
    assert_eq!(probes_in_an_hour(connected(), |mesh| _ = mesh.pay(GATEWAY, LIAR, 1)), 0);
    assert!(probes_in_an_hour(connected(), |_| ()) <= 36);
    let mut cut_off = connected();
    cut_off.cut(LEDGER, GATEWAY);
    assert_eq!(probes_in_an_hour(cut_off, |mesh| _ = mesh.pay(NODE, LIAR, 1)), 0);
}
