//! A payment stays open in a light wallet's history until it is final, and then the wallet gets the proof of that.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Run, StoredProof};
use kestrel_proof::{Evidence, Judgement};
use kestrel_sync::{Config, Peer};
use kestrel_wallet::{Check, HeadReply};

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
    // Her history has no room to take the payment back.
    mesh.configure(WALLET, Config { proof_bytes: 4096, light_history: 0, ..Config::DEFAULT });
    mesh.lose_disk(WALLET);
    let started_at = mesh.now;
    mesh.join(GATEWAY, WALLET);
    mesh.within(30, |mesh| mesh[WALLET].may_sign());
    mesh.configure(WALLET, Config { proof_bytes: 4096, ..Config::DEFAULT });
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

/// The stranger's 200 payments to her are settled, and she has claimed them all.
fn settle_incomes(mesh: &mut Mesh) -> Vec<BlockId> {
    let sends = Vec::from_iter((1..=200).map(|cents| mesh.town.pay(STRANGER, WALLET, 1 + cents % 7)));
    mesh.town.anchor();
    mesh.publish();
    sends
}

#[test]
fn a_wallet_that_has_lost_its_disk_gets_back_the_settled_payments_to_its_owner() {
    for restarts in [false, true] {
        let mut mesh = Mesh::new("LGll");
        let sends = settle_incomes(&mut mesh);
        mesh.lose_disk(WALLET);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
        if restarts {
            mesh.within(60, |mesh| mesh[WALLET].is_caught_up() && mesh[WALLET].light_wallet().unwrap().gap().is_none());
            assert!(mesh[WALLET].keep_all());
            mesh.cut_power(WALLET);
            mesh.join(PAYER, WALLET);
        }
        mesh.within(60, |mesh| sends.iter().all(|send| mesh.is_final(WALLET, send) && mesh.is_claimed(WALLET, send)));
        assert!(sends.iter().all(|send| mesh.check(WALLET, send) == Check::MaybeClaimed), "none may pass for new");
    }
}

#[test]
#[should_panic(expected = "a settled payment is not found")]
fn a_wallet_finds_a_settled_payment_however_many_have_come_since() {
    let finds_all = |light_history| {
        let mut mesh = Mesh::new("LGll");
        mesh.configure(WALLET, Config { light_history, ..Config::DEFAULT });
        let sends = Vec::from_iter((0..20).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
        mesh.publish();
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        mesh.wait(120);
        sends.iter().all(|send| mesh.is_final(WALLET, send))
    };
    assert!(finds_all(32), "the control");
    assert!(finds_all(8), "a settled payment is not found");
}

#[test]
#[should_panic(expected = "the losers have not reached the ledger")]
fn losers_that_only_the_wallet_log_has_reach_the_ledger_however_long_ago_the_fork_was() {
    let reach_ledger = |winners| {
        let (mut mesh, losers) = lose_light_log_after_a_fork(winners);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
        mesh.wait(300);
        losers.iter().all(|send| mesh[LEDGER].payment(send) == Some(Judgement::DEAD))
    };
    assert!(reach_ledger(40), "the control");
    assert!(reach_ledger(100), "the losers have not reached the ledger");
}

/// A restored wallet is paid on a proof from before it was restored, so it cannot tell the payment from an old one. The
/// ledger anchors a rival, and so many blocks after that. Returns what the wallet then says of the payment.
fn doubtful_payment_loses(later_blocks: usize) -> Option<Judgement> {
    let mut mesh = Mesh::new("LGll");
    (0..100).for_each(|_| _ = mesh.town.send(WALLET, STRANGER, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.lose_disk(WALLET);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(60, |mesh| mesh[WALLET].may_sign());
    mesh.cut_off(WALLET);

    mesh.join(PAYER, WALLET);
    let doubtful = mesh.pay(PAYER, WALLET, 700);
    mesh.within(10, |mesh| mesh.is_applied(WALLET, &doubtful));
    assert_eq!(mesh.check(WALLET, &doubtful), Check::MaybeClaimed);
    mesh.cut_off(WALLET);

    (0..=later_blocks).for_each(|_| _ = mesh.town.send(PAYER, STRANGER, 1));
    mesh.publish();
    mesh.wait(5);
    mesh.join(GATEWAY, WALLET);
    mesh.wait(600);
    assert_eq!(mesh.balance(WALLET), BALANCE - 100);
    mesh[WALLET].payment(&doubtful)
}

#[test]
#[should_panic(expected = "a payment that was shown is not found")]
fn a_doubtful_payment_ends_as_lost_however_much_its_payer_has_signed_since() {
    assert_eq!(doubtful_payment_loses(300), Some(Judgement::DEAD), "the control");
    assert_eq!(doubtful_payment_loses(3000), Some(Judgement::DEAD), "a payment that was shown is not found");
}
