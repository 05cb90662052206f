//! The third audit's attacks that need links with a delay, or a day to pass.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_light::{Destination, Message as Light, Query, Question};
use kestrel_proof::Evidence;
use kestrel_sync::Peer;
use kestrel_wallet::Check;

use crate::rig::{LEDGER, MINUTE, Mesh};

/// The attacker announces no route. He only replaces his query before its answer is back, so that the relay takes the
/// gateway for silent and turns to an uncertified full node.
#[test]
#[ignore = "this attack still works"]
fn frame_an_asker_cannot_make_a_relay_blame_an_honest_gateway() {
    const GATEWAY: usize = 1;
    const RELAY: usize = 2;
    const STALL: usize = 3;
    const UNCERTIFIED: usize = 4;
    const ATTACKER: usize = 5;
    let mut mesh = Mesh::new("LGllF");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, STALL]);
    mesh.join(RELAY, UNCERTIFIED);
    mesh.wait(20);
    assert_eq!(mesh.route(STALL), Some((Destination::Ledger, 3)));

    let (peer, key, network) = (Peer(1 << 20), mesh.town.keys[ATTACKER].clone(), mesh.town.fixture.network.clone());
    mesh[RELAY].link_up(peer, key.public());
    let (end, mut steps, mut misled) = (mesh.now + Duration::from_secs(60), 0u128, 0);
    while mesh.now < end {
        steps += 1;
        let question = Question {
            challenge: steps.to_le_bytes(),
            asker: key.public().address(),
            is_retry: false,
            leaf: None,
            blocks: Vec::new(),
            wants: Vec::new(),
            payees: Vec::new(),
        };
        let query = Box::new(Query::sign(&network, &key, question, Evidence::default()));
        let (bytes, now) = (Message::from(Light::Query { label: 0, hops_left: 9, query }).encode(), mesh.now);
        mesh[RELAY].receive(peer, &bytes, now);
        mesh.step();
        misled += u128::from(mesh.route(STALL).is_none_or(|(destination, _)| destination != Destination::Ledger));
    }
    assert_eq!(misled, 0, "for {misled} of {steps} steps the stall knew of no certified node");
}

/// Anybody who has been to town can bring a state root and nothing else. No villager's proof is as new as that.
#[test]
#[ignore = "this attack still works"]
fn herald_a_bare_state_root_does_not_stop_a_cut_off_village_from_trading() {
    const PAYER: usize = 1;
    const STALL: usize = 2;
    const WALKER: usize = 3;
    let mut mesh = Mesh::new("Llll");
    mesh.join(PAYER, STALL);
    mesh.wait(1);
    let before = mesh.pay(PAYER, STALL, 7);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &before));

    mesh[LEDGER].set_minute(MINUTE + 25 * 60);
    mesh.town.send(4, 5, 1);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
    mesh.join(LEDGER, WALKER);
    mesh.wait(5);
    mesh.cut_off(WALKER);
    mesh.join(WALKER, STALL);
    mesh.wait(5);
    mesh.cut_off(WALKER);

    let after = mesh.pay(PAYER, STALL, 7);
    mesh.wait(10);
    assert_eq!((mesh.check(STALL, &after), mesh.is_claimed(STALL, &after)), (Check::Unchecked, true));
}
