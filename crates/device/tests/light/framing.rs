//! An asker must not make a relay blame an honest gateway.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_light::{Destination, Message as Light, Query, Question};
use kestrel_proof::Evidence;
use kestrel_sync::Peer;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const RELAY: usize = 2;
const STALL: usize = 3;
const UNCERTIFIED: usize = 4;
const ATTACKER: usize = 5;

fn relay_between_two_nodes() -> Mesh {
    let mut mesh = Mesh::new("LGllF");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, STALL]);
    mesh.join(RELAY, UNCERTIFIED);
    mesh.wait(20);
    assert_eq!(mesh.route(STALL), Some((Destination::Ledger, 3)));
    mesh
}

fn attackers_query(mesh: &Mesh, challenge: u128) -> Vec<u8> {
    let question = Question::watching(challenge.to_le_bytes(), mesh.address(ATTACKER), Vec::new());
    let query = Query::sign(&mesh.town.fixture.network, &mesh.town.keys[ATTACKER], question, Evidence::default());
    Message::from(Light::Query { label: 0, hops_left: 9, query: query.into() }).encode()
}

/// The attacker announces no route. He only replaces his query before its answer is back, so that the relay takes the
/// gateway for silent and turns to an uncertified full node.
#[test]
fn frame_an_asker_cannot_make_a_relay_blame_an_honest_gateway() {
    let mut mesh = relay_between_two_nodes();
    let (peer, key) = (Peer(1 << 20), mesh.town.keys[ATTACKER].clone());
    mesh[RELAY].link_up(peer, key.public());
    let (end, mut steps, mut misled) = (mesh.now + Duration::from_secs(60), 0u128, 0);
    while mesh.now < end {
        steps += 1;
        let (bytes, now) = (attackers_query(&mesh, steps), mesh.now);
        mesh[RELAY].receive(peer, &bytes, now);
        mesh.step();
        misled += u128::from(mesh.route(STALL).is_none_or(|(destination, _)| destination != Destination::Ledger));
    }
    assert_eq!(misled, 0, "for {misled} of {steps} steps the stall knew of no certified node");
}

/// The attacker announces no route. Once a second he links, asks, and hangs up before the answer is back. The relay
/// forgets the query and goes on awaiting its answer, so it blames the gateway and turns to an uncertified full node.
#[test]
fn frame_an_asker_who_hangs_up_cannot_make_a_relay_blame_an_honest_gateway() {
    let mut mesh = relay_between_two_nodes();
    let key = mesh.town.keys[ATTACKER].clone();
    let (mut steps, mut misled) = (0, 0);
    for round in 0..300u64 {
        let bytes = attackers_query(&mesh, round.into());
        let (peer, now) = (Peer((1 << 20) + round), mesh.now);
        // He keeps to one of the gateway's turns, so that the other node is never blamed.
        if mesh.route(RELAY).is_some_and(|(destination, _)| destination == Destination::Ledger) {
            mesh[RELAY].link_up(peer, key.public());
            mesh[RELAY].receive(peer, &bytes, now);
            mesh.step();
            mesh[RELAY].link_down(peer);
        }
        while mesh.now < now + Duration::from_secs(1) {
            mesh.step();
            steps += 1;
            misled += u32::from(mesh.route(STALL).is_none_or(|(destination, _)| destination != Destination::Ledger));
        }
    }
    assert_eq!(misled, 0, "for {misled} of {steps} steps the stall knew of no certified node");
}
