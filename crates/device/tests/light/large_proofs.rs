//! What a large proof of funds costs two wallets that are alone.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::Message as Light;

use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const KIOSK: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;
const TRADERS: [usize; 2] = [4, 5];

/// The payer has the proof of money that two traders have passed to and fro, and has gone to a stall with no node in reach.
fn alone_with_a_large_proof() -> Mesh {
    let (mut mesh, [one, other]) = (Mesh::new("LGll"), TRADERS);
    mesh.town.pay(other, one, BALANCE);
    for _ in 0..300 {
        mesh.town.pay(one, other, 2 * BALANCE);
        mesh.town.pay(other, one, 2 * BALANCE);
    }
    let income = mesh.town.send(one, PAYER, 2 * BALANCE);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, PAYER);
    mesh.within(30, |mesh| mesh.is_applied(PAYER, &income) && mesh.is_claimed(PAYER, &income));
    mesh.cut_off(KIOSK);
    mesh.join(PAYER, STALL);
    mesh.wait(30);
    mesh
}

/// The bytes that the payer sends for one payment, and those that they would be if nothing were packed.
fn bytes_to_pay(mesh: &mut Mesh, cents: u64) -> (usize, usize) {
    let bytes = Rc::new(RefCell::new((0, 0)));
    let counter = bytes.clone();
    mesh.on_send = Box::new(move |from, _, message, sent| {
        if from == PAYER {
            counter.replace_with(|(packed, plain)| (*packed + sent, *plain + message.encode().len()));
        }
    });
    let send = mesh.pay(PAYER, STALL, cents);
    mesh.within(1, |mesh| mesh.is_applied(STALL, &send));
    bytes.take()
}

#[test]
fn a_proof_leaves_out_the_hashes_and_addresses_that_its_reader_can_work_out() {
    let (packed, plain) = bytes_to_pay(&mut alone_with_a_large_proof(), BALANCE + 1);
    assert!(plain > 60_000 && packed < plain / 5, "{packed} bytes for {plain}");
}

#[test]
fn a_proof_leaves_out_the_chains_that_the_payee_holds() {
    let mut mesh = alone_with_a_large_proof();
    bytes_to_pay(&mut mesh, 3 * BALANCE);
    // The payer's next income follows both long chains, and needs blocks that the stall lacks.
    let [one, other] = TRADERS;
    mesh.cut_off(PAYER);
    mesh.town.pay(0, other, 100);
    mesh.town.pay(other, one, 100);
    let income = mesh.town.send(one, PAYER, 100);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, PAYER);
    mesh.within(30, |mesh| mesh.is_applied(PAYER, &income) && mesh.is_claimed(PAYER, &income));
    mesh.cut_off(KIOSK);
    mesh.join(PAYER, STALL);
    mesh.wait(30);
    let (_, plain) = bytes_to_pay(&mut mesh, 100);
    assert!(plain < 5000, "{plain} bytes");
}

#[test]
fn a_damaged_packed_proof_is_refused_or_gives_only_signed_blocks() {
    let (mut mesh, mut dice) = (alone_with_a_large_proof(), Dice::new(1));
    let (link, tip) = (mesh.link_between(PAYER, STALL), mesh.town.heads[TRADERS[0]]);
    let proof = kestrel_proof::prove(mesh[PAYER].light_wallet().unwrap().held(), &tip, usize::MAX).unwrap();
    let message = Message::Light(Light::Supply(kestrel_light::Item::Payment(tip), proof));
    let bytes = mesh[PAYER].encode(link, &message);
    assert_eq!(Message::decode(&bytes), Some(message));
    for _ in 0..500 {
        let mut damaged = bytes.clone();
        damaged[dice.roll(0..bytes.len())] = dice.roll(0..256) as u8;
        let Some(Message::Light(Light::Supply(_, evidence))) = Message::decode(&damaged) else { continue };
        let verified = mesh[STALL].light_wallet().unwrap().held().verify(evidence).unwrap_or_default();
        assert!(verified.runs().iter().all(|run| mesh.town.lattice.find(&run.last()).is_some()));
    }
}

#[test]
fn a_proof_stops_at_a_final_send_of_the_agency() {
    let mut mesh = Mesh::new("LGll");
    let grants = Vec::from_iter((0..900).map(|turn| mesh.town.send(0, if turn == 450 { PAYER } else { 4 }, 1)));
    mesh.town.anchor();
    mesh.publish();
    mesh.is_settling = false;
    mesh.join(LEDGER, PAYER);
    mesh.within(10, |mesh| mesh.is_claimed(PAYER, &grants[450]));
    mesh.cut_off(LEDGER);
    mesh.join(PAYER, STALL);
    mesh.wait(30);
    let (_, plain) = bytes_to_pay(&mut mesh, BALANCE + 1);
    assert!(plain < 3000, "{plain} bytes");
}

#[test]
fn the_chains_that_were_fetched_for_a_proof_are_not_offered_to_carriers() {
    let mesh = alone_with_a_large_proof();
    let held = mesh[STALL].light_wallet().unwrap().held();
    let carries = [PAYER, TRADERS[1]].map(|account| held.blocks_of(mesh.address(account)).count() > 0);
    assert_eq!(carries, [true, false]);
}

/// The payer also carries the long chains of four busy neighbours, and offers them to the stall when they meet.
#[test]
fn a_proof_of_several_pages_does_not_wait_for_carried_chains() {
    let (mut mesh, neighbours, [customer, trader]) = (Mesh::new("LGllllll"), 4..8, [8, 9]);
    for neighbour in neighbours.clone() {
        (0..1000).for_each(|_| _ = mesh.town.pay(customer, neighbour, 1));
        mesh.publish_to(KIOSK);
        mesh.lose_disk(neighbour);
        mesh.join(KIOSK, neighbour);
        mesh.within(30, |mesh| mesh[neighbour].view().unwrap().holds(&mesh.town.heads[neighbour]));
        mesh.cut_off(KIOSK);
    }
    mesh.join(KIOSK, PAYER);
    for _ in 0..4 {
        (0..900).for_each(|_| _ = mesh.town.send(trader, 0, 1));
        let income = mesh.town.send(trader, PAYER, 10);
        mesh.publish_to(KIOSK);
        mesh.within(30, |mesh| mesh.is_applied(PAYER, &income) && mesh.is_claimed(PAYER, &income));
    }
    mesh.cut_off(KIOSK);
    neighbours.clone().for_each(|neighbour| mesh.join(neighbour, PAYER));
    let carries_all = |mesh: &mut Mesh, carrier: usize| {
        neighbours.clone().all(|neighbour| mesh[carrier].view().unwrap().holds(&mesh.town.heads[neighbour]))
    };
    mesh.within(60, |mesh| carries_all(mesh, PAYER));
    mesh.cut_off(PAYER);

    mesh.has_lanes = true;
    mesh.limit_rate(PAYER, STALL, 20_000);
    mesh.join(PAYER, STALL);
    mesh.wait(1);
    let send = mesh.pay(PAYER, STALL, BALANCE + 40);
    mesh.within(4, |mesh| mesh.is_applied(STALL, &send));
    mesh.within(30, |mesh| carries_all(mesh, STALL));
}

#[test]
fn the_proofs_of_many_sends_of_one_payer_share_her_chain_and_its_signature() {
    let mut mesh = Mesh::new("LGll");
    let sends = Vec::from_iter((0..50).map(|_| mesh.pay(PAYER, KIOSK, 1)));
    let mut builder = kestrel_proof::Builder::new(mesh[PAYER].light_wallet().unwrap().held(), usize::MAX);
    for send in sends.iter().rev() {
        builder.add_payment(&mesh.address(KIOSK), send, kestrel_proof::Sources::Fewest).unwrap();
    }
    assert_eq!(builder.finish().runs.len(), 1);
}

/// A wallet signs 64 claims before it answers its next call, and each proof reads the payer's whole chain.
#[test]
fn claiming_a_backlog_of_proved_payments_builds_no_proof_again() {
    let mut mesh = alone_with_a_large_proof();
    bytes_to_pay(&mut mesh, BALANCE + 1);
    let sends = Vec::from_iter((0..400).map(|_| mesh.pay(PAYER, STALL, 1)));
    let unclaimed = |mesh: &Mesh| sends.iter().filter(|send| !mesh.is_claimed(STALL, send)).count();
    mesh.within(5, |mesh| sends.iter().all(|send| mesh.is_applied(STALL, send)));
    let built = mesh[STALL].light_wallet().unwrap().proofs_built();
    assert!(unclaimed(&mesh) > 200);
    mesh.within(600, |mesh| unclaimed(mesh) == 0);
    assert_eq!(mesh[STALL].light_wallet().unwrap().proofs_built(), built);
}
