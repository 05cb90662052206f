//! After a power cut a catchment's wallets wait for full nodes that are still starting. Their waiting must not delay those.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{AgeMessage, Message};
use kestrel_lattice::BlockId;
use kestrel_light::circuit::{Cell as CircuitCell, CircuitId, Join};
use kestrel_light::{Message as Light, Query};
use kestrel_wallet::Readiness;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
/// An uncertified full node, and two kiosks.
const PARENT: usize = 2;
const KIOSK: usize = 3;
const OTHER_KIOSK: usize = 4;
const OWNER: usize = 5;
const WALKER: usize = 6;
/// The owner's neighbours.
const VILLAGE: Range<usize> = 7..11;
/// Relays that have not restarted. The last is beside the owner.
const ROAD: Range<usize> = 11..24;

/// The wallets that follow [`ROAD`] are a crowd.
fn catchment(crowd: usize) -> Mesh {
    let mut mesh = Mesh::new(&format!("LGFGG{}", "l".repeat(ROAD.end - OWNER + crowd)));
    mesh.chain(&Vec::from_iter(ROAD));
    mesh
}

/// The village starts one phone after another. Then `last` starts in range of them all.
fn start_village_and(mesh: &mut Mesh, last: usize) {
    for wallet in VILLAGE {
        mesh.cut_power(wallet);
        (VILLAGE.start..wallet).for_each(|earlier| mesh.join(wallet, earlier));
        mesh.wait(3);
    }
    mesh.cut_power(last);
    VILLAGE.for_each(|wallet| mesh.join(last, wallet));
    mesh.wait(1);
}

/// The owner's disk goes back to before a payment, which only this node and its payee have.
fn forget_payment_at(mesh: &mut Mesh, node: usize) -> BlockId {
    let old = mesh.backup(OWNER);
    mesh.chain(&[OWNER, WALKER, node]);
    let paid = mesh.pay(OWNER, WALKER, 5);
    mesh.within(20, |mesh| mesh[node].lattice().find(&paid).is_some());
    mesh.cut_off(WALKER);
    mesh.start_from(OWNER, old);
    paid
}

fn holds(mesh: &Mesh, id: &BlockId) -> bool {
    mesh[OWNER].view().unwrap().holds(id)
}

fn count(mesh: &mut Mesh, is_counted: impl Fn(usize, usize, &Message) -> bool + 'static) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    mesh.on_send = Box::new(move |from, to, message, _| {
        counter.update(|count| count + usize::from(is_counted(from, to, message)));
    });
    count
}

fn query_in(message: &Message) -> Option<&Query> {
    if let Message::Light(Light::Query { query, .. }) = message { Some(query) } else { None }
}

fn is_head_query(message: &Message) -> bool {
    query_in(message).is_some_and(|query| query.question.is_head_query())
}

fn keep_stamps_from(mesh: &mut Mesh, node: usize) {
    mesh.meddle(move |_, to, message| match message {
        Message::Age(AgeMessage::Response(_)) if to == node => Vec::new(),
        _ => vec![message],
    });
}

/// The owner's village starts 14 links from a kiosk that is cut off.
fn start_far_from_kiosk(mesh: &mut Mesh) {
    mesh.join(KIOSK, ROAD.start);
    start_village_and(mesh, OWNER);
    mesh.join(ROAD.end - 1, OWNER);
}

#[test]
fn a_starting_village_asks_a_far_kiosk_only_after_a_while_and_signs_nothing_meanwhile() {
    let mut mesh = catchment(0);
    let paid = forget_payment_at(&mut mesh, KIOSK);
    start_far_from_kiosk(&mut mesh);
    let queries = count(&mut mesh, |from, _, message| from == OWNER && query_in(message).is_some());
    mesh.throughout(19, |mesh| queries.get() == 0 && !mesh[OWNER].may_sign());
    mesh.throughout(15, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
    assert!(mesh[OWNER].may_sign() && VILLAGE.into_iter().all(|wallet| mesh[wallet].may_sign()));
}

#[test]
fn it_asks_a_near_kiosk_as_soon_as_that_has_started() {
    let mut mesh = catchment(0);
    start_far_from_kiosk(&mut mesh);
    let far_queries = count(&mut mesh, |_, to, message| to == ROAD.end - 1 && query_in(message).is_some());
    mesh.wait(7);
    mesh.join(OTHER_KIOSK, OWNER);
    mesh.within(2, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
    assert_eq!(far_queries.get(), 0);
}

#[test]
fn a_query_that_was_put_off_has_its_whole_time_once_it_is_sent() {
    let mut mesh = catchment(0);
    mesh.meddle(|_, to, message| match message {
        Message::Light(Light::Query { .. } | Light::FloodedQuery(_)) if to == KIOSK => Vec::new(),
        _ => vec![message],
    });
    start_far_from_kiosk(&mut mesh);
    let queries = count(&mut mesh, |from, _, message| from == OWNER && is_head_query(message));
    mesh.within(21, |_| queries.get() > 0);
    mesh.throughout(118, |mesh| !mesh[OWNER].may_sign());
    mesh.within(60, |mesh| mesh[OWNER].may_sign());
}

#[test]
fn a_block_that_she_only_carries_waits_with_her_head_query() {
    let mut mesh = catchment(0);
    mesh.join(WALKER, OWNER);
    let carried = mesh.pay(WALKER, ROAD.start, 5);
    mesh.within(5, |mesh| mesh.is_saved(WALKER, &carried));
    mesh.cut_off(WALKER);
    start_far_from_kiosk(&mut mesh);
    let queries = count(&mut mesh, |from, _, message| from == OWNER && query_in(message).is_some());
    mesh.throughout(19, |_| queries.get() == 0);
    mesh.within(30, |mesh| mesh[KIOSK].lattice().find(&carried).is_some());
}

/// The owner's head query waits at a far kiosk, which gets no stamp.
fn wait_at_far_kiosk() -> Mesh {
    let mut mesh = catchment(0);
    mesh.chain(&[LEDGER, GATEWAY, PARENT, KIOSK]);
    mesh.wait(30);
    keep_stamps_from(&mut mesh, KIOSK);
    start_far_from_kiosk(&mut mesh);
    mesh.wait(8);
    mesh
}

#[test]
fn an_unanswered_head_query_moves_to_a_much_nearer_kiosk() {
    let mut mesh = wait_at_far_kiosk();
    mesh.meddle(|from, _, message| match message {
        Message::Light(Light::Report(..)) if from == KIOSK => Vec::new(),
        _ => vec![message],
    });
    mesh.join(OTHER_KIOSK, OWNER);
    mesh.within(8, |mesh| mesh[OWNER].may_sign() && VILLAGE.into_iter().all(|wallet| mesh[wallet].may_sign()));
}

#[test]
fn an_owner_who_waits_for_a_stamp_seldom_wakes_and_still_notices_a_pause() {
    let mut mesh = wait_at_far_kiosk();
    let (wallet, mut longest_sleep) = (VILLAGE.start, Duration::ZERO);
    mesh.throughout(10, |mesh| {
        longest_sleep = longest_sleep.max(mesh[wallet].wake_at().unwrap().saturating_sub(mesh.uptime(wallet)));
        mesh[wallet].readiness() == Some(Readiness::Listening)
    });
    assert!(longest_sleep > Duration::from_secs(3), "{longest_sleep:?}");

    // That is the shortest silence that ends a link, and with it every claim that she was waiting for.
    mesh.pause(wallet, 8);
    mesh.throughout(10, |mesh| mesh[wallet].readiness() == Some(Readiness::Asking));
}

/// The crowd restarts in rows behind this relay.
fn restart_crowd(mesh: &mut Mesh, crowd: Range<usize>, relay: usize) {
    crowd.clone().for_each(|wallet| mesh.cut_power(wallet));
    for row in Vec::from_iter(crowd).chunks(5) {
        mesh.chain(&[&[relay], row].concat());
    }
}

#[test]
fn all_the_head_queries_behind_one_link_reach_the_kiosk_before_its_first_stamp() {
    let (mut mesh, crowd) = (catchment(300), ROAD.end..ROAD.end + 300);
    mesh.chain(&[LEDGER, GATEWAY, PARENT, KIOSK, WALKER, OWNER]);
    mesh.wait(30);
    keep_stamps_from(&mut mesh, KIOSK);
    let queries = count(&mut mesh, |_, to, message| to == KIOSK && is_head_query(message));
    restart_crowd(&mut mesh, crowd.clone(), OWNER);
    mesh.within(5, |_| queries.get() == crowd.len());
}

/// The first stamp that reaches the kiosk must answer the owner.
#[test]
fn an_ask_outlasts_its_parents_change_of_link() {
    let mut mesh = catchment(0);
    mesh.chain(&[LEDGER, GATEWAY, PARENT, KIOSK]);
    mesh.wait(30);
    keep_stamps_from(&mut mesh, PARENT);
    start_village_and(&mut mesh, OWNER);
    mesh.join(KIOSK, OWNER);
    mesh.wait(7);
    mesh.stop_meddling();
    mesh.cut(GATEWAY, PARENT);
    mesh.join(GATEWAY, PARENT);
    mesh.within(1, |mesh| mesh[OWNER].may_sign());
}

#[test]
fn a_gateway_that_starts_with_its_village_passes_no_query_to_the_ledger_while_it_catches_up() {
    let (mut mesh, crowd) = (catchment(60), ROAD.end..ROAD.end + 60);
    mesh.chain(&[LEDGER, OTHER_KIOSK]);
    start_village_and(&mut mesh, GATEWAY);
    let elsewhere = mesh.pay(OTHER_KIOSK, WALKER, 5);
    mesh.within(5, |mesh| mesh.is_final(OTHER_KIOSK, &elsewhere));
    keep_stamps_from(&mut mesh, GATEWAY);
    let gateway = mesh.address(GATEWAY);
    let passed = count(&mut mesh, move |_, to, message| {
        to == LEDGER && query_in(message).is_some_and(|query| query.question.asker != gateway)
    });
    restart_crowd(&mut mesh, crowd.clone(), GATEWAY);
    mesh.join(LEDGER, GATEWAY);
    mesh.throughout(10, |mesh| passed.get() == 0 && !mesh[crowd.start].may_sign());

    mesh.stop_meddling();
    mesh.within(10, |mesh| crowd.clone().all(|wallet| mesh[wallet].may_sign()));
    assert!(passed.get() <= 20, "{} queries have crossed the uplink", passed.get());
}

/// Otherwise the gateway would extend it to the ledger, and the uplink would carry a feed for each.
#[test]
fn a_circuit_ends_at_a_full_node_that_has_yet_to_build_its_state_tree() {
    let mut mesh = catchment(0);
    mesh.cut_power(GATEWAY);
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    let greetings = count(&mut mesh, |from, to, message| {
        (from, to) == (GATEWAY, OWNER) && matches!(message, Message::Light(Light::Circuit(_, CircuitCell::Data(_))))
    });
    let join = CircuitCell::Join(Join::new(&mesh.address(KIOSK), false));
    mesh.say(OWNER, GATEWAY, Light::Circuit(CircuitId { number: 1, is_senders: true }, join));
    mesh.step();
    assert!(greetings.get() > 0);
}
