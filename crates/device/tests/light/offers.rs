//! A wallet offers a neighbour only so many of the payments to her at a time, and she gets them all the same.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Body, Keyring, Run};
use kestrel_light::{Item, Message as Light};
use kestrel_proof::{Base, Evidence};
use kestrel_sync::{Config, Peer};
use kestrel_wallet::Keep;

use crate::rig::{BALANCE, Mesh};

const CARRIER: usize = 1;
const PAYEE: usize = 2;
const MOST_OFFERED: usize = 256;

/// An account's chain from its `open`.
fn chain(mesh: &Mesh, account: usize) -> Evidence {
    let run = Run::ending_at(&mesh.town.lattice, mesh.town.at(&mesh.town.heads[account]), 1);
    let open = Base::Open(Box::new(mesh.town.fixture.enrolment(account as u64)));
    Evidence { bases: vec![open], ..Evidence::of_run(run) }
}

/// One payer pays her 600 times, and another once. The carrier gets all that in one message, and nobody has a route.
/// Returns the payments, and the most offers of payments that the carrier makes at once.
fn flood(is_payee_in_range: bool) -> (Mesh, Vec<BlockId>, usize) {
    let mut mesh = Mesh::new("Lll");
    // The flood sorts first. Each payer's money is provisional, so her chain alone proves nothing.
    let [flooder, customer] = if mesh.address(3) < mesh.address(4) { [3, 4] } else { [4, 3] };
    let mut sends = Vec::new();
    for (payer, count) in [(flooder, 600), (customer, 1)] {
        mesh.town.send(payer, 0, BALANCE);
        mesh.town.sign(0, kestrel_lattice::fixture::mint(600));
        let source = mesh.town.send(0, payer, 600);
        mesh.town.sign(payer, Body::Receive { source });
        sends.extend((0..count).map(|_| mesh.town.send(payer, PAYEE, 1)));
    }
    let mut evidence = chain(&mesh, 0);
    [flooder, customer].into_iter().for_each(|payer| evidence.append(chain(&mesh, payer)));

    let offered = Rc::new(Cell::new(0));
    let counter = Rc::clone(&offered);
    mesh.meddle(move |from, _, message| {
        if let (CARRIER, Message::Light(Light::Offer(items))) = (from, &message) {
            counter.set(counter.get() + items.iter().filter(|item| matches!(item, Item::Payment(_))).count());
        }
        vec![message]
    });
    if is_payee_in_range {
        mesh.join(CARRIER, PAYEE);
        mesh.wait(1);
    }
    offered.set(0);
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[flooder].public(), mesh.now);
    let keep = Keep { id: mesh.town.heads[flooder], evidence };
    mesh[CARRIER].link_up(peer, key);
    mesh[CARRIER].receive(peer, &Message::Owner(kestrel_wallet::Message::Keep(keep)).encode(), now);
    mesh.step();
    mesh[CARRIER].link_down(peer);
    if !is_payee_in_range {
        mesh.join(CARRIER, PAYEE);
    }
    let mut most = offered.take();
    mesh.throughout(1, |_| {
        most = most.max(offered.take());
        true
    });
    (mesh, sends, most)
}

#[test]
fn a_flood_of_payments_makes_few_offers_and_every_payment_reaches_its_payee() {
    for is_payee_in_range in [true, false] {
        println!("the payee is in range: {is_payee_in_range}");
        let (mut mesh, sends, offered) = flood(is_payee_in_range);
        assert_eq!(offered, MOST_OFFERED);
        assert!(mesh.is_applied(PAYEE, &sends[600]), "the flood has crowded out the customer's payment");
        mesh.within(30, |mesh| sends.iter().all(|send| mesh.is_applied(PAYEE, send)));
    }
}

/// Says whether one device has offered a block to another. It loses the messages that `is_lost` picks, by their sender.
fn watch_offers(
    mesh: &mut Mesh,
    link: [usize; 2],
    id: BlockId,
    is_lost: fn(usize, &Message) -> bool,
) -> Rc<Cell<bool>> {
    let is_offered = Rc::new(Cell::new(false));
    let recorder = Rc::clone(&is_offered);
    mesh.meddle(move |from, to, message| {
        if [from, to] == link && matches!(&message, Message::Light(Light::Offer(it)) if it.contains(&Item::Chain(id))) {
            recorder.set(true);
        }
        if is_lost(from, &message) { Vec::new() } else { vec![message] }
    });
    is_offered
}

/// The start finds room for the payment's proof, so its verdict changes before the wallet has looked at what it holds.
#[test]
fn a_payee_who_is_the_only_witness_offers_the_payment_after_a_restart_that_changes_its_verdict() {
    const PAYER: usize = 3;
    let mut mesh = Mesh::new("Llll");
    mesh.configure(PAYEE, Config { light_proved_bytes: 0, ..Config::DEFAULT });
    mesh.join(PAYER, PAYEE);
    let send = mesh.pay(PAYER, PAYEE, 7);
    mesh.within(3, |mesh| mesh.is_saved(PAYER, &send));
    assert!(!mesh.is_applied(PAYEE, &send));
    mesh.cut_power(PAYEE);
    let is_offered = watch_offers(&mut mesh, [PAYEE, CARRIER], send, |_, _| false);
    mesh.join(PAYEE, CARRIER);
    mesh.within(4, |_| is_offered.get());
}

#[test]
fn a_witness_that_drops_the_block_after_its_own_while_it_has_a_route_offers_its_own_when_the_route_goes() {
    const FULL: usize = 3;
    const PAYER: usize = 4;
    const WITNESS: usize = 2;
    let mut mesh = Mesh::new("LllFl");
    let holds = |mesh: &Mesh, id| mesh[WITNESS].light_wallet().unwrap().held().holds(&id);
    mesh.join(PAYER, WITNESS);
    let witnessed = mesh.pay(PAYER, FULL, 7);
    mesh.within(3, |mesh| mesh.is_saved(PAYER, &witnessed));
    let is_offered = watch_offers(&mut mesh, [WITNESS, CARRIER], witnessed, |from, message| {
        from == PAYER && matches!(message, Message::Owner(_))
    });
    let carried = mesh.pay(PAYER, FULL, 8);
    mesh.within(30, |mesh| holds(mesh, carried));
    mesh.cut_off(PAYER);
    mesh.chain(&[FULL, WITNESS, CARRIER]);
    mesh.wait(300);

    mesh.configure(WITNESS, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    mesh.within(130, |mesh| !holds(mesh, carried));
    mesh.wait(1);
    mesh.cut_off(FULL);
    mesh.within(4, |_| is_offered.get());
}
