//! A payment stays open in a light wallet's history until it is final, and then the wallet gets the proof of that.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_device::{Lookup, Message};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Run, StoredProof, Verdict};
use kestrel_light::Record;
use kestrel_proof::{Evidence, Judgement};
use kestrel_store::RecordLog;
use kestrel_sync::{Config, Peer};
use kestrel_wallet::{Check, HeadReply};

use super::floor::{Routes, spoil};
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
fn a_payment_whose_receive_is_not_yet_known_to_have_lost_is_applied_when_it_arrives() {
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

/// What a client is told, who asks until there is an answer.
#[track_caller]
fn look_up(mesh: &mut Mesh, seconds: u64, send: &BlockId) -> Lookup {
    mesh.within(seconds, |mesh| mesh[WALLET].look_up_payment(send) != Lookup::Pending);
    mesh[WALLET].look_up_payment(send)
}

fn settled(moved: u64) -> Lookup {
    Lookup::Found(Judgement { verdict: Verdict::Applied, moved, is_final: true })
}

#[test]
fn a_wallet_finds_a_settled_payment_however_many_have_come_since() {
    let finds_all = |light_history| {
        let mut mesh = Mesh::new("LGll");
        mesh.configure(WALLET, Config { light_history, ..Config::DEFAULT });
        let sends = Vec::from_iter((0..20).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
        mesh.publish();
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        mesh.wait(120);
        sends.iter().all(|send| look_up(&mut mesh, 2, send) == settled(1))
    };
    assert!(finds_all(32), "the control");
    assert!(finds_all(8), "a settled payment is not found");
}

/// The payment is so many pages back in her chain. Every routed query is dropped, so each of the look-up's is flooded.
fn finds_a_payment_behind_a_false_route(pages: usize) -> bool {
    let mut mesh = Mesh::new("LGll");
    mesh.configure(WALLET, Config { light_history: 8, ..Config::DEFAULT });
    let sends = Vec::from_iter((0..20 + pages * Run::PAGE as usize).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
    mesh.wait(600);
    spoil(&mut mesh, 4, Routes::BlackHole, 0);
    let began = mesh.now;
    assert!(look_up(&mut mesh, 3000, &sends[0]) == settled(1));
    (mesh.now - began).as_secs() < 300
}

/// B26 in docs/known-issues.md.
#[test]
#[should_panic(expected = "the look-up takes over five minutes")]
fn a_look_up_ends_in_five_minutes_behind_a_false_route() {
    assert!(finds_a_payment_behind_a_false_route(0), "the control has failed");
    assert!(finds_a_payment_behind_a_false_route(3), "the look-up takes over five minutes");
}

#[test]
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

/// Her log is as a build of folder format 6 left it: the gap is read and the losers are listed, but nothing keeps them.
#[test]
#[should_panic(expected = "the losers have not reached the ledger")]
fn losers_that_an_earlier_build_dropped_reach_the_ledger() {
    let reach_ledger = |is_dropped: bool| {
        let (mut mesh, losers) = lose_light_log_after_a_fork(100);
        if is_dropped {
            mesh.configure(WALLET, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
        }
        mesh.join(LEDGER, WALLET);
        mesh.wait(90);
        assert!(losers.iter().all(|send| mesh.is_saved(WALLET, send)) && mesh[WALLET].keep_all());
        let (mut disk, name) = (mesh.disk(WALLET).copy(), format!("light-{}.log", mesh.address(WALLET)));
        let (mut log, mut records) = RecordLog::open::<Record>(&mut disk, name).unwrap();
        records.retain(|record| match record {
            Record::Witnessed(..) | Record::Unrooted(..) => !is_dropped,
            Record::Released(_) | Record::Conflict(..) => false,
            _ => true,
        });
        assert!(log.replace(&mut disk, &records).is_ok());
        mesh.start_from(WALLET, disk);
        mesh.lose_disk(LEDGER);
        mesh.publish_to(LEDGER);
        mesh.join(LEDGER, WALLET);
        mesh.wait(300);
        losers.iter().all(|send| mesh[LEDGER].payment(send) == Some(Judgement::DEAD))
    };
    assert!(reach_ledger(false), "the control");
    assert!(reach_ledger(true), "the losers have not reached the ledger");
}

/// A wallet that an earlier build restored is paid on a proof from before that, so it cannot tell the payment from an old one.
/// The ledger anchors a rival, and so many blocks after that. Returns what the wallet then says of the payment.
fn doubtful_payment_loses(later_blocks: usize) -> Option<Judgement> {
    let mut mesh = Mesh::new("LGll");
    (0..100).for_each(|_| _ = mesh.town.send(WALLET, STRANGER, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.lose_disk(WALLET);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(60, |mesh| mesh[WALLET].may_sign());
    assert!(mesh[WALLET].keep_all());
    let (mut disk, name) = (mesh.disk(WALLET).copy(), format!("light-{}.log", mesh.address(WALLET)));
    let (mut log, mut records) = RecordLog::open::<Record>(&mut disk, name).unwrap();
    records.retain(|record| !matches!(record, Record::TracksOldClaims | Record::OldClaims(_)));
    assert!(log.replace(&mut disk, &records).is_ok());
    mesh.start_from(WALLET, disk);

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
fn a_doubtful_payment_ends_as_lost_however_much_its_payer_has_signed_since() {
    assert_eq!(doubtful_payment_loses(300), Some(Judgement::DEAD), "the control");
    assert_eq!(doubtful_payment_loses(3000), Some(Judgement::DEAD), "a payment that was shown is not found");
}

/// The history has its shipped size.
#[test]
fn a_payment_is_found_after_9000_later_ones_and_is_never_denied_meanwhile() {
    let mut mesh = Mesh::new("LGll");
    let sends = Vec::from_iter((0..9001).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    let not_hers = mesh.town.send(STRANGER, GATEWAY, 1);
    let never_signed = BlockId { hash: not_hers.hash, ..sends[0] };
    mesh.publish();
    assert_eq!(mesh[WALLET].look_up_payment(&never_signed), Lookup::Absent, "a whole history needs to ask nobody");
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(3600, |mesh| mesh[WALLET].view().unwrap().balance().settled == BALANCE + 9001);
    let forgotten = Vec::from_iter(sends.iter().copied().filter(|send| mesh[WALLET].payment(send).is_none()));
    assert!(forgotten.len() > 1024, "{} are forgotten, which can all be looked up at once", forgotten.len());

    mesh.cut_power(WALLET);
    mesh.throughout(30, |mesh| mesh[WALLET].look_up_payment(&never_signed) == Lookup::Pending);
    mesh.join(GATEWAY, WALLET);
    assert_eq!([never_signed, not_hers].map(|id| look_up(&mut mesh, 5, &id)), [Lookup::Absent; 2]);
    let listed = mesh[WALLET].view().unwrap().next_number();
    assert_eq!(look_up(&mut mesh, 5, &forgotten[0]), settled(1));
    let mut unanswered = forgotten;
    mesh.within(60, |mesh| {
        unanswered.retain(|send| {
            let answer = mesh[WALLET].look_up_payment(send);
            assert!([Lookup::Pending, settled(1)].contains(&answer), "{answer:?}");
            answer == Lookup::Pending
        });
        unanswered.is_empty()
    });
    assert_eq!(mesh[WALLET].view().unwrap().next_number(), listed, "a look-up has put an old payment on her page");
    assert_eq!(mesh.balance(WALLET), BALANCE + 9001);
    mesh.assert_nobody_cheated();
}

/// Payments that brought her nothing are the first to be forgotten, and her chain has no receive of them.
#[test]
fn a_forgotten_payment_that_had_lost_is_still_lost() {
    for later_blocks in [0, 3000] {
        let mut mesh = Mesh::new("LGll");
        mesh.configure(
            WALLET,
            Config { light_history: 8, light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT },
        );
        mesh.join(PAYER, GATEWAY);
        let loser = mesh.pay(PAYER, WALLET, 700);
        mesh.within(5, |mesh| mesh.is_applied(GATEWAY, &loser));
        mesh.cut_off(PAYER);
        (0..=later_blocks).for_each(|_| _ = mesh.town.send(PAYER, STRANGER, 1));
        (0..20).for_each(|_| _ = mesh.town.send(STRANGER, WALLET, 1));
        mesh.town.anchor();
        mesh.publish();
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        mesh.wait(120);
        // The loser may be the newest entry, which stays until there is a later one.
        (0..20).for_each(|_| _ = mesh.town.send(STRANGER, WALLET, 1));
        mesh.publish();
        mesh.wait(120);
        assert_eq!(mesh[WALLET].payment(&loser), None);
        assert_eq!(look_up(&mut mesh, 5, &loser), Lookup::Found(Judgement::DEAD));
    }
}

#[test]
fn a_restored_wallet_finds_the_settled_payments_that_its_history_had_no_room_for() {
    let mut mesh = Mesh::new("LGll");
    mesh.configure(WALLET, Config { light_history: 8, light_page_blocks: 16, proof_bytes: 4096, ..Config::DEFAULT });
    let sends = settle_incomes(&mut mesh);
    mesh.lose_disk(WALLET);
    mesh.chain(&[LEDGER, GATEWAY, PAYER, WALLET]);
    mesh.within(60, |mesh| mesh[WALLET].may_sign());
    for (send, cents) in sends.iter().zip(1..) {
        assert_eq!(look_up(&mut mesh, 10, send), settled(1 + cents % 7));
    }
}

#[test]
fn a_look_up_is_not_answered_by_a_node_that_is_behind_the_wallet() {
    let mut mesh = Mesh::new("LGGl");
    const KIOSK: usize = 2;
    mesh.configure(WALLET, Config { light_history: 8, ..Config::DEFAULT });
    let sends = Vec::from_iter((0..20).map(|_| mesh.town.send(STRANGER, WALLET, 1)));
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(120);
    let forgotten = *sends.iter().find(|send| mesh[WALLET].payment(send).is_none()).unwrap();
    mesh.cut_off(WALLET);
    mesh.join(KIOSK, WALLET);
    mesh.throughout(120, |mesh| mesh[WALLET].look_up_payment(&forgotten) == Lookup::Pending);
    mesh.join(GATEWAY, WALLET);
    assert_eq!(look_up(&mut mesh, 130, &forgotten), settled(1));
}

/// The losers fill several pages of the gap, and reach beyond her leaf. The power fails again and again while she reads it.
#[test]
fn a_long_dead_branch_reaches_the_ledger_through_power_cuts() {
    for (losing, winning) in [(1500, 1200), (40, 1200), (300, 330)] {
        let mut mesh = Mesh::new("LGll");
        let losers = Vec::from_iter((0..losing).map(|_| mesh.pay(WALLET, STRANGER, 1)));
        mesh.step();
        let disk = mesh.backup(WALLET);
        disk.tamper(|name, bytes, _| {
            if name.starts_with("light-") {
                bytes.clear();
            }
        });
        (0..winning).for_each(|_| _ = mesh.town.send(WALLET, STRANGER, 2));
        mesh.town.anchor();
        mesh.publish();
        mesh.start_from(WALLET, disk);
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        let gap = |mesh: &mut Mesh| mesh[WALLET].light_wallet().unwrap().gap();
        mesh.within(60, |mesh| gap(mesh).is_some());
        while let Some(before) = gap(&mut mesh) {
            mesh.within(60, |mesh| gap(mesh) != Some(before));
            assert!(mesh[WALLET].keep_all());
            mesh.cut_power(WALLET);
            mesh.join(GATEWAY, WALLET);
        }
        for node in [LEDGER, WALLET] {
            mesh.within(300, |mesh| losers.iter().rev().all(|send| mesh[node].payment(send) == Some(Judgement::DEAD)));
        }
        mesh.within(300, |mesh| mesh.witnessed(WALLET) == 0 && mesh[WALLET].may_sign());
    }
}

/// The payment has lost a fork, or spends money that the payer does not have. No leaf lists it either way.
fn rejected_while_away(verdict: Verdict) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGll");
    let rejected = if verdict == Verdict::Lost {
        let loser = mesh.town.send(STRANGER, WALLET, 700);
        mesh.town.fork(STRANGER, &loser, true);
        loser
    } else {
        mesh.town.send(STRANGER, GATEWAY, BALANCE);
        mesh.town.send(STRANGER, WALLET, 700)
    };
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.wait(60);
    (mesh, rejected)
}

#[test]
fn a_payment_that_was_rejected_while_she_was_away_is_found_and_listed_when_she_asks() {
    for verdict in [Verdict::Lost, Verdict::Unfunded] {
        let (mut mesh, rejected) = rejected_while_away(verdict);
        let judgement = Judgement { verdict, is_final: true, moved: 0 };
        assert_eq!(look_up(&mut mesh, 5, &rejected), Lookup::Found(judgement));
        mesh[WALLET].sync().unwrap();
        mesh.cut_power(WALLET);
        assert_eq!(mesh[WALLET].payment(&rejected), Some(judgement));
        assert_eq!(mesh.balance(WALLET), BALANCE);
    }
}

#[test]
fn a_payment_that_was_rejected_while_she_was_away_is_listed_unasked() {
    let (mut mesh, rejected) = rejected_while_away(Verdict::Unfunded);
    mesh.wait(300);
    assert!(mesh[WALLET].payment(&rejected).is_some(), "her history lacks it");
}

#[test]
fn a_whole_history_denies_an_unknown_payment_within_a_second_if_its_node_answers() {
    let (mut mesh, rejected) = rejected_while_away(Verdict::Lost);
    let never_signed = BlockId { seq: 9, ..rejected };
    mesh[WALLET].look_up_payment(&never_signed);
    mesh.wait(1);
    mesh.throughout(100, |mesh| mesh[WALLET].look_up_payment(&never_signed) == Lookup::Absent);
}

/// A stall's client asks about a payment all the time, from before it has reached her. Her node is cut off.
fn is_seen_though_she_asks(kinds: &str, has_lost_disk: bool, asks: bool) -> bool {
    const NODE: usize = 1;
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[LEDGER, NODE, WALLET]);
    if has_lost_disk {
        let old = mesh.pay(NODE, WALLET, 1);
        mesh.within(20, |mesh| mesh.is_claimed(WALLET, &old));
        mesh.wait(20);
        mesh.lose_disk(WALLET);
        mesh.configure(WALLET, Config { light_history: 0, ..Config::DEFAULT });
        mesh.join(NODE, WALLET);
        mesh.within(130, |mesh| mesh[WALLET].may_sign());
        mesh.configure(WALLET, Config::DEFAULT);
    }
    mesh.wait(10);
    let send = mesh.pay(PAYER, WALLET, 7);
    mesh.is_settling = false;
    let lacks = |mesh: &mut Mesh| {
        _ = asks.then(|| mesh[WALLET].look_up_payment(&send));
        mesh[WALLET].payment(&send).is_none()
    };
    mesh.throughout(1, lacks);
    mesh.cut(LEDGER, NODE);
    mesh.join(PAYER, NODE);
    (0..2000).any(|_| {
        mesh.step();
        !lacks(&mut mesh)
    })
}

#[test]
fn asking_about_a_payment_does_not_keep_it_from_her() {
    for kinds in ["LFFl", "LGFl"] {
        assert!(is_seen_though_she_asks(kinds, false, true), "{kinds}");
    }
}

#[test]
fn asking_about_a_payment_does_not_keep_it_from_an_owner_whose_history_is_not_whole() {
    assert!(is_seen_though_she_asks("LGFl", true, false), "the control");
    assert!(is_seen_though_she_asks("LGFl", true, true), "she does not see it");
}

/// Her settled claim comes back while the only full node in reach lacks its send.
#[test]
fn a_final_income_is_listed_soon_after_a_long_cut_ends() {
    let (kiosk, payer) = (2, STRANGER);
    let mut mesh = Mesh::new("LGGl");
    let income = mesh.town.pay(payer, WALLET, 500);
    (0..20).for_each(|_| _ = mesh.town.send(payer, GATEWAY, 1));
    mesh.town.anchor();
    [LEDGER, GATEWAY].into_iter().for_each(|node| mesh.publish_to(node));
    mesh.lose_disk(WALLET);
    mesh.meddle(move |_, _, message| match &message {
        Message::Light(kestrel_light::Message::Report(_, report))
            if report.evidence.runs.iter().any(|run| run.account == income.account) =>
        {
            Vec::new()
        }
        Message::Light(kestrel_light::Message::Supply(..)) => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[LEDGER, GATEWAY, WALLET]);
    mesh.within(30, |mesh| mesh[WALLET].view().unwrap().head().is_some_and(|head| head.seq == 2));
    mesh.cut_off(WALLET);
    mesh.stop_meddling();
    assert_eq!((mesh[WALLET].payment(&income), mesh[kiosk].payment(&income)), (None, None));
    mesh.join(WALLET, kiosk);
    mesh.throughout(3 * 3600, |mesh| mesh[WALLET].payment(&income).is_none());
    assert!(mesh[WALLET].light_wallet().unwrap().is_refilling_history());

    mesh.delay(GATEWAY, kiosk, std::time::Duration::from_secs(1));
    mesh.join(GATEWAY, kiosk);
    mesh.within(300, |mesh| mesh.is_final(WALLET, &income));
    assert!(!mesh[WALLET].light_wallet().unwrap().is_refilling_history());
}
