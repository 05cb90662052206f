//! A valley that has missed an hour of checkpoints agrees by a roll-up, and gets the single checkpoints afterwards.

use kestrel_device::{Message, SettlementState, boat};
use kestrel_lattice::{RollUp, plain};
use kestrel_sync::session;

use super::SHARED;
use super::rig::{FAST, Mesh, SLOW};
use super::uplinks::{anchor, anchor_up_to};

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const FAR: usize = 2;
const NEIGHBOUR: usize = 3;

/// The far node has just counted a roll-up, and no single checkpoint of it gets through.
fn with_gap() -> Mesh {
    let near = SHARED.trade(0..300, 4000);
    let mut mesh = Mesh::new(&[Some(&near), Some(&near), Some(&SHARED), Some(&SHARED)]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    (0..RollUp::MOST_CHECKPOINTS + 10).for_each(|_| anchor_up_to(&mut mesh, 2));
    anchor(&mut mesh);
    mesh.join(LEDGER, GATEWAY, FAST);
    let counted = mesh.until(|mesh| agrees(mesh, GATEWAY));
    mesh.until(|mesh| mesh.now.as_secs_f64() > counted + 2.0);

    mesh.meddler = Box::new(|_, message| match message {
        Message::Session(session::Message::Singles(_, Some(_))) => Vec::new(),
        other => vec![other],
    });
    mesh.join(GATEWAY, FAR, SLOW);
    mesh.until(|mesh| agrees(mesh, FAR));
    assert_eq!(missing(&mesh, FAR), RollUp::MOST_CHECKPOINTS);
    mesh
}

fn agrees(mesh: &Mesh, phone: usize) -> bool {
    mesh.phones[phone].lattice().digest() == mesh.phones[LEDGER].lattice().digest()
}

fn missing(mesh: &Mesh, phone: usize) -> u64 {
    mesh.phones[phone].lattice().missing_checkpoints()
}

#[test]
fn a_node_that_is_cut_off_and_killed_in_a_gap_keeps_its_verdicts_and_passes_them_on() {
    let mut mesh = with_gap();
    mesh.restart(FAR);
    assert!(agrees(&mesh, FAR));
    let for_a_stranger = mesh.phones[FAR].begin_boat_file(&[boat::Position::default()], Vec::new());
    assert!(matches!(for_a_stranger, Err(boat::Error::LacksCheckpoints)));
    mesh.join(FAR, NEIGHBOUR, SLOW);
    mesh.until(|mesh| agrees(mesh, NEIGHBOUR));
    let (said, due) = plain::said_and_due(mesh.phones[NEIGHBOUR].lattice());
    assert!(said == due);

    mesh.meddler = Box::new(|_, message| vec![message]);
    mesh.join(GATEWAY, FAR, SLOW);
    let began = mesh.now.as_secs_f64();
    let filled = mesh.until(|mesh| missing(mesh, NEIGHBOUR) == 0);
    assert!(filled - began < 10.0, "it took {} s", filled - began);
    assert!(mesh.phones.iter().all(|phone| phone.equivocation().is_none() && phone.false_state_root().is_none()));
}

#[test]
fn a_peer_that_withholds_or_garbles_the_single_checkpoints_is_passed_over() {
    for garbles in [false, true] {
        let mut mesh = with_gap();
        mesh.meddler = Box::new(move |from, message| match message {
            Message::Session(session::Message::Singles(first, Some(mut bytes))) if from == GATEWAY => {
                bytes[100] ^= 1;
                if garbles { vec![session::Message::Singles(first, Some(bytes)).into()] } else { Vec::new() }
            }
            other => vec![other],
        });
        mesh.cut_off(FAR);
        mesh.join(GATEWAY, FAR, SLOW);
        mesh.join(LEDGER, FAR, SLOW);
        let began = mesh.now.as_secs_f64();
        let filled = mesh.until(|mesh| missing(mesh, FAR) == 0);
        assert!(filled - began < 30.0, "it took {} s", filled - began);
        assert!(agrees(&mesh, FAR) && mesh.phones[FAR].equivocation().is_none());
    }
}
