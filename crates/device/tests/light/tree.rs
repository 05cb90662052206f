//! Full nodes beside a road of light wallets form a tree of live circuits.

use std::cell::Cell as Counter;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::Message as Light;
use kestrel_light::circuit::Cell;
use kestrel_sync::{feed, gossip, session};

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const ROAD: [usize; 8] = [2, 3, 4, 5, 6, 7, 8, 9];
/// One stands beside every second wallet of the road, so none is on another's route.
const KIOSKS: [usize; 4] = [10, 11, 12, 13];
const FAR_GATEWAY: usize = 14;
/// An account with no device.
const ABSENT: usize = 15;

/// The kiosks with these indexes link up in turn, so many seconds apart.
fn road(order: &[usize], pause: u64) -> Mesh {
    let mut mesh = Mesh::new("LGllllllllFGFGG");
    mesh.chain(&[&[LEDGER, GATEWAY], &ROAD[..]].concat());
    mesh.wait(5);
    for &index in order {
        mesh.join(KIOSKS[index], ROAD[2 * index + 1]);
        mesh.wait(pause);
    }
    mesh.wait(10);
    mesh
}

/// Whether each kiosk is joined only to the one before it and the one after it.
fn is_chain(mesh: &Mesh) -> bool {
    mesh[GATEWAY].circuits() == 1 && KIOSKS.map(|kiosk| mesh[kiosk].circuits()) == [2, 2, 2, 1]
}

fn trade_at(mesh: &mut Mesh, payer: usize, seconds: u64) {
    for _ in 0..seconds {
        mesh.pay(payer, ABSENT, 1);
        mesh.wait(1);
    }
}

#[track_caller]
fn settles_everywhere_within(mesh: &mut Mesh, seconds: u64, kiosks: &[usize]) {
    let sends = Vec::from_iter(kiosks.iter().map(|kiosk| mesh.pay(*kiosk, ABSENT, 1)));
    mesh.within(seconds, |mesh| kiosks.iter().all(|kiosk| sends.iter().all(|send| mesh.is_final(*kiosk, send))));
}

#[test]
fn each_full_node_joins_the_next_one_towards_the_ledger_in_whatever_order_they_come() {
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1], [1, 3, 0, 2]] {
        for pause in [0, 5] {
            assert!(is_chain(&road(&order, pause)), "{order:?}, {pause} s apart");
        }
    }
}

#[test]
fn the_feed_for_four_full_nodes_costs_the_road_no_more_than_that_for_one() {
    let [one, four] = [&[0][..], &[0, 1, 2, 3]].map(|order| {
        let (mut mesh, bytes) = (road(order, 0), Rc::new(Counter::new(0)));
        let counter = bytes.clone();
        mesh.meddle(move |from, _, message| {
            if from == GATEWAY && matches!(message, Message::Light(Light::Circuit(..))) {
                counter.set(counter.get() + message.encode().len());
            }
            vec![message]
        });
        trade_at(&mut mesh, GATEWAY, 100);
        bytes.get()
    });
    assert!(one < 100 * 400 && four < one * 11 / 10, "{one} bytes for one, and {four} for four");
}

#[test]
fn payments_at_the_end_of_a_busy_chain_of_circuits_are_final_within_three_seconds() {
    let mut mesh = road(&[0, 1, 2, 3], 0);
    (0..60).for_each(|_| settles_everywhere_within(&mut mesh, 3, &KIOSKS));
}

#[test]
fn no_gossip_and_no_session_comes_down_a_circuit_while_the_feed_does() {
    let mut mesh = road(&[0], 0);
    trade_at(&mut mesh, GATEWAY, 5);
    mesh[GATEWAY].take_sent_on_circuits();
    trade_at(&mut mesh, GATEWAY, 100);
    for message in mesh[GATEWAY].take_sent_on_circuits() {
        let is_needless = matches!(
            message,
            Message::Gossip(gossip::Message::Have(_)) | Message::Session(session::Message::Frame(..))
        );
        assert!(!is_needless, "{message:?}");
    }
}

#[test]
fn few_tips_and_statuses_go_up_a_circuit_while_pushes_come_down() {
    let mut mesh = road(&[0], 0);
    trade_at(&mut mesh, GATEWAY, 5);
    mesh[KIOSKS[0]].take_sent_on_circuits();
    trade_at(&mut mesh, GATEWAY, 120);
    let sent = mesh[KIOSKS[0]].take_sent_on_circuits();
    let is_news = |it: &&Message| matches!(it, Message::Gossip(gossip::Message::Tip { .. }) | Message::Session(_));
    assert!((10..=40).contains(&sent.iter().filter(is_news).count()), "{sent:?}");
}

#[test]
fn a_block_that_the_ledger_does_not_anchor_still_comes_down() {
    let mut mesh = road(&[0, 1, 2, 3], 0);
    trade_at(&mut mesh, GATEWAY, 5);
    mesh.is_settling = false;
    let send = mesh.pay(GATEWAY, KIOSKS[3], 1);
    mesh.within(6, |mesh| mesh.is_applied(KIOSKS[3], &send));
}

#[test]
fn the_children_of_a_full_node_that_dies_find_another_parent() {
    let mut mesh = road(&[0, 1, 2, 3], 0);
    mesh.cut_off(KIOSKS[1]);
    settles_everywhere_within(&mut mesh, 5, &[KIOSKS[0], KIOSKS[2], KIOSKS[3]]);
    assert_eq!(mesh[GATEWAY].circuits(), 1);
}

#[test]
fn the_tree_turns_round_when_the_gateway_is_at_the_other_end_of_the_road() {
    let mut mesh = road(&[0, 1, 2, 3], 0);
    mesh.chain(&[LEDGER, FAR_GATEWAY, ROAD[7]]);
    mesh.cut_off(GATEWAY);
    settles_everywhere_within(&mut mesh, 15, &KIOSKS);
    trade_at(&mut mesh, FAR_GATEWAY, 40);
    assert_eq!(mesh[FAR_GATEWAY].circuits(), 1);
    settles_everywhere_within(&mut mesh, 3, &KIOSKS);
}

#[test]
fn full_nodes_trade_live_while_cut_off_and_form_a_tree_again_afterwards() {
    let mut mesh = road(&[0, 1, 2, 3], 0);
    mesh.cut(GATEWAY, ROAD[0]);
    mesh.wait(30);
    for _ in 0..40 {
        let send = mesh.pay(KIOSKS[0], KIOSKS[3], 1);
        mesh.within(3, |mesh| mesh.is_claimed(KIOSKS[3], &send));
    }
    mesh.join(GATEWAY, ROAD[0]);
    settles_everywhere_within(&mut mesh, 10, &KIOSKS);
    trade_at(&mut mesh, GATEWAY, 40);
    assert!(is_chain(&mesh), "{:?}", KIOSKS.map(|kiosk| mesh[kiosk].circuits()));
}

#[test]
fn a_full_node_keeps_to_its_route_when_the_detour_to_a_nearer_one_is_silent() {
    let mut mesh = road(&[0], 0);
    mesh.meddle(|_, _, message| match message {
        Message::Light(Light::Circuit(_, Cell::Follow(_))) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(KIOSKS[3], ROAD[7]);
    mesh.wait(5);
    settles_everywhere_within(&mut mesh, 30, &[KIOSKS[3]]);
    assert_eq!(mesh[GATEWAY].circuits(), 2);
}

#[test]
fn a_parent_that_draws_circuits_and_then_stalls_them_is_passed_over() {
    let mut mesh = road(&[0, 3], 0);
    mesh.meddle(|from, _, message| if from == KIOSKS[0] { Vec::new() } else { vec![message] });
    settles_everywhere_within(&mut mesh, 100, &[KIOSKS[3]]);
}

#[test]
fn full_nodes_open_no_probes_while_the_ledger_has_nothing_to_sign() {
    let mut mesh = road(&[0, 1, 2, 3], 1);
    mesh.meddle(|_, _, message| {
        assert!(!matches!(message, Message::Light(Light::Circuit(_, Cell::Probe(..)))));
        vec![message]
    });
    mesh.throughout(400, |mesh| is_chain(mesh));
}

#[test]
fn a_backlog_of_two_minutes_comes_down_the_tree_in_steps() {
    let (mut mesh, near, far) = (Mesh::new("LGlFlF"), 3, 5);
    mesh.chain(&[LEDGER, 1, 2, near, 4, far]);
    mesh.wait(20);
    mesh.cut(1, 2);
    for _ in 0..120 {
        mesh.pay(1, 6, 1);
        mesh.wait(1);
    }
    mesh[1].take_sent_on_circuits();
    mesh[near].take_sent_on_circuits();
    mesh.join(1, 2);
    mesh.within(5, |mesh| mesh[far].lattice().last_checkpoint() == mesh[LEDGER].lattice().last_checkpoint());
    for parent in [1, near] {
        let sent = mesh[parent].take_sent_on_circuits();
        let is_step = |it: &&Message| matches!(it, Message::Feed(feed::Message::Delta(..)));
        assert!(sent.iter().filter(is_step).count() >= 120 / 8);
    }
}

#[test]
fn a_burst_that_does_not_fit_one_step_comes_down_the_tree_in_smaller_ones() {
    let (mut mesh, near, far) = (Mesh::new("LGlFlF"), 3, 5);
    mesh.chain(&[LEDGER, 1, 2, near, 4, far]);
    mesh.wait(20);
    mesh.cut(1, 2);
    for second in 0..120 {
        let payments = if (16..24).contains(&second) { 100 } else { 1 };
        for _ in 0..payments {
            mesh.pay(1, 6, 1);
        }
        mesh.wait(1);
    }
    mesh[1].take_sent_on_circuits();
    mesh[near].take_sent_on_circuits();
    mesh.join(1, 2);
    mesh.within(10, |mesh| mesh[far].lattice().last_checkpoint() == mesh[LEDGER].lattice().last_checkpoint());
    for parent in [1, near] {
        let sent = mesh[parent].take_sent_on_circuits();
        let is_step = |it: &&Message| matches!(it, Message::Feed(feed::Message::Delta(..)));
        assert!(sent.iter().filter(is_step).count() >= 120 / 8, "node {parent} fell back on a session");
    }
}
