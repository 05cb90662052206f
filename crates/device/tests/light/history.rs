//! A payment stays open in a light wallet's history until it is final, and then the wallet gets the proof of that.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Run, StoredProof};
use kestrel_proof::{Evidence, Judgement};
use kestrel_sync::{Config, Peer};
use kestrel_wallet::HeadReply;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const WALLET: usize = 3;
/// This account has no device.
const STRANGER: usize = 4;

#[test]
fn a_payment_that_only_a_losing_receive_has_named_is_applied_when_it_arrives() {
    payment_arrives_after_its_receive_has_lost(1);
}

/// The owner's leaf covers the receive's sequence number, and does not show which block has it.
#[test]
fn so_is_one_whose_receive_is_not_yet_known_to_have_lost() {
    payment_arrives_after_its_receive_has_lost(3);
}

fn payment_arrives_after_its_receive_has_lost(rival_blocks: u64) {
    let mut mesh = Mesh::new("LGll");
    let (fork, key) = (mesh.town.heads[WALLET], mesh.town.keys[WALLET].clone());
    let income = mesh.town.send(STRANGER, WALLET, 7);

    // An earlier disk of the owner's claimed the payment. That receive comes back without its source.
    let receive = Block::after(&fork, Body::Receive { source: income });
    let signed = key.sign_block(&mesh.town.fixture.network.id(&receive));
    let evidence = Evidence::of_run(Run::of_block(receive, signed));
    let reply = HeadReply { is_caught_up: true, head: None, evidence, checkpoints: Vec::new() };
    let (peer, peer_key, now) = (Peer(1 << 20), mesh.town.keys[STRANGER].public(), mesh.now);
    mesh[WALLET].link_up(peer, peer_key);
    mesh[WALLET].receive(peer, &Message::Owner(kestrel_wallet::Message::HeadReply(reply)).encode(), now);
    mesh.step();
    mesh[WALLET].link_down(peer);

    // The ledger anchors a rival of that receive.
    let mut winner = fork;
    for cents in 1..=rival_blocks {
        let block = Block::after(&winner, send(mesh.address(GATEWAY), cents));
        winner = mesh.town.fixture.network.id(&block);
        let signed = StoredProof::Signed(key.sign_block(&winner));
        mesh[LEDGER].admit(|lattice| lattice.insert(&winner, &block, Some(&signed)));
    }
    mesh.wait(2);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(30, |mesh| mesh.is_final(WALLET, &winner));

    mesh.is_settling = false;
    mesh.publish();
    mesh.within(300, |mesh| mesh.is_applied(WALLET, &income));
}

#[test]
fn a_forgotten_payment_that_is_shown_again_becomes_final_though_its_payer_has_signed_much_since() {
    let mut mesh = Mesh::new("LGll");
    for node in [LEDGER, GATEWAY, WALLET] {
        mesh.configure(node, Config { proof_bytes: 4096, ..Config::DEFAULT });
    }
    let recorded = Rc::new(RefCell::new(Vec::new()));
    let recorder = Rc::clone(&recorded);
    mesh.meddle(move |from, _, message| {
        if from == PAYER && matches!(message, Message::Owner(_)) {
            recorder.borrow_mut().push(message.encode());
        }
        vec![message]
    });
    mesh.join(PAYER, WALLET);
    let income = mesh.pay(PAYER, WALLET, 100);
    mesh.within(3, |mesh| mesh.is_claimed(WALLET, &income));
    mesh.stop_meddling();
    mesh.cut(PAYER, WALLET);

    // The owner's receive is followed by more blocks than a restored wallet gets back.
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.join(GATEWAY, PAYER);
    let own = (0..70).map(|_| mesh.pay(WALLET, GATEWAY, 1)).last().unwrap();
    let payers = (0..300).map(|_| mesh.pay(PAYER, GATEWAY, 1)).last().unwrap();
    mesh.within(30, |mesh| mesh.is_final(WALLET, &own) && mesh.is_final(PAYER, &payers));
    mesh.lose_disk(WALLET);
    let started_at = mesh.now;
    mesh.join(GATEWAY, WALLET);
    mesh.within(30, |mesh| mesh[WALLET].may_sign());
    assert_eq!(mesh.verdict(WALLET, &income), None);

    let (peer, peer_key, now) = (Peer(1 << 20), mesh.town.keys[PAYER].public(), mesh.now - started_at);
    mesh[WALLET].link_up(peer, peer_key);
    for bytes in recorded.take() {
        mesh[WALLET].receive(peer, &bytes, now);
    }
    mesh.step();
    mesh[WALLET].link_down(peer);
    assert!(mesh.verdict(WALLET, &income).is_some());
    mesh.within(300, |mesh| mesh.is_final(WALLET, &income));
    assert_eq!(mesh.balance(WALLET), BALANCE + 30);
    mesh.assert_nobody_cheated();
}

#[test]
fn a_wallet_finds_all_its_final_payments_while_the_ledger_is_out_of_reach() {
    let mut mesh = Mesh::new("LGll");
    let sends = Vec::from_iter((0..100).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(10, |mesh| mesh.is_final(GATEWAY, &sends[99]));
    mesh.wait(5);
    mesh.cut_off(LEDGER);
    mesh.join(GATEWAY, WALLET);
    mesh.within(60, |mesh| sends.iter().all(|send| mesh.is_final(WALLET, send) && mesh.is_claimed(WALLET, send)));
    assert_eq!(mesh.balance(WALLET), BALANCE + 100);
}

/// She has signed five payments on an old disk, and the ledger has anchored so many blocks of the other branch.
fn lose_light_log_after_a_fork(winners: u64) -> (Mesh, [BlockId; 5]) {
    let mut mesh = Mesh::new("LGll");
    let losers = [1, 2, 3, 4, 5].map(|cents| mesh.pay(WALLET, STRANGER, cents));
    mesh.step();
    let disk = mesh.backup(WALLET);
    disk.tamper(|name, bytes, _| {
        if name.starts_with("light-") {
            bytes.clear();
        }
    });
    (0..winners).for_each(|_| _ = mesh.town.send(WALLET, STRANGER, 9));
    mesh.town.anchor();
    mesh.publish();
    mesh.start_from(WALLET, disk);
    (mesh, losers)
}

#[test]
fn losers_that_only_the_wallet_log_has_end_as_lost_and_reach_the_ledger() {
    for winners in [1, 3, 40] {
        println!("{winners} winners");
        let (mut mesh, losers) = lose_light_log_after_a_fork(winners);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
        for node in [WALLET, LEDGER] {
            mesh.within(90, |mesh| losers.iter().all(|send| mesh[node].payment(send) == Some(Judgement::DEAD)));
        }
    }
}

#[test]
fn they_end_as_lost_however_long_ago_the_fork_was() {
    for winners in [3, 100] {
        let (mut mesh, losers) = lose_light_log_after_a_fork(winners);
        mesh.configure(WALLET, Config { light_tail_blocks: 1, ..Config::DEFAULT });
        mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
        mesh.within(90, |mesh| losers.iter().all(|send| mesh[WALLET].payment(send) == Some(Judgement::DEAD)));
    }
}
