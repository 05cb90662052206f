//! Packers and relays that try to keep two honest full nodes from merging through light wallets.
//!
//! Each attacker is a real device whose messages are changed on their way out.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_light::circuit::Cell;
use kestrel_sync::{Peer, session, transfer};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::SHARED;
use super::carried::{agree, chain, mesh, wait};
use super::rig::{FAST, Mesh, SLOW};

/// The honest full nodes.
const PACKER: usize = 0;
const READER: usize = 1;

/// The packer with payments that the reader lacks, the reader, and so many light wallets.
fn two_nodes_and(wallets: usize) -> Mesh {
    mesh(&[&SHARED.trade(0..200, 3000), &SHARED], wallets).0
}

/// Builds a value whose fields are private from others with the same encoding.
fn reinterpret<T: DeserializeOwned>(value: &impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

fn path(hops: u8, is_unbroken: bool) -> session::Path {
    reinterpret(&(hops, is_unbroken))
}

/// Makes these devices say nothing about bundles.
fn silence(mesh: &mut Mesh, attackers: std::ops::Range<usize>) {
    mesh.meddler = Box::new(move |from, message| match message {
        Message::Session(session::Message::Transfer(_)) if attackers.contains(&from) => Vec::new(),
        _ => vec![message],
    });
}

#[test]
fn three_packers_that_never_answer_delay_an_honest_one_by_four_minutes_at_most() {
    const WALLET: usize = 5;
    let honest = SHARED.trade(0..200, 500);
    let false_ones = [200..250, 250..300, 300..350].map(|people| SHARED.trade(people, 50));
    let (mut mesh, _) = mesh(&[&honest, &SHARED, &false_ones[0], &false_ones[1], &false_ones[2]], 1);
    silence(&mut mesh, 2..WALLET);
    (READER..WALLET).for_each(|node| mesh.join(node, WALLET, SLOW));
    wait(&mut mesh, 130);
    mesh.join(PACKER, WALLET, SLOW);
    let took = mesh.until(agree) - 130.0;
    assert!(took < 250.0, "{took} s");
}

#[test]
fn trickle_a_bundle_that_never_ends_does_not_keep_the_reader_from_asking_another_packer() {
    const ATTACKER: usize = 2;
    const WALLET: usize = 3;
    const BYTES_A_SECOND: usize = 200;
    let (honest, endless) = (SHARED.trade(0..200, 500), SHARED.trade(200..400, 12_000));
    let (mut mesh, _) = mesh(&[&honest, &SHARED, &endless], 1);
    mesh.join(READER, WALLET, SLOW);
    mesh.join(ATTACKER, WALLET, BYTES_A_SECOND);
    wait(&mut mesh, 30);
    mesh.join(PACKER, WALLET, SLOW);
    let before = mesh.phones[READER].lattice().len();
    let due = mesh.phones[PACKER].lattice().len();
    assert!(before < due);
    let took = mesh.until(|mesh| mesh.phones[READER].lattice().len() >= due) - 30.0;
    assert!(took < 70.0, "{took} s");
    assert_eq!(mesh.phones[READER].lattice().len(), due, "the slow bundle has ended after all");
}

#[test]
fn a_relay_that_claims_the_nearest_copy_and_gives_nothing_is_passed_over() {
    const ATTACKER: usize = 6;
    let mut mesh = two_nodes_and(5);
    mesh.meddler = Box::new(|from, mut message| {
        use transfer::Message::{Manifest, Piece, State};
        if from == ATTACKER
            && let Message::Session(session::Message::Transfer(about_bundle)) = &mut message
        {
            let (serves, distance, wants_spare) = (2u8, Some(0u8), false);
            match about_bundle {
                State(_, Some(state), _) | Manifest(_, state, _) => {
                    *state = reinterpret(&(serves, distance, wants_spare))
                }
                Piece(..) => return Vec::new(),
                _ => {}
            }
        }
        vec![message]
    });
    // The lie makes wallet 4 seem nearer than wallet 3 to wallet 5, and turns wallet 4 away from its true route.
    chain(&mut mesh, &[PACKER, 2, 3, 4, 5, READER], SLOW);
    chain(&mut mesh, &[PACKER, ATTACKER, 5], FAST);
    let took = mesh.until(agree);
    assert!(took < 90.0, "{took} s");
}

#[test]
fn a_relay_that_is_first_with_an_advertisement_and_overstates_its_hops_does_not_stop_it() {
    const ATTACKER: usize = 4;
    let mut mesh = two_nodes_and(3);
    mesh.meddler = Box::new(|from, message| match message {
        Message::Session(session::Message::Advert(advert, _)) if from == ATTACKER => {
            vec![Message::Session(session::Message::Advert(advert, path(200, true)))]
        }
        _ => vec![message],
    });
    chain(&mut mesh, &[PACKER, ATTACKER, 2], FAST);
    wait(&mut mesh, 5);
    chain(&mut mesh, &[PACKER, 2, 3, READER], SLOW);
    let took = mesh.until(agree);
    assert!(took < 30.0, "{took} s");
}

#[test]
fn a_bundle_that_is_offered_before_its_request_has_come_is_asked_for_again() {
    const ATTACKER: usize = 3;
    let mut mesh = two_nodes_and(2);
    silence(&mut mesh, ATTACKER..ATTACKER + 1);
    mesh.join(PACKER, 2, SLOW);
    chain(&mut mesh, &[PACKER, ATTACKER, READER], FAST);
    wait(&mut mesh, 10);
    mesh.join(2, READER, SLOW);
    let took = mesh.until(agree);
    assert!(took < 30.0, "{took} s");
}

#[test]
fn a_walker_fetches_though_a_neighbour_of_the_packer_claims_a_path_to_the_reader() {
    const WALKER: usize = 2;
    const ATTACKER: usize = 3;
    let (mut mesh, overheard) = (two_nodes_and(2), Rc::new(RefCell::new(None)));
    let readers_advert = overheard.clone();
    mesh.meddler = Box::new(move |from, message| {
        if from == READER
            && let Message::Session(session::Message::Advert(advert, _)) = &message
        {
            *readers_advert.borrow_mut() = Some(advert.clone());
        }
        vec![message]
    });
    let visit = |mesh: &mut Mesh, node| {
        mesh.join(WALKER, node, SLOW);
        wait(mesh, 40);
        mesh.cut_off(WALKER);
    };
    visit(&mut mesh, PACKER);
    visit(&mut mesh, READER);

    // The attacker's is the third link. It stays up for the whole of the visit.
    mesh.join(WALKER, ATTACKER, FAST);
    wait(&mut mesh, 1);
    let echo = Message::Session(session::Message::Advert(overheard.take().unwrap(), path(1, true)));
    mesh.phones[WALKER].receive(Peer(2), &echo.encode(), Duration::ZERO);
    visit(&mut mesh, PACKER);
    visit(&mut mesh, READER);
    assert!(agree(&mut mesh));
}

#[test]
fn a_relay_that_lets_a_circuit_open_and_then_stalls_it_is_passed_over() {
    const ATTACKER: usize = 4;
    let mut mesh = two_nodes_and(3);
    mesh.has_circuits = true;
    let mut passed = BTreeMap::new();
    mesh.meddler = Box::new(move |from, message| match &message {
        Message::Light(kestrel_light::Message::Circuit(id, Cell::Data(_))) if from == ATTACKER => {
            // Each end's greeting and the proof of its key get through.
            let cells = passed.entry((id.number, id.is_senders)).or_insert(0);
            *cells += 1;
            if *cells <= 2 { vec![message] } else { Vec::new() }
        }
        Message::Session(_) if from == ATTACKER => Vec::new(),
        _ => vec![message],
    });
    chain(&mut mesh, &[PACKER, ATTACKER, READER], FAST);
    wait(&mut mesh, 5);
    assert_eq!(mesh.phones[READER].circuits(), 1);
    chain(&mut mesh, &[PACKER, 2, 3, READER], SLOW);
    let took = mesh.until(agree);
    assert!(took < 250.0, "{took} s");
}
