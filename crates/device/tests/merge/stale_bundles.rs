//! A device can go on wanting a bundle that nobody has any more. That must not keep its sessions from running.

use kestrel_device::{Message, SettlementState};
use kestrel_sync::{Config, session, transfer};

use super::carried::{agree, settle, wait};
use super::rig::{FAST, History, Mesh, as_keep};
use super::{SHARED, VALLEYS};

const LEDGER: usize = 0;
const GATEWAY: usize = 1;

/// The ledger with the shared history, and a gateway, with no link yet. Every bundle goes as a transfer.
fn uplink(gateways: &History) -> Mesh {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(gateways)]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    let config = Config { inline_bytes: 1, piece_bytes: 100, ..Config::DEFAULT };
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(config));
    mesh
}

/// Whether a message can bring blocks or checkpoints without a session.
fn is_live(message: &Message) -> bool {
    matches!(message, Message::Gossip(_) | Message::Feed(_)) || as_keep(message).is_some()
}

#[test]
fn a_session_that_speaks_of_an_earlier_moment_is_followed_by_one_for_the_blocks_since() {
    let mut mesh = uplink(&SHARED);
    settle(&mut mesh, LEDGER, &SHARED);
    // The bundle of that checkpoint stalls after its first piece.
    mesh.meddler = Box::new(|_, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(_, 2.., _))) => Vec::new(),
        _ if is_live(&message) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(LEDGER, GATEWAY, FAST);
    wait(&mut mesh, 20);
    mesh.cut_off(GATEWAY);

    // The gateway gets the bundle's checkpoint by another way and pays, and the ledger loses its copy of the bundle.
    settle(&mut mesh, GATEWAY, &SHARED);
    mesh.pay(GATEWAY).unwrap();
    mesh.phones[LEDGER] = uplink(&SHARED).phones.remove(LEDGER);
    settle(&mut mesh, LEDGER, &SHARED);
    wait(&mut mesh, 20);
    mesh.meddler = Box::new(|_, message| if is_live(&message) { Vec::new() } else { vec![message] });
    mesh.join(LEDGER, GATEWAY, FAST);
    let took = mesh.until(agree) - 40.0;
    assert!(took < 20.0, "{took} s");
}

#[test]
fn a_peer_that_says_for_ever_that_it_is_fetching_holds_up_sessions_for_two_minutes() {
    let mut mesh = uplink(&VALLEYS[0]);
    mesh.meddler = Box::new(|from, message| match message {
        // The last that the gateway hears of the bundle is that the ledger is fetching it.
        Message::Session(session::Message::Transfer(transfer::Message::State(_, Some(state), _)))
            if from == LEDGER && !is_fetching(state) =>
        {
            Vec::new()
        }
        _ if is_live(&message) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(LEDGER, GATEWAY, FAST);
    mesh.until(agree);
    wait(&mut mesh, 30);
    let paid_at = mesh.now.as_secs_f64();
    mesh.pay(GATEWAY).unwrap();
    let took = mesh.until(agree) - paid_at;
    assert!(took < 120.0, "{took} s");
}

/// A state's fields are private. Its first byte is the interest, and the first of those is to fetch.
fn is_fetching(state: transfer::PeerState) -> bool {
    postcard::to_stdvec(&state).unwrap()[0] == 0
}
