//! A backlog's effect on verdicts is known before any of its blocks have come, and holds up no other payment.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Block, BlockId, Body, Verdict};
use kestrel_sync::session::{self, DisputeList};
use kestrel_sync::{Config, Timer, transfer};
use kestrel_wallet::history::Advice;

use super::behind::{
    LIGHT_STALL, NODE, PAYER, STRANGER, TOWN, advice, begin_download, finish_download, is_accepted, make_backlog,
    spend_all, village, village_with_unanchored_backlog,
};
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

/// The town's node offers its backlog. Neither that nor any proof of a fork comes, as if only aggregates proved those.
fn reconcile_only(mesh: &mut Mesh) {
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..)) | session::Message::Forks(_)) => {
            Vec::new()
        }
        Message::Feed(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
}

/// Both stalls have accepted a payment, and the town has settled a rival of the first. It has the higher hash.
fn village_with_doomed_payments() -> (Mesh, [(usize, BlockId); 2]) {
    let mut mesh = village('G', |mesh| {
        let (prev, network) = (mesh.town.heads[PAYER], &mesh.town.fixture.network);
        let hash = |body: &Body| network.id(&Block::after(&prev, body.clone())).hash;
        let first = hash(&Body::send(mesh.address(NODE), 49.try_into().unwrap(), MINUTE));
        let mut rivals = (0..).map(|minute| Body::send(mesh.address(STRANGER), BALANCE.try_into().unwrap(), minute));
        let rival = rivals.find(|body| hash(body) > first).unwrap();
        mesh.town.sign(PAYER, rival);
        // So it has the rival's own signature.
        mesh.publish_to(TOWN);
        make_backlog(mesh);
    });
    let sends = [NODE, LIGHT_STALL].map(|stall| (stall, mesh.pay(PAYER, stall, 49)));
    mesh.within(10, |mesh| sends.iter().all(|(stall, send)| is_accepted(mesh, *stall, send)));
    (mesh, sends)
}

/// Gives a full node all that the town holds, and a large backlog of one account's.
fn give_backlog(mesh: &mut Mesh, account: usize, node: usize) {
    let to = mesh.address(TOWN);
    for minute in 0..2 * Config::DEFAULT.large_blocks as u32 {
        mesh.town.sign(account, Body::send(to, 1.try_into().unwrap(), minute));
    }
    mesh.publish_to(node);
    mesh.configure(node, Config { inline_bytes: 16, ..Config::DEFAULT });
}

fn is_warned(mesh: &mut Mesh, stall: usize, send: &BlockId) -> bool {
    mesh[stall].is_in_dispute(send) && !is_accepted(mesh, stall, send)
}

#[test]
fn full_and_light_stalls_are_warned_with_no_proof_and_stay_so_after_the_contact() {
    let (mut mesh, sends) = village_with_doomed_payments();
    let are_warned = |mesh: &mut Mesh| sends.iter().all(|(stall, send)| is_warned(mesh, *stall, send));
    reconcile_only(&mut mesh);
    mesh.within(3, are_warned);
    mesh.cut_off(TOWN);
    mesh.throughout(600, are_warned);
    assert!(sends.iter().all(|(stall, send)| advice(&mut mesh, *stall, send) == Some(Advice::Wait)));
    finish_download(&mut mesh);
    mesh.within(90, |mesh| sends.iter().all(|(stall, send)| advice(mesh, *stall, send) == Some(Advice::Refuse)));
    assert!(sends.iter().all(|(stall, send)| !mesh[*stall].is_in_dispute(send)));
}

#[test]
fn a_payment_that_wins_by_its_hash_stays_disputed_until_the_checkpoints_have_come() {
    let (mut mesh, [(_, send), _]) = village_with_doomed_payments();
    begin_download(&mut mesh);
    mesh.within(3, |mesh| mesh[NODE].lattice().losers() > 0);
    mesh.throughout(100, |mesh| mesh.is_applied(NODE, &send) && is_warned(mesh, NODE, &send));
}

#[test]
fn a_new_payment_with_doomed_money_is_disputed_too() {
    let (mut mesh, _) = village_with_doomed_payments();
    reconcile_only(&mut mesh);
    mesh.wait(3);
    let covered = mesh.pay(LIGHT_STALL, NODE, 10);
    mesh.within(1, |mesh| is_accepted(mesh, NODE, &covered));
    let short = mesh.pay(LIGHT_STALL, NODE, BALANCE);
    mesh.within(2, |mesh| is_warned(mesh, NODE, &short));
}

#[test]
fn an_undisputed_payment_is_accepted_at_once_during_a_merge() {
    let mut mesh = village('G', make_backlog);
    begin_download(&mut mesh);
    for wait in [0, 20, 200] {
        mesh.wait(wait);
        for stall in [NODE, LIGHT_STALL] {
            let send = mesh.pay(PAYER, stall, 49);
            mesh.within(1, |mesh| is_accepted(mesh, stall, &send));
        }
    }
    assert!(mesh[NODE].merge_progress().is_some());
}

#[test]
fn a_rival_that_is_signed_after_the_reconciliation_is_disputed_for_as_long_as_the_backlog_keeps_coming() {
    let mut mesh = village_with_unanchored_backlog();
    mesh.configure(TOWN, Config { inline_bytes: 1024, piece_bytes: 256, ..Config::DEFAULT });
    mesh.configure(NODE, Config { least_backlog_rate: 20, ..Config::DEFAULT });
    mesh.limit_rate(TOWN, NODE, 150);
    mesh.join(TOWN, NODE);
    mesh.within(100, |mesh| mesh[NODE].merge_progress().is_some());
    let (began, send) = (mesh.now, mesh.pay(PAYER, NODE, 49));
    mesh.within(2, |mesh| is_warned(mesh, NODE, &send));
    mesh.within(1500, |mesh| {
        assert!(!is_accepted(mesh, NODE, &send));
        mesh[NODE].lattice().losers() > 0
    });
    assert!(mesh.now > began + Timer::Hearsay.period() + Duration::from_secs(30));
}

#[test]
fn a_send_that_the_ledger_has_forced_is_disputed() {
    let mut mesh = Mesh::new("LFFF");
    mesh.is_settling = false;
    let source = mesh.town.pay(STRANGER, PAYER, 500);
    let send = mesh.town.pay(PAYER, NODE, BALANCE + 500);
    mesh.publish_to(NODE);
    assert!(mesh.is_applied(NODE, &source) && mesh.is_applied(NODE, &send));
    give_backlog(&mut mesh, 0, TOWN);
    mesh.town.anchor_only([0, PAYER]);
    mesh.publish_to(TOWN);
    assert_eq!(mesh.verdict(TOWN, &send), Some(Verdict::Unfunded));
    reconcile_only(&mut mesh);
    mesh.within(3, |mesh| mesh[NODE].is_in_dispute(&send));
    assert!(!mesh[NODE].is_in_dispute(&source));
}

const KIOSK: usize = 5;

/// A village whose certified node is two links from the town's, and has passed a payment to a light stall.
fn far_village() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LFFllG");
    mesh.chain(&[NODE, KIOSK, LIGHT_STALL, PAYER]);
    mesh.wait(10);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(10, |mesh| is_accepted(mesh, LIGHT_STALL, &send) && mesh.is_applied(NODE, &send));
    mesh.wait(5);
    (mesh, send)
}

#[test]
fn a_warning_is_passed_on_to_the_nodes_that_serve_light_wallets() {
    let (mut mesh, send) = far_village();
    mesh.town.pay(PAYER, TOWN, BALANCE);
    give_backlog(&mut mesh, 6, TOWN);
    reconcile_only(&mut mesh);
    mesh.within(3, |mesh| is_warned(mesh, LIGHT_STALL, &send));
}

#[test]
fn a_walker_carries_a_warning_home_from_a_short_contact_and_for_half_an_hour() {
    for (walk, is_passed_on) in [(600, true), (1800, false)] {
        let (mut mesh, send) = far_village();
        mesh.cut_off(NODE);
        mesh.town.pay(PAYER, TOWN, BALANCE);
        give_backlog(&mut mesh, 6, TOWN);
        reconcile_only(&mut mesh);
        mesh.wait(5);
        mesh.cut_off(NODE);
        mesh.wait(walk);
        mesh.join(NODE, KIOSK);
        mesh.wait(3);
        assert_eq!(is_warned(&mut mesh, LIGHT_STALL, &send), is_passed_on);
    }
}

#[test]
fn a_false_list_makes_a_stall_wait_once_however_often_it_is_repeated() {
    let (mut mesh, send) = far_village();
    let blocks = vec![(send.account.prefix().to_be_bytes(), 1)];
    let list = DisputeList { checkpoint: u64::MAX, has_rivals: true, minutes_left: u8::MAX, blocks };
    mesh.meddle(move |from, _, message| match message {
        Message::Session(session::Message::Status(_)) if from == TOWN => {
            vec![message, session::Message::Disputes(list.clone()).into()]
        }
        _ => vec![message],
    });
    let (began, mut waited) = (mesh.now, Duration::ZERO);
    while mesh.now < began + 2 * Timer::ClaimedCheckpoints.period() + Duration::from_mins(10) {
        mesh.cut_off(TOWN);
        mesh.join(TOWN, NODE);
        mesh.wait(60);
        match advice(&mut mesh, LIGHT_STALL, &send) {
            Some(Advice::Wait) => waited += Duration::from_mins(1),
            other => assert_eq!(other, Some(Advice::Risky)),
        }
        assert!(mesh.is_applied(NODE, &send));
    }
    assert!(!waited.is_zero() && waited <= Timer::ClaimedCheckpoints.period(), "{waited:?}");
    let later = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(2, |mesh| is_accepted(mesh, LIGHT_STALL, &later));
}

#[test]
fn a_neighbour_that_describes_a_harmless_backlog_ends_no_wait_for_another_s() {
    const LIAR: usize = 4;
    let mut mesh = Mesh::new("LFFlF");
    mesh.join(PAYER, NODE);
    give_backlog(&mut mesh, STRANGER, LIAR);
    spend_all(&mut mesh);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, TOWN);
    mesh.wait(20);
    mesh.cut_off(LEDGER);
    mesh.wait(20);
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        Message::Session(_) | Message::Feed(_) if from == TOWN => Vec::new(),
        Message::Gossip(kestrel_sync::gossip::Message::Runs(_)) if from == TOWN => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[TOWN, NODE, LIAR]);
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
    assert_eq!(advice(&mut mesh, NODE, &send), Some(Advice::Wait));
}
