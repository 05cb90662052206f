//! An attacker's circuits must not keep two full nodes from an honest circuit.

use std::thread::sleep;
use std::time::Duration;

use kestrel_adversary::cheat::Cheat;
use kestrel_adversary::cluster::{Cluster, Process, eventually};
use kestrel_adversary::known_bugs::assert_unless_listed;
use kestrel_adversary::wire::Wire;
use kestrel_lattice::Address;
use kestrel_light::circuit::{Cell, CircuitId, Data, Salt, Stream};
use kestrel_light::{Destination, Message as Light, Route};
use kestrel_node::Message;

use super::nodes::{BYSTANDER, CHEAT, GATEWAY, MULE, await_signing, cluster, light, mainland, payment};
use super::rig::{SEVEN, VILLAGE, cut_off_village, during, happens_within, row, settles_beyond_the_row};

/// Joins the village to the gateway by more wallets than an advertisement crosses, so that only a circuit can serve.
fn settles_through_seven_wallets(cluster: &Cluster, gateway: &Process, village: &Process) {
    let _wallets = Vec::from_iter((13..=19).map(|node| match node {
        13 => light(cluster, node, &[GATEWAY]),
        19 => light(cluster, node, &[18, VILLAGE]),
        _ => light(cluster, node, &[node - 1]),
    }));
    await_signing(village);
    let paid = village.pay(1, cluster.addresses[BYSTANDER]).1;
    let id = paid["id"].as_str().unwrap();
    let is_final = happens_within(200, || payment(village, id)["final"] == true);
    assert!(is_final, "it is {} at the gateway, and the route is {}", payment(gateway, id), village.status()["route"]);
}

/// The mule is on nobody's route. He joins two full nodes by a circuit of his own, and stops carrying it once they have
/// greeted each other. They keep only one circuit, so they refuse that through the honest wallet, or never open it.
#[test]
fn squat_a_silent_circuit_does_not_keep_two_full_nodes_from_an_honest_one() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    eventually("the gateway has given up the old link", || nodes[1].status()["peers"] == 1);
    let village = cluster.start(VILLAGE, &[]);
    eventually("it serves", || village.status()["certified"] == true);
    let (mule, id) = (Cheat::new(&cluster, MULE), CircuitId { number: 1, is_senders: true });
    let mut wires = [mule.wire(&nodes[1]), mule.wire(&village)];
    wires.iter().for_each(|wire| wire.send(Light::Circuit(id, Cell::Open(0))));
    let take_cell = |message: &Message| match message {
        Message::Light(Light::Circuit(_, cell)) => Some(cell.clone()),
        _ => None,
    };
    happens_within(4, || {
        for from in 0..2 {
            while let Some(cell) = wires[from].take(take_cell) {
                wires[1 - from].send(Light::Circuit(id, cell));
            }
        }
        false
    });

    settles_through_seven_wallets(&cluster, &nodes[1], &village);
}

/// The mule says that he is a full node and the ledger. The node opens a circuit only if its route starts at a light wallet.
#[test]
fn siren_a_false_full_node_next_door_does_not_keep_a_full_node_from_a_circuit() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    eventually("the gateway has given up the old link", || nodes[1].status()["peers"] == 1);
    let village = cluster.start(VILLAGE, &[]);
    let wire = Wire::dial(&cluster.member(MULE), &village);
    // With any other end, the wallet would see a border between two routes, and open the circuit itself.
    let path = vec![*cluster.member(0).identity.address().0.first_chunk().unwrap()];
    wire.send(Light::Route(Some(Route { destination: Destination::Ledger, path })));
    sleep(Duration::from_secs(1));

    settles_through_seven_wallets(&cluster, &nodes[1], &village);
}

/// A salt that makes a relay prefer one neighbour to another.
fn salt_for(preferred: &Address, other: &Address) -> Salt {
    let draw = |salt: &Salt, key: &Address| blake3::Hasher::new().update(salt).update(&key.0).finalize().as_bytes()[0];
    let is_good = |salt: &Salt| draw(salt, preferred) <= salt[0] && draw(salt, other) > salt[0];
    std::iter::repeat_with(rand::random).find(is_good).unwrap()
}

/// The mule draws nobody's route. He keeps 32 probes to himself through `middle` and `near`, and keeps them all busy. Any
/// other circuit from `middle` closes one of his. He opens that again, and `near` closes the quietest, which is the honest one.
fn elbow(cluster: &Cluster, near: &Process, middle: &Process) -> impl FnMut() + Send + use<> {
    let (mule, gateway) = (Cheat::new(cluster, MULE), cluster.addresses[GATEWAY]);
    let (mut end, mut start) = (mule.wire(near), mule.wire(middle));
    end.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![[0; 4]; 16] })));
    sleep(Duration::from_secs(1));
    let (mut open, mut next) = (Vec::new(), 0);
    let take_cell = |message: &Message| match message {
        Message::Light(Light::Circuit(id, cell)) => Some((*id, cell.clone())),
        _ => None,
    };
    let id = |number| CircuitId { number, is_senders: true };
    move || {
        for turn in 0..2000 {
            while let Some((closed, cell)) = start.take(take_cell) {
                open.retain(|number| cell != Cell::Close || *number != closed.number);
            }
            if open.len() < 32 || turn == 0 {
                for number in &open {
                    let data = Data { stream: Stream::Control, is_last: false, bytes: Vec::new() };
                    start.send(Light::Circuit(id(*number), Cell::Data(data)));
                }
                sleep(Duration::from_millis(2));
            }
            while open.len() < 32 {
                next += 1;
                open.push(next);
                start.send(Light::Circuit(id(next), Cell::Probe(u8::MAX, salt_for(&mule.head.account, &gateway))));
            }
            sleep(Duration::from_micros(200));
        }
        while let Some((id, cell)) = end.take(take_cell) {
            if matches!(cell, Cell::Data(_)) && rand::random_ratio(1, 16) {
                end.send(Light::Circuit(
                    CircuitId { is_senders: false, ..id },
                    Cell::Credit(Stream::Control, u32::MAX),
                ));
            }
        }
    }
}

#[test]
fn elbow_one_key_s_busy_circuits_do_not_keep_finality_from_a_full_node() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    let row = row(&cluster, SEVEN);
    assert_unless_listed(
        during(elbow(&cluster, &row[0], &row[1]), || settles_beyond_the_row(&cluster)),
        "its payment is not final",
    );
}

/// Two keys lie about nothing. Each keeps opening a circuit through `middle` and closing it. `middle` passes on one a second
/// for each, and the next wallet takes one a second from `middle`, so it refuses the honest ones.
fn turnstile(cluster: &Cluster, middle: &Process) -> impl FnMut() + Send + use<> {
    let (mut wires, mut number) = ([CHEAT, MULE].map(|account| Cheat::new(cluster, account).wire(middle)), 0);
    move || {
        number += 1;
        for wire in &mut wires {
            let id = CircuitId { number, is_senders: true };
            wire.send(Light::Circuit(id, Cell::Open(u8::MAX)));
            wire.send(Light::Circuit(id, Cell::Close));
            while wire.take(|_| Some(())).is_some() {}
        }
    }
}

#[test]
fn turnstile_two_keys_that_keep_opening_circuits_do_not_keep_finality_from_a_full_node() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    let row = row(&cluster, SEVEN);
    assert_unless_listed(
        during(turnstile(&cluster, &row[1]), || settles_beyond_the_row(&cluster)),
        "its payment is not final",
    );
}
