//! A stand-in weighs its own node's disputes against the word of a kiosk that is cut off.

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_sync::{Config, session, transfer};

use super::behind::{PAYER, STRANGER, is_accepted, make_backlog, spend_all};
use super::catching_up::hold_up_download;
use crate::rig::{LEDGER, Mesh};

const KIOSK: usize = 1;
const STALL: usize = 2;
const NEIGHBOUR: usize = 4;

/// `holder` offers the stall's node a backlog, which does not come. The payer then pays her stand-in.
fn sell_during_backlog(holder: usize, add_to_backlog: impl FnOnce(&mut Mesh)) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGFlF");
    mesh.configure(holder, Config { inline_bytes: 1024, ..Config::DEFAULT });
    mesh.join(LEDGER, KIOSK);
    mesh.wait(5);
    mesh.pay(KIOSK, NEIGHBOUR, 1);
    mesh.wait(5);
    hold_up_download(&mut mesh);
    mesh.join(KIOSK, STALL);
    mesh.within(120, |mesh| mesh[STALL].has_stand_in());
    mesh.cut_off(LEDGER);
    mesh.cut_off(STALL);
    mesh.wait(200);

    make_backlog(&mut mesh);
    add_to_backlog(&mut mesh);
    mesh.publish_to(holder);
    mesh.meddle(move |from, to, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        Message::Session(_) if ![from, to].contains(&holder) => Vec::new(),
        Message::Gossip(_) | Message::Feed(_) if to == STALL && from != PAYER => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[KIOSK, STALL, NEIGHBOUR]);
    mesh.within(20, |mesh| mesh[STALL].merge_progress().is_some());
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    let send = mesh.pay(PAYER, STALL, 49);
    (mesh, send)
}

#[test]
fn a_cut_off_kiosk_that_lacks_the_backlog_does_not_pass_money_that_is_spent_there() {
    let (mut mesh, send) = sell_during_backlog(NEIGHBOUR, spend_all);
    mesh.throughout(100, |mesh| !is_accepted(mesh, STALL, &send));
    assert!(mesh[STALL].has_stand_in() && mesh.is_applied(STALL, &send));
}

#[test]
fn it_passes_a_payer_whom_the_backlog_does_not_touch() {
    let (mut mesh, send) = sell_during_backlog(NEIGHBOUR, |_| {});
    mesh.within(30, |mesh| is_accepted(mesh, STALL, &send));
    assert!(mesh[STALL].has_stand_in());
}

#[test]
fn a_kiosk_that_has_the_backlog_passes_an_honest_payer_who_is_in_it() {
    let (mut mesh, send) = sell_during_backlog(KIOSK, |mesh| _ = mesh.town.pay(STRANGER, PAYER, 5));
    mesh.within(30, |mesh| is_accepted(mesh, STALL, &send));
    assert!(mesh[STALL].has_stand_in());
}
