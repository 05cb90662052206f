//! A double spend that the mesh has decided while its uplinks were down ends the same way at the ledger.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Block, BlockId, Body, StoredProof, Verdict};
use kestrel_light::Destination;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const CHEAT: usize = 2;
const STALLS: [usize; 2] = [3, 4];

/// Two stalls that are cut off each take half of a double spend, and the gateway gets both halves.
/// Returns the half that wins there, and the stall that has the other.
fn decided_double_spend(kinds: &str) -> (Mesh, BlockId, usize) {
    let mut mesh = Mesh::new(kinds);
    let backup = mesh.backup(CHEAT);
    let halves = STALLS.map(|stall| {
        mesh.start_from(CHEAT, backup.copy());
        mesh.join(CHEAT, stall);
        mesh.within(150, |mesh| mesh[CHEAT].may_sign());
        let send = mesh.pay(CHEAT, stall, 900);
        mesh.within(30, |mesh| mesh.is_claimed(stall, &send));
        (send, mesh.backup(CHEAT))
    });
    let loser = usize::from(halves[0].0.hash < halves[1].0.hash);
    for (send, disk) in [&halves[loser], &halves[1 - loser]] {
        mesh.start_from(CHEAT, disk.copy());
        mesh.join(GATEWAY, CHEAT);
        mesh.within(60, |mesh| mesh[GATEWAY].lattice().find(send).is_some());
    }
    mesh.cut_off(CHEAT);
    mesh.wait(10);
    assert_eq!(mesh.verdict(GATEWAY, &halves[loser].0), Some(Verdict::Lost));
    (mesh, halves[1 - loser].0, STALLS[loser])
}

/// The stall that has the loser reaches the gateway just as the uplink comes back. The backlog takes 20 s to go up.
fn assert_agreed_winner_is_anchored(kinds: &str) {
    assert_so_after(kinds, |_, winner| winner);
}

/// `meanwhile` is given the winner once the gateway has both halves, and returns the winner after it.
fn assert_so_after(kinds: &str, meanwhile: impl Fn(&mut Mesh, BlockId) -> BlockId) {
    for delay in [50, 150, 300, 600].map(Duration::from_millis) {
        let (mut mesh, winner, stall) = decided_double_spend(kinds);
        let winner = meanwhile(&mut mesh, winner);
        mesh.delay(GATEWAY, LEDGER, delay);
        mesh.delay(LEDGER, GATEWAY, delay);
        mesh.meddle(
            |_, to, message| {
                if to == LEDGER && matches!(message, Message::Session(_)) { Vec::new() } else { vec![message] }
            },
        );
        mesh.join(LEDGER, GATEWAY);
        mesh.within(5, |mesh| mesh.route(GATEWAY) == Some((Destination::Ledger, 1)));
        mesh.join(GATEWAY, stall);
        mesh.wait(20);
        mesh.cut(LEDGER, GATEWAY);
        mesh.stop_meddling();
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(30);
        let ledger = mesh[LEDGER].lattice();
        assert!(ledger.is_anchored(ledger.find(&winner).unwrap()), "the agreed loser is final, at {delay:?}");
    }
}

#[test]
fn a_full_stall_cannot_get_a_known_loser_anchored_as_the_uplink_returns() {
    assert_agreed_winner_is_anchored("LGlFF");
}

#[test]
fn a_light_stall_cannot_get_a_known_loser_anchored_as_the_uplink_returns() {
    assert_agreed_winner_is_anchored("LGlll");
}

/// The gateway has got a still lower rival in a bundle, so its only signature is a thousand blocks on.
#[test]
fn a_known_loser_is_not_anchored_though_its_winner_is_too_long_to_go_first() {
    assert_so_after("LGlll", |mesh, winner| {
        let (network, key) = (mesh.town.fixture.network.clone(), mesh.town.keys[CHEAT].clone());
        let lattice = mesh[GATEWAY].lattice();
        let prev = lattice.block(lattice.find(&winner).unwrap()).prev_id().unwrap();
        let payment =
            |prev: &BlockId, minute| Block::after(prev, Body::send(prev.account, 1.try_into().unwrap(), minute));
        let mut rivals = (0..).map(|minute| payment(&prev, minute));
        let mut block = rivals.find(|block| network.id(block).hash < winner.hash).unwrap();
        let lowest = network.id(&block);
        mesh[GATEWAY].admit(|lattice| {
            for left in (0..1000).rev() {
                let id = network.id(&block);
                lattice.insert(&id, &block, (left == 0).then(|| StoredProof::Signed(key.sign_block(&id))).as_ref());
                block = payment(&id, 0);
            }
        });
        lowest
    });
}
