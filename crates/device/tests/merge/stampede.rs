//! All gateways need the ledger at once. Its work must grow no faster than their number. `bench/stampede.py` has the full size.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::{Block, BlockId, Run, StoredProof};
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::{Config, feed, gossip};

use super::SHARED;
use super::rig::{History, Mesh, SLOW};
use super::uplinks::{anchor, anchor_up_to};

const LEDGER: usize = 0;
const GATEWAYS: usize = 20;

/// A ledger and gateways, with no links yet.
fn star(ledger: &History, gateways: &[History]) -> Mesh {
    let mut mesh = Mesh::new(&Vec::from_iter([ledger].into_iter().chain(gateways).map(Some)));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh
}

/// Each gateway has half a minute of its own catchment's peak.
fn catchments(count: usize) -> Vec<History> {
    Vec::from_iter((0..count as u64).map(|number| SHARED.trade(40 + 18 * number..58 + 18 * number, 115)))
}

/// Collects what `pick` finds in the messages from now on.
fn record<T: Ord + 'static>(
    mesh: &mut Mesh,
    pick: impl Fn(usize, &Message) -> Option<T> + 'static,
) -> Rc<RefCell<BTreeSet<T>>> {
    let found = Rc::new(RefCell::new(BTreeSet::new()));
    let (list, mut meddle) = (found.clone(), std::mem::replace(&mut mesh.meddler, Box::new(|_, it| vec![it])));
    mesh.meddler = Box::new(move |from, message| {
        list.borrow_mut().extend(pick(from, &message));
        meddle(from, message)
    });
    found
}

/// A gateway, and the number of a session whose reconciliation has ended there.
fn reconciliation(from: usize, message: &Message) -> Option<(usize, u32)> {
    match message {
        Message::Session(session::Message::Frame(number, Frame::Request(_))) if from != LEDGER => Some((from, *number)),
        _ => None,
    }
}

fn is_frame(message: &Message) -> bool {
    matches!(message, Message::Session(session::Message::Frame(..)))
}

fn is_settled(mesh: &mut Mesh) -> bool {
    anchor(mesh);
    mesh.agrees() && mesh.phones.iter().all(|phone| phone.lattice().provisional() == 0)
}

/// So many gateways that are linked to the ledger, and have the enrolments as final.
fn settled_star(gateways: usize) -> Mesh {
    let mut mesh = star(&SHARED, &vec![SHARED.clone(); gateways]);
    (1..=gateways).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(|mesh| is_settled(mesh) && mesh.now.as_secs() >= 20);
    mesh
}

#[test]
fn gateways_with_news_of_their_own_each_need_one_reconciliation() {
    let mut mesh = star(&SHARED, &catchments(GATEWAYS));
    let reconciliations = record(&mut mesh, reconciliation);
    (1..=GATEWAYS).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(|mesh| mesh.phones[LEDGER].lattice().len() as usize == SHARED.blocks.len() + GATEWAYS * 230);
    assert_eq!(reconciliations.take().len(), GATEWAYS);
}

#[test]
fn the_ledger_opens_twelve_reconciliations_at_once_and_those_that_stall_keep_no_other_out() {
    let (mut mesh, opened) = (star(&SHARED, &catchments(GATEWAYS)), Rc::new(Cell::new(0)));
    mesh.phones[LEDGER].set_config(Config { reconciled_accounts: 400, ..Config::DEFAULT });
    let counter = opened.clone();
    mesh.meddler = Box::new(move |from, message| {
        counter.set(counter.get() + usize::from(from == LEDGER && is_frame(&message)));
        if is_frame(&message) { vec![] } else { vec![message] }
    });
    (1..=GATEWAYS).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    for (seconds, expected) in [(20, 12), (50, GATEWAYS)] {
        mesh.until(|mesh| mesh.now.as_secs() >= seconds);
        assert_eq!(opened.get(), expected);
    }
}

#[test]
fn gateways_that_wait_for_a_reconciliation_send_their_blocks_meanwhile() {
    let catchments = catchments(GATEWAYS);
    let mut mesh = star(&SHARED, &catchments);
    anchor(&mut mesh);
    let checkpoint = mesh.phones[LEDGER].lattice().checkpoints_numbered(1).next().unwrap();
    mesh.phones.iter_mut().for_each(|phone| _ = phone.admit(|lattice| lattice.insert_checkpoint(&checkpoint)));
    mesh.phones[LEDGER].set_config(Config { reconciled_accounts: 400, ..Config::DEFAULT });
    mesh.meddler = Box::new(|from, message| if from == LEDGER && is_frame(&message) { vec![] } else { vec![message] });
    (1..=GATEWAYS).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(|mesh| mesh.now.as_secs() >= 20);
    let ledger = mesh.phones[LEDGER].lattice();
    let has_arrived = |catchment: &&History| catchment.heads.values().all(|head| ledger.find(head).is_some());
    // The other twelve are in reconciliations that stall.
    assert_eq!(catchments.iter().filter(has_arrived).count(), GATEWAYS - 12);
}

#[test]
fn a_payment_that_a_slow_session_has_held_back_calls_for_no_second_session() {
    let (mut mesh, is_stalled) = (settled_star(1), Rc::new(Cell::new(true)));
    mesh.cut_off(1);
    mesh.pay(1).unwrap();
    let (stalls, mut held) = (is_stalled.clone(), Vec::new());
    mesh.meddler = Box::new(move |from, message| {
        if from == LEDGER || matches!(message, Message::Session(session::Message::Status(_))) && stalls.get() {
            return vec![message];
        }
        held.push(message);
        if stalls.get() { vec![] } else { std::mem::take(&mut held) }
    });
    let reconciliations = record(&mut mesh, reconciliation);
    mesh.join(LEDGER, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() >= 30);
    mesh.pay(1).unwrap();
    mesh.until(|mesh| mesh.now.as_secs() >= 80);
    is_stalled.set(false);
    // As at the peak, the two digests never meet.
    mesh.until(|mesh| {
        _ = mesh.pay(1);
        anchor(mesh);
        mesh.now.as_secs() >= 95
    });
    assert_eq!(reconciliations.take().len(), 1);
}

#[test]
fn a_session_that_was_slow_to_begin_brings_nothing_that_the_feed_has_brought_meanwhile() {
    let (mut mesh, is_stalled) = (settled_star(1), Rc::new(Cell::new(true)));
    let (stalls, mut held) = (is_stalled.clone(), Vec::new());
    mesh.meddler = Box::new(move |from, message| {
        let has_payment = matches!(message, Message::Gossip(gossip::Message::Have(_) | gossip::Message::Runs(_)));
        match message {
            _ if from == LEDGER => vec![message],
            Message::Owner(_) | Message::Expedited(_) | Message::Light(_) => vec![],
            _ if has_payment => vec![],
            _ if !stalls.get() => held.drain(..).chain([message]).collect(),
            _ if !is_frame(&message) => vec![message],
            _ => {
                held.push(message);
                vec![]
            }
        }
    });
    let answers = record(&mut mesh, |from, message| match message {
        Message::Session(session::Message::Frame(_, Frame::Answer { bundle, .. })) if from == LEDGER => {
            Some(*bundle == Delivery::Empty)
        }
        _ => None,
    });
    // Its gossip is lost, so the gateway starts a session 20 s later.
    mesh.pay(1).unwrap();
    mesh.until(|mesh| mesh.now.as_secs() >= 50);
    anchor_in_turn(&mut mesh, 20, |mesh, _| _ = mesh.until(|mesh| is_level(mesh, 1)));
    let later = mesh.now.as_secs() + 2;
    mesh.until(|mesh| mesh.now.as_secs() >= later);
    is_stalled.set(false);
    mesh.until(is_settled);
    assert_eq!(answers.take(), [true].into());
}

/// Each gateway pays every two seconds, so no two digests meet or rest. The ledger signs at the given seconds.
fn trade_until(mesh: &mut Mesh, end: u64, signs_at: impl Fn(u64) -> bool) {
    for second in mesh.now.as_secs()..end {
        if second % 2 == 0 {
            (1..mesh.phones.len()).for_each(|gateway| _ = mesh.pay(gateway).unwrap());
        }
        if signs_at(second) {
            anchor(mesh);
        }
        mesh.until(|mesh| mesh.now.as_secs() > second);
    }
}

/// Each reconciliation would slow the ledger further, which would make more blocks late.
#[test]
fn a_ledger_that_has_every_block_but_signs_late_is_not_asked_to_reconcile() {
    let mut mesh = settled_star(8);
    let reconciliations = record(&mut mesh, reconciliation);
    trade_until(&mut mesh, 200, |second| second % 60 == 0);
    mesh.until(is_settled);
    assert_eq!(reconciliations.take().len(), 0);
}

#[test]
fn a_gateway_whose_gossip_is_lost_reconciles_soon_if_checkpoints_pass_it_over_and_later_if_none_is_signed() {
    for (is_signing, end, reconciled) in [(true, 50, &[1][..]), (false, 150, &[1, 2])] {
        let mut mesh = settled_star(2);
        mesh.meddler = Box::new(|from, message| match message {
            Message::Gossip(gossip::Message::Have(_) | gossip::Message::Runs(_)) if from == 1 => vec![],
            Message::Owner(_) | Message::Expedited(_) | Message::Light(_) if from == 1 => vec![],
            _ => vec![message],
        });
        let reconciliations = record(&mut mesh, |from, message| Some(reconciliation(from, message)?.0));
        trade_until(&mut mesh, end, |_| is_signing);
        assert_eq!(Vec::from_iter(reconciliations.take()), reconciled, "signing: {is_signing}");
    }
}

fn is_level(mesh: &Mesh, gateway: usize) -> bool {
    mesh.phones[gateway].lattice().last_checkpoint() == mesh.phones[LEDGER].lattice().last_checkpoint()
}

/// The ledger signs 64 checkpoints of so many blocks. `after_each` is told how many it has signed.
fn anchor_in_turn(mesh: &mut Mesh, blocks_each: usize, after_each: impl Fn(&mut Mesh, usize)) {
    let trade = SHARED.trade(40..400, 32 * blocks_each as u64);
    for (count, blocks) in (1..).zip(trade.blocks[SHARED.blocks.len()..].chunks(blocks_each)) {
        mesh.phones[LEDGER].admit(|lattice| {
            blocks.iter().for_each(|(_, id, block)| _ = lattice.insert(id, block, Some(&StoredProof::default())));
            lattice.update();
        });
        anchor(mesh);
        after_each(mesh, count);
    }
}

/// The first gateway is cut off after the first of those checkpoints, and so on.
fn left_behind(gateways: usize, blocks_each: usize) -> Mesh {
    let mut mesh = settled_star(gateways);
    anchor_in_turn(&mut mesh, blocks_each, |mesh, gateway| {
        if gateway <= gateways {
            mesh.until(|mesh| is_level(mesh, gateway));
            mesh.cut_off(gateway);
        }
    });
    mesh
}

#[test]
fn steps_that_each_take_longer_than_a_gateway_waits_do_not_fill_its_uplinks_with_copies() {
    for uplinks in [1, 2] {
        let (mut mesh, sent) = (left_behind(1, 460), Rc::new(Cell::new(0)));
        let counter = sent.clone();
        mesh.meddler = Box::new(move |_, message| {
            counter.set(counter.get() + usize::from(matches!(message, Message::Feed(feed::Message::Delta(..)))));
            if is_frame(&message) { vec![] } else { vec![message] }
        });
        (0..uplinks).for_each(|_| mesh.join(LEDGER, 1, 2000));
        let began = mesh.now.as_secs_f64();
        let took = mesh.until(is_settled) - began;
        assert!(sent.get() <= 10 * uplinks && took < 90.0, "{uplinks} uplinks: {} steps in {took} s", sent.get());
    }
}

#[test]
fn gateways_that_have_fallen_behind_at_different_checkpoints_share_their_steps() {
    let mut mesh = left_behind(8, 20);
    let steps = record(&mut mesh, |_, message| match message {
        Message::Feed(feed::Message::Delta(after, _)) => Some(*after),
        _ => None,
    });
    (1..=8).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(is_settled);
    // One for each gateway's start, and then those that all share.
    assert!((8..=16).contains(&steps.borrow().len()), "{steps:?}");
}

/// Gives the ledger those of a trade's blocks that `picks` picks by their signer.
fn give_ledger(mesh: &mut Mesh, trade: &History, picks: impl Fn(u64) -> bool) {
    mesh.phones[LEDGER].admit(|lattice| {
        for (_, id, block) in trade.blocks[SHARED.blocks.len()..].iter().filter(|(who, ..)| picks(*who)) {
            lattice.insert(id, block, Some(&StoredProof::default()));
        }
    });
}

/// Only the feed can bring the gateway anything.
fn drop_all_but_the_feed(mesh: &mut Mesh) {
    mesh.meddler = Box::new(|_, message| match message {
        Message::Gossip(gossip::Message::Runs(_) | gossip::Message::Checkpoints(_)) => vec![],
        _ if is_frame(&message) => vec![],
        _ => vec![message],
    });
}

#[test]
fn the_feed_brings_receives_that_were_anchored_before_their_sends() {
    // The first fits a push, and the second takes steps.
    for (people, payments) in [(40..42, 40), (40..400, 5000)] {
        let (mut mesh, trade) = (settled_star(1), SHARED.trade(people, payments));
        // The enrolments came in a session, and the feed takes over with the next push.
        mesh.pay(1).unwrap();
        mesh.until(is_settled);
        drop_all_but_the_feed(&mut mesh);
        give_ledger(&mut mesh, &trade, |who| who % 3 != 2);
        for _ in 0..3 {
            anchor_up_to(&mut mesh, 2500);
        }
        give_ledger(&mut mesh, &trade, |who| who % 3 == 2);
        let began = mesh.now.as_secs_f64();
        let took = mesh.until(|mesh| is_level(mesh, 1) || mesh.now.as_secs_f64() > began + 30.0) - began;
        assert!(took < 30.0, "{payments} payments: checkpoint {}", mesh.phones[1].lattice().last_checkpoint().0);
    }
}

#[test]
fn the_ledger_joins_no_reconciliation_while_steps_bring_the_gateway_a_burst() {
    let mut mesh = settled_star(1);
    mesh.cut_off(1);
    // A step takes this link longer than the gateway waits, which is a reason for a session.
    mesh.join(LEDGER, 1, 3000);
    mesh.until(|mesh| mesh.now.as_secs() >= 30);
    let senders = record(&mut mesh, |from, message| if is_frame(message) { Some(from) } else { None });
    give_ledger(&mut mesh, &SHARED.trade(40..400, 8000), |_| true);
    while mesh.phones[LEDGER].lattice().provisional() > 0 {
        let most = mesh.phones[LEDGER].lattice().blocks_for_checkpoint(20_000);
        anchor_up_to(&mut mesh, most);
    }
    mesh.until(|mesh| mesh.phones[LEDGER].lattice().len() - mesh.phones[1].lattice().len() < 10_000);
    assert!(!senders.borrow().contains(&LEDGER));
    mesh.until(is_settled);
}

#[test]
fn a_new_block_does_not_bring_the_ledger_a_receive_before_its_send_in_a_small_backlog() {
    let mut mesh = settled_star(1);
    mesh.cut_off(1);
    let trade = SHARED.trade(40..400, 400);
    let (backlog, new) = trade.blocks[SHARED.blocks.len()..].split_at(600);
    let publish = |mesh: &mut Mesh, blocks: &[(u64, BlockId, Block)]| {
        for (who, id, block) in blocks {
            let run = Run::of_block(block.clone(), mesh.fixture.key(*who).sign_block(id));
            mesh.phones[1].publish(&run);
        }
    };
    publish(&mut mesh, backlog);
    mesh.until(|mesh| mesh.now.as_secs() >= 21);
    mesh.meddler = Box::new(|_, message| if is_frame(&message) { vec![] } else { vec![message] });
    mesh.join(LEDGER, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() >= 25);
    publish(&mut mesh, new);
    mesh.until(|mesh| mesh.now.as_secs() >= 28);
    let ledger = mesh.phones[LEDGER].lattice();
    assert!(ledger.len() as usize > SHARED.blocks.len(), "the payments of other accounts pass");
    assert_eq!(ledger.waiting().count(), 0);
}

#[test]
fn gateways_share_the_rest_of_a_backlog_after_they_and_the_ledger_have_restarted() {
    let valley = |history: &History, i: u64| history.trade(50 * i..50 * (i + 1), 1500);
    let all = (0..8).fold(SHARED.clone(), |history, i| valley(&history, i));
    let mut mesh = star(&all, &[4, 5, 6, 7].map(|i| valley(&SHARED, i)));
    let config = Config { large_blocks: 400, bundle_blocks: 8000, ..Config::DEFAULT };
    mesh.phones[LEDGER].set_config(config);
    while mesh.phones[LEDGER].lattice().provisional() > 0 {
        anchor_up_to(&mut mesh, 1000);
    }
    for gateway in 1..=4 {
        mesh.join(LEDGER, gateway, SLOW);
        mesh.until(|mesh| {
            mesh.phones[gateway].lattice().last_checkpoint().0 > 4 && !mesh.phones[gateway].is_admitting()
        });
        mesh.restart(gateway);
    }
    mesh.restart(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones[LEDGER].set_config(config);
    // A real backlog is too long for steps.
    mesh.meddler = Box::new(|_, message| if matches!(message, Message::Feed(_)) { vec![] } else { vec![message] });
    let bundles = record(&mut mesh, |_, message| match message {
        Message::Session(session::Message::Frame(_, Frame::Answer { bundle: Delivery::Transfer(manifest), .. })) => {
            Some(manifest.id())
        }
        _ => None,
    });
    (1..=4).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(is_settled);
    assert!((1..=3).contains(&bundles.borrow().len()), "{bundles:?}");
}

/// When a reconciliation across some 350 forks has ended, if that is within ten minutes.
fn reconciles_forks_with_a_crash_every(seconds: u128) -> Option<u128> {
    let mut mesh = star(&SHARED.trade(40..400, 4000), &[SHARED.trade(40..400, 2000).trade(41..400, 2000)]);
    let ended = record(&mut mesh, reconciliation);
    let took = mesh.until(|mesh| {
        if mesh.now.as_millis() % (seconds * 1000) == 0 {
            mesh.restart(1);
            mesh.join(LEDGER, 1, 200);
        }
        !ended.borrow().is_empty() || mesh.now.as_secs() >= 600
    });
    ended.take().first().map(|_| took as u128)
}

#[test]
#[should_panic(expected = "it begins again")]
fn a_reconciliation_across_many_forks_goes_on_after_each_crash() {
    let unbroken = reconciles_forks_with_a_crash_every(600).expect("it ends if nothing crashes");
    assert!(unbroken > 15, "{unbroken} s leave no time to get anywhere between crashes");
    assert!(reconciles_forks_with_a_crash_every(unbroken * 2 / 3).is_some(), "it begins again");
}
