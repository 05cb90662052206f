//! Full nodes that merge through light wallets.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Checkpoint, Ref};
use kestrel_sync::transfer::{self, BundleId};
use kestrel_sync::{Peer, session};

use super::rig::{FAST, History, Mesh, PEOPLE, SLOW};
use super::{SHARED, VALLEYS};

/// What has been sent of advertisements and bundles.
#[derive(Default)]
pub struct Traffic {
    adverts: usize,
    bundles: BTreeSet<BundleId>,
    /// The bytes of the pieces that each phone has sent.
    pieces: [usize; 8],
    /// This phone spoils the pieces that it sends.
    forger: Option<usize>,
}

/// Full nodes with these histories, and then so many light wallets, which drop all circuits.
pub fn mesh(full: &[&History], light: usize) -> (Mesh, Rc<RefCell<Traffic>>) {
    let histories: Vec<_> = full.iter().copied().map(Some).chain(vec![None; light]).collect();
    let (mut mesh, traffic) = (Mesh::new(&histories), Rc::new(RefCell::new(Traffic::default())));
    (full.len()..histories.len()).for_each(|phone| mesh.make_light(phone));
    mesh.has_circuits = false;
    let seen = traffic.clone();
    mesh.meddler = Box::new(move |from, mut message| {
        let mut seen = seen.borrow_mut();
        match &mut message {
            Message::Session(session::Message::Advert(..)) => seen.adverts += 1,
            Message::Session(session::Message::Transfer(transfer::Message::Piece(id, _, bytes))) => {
                seen.bundles.insert(*id);
                seen.pieces[from] += bytes.len();
                bytes[0] ^= u8::from(seen.forger == Some(from));
            }
            _ => {}
        }
        vec![message]
    });
    (mesh, traffic)
}

/// Gives a full node the next checkpoint, which anchors all of a history.
pub fn settle(mesh: &mut Mesh, phone: usize, history: &History) {
    let Mesh { phones, fixture, .. } = mesh;
    phones[phone].admit(|lattice| {
        let is_news = |id: &_| !lattice.is_anchored(lattice.find(id).unwrap());
        let mut heads: Vec<_> = history.heads.values().copied().filter(is_news).collect();
        heads.sort();
        let (number, prev) = lattice.last_checkpoint();
        lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads))
    });
}

pub fn chain(mesh: &mut Mesh, phones: &[usize], rate: usize) {
    phones.windows(2).for_each(|pair| mesh.join(pair[0], pair[1], rate));
}

pub fn agree(mesh: &mut Mesh) -> bool {
    mesh.phones[0].lattice().fingerprint() == mesh.phones[1].lattice().fingerprint()
        && mesh.phones[0].lattice().last_checkpoint() == mesh.phones[1].lattice().last_checkpoint()
}

pub fn wait(mesh: &mut Mesh, seconds: u64) {
    let end = mesh.now + Duration::from_secs(seconds);
    mesh.until(|mesh| mesh.now >= end);
}

#[test]
fn valleys_merge_through_three_wallets_and_a_bystander_carries_nothing() {
    valleys_merge_through_three_wallets(false);
}

#[test]
fn what_a_circuit_brings_is_not_carried_as_well() {
    valleys_merge_through_three_wallets(true);
}

fn valleys_merge_through_three_wallets(has_circuits: bool) {
    let [(mut direct, _), (mut mesh, traffic)] = [0, 4].map(|light| {
        let (mut mesh, traffic) = self::mesh(&VALLEYS.each_ref(), light);
        (0..2).for_each(|phone| settle(&mut mesh, phone, &SHARED));
        (mesh, traffic)
    });
    mesh.has_circuits = has_circuits;
    direct.join(0, 1, SLOW);
    chain(&mut mesh, &[0, 2, 3, 4, 1], SLOW);
    mesh.join(3, 5, SLOW);
    let (least, took) = (direct.until(agree), mesh.until(agree));
    assert!(took < least + 8.0, "{took} s against {least} s");
    assert!(mesh.bytes_to(0) < direct.bytes_to(0) * 12 / 10, "{} against {}", mesh.bytes_to(0), direct.bytes_to(0));
    assert!(mesh.bytes_to(5) < 20_000, "{} bytes", mesh.bytes_to(5));

    // A later payment comes by itself, and then all is quiet.
    wait(&mut mesh, 10);
    let before = traffic.borrow().pieces[0];
    mesh.pay(0).unwrap();
    mesh.until(agree);
    assert!(traffic.borrow().pieces[0] - before < 1000);
    wait(&mut mesh, 60);
    let counts = || (traffic.borrow().adverts, traffic.borrow().bundles.len());
    let before = counts();
    wait(&mut mesh, 1200);
    assert!(counts() == before && before.1 <= 3, "{before:?}, and then {:?}", counts());
}

#[test]
fn a_walker_merges_valleys_with_no_checkpoint_in_short_contacts_though_everybody_restarts() {
    let (mut mesh, traffic) = mesh(&VALLEYS.each_ref(), 1);
    let mut contacts = 0;
    while !agree(&mut mesh) {
        mesh.join(contacts % 2, 2, SLOW / 10);
        wait(&mut mesh, 40);
        mesh.cut_off(2);
        contacts += 1;
        match contacts {
            4 => mesh.restart(0),
            5 => mesh.restart(1),
            7 => mesh.restart(2),
            _ => {}
        }
        wait(&mut mesh, 40);
    }
    assert!(contacts > 7, "the restarts came too late");
    assert_eq!(traffic.borrow().bundles.len(), 2, "nothing is packed twice");
}

#[test]
fn a_walker_that_meets_only_light_wallets_brings_the_checkpoints_that_a_node_lacks() {
    let first = SHARED.trade(0..200, 3000);
    let (second, far) = (first.trade(1..200, 3000), first.trade(200..PEOPLE, 500));
    let (mut mesh, _) = mesh(&[&second, &far], 3);
    for (phone, history) in [(0, &*SHARED), (1, &SHARED), (0, &first), (1, &first), (0, &second)] {
        settle(&mut mesh, phone, history);
    }
    mesh.join(0, 2, SLOW);
    mesh.join(1, 3, SLOW);
    for contact in 0.. {
        mesh.join(2 + contact % 2, 4, SLOW);
        wait(&mut mesh, 40);
        mesh.cut_off(4);
        wait(&mut mesh, 40);
        if agree(&mut mesh) {
            break;
        }
    }
    assert_eq!(mesh.phones[1].lattice().last_checkpoint().0, 3);
}

#[test]
fn a_garbled_aggregate_and_a_wallet_that_forges_pieces_cost_only_time() {
    let mut garbled = SHARED.trade(0..300, 3000);
    garbled.garbled = Some(vec![20]);
    let (mut mesh, traffic) = mesh(&[&garbled, &SHARED], 2);
    (0..2).for_each(|phone| settle(&mut mesh, phone, &SHARED));
    traffic.borrow_mut().forger = Some(2);
    chain(&mut mesh, &[0, 2, 1], SLOW);
    wait(&mut mesh, 120);
    assert!(traffic.borrow().pieces[2] > 0 && mesh.phones[1].lattice().len() as usize == SHARED.blocks.len());
    chain(&mut mesh, &[0, 3, 1], SLOW);
    mesh.until(agree);
    assert_eq!(traffic.borrow().bundles.len(), 2);
}

#[test]
fn a_block_that_no_sample_shows_arrives_too() {
    let trade = SHARED.trade(0..200, 500);
    let (mut mesh, _) = mesh(&[&SHARED.rivals(300, 1..2).trade(0..200, 500), &trade], 1);
    chain(&mut mesh, &[0, 2, 1], SLOW);
    mesh.until(agree);
    assert!(mesh.phones[1].lattice().record(Ref(trade.blocks.len() as u32)).seq > 0);
}

#[test]
fn a_request_that_has_been_overtaken_is_answered_with_an_empty_bundle() {
    let trade = SHARED.trade(0..200, 500);
    let (mut mesh, traffic) = mesh(&[&trade, &SHARED], 1);
    (0..2).for_each(|phone| settle(&mut mesh, phone, &SHARED));
    for phone in [0, 1] {
        mesh.join(phone, 2, SLOW);
        wait(&mut mesh, 10);
        mesh.cut_off(2);
    }
    // The request is on its way when the packer loses the blocks that it had advertised.
    mesh.phones[0] = self::mesh(&[&SHARED], 0).0.phones.remove(0);
    settle(&mut mesh, 0, &SHARED);
    mesh.join(0, 2, SLOW);
    wait(&mut mesh, 10);
    assert!((1..100).contains(&traffic.borrow().pieces[0]));
}

#[test]
fn wallets_carry_nothing_for_nodes_that_are_settled_or_have_links_of_their_own() {
    let (mut settled, traffic) = mesh(&[&SHARED, &SHARED], 1);
    (0..2).for_each(|phone| settle(&mut settled, phone, &SHARED));
    chain(&mut settled, &[0, 2, 1], SLOW);
    wait(&mut settled, 300);
    assert_eq!(traffic.borrow().adverts, 0);

    let (mut linked, traffic) = mesh(&[&SHARED, &SHARED, &SHARED], 1);
    chain(&mut linked, &[0, 2, 1, 3, 0], SLOW);
    for _ in 0..150 {
        wait(&mut linked, 2);
        (0..2).for_each(|phone| _ = linked.pay(phone));
    }
    assert!(traffic.borrow().adverts > 0 && traffic.borrow().bundles.is_empty());
}

#[test]
fn a_neighbour_that_asks_for_one_piece_again_and_again_uses_up_only_its_own_budget() {
    let (mut mesh, traffic) = mesh(&[&VALLEYS[0], &SHARED], 1);
    mesh.join(2, 1, SLOW);
    mesh.join(0, 2, FAST);
    mesh.until(|_| traffic.borrow().pieces[0] > 20_000);
    mesh.cut_off(1);
    wait(&mut mesh, 5);
    // The packer asks for its own bundle again and again.
    let want = transfer::Message::Want(*traffic.borrow().bundles.first().unwrap(), 1);
    let want = Message::Session(session::Message::Transfer(want)).encode();
    for _ in 0..100 {
        (0..50).for_each(|_| mesh.phones[2].receive(Peer(1), &want, Duration::ZERO));
        wait(&mut mesh, 1);
    }
    let sent = traffic.borrow().pieces[2];
    // A flow's budget is 25 MB, and must leave room for the largest bundle, of 24 MB.
    assert!((24 << 20..=25 << 20).contains(&sent), "{sent} bytes");
    mesh.join(2, 1, SLOW);
    mesh.until(agree);
}
