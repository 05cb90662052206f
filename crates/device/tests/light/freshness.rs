//! A node speaks for the ledger, and a wallet takes the ledger to be in reach, only on the ledger's own signature.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{AgeMessage, Message};
use kestrel_lattice::BlockId;
use kestrel_light::{Destination, Heartbeat, Message as Light};
use kestrel_wallet::Check;

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const RELAY: usize = 2;
const KIOSK: usize = 3;
const WALLET: usize = 4;

/// The wallet's route passes through a certified kiosk, and then through an uncertified full node.
fn road() -> Mesh {
    let mut mesh = Mesh::new("LGFGl");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, KIOSK, WALLET]);
    mesh.wait(20);
    mesh
}

fn age(mesh: &Mesh, node: usize) -> u64 {
    mesh[node].age(mesh.now).map_or(u64::MAX, |age| age.as_secs())
}

/// Counts the reports and renewals that the kiosk signs in the gateway's place, and drops the messages to it that are `is_lost`.
fn count_kiosk_reports(mesh: &mut Mesh, is_lost: fn(&Message) -> bool) -> Rc<Cell<u32>> {
    let (count, kiosk) = (Rc::new(Cell::new(0)), mesh.address(KIOSK));
    let (counter, network) = (count.clone(), mesh.town.fixture.network.clone());
    let mut checks = Vec::new();
    mesh.meddle(move |_, to, message| {
        if let Message::Light(Light::Renewal(signer, _)) = &message {
            counter.set(counter.get() + u32::from(kiosk.0.starts_with(signer)));
        }
        // Any certified node answers these.
        if let Message::Light(Light::Query { query, .. }) = &message
            && query.question.is_check()
        {
            checks.push(query.digest(&network));
        }
        if let Message::Light(Light::Report(_, report)) = &message
            && report.signed.key.address() == kiosk
            && !checks.contains(&report.signed.confirmation.query)
        {
            assert_eq!(report.signed.confirmation.destination, Destination::Certified);
            counter.set(counter.get() + 1);
        }
        if to == KIOSK && is_lost(&message) { Vec::new() } else { vec![message] }
    });
    count
}

#[test]
fn certified_nodes_know_their_age_across_circuits_and_uncertified_nodes() {
    let mut mesh = Mesh::new("LGllFllGllGl");
    mesh.chain(&Vec::from_iter(0..12));
    mesh.wait(20);
    mesh.throughout(300, |mesh| [GATEWAY, 7, 10].iter().all(|node| age(mesh, *node) < 20));
    mesh.cut(LEDGER, GATEWAY);
    mesh.wait(60);
    assert!([GATEWAY, 7, 10].iter().all(|node| (60..80).contains(&age(&mesh, *node))));
}

#[test]
fn a_relay_that_holds_stamps_back_only_adds_to_the_age() {
    let mut mesh = road();
    mesh.delay(RELAY, KIOSK, Duration::from_secs(10));
    mesh.wait(30);
    mesh.throughout(120, |mesh| (10..30).contains(&age(mesh, KIOSK)));
}

#[test]
fn an_old_stamp_does_not_answer_a_new_challenge() {
    let (mut mesh, first) = (road(), RefCell::new(None));
    mesh.meddle(move |_, to, message| {
        if to != KIOSK || !matches!(message, Message::Age(AgeMessage::Response(_))) {
            return vec![message];
        }
        // Two tags, and then the digest of the challenge.
        let (bytes, header) = (message.encode(), 18);
        let old = first.borrow_mut().get_or_insert(bytes.clone()).clone();
        vec![Message::decode(&[&bytes[..header], &old[header..]].concat()).unwrap()]
    });
    mesh.wait(120);
    assert!((100..=120).contains(&age(&mesh, KIOSK)));
}

#[test]
fn a_fresh_kiosk_answers_an_idle_wallet_and_a_stale_one_passes_her_on() {
    let mut mesh = road();
    let reports = count_kiosk_reports(&mut mesh, |_| false);
    mesh.wait(300);
    assert!(reports.get() >= 2);

    let reports = count_kiosk_reports(&mut mesh, |message| matches!(message, Message::Age(_)));
    mesh.wait(45);
    reports.set(0);
    let paid = mesh.pay(GATEWAY, WALLET, 5);
    mesh.within(5, |mesh| mesh.is_final(WALLET, &paid));
    mesh.throughout(300, |_| reports.get() == 0);
}

#[test]
fn a_kiosk_that_gets_stamps_and_not_their_checkpoints_grows_stale() {
    let mut mesh = road();
    mesh.wait(300);
    let brings_blocks = |message: &Message| {
        matches!(message, Message::Gossip(_) | Message::Feed(_) | Message::Session(_) | Message::Light(Light::Root(_)))
    };
    let reports = count_kiosk_reports(&mut mesh, brings_blocks);
    let paid = mesh.pay(GATEWAY, WALLET, 5);
    mesh.within(50, |mesh| mesh.is_final(WALLET, &paid));
    reports.set(0);
    mesh.throughout(300, |mesh| reports.get() == 0 && age(mesh, KIOSK) >= 45);
}

#[test]
fn two_fresh_kiosks_do_not_each_pass_half_of_a_double_spend() {
    let (mut mesh, kiosks, stalls, cheat) = (Mesh::new("LGllGGlll"), [4, 5], [6, 7], 8);
    mesh.join(LEDGER, GATEWAY);
    for (relay, (kiosk, stall)) in [2, 3].into_iter().zip(kiosks.into_iter().zip(stalls)) {
        mesh.chain(&[GATEWAY, relay, kiosk, stall]);
    }
    let old = mesh.backup(cheat);
    let second = mesh.pay(cheat, stalls[1], BALANCE);
    mesh.step();
    let copy = mesh.backup(cheat);
    mesh.start_from(cheat, old);
    mesh.join(cheat, stalls[0]);
    mesh.wait(150);
    assert!(kiosks.iter().all(|kiosk| age(&mesh, *kiosk) < 20));

    // Neither kiosk hears of the other's payment.
    mesh.is_settling = false;
    mesh.meddle(|from, _, message| match message {
        Message::Light(Light::Circuit(..)) if from == GATEWAY => Vec::new(),
        _ => vec![message],
    });
    let first = mesh.pay(cheat, stalls[0], BALANCE);
    mesh.within(5, |mesh| mesh.is_claimed(stalls[0], &first));
    mesh.start_from(cheat, copy);
    mesh.join(cheat, stalls[1]);
    assert!(age(&mesh, kiosks[1]) < 45);
    mesh.within(5, |mesh| mesh.verdict(stalls[1], &second).is_some());
    mesh.throughout(20, |mesh| !mesh.is_claimed(stalls[1], &second));
}

/// The gateway lacks her block, and has used up the head queries that it may pass on.
#[test]
fn an_empty_disk_in_a_crowd_is_told_of_a_block_that_only_the_ledger_holds() {
    let (other_gateway, owner, crowd) = (2, 3, 4..64);
    let mut mesh = Mesh::new(&format!("LGGl{}", "l".repeat(crowd.len())));
    mesh.chain(&[GATEWAY, LEDGER, other_gateway, owner]);
    mesh.wait(20);
    mesh.is_settling = false;
    let (address, told) = (mesh.address(owner), Rc::new(RefCell::new(Vec::new())));
    let heads = told.clone();
    mesh.meddle(move |_, to, message| match &message {
        Message::Session(_) if to == GATEWAY => Vec::new(),
        Message::Light(Light::Query { query, .. }) if to == LEDGER && query.question.asker == address => {
            panic!("her query was passed on")
        }
        Message::Light(Light::Query { query, .. }) if to == GATEWAY && !query.question.is_head_query() => Vec::new(),
        Message::Light(Light::Report(_, report)) if to == owner => {
            heads.borrow_mut().push(report.signed.confirmation.head);
            vec![message]
        }
        _ => vec![message],
    });
    let paid = mesh.pay(owner, other_gateway, 5);
    mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
    mesh.start_from(owner, Default::default());
    told.take();
    mesh.delay(owner, GATEWAY, Duration::from_millis(200));
    crowd.chain([owner]).for_each(|wallet| mesh.join(wallet, GATEWAY));
    assert!(mesh[GATEWAY].lattice().find(&paid).is_none());
    mesh.within(3, |_| !told.borrow().is_empty());
    assert_eq!(told.borrow()[0], Some(paid));
}

const STALL: usize = 3;
const PAYER: usize = 4;

/// The stall's only way to the gateway passes on no query, and does this to heartbeats.
fn pay_behind_liar(change: fn(Heartbeat) -> Heartbeat, calendar: u32) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGlll");
    mesh.meddle(move |_, to, message| match message {
        Message::Light(Light::Query { .. } | Light::FloodedQuery(_) | Light::Offer(_)) if to == RELAY => Vec::new(),
        Message::Light(Light::Heartbeat(it)) if to == STALL => vec![Light::Heartbeat(change(it)).into()],
        _ => vec![message],
    });
    mesh[STALL].set_minute(calendar);
    mesh.chain(&[LEDGER, GATEWAY, RELAY, STALL, PAYER]);
    mesh.wait(20);
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.within(65, |mesh| super::floor::has_advice(mesh, STALL, &paid));
    (mesh, paid)
}

#[test]
fn a_check_is_unanswered_while_heartbeats_come_and_passes_when_the_answer_does() {
    let (mut mesh, paid) = pay_behind_liar(|heartbeat| heartbeat, MINUTE);
    mesh.throughout(10, |mesh| mesh.check(STALL, &paid) == Check::Unanswered && !mesh.is_claimed(STALL, &paid));
    mesh.join(STALL, GATEWAY);
    mesh.within(10, |mesh| mesh.check(STALL, &paid) == Check::Passed && mesh.is_claimed(STALL, &paid));
}

#[test]
fn only_a_later_payment_is_merely_unchecked_once_the_road_is_cut_or_heartbeats_stop() {
    for (is_cut, seconds) in [(true, 2), (false, 150)] {
        let (mut mesh, paid) = pay_behind_liar(|heartbeat| heartbeat, MINUTE);
        assert_eq!(super::behind::advice(&mut mesh, STALL, &paid), Some(kestrel_wallet::history::Advice::Risky));
        if is_cut {
            mesh.cut(RELAY, STALL);
        } else {
            mesh.silence(RELAY);
        }
        mesh.within(seconds, |mesh| mesh.check(STALL, &paid) == Check::Unchecked);
        let later = mesh.pay(PAYER, STALL, 1);
        mesh.within(65, |mesh| mesh.check(STALL, &later) == Check::Unchecked && mesh.is_claimed(STALL, &later));
        assert!(!mesh.is_claimed(STALL, &paid), "a broken link has ended a doubt");
    }
}

/// Her only neighbour passes on heartbeats and no query, and the ledger holds a block that her old disk lacks.
fn start_on_old_disk_behind_liar() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGll");
    let old = mesh.backup(STALL);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    let paid = mesh.pay(STALL, GATEWAY, 5);
    mesh.within(5, |mesh| mesh.is_final(STALL, &paid));
    mesh.start_from(STALL, old);
    mesh.meddle(|_, to, message| match message {
        Message::Light(Light::Query { .. } | Light::FloodedQuery(_) | Light::Errands(..)) if to == RELAY => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[GATEWAY, RELAY, STALL]);
    mesh.throughout(600, |mesh| !mesh[STALL].may_sign());
    (mesh, paid)
}

#[test]
fn an_old_disk_that_hears_heartbeats_signs_nothing_until_the_ledger_answers() {
    let (mut mesh, paid) = start_on_old_disk_behind_liar();
    mesh.join(STALL, GATEWAY);
    mesh.within(10, |mesh| mesh[STALL].may_sign());
    assert_eq!(mesh.pay(STALL, GATEWAY, 6).seq, paid.seq + 1);
}

#[test]
fn the_wait_for_a_ledger_that_is_heard_ends_with_an_overrule_or_a_cut() {
    for is_cut in [false, true] {
        let (mut mesh, _) = start_on_old_disk_behind_liar();
        assert!(mesh[STALL].can_overrule());
        if is_cut {
            mesh.cut(GATEWAY, RELAY);
        } else {
            assert!(mesh[STALL].overrule_wait().unwrap());
        }
        mesh.within(2, |mesh| mesh[STALL].may_sign());
    }
}

#[test]
fn a_forged_or_old_heartbeat_does_not_stop_a_stall_from_trading() {
    let (mesh, paid) = pay_behind_liar(|heartbeat| Heartbeat { minute: heartbeat.minute + 1, ..heartbeat }, MINUTE);
    assert_eq!(mesh.check(STALL, &paid), Check::Unchecked);
    let (mesh, paid) = pay_behind_liar(|heartbeat| heartbeat, MINUTE + 10);
    assert_eq!(mesh.check(STALL, &paid), Check::Unchecked);
}

#[test]
fn a_walker_whose_old_link_lingers_brings_no_heartbeat_to_a_village_that_is_cut_off() {
    let (mut mesh, walker) = (Mesh::new("LGlll"), RELAY);
    mesh.chain(&[LEDGER, GATEWAY, walker]);
    mesh.join(STALL, PAYER);
    mesh.wait(20);
    mesh.meddle(move |from, to, message| {
        let is_out_of_range = [from, to].contains(&walker) && [from, to].contains(&GATEWAY);
        if is_out_of_range { Vec::new() } else { vec![message] }
    });
    mesh.join(walker, STALL);
    mesh.wait(1);
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.within(65, |mesh| super::floor::has_advice(mesh, STALL, &paid));
    assert_eq!(mesh.check(STALL, &paid), Check::Unchecked);
}
