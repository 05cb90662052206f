//! A light wallet with a route delivers a block that it has witnessed before its owner, on an old disk, can sign over it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lane, Message};
use kestrel_lattice::{BlockId, Body, Run};
use kestrel_light::{Destination, Message as Light};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OTHER_GATEWAY: usize = 2;
const PAYER: usize = 3;
const WITNESS: usize = 4;
const KIOSK: usize = 5;
/// The first device of the road from the witness to the gateway.
const RELAY: usize = 6;
/// So many payments that any wallet but their witness leaves them to the payer.
const LONG_RUN: usize = 50;

/// The witness's links are no longer new. Returns the payer's disk too.
fn village(road: &str) -> (Mesh, MemoryDisk) {
    let mut mesh = Mesh::new(&format!("LGGllG{road}"));
    let road = (RELAY..).take(road.len());
    mesh.chain(&Vec::from_iter([PAYER, WITNESS].into_iter().chain(road).chain([GATEWAY, LEDGER, OTHER_GATEWAY])));
    mesh.join(KIOSK, LEDGER);
    mesh.wait(10);
    pay(&mut mesh, GATEWAY, 1);
    mesh.wait(60);
    mesh.cut_off(KIOSK);
    mesh[PAYER].sync().unwrap();
    let disk = mesh.backup(PAYER);
    (mesh, disk)
}

/// Returns the last payment, once it is saved.
fn pay(mesh: &mut Mesh, payee: usize, payments: usize) -> BlockId {
    let last = (0..payments).map(|_| mesh.pay(PAYER, payee, 5)).last().unwrap();
    mesh.within(2, |mesh| mesh.is_saved(PAYER, &last));
    last
}

/// The payer's own queries may still be on her phone when it dies.
fn drop_payer_s_queries(mesh: &mut Mesh) {
    mesh.drop_routed_queries_from(PAYER);
}

fn come_back(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.start_from(PAYER, disk);
    mesh.stop_meddling();
    mesh.join(PAYER, OTHER_GATEWAY);
}

#[track_caller]
fn assert_next_payment_follows(mesh: &mut Mesh, saved: BlockId) {
    mesh.within(110, |mesh| mesh[PAYER].may_sign());
    assert_eq!(mesh.pay(PAYER, GATEWAY, 7).seq, saved.seq + 1, "she has signed over her saved payment");
    mesh.within(60, |mesh| mesh.is_final(LEDGER, &saved));
}

/// The road is cut at the gateway. A kiosk confirms the payments, and then the payer's battery goes flat.
fn pay_beside_kiosk(mesh: &mut Mesh, payments: usize) -> BlockId {
    mesh.cut_off(GATEWAY);
    mesh.join(GATEWAY, LEDGER);
    mesh.join(WITNESS, KIOSK);
    mesh.wait(25);
    let saved = pay(mesh, GATEWAY, payments);
    mesh.wait(8);
    assert!(mesh[KIOSK].lattice().find(&saved).is_some());
    mesh.cut_off(PAYER);
    saved
}

/// The kiosk goes just then, so the witness is not without a route for long enough to offer the blocks to its neighbours.
fn heal(mesh: &mut Mesh, last_relay: usize) {
    mesh.cut_off(KIOSK);
    mesh.join(last_relay, GATEWAY);
    mesh.within(30, |mesh| mesh.route(WITNESS).is_some_and(|(to, _)| to == Destination::Ledger));
}

#[test]
fn a_payer_does_not_sign_over_what_her_witness_has_left_to_a_kiosk_that_is_gone() {
    for (road, payments) in [("l", 1), ("l", LONG_RUN), ("llll", LONG_RUN)] {
        for is_old in [false, true] {
            println!("{payments} payments behind {road}, old disk: {is_old}");
            let (mut mesh, old) = village(road);
            let saved = pay_beside_kiosk(&mut mesh, payments);
            heal(&mut mesh, RELAY + road.len() - 1);
            come_back(&mut mesh, if is_old { old } else { MemoryDisk::default() });
            assert_next_payment_follows(&mut mesh, saved);
        }
    }
}

#[test]
fn a_payer_does_not_sign_over_a_long_run_that_her_witness_has_left_to_her() {
    for (road, payee) in [("l", WITNESS), ("l", GATEWAY), ("Fl", GATEWAY), ("lFF", GATEWAY)] {
        for is_old in [false, true] {
            println!("payments to {payee} behind {road}, old disk: {is_old}");
            let (mut mesh, old) = village(road);
            drop_payer_s_queries(&mut mesh);
            let saved = pay(&mut mesh, payee, LONG_RUN);
            come_back(&mut mesh, if is_old { old } else { MemoryDisk::default() });
            assert_next_payment_follows(&mut mesh, saved);
        }
    }
}

/// Makes the gateway's answers so slow that the witness takes its route to be congested.
fn congest(mesh: &mut Mesh) {
    mesh.delay(GATEWAY, RELAY, Duration::from_secs(3));
    for _ in 0..3 {
        let own = mesh.pay(WITNESS, GATEWAY, 1);
        mesh.within(30, |mesh| mesh.is_final(WITNESS, &own));
    }
}

#[test]
fn a_payer_does_not_sign_over_a_block_that_her_witness_has_yet_to_ask_about() {
    let (mut mesh, old) = village("l");
    congest(&mut mesh);
    drop_payer_s_queries(&mut mesh);
    let saved = pay(&mut mesh, GATEWAY, 1);
    come_back(&mut mesh, old);
    assert_next_payment_follows(&mut mesh, saved);
}

/// Only the urgent lane moves.
fn jam_road(mesh: &mut Mesh) {
    mesh.meddle(|from, to, message| {
        let is_stuck = to == GATEWAY && from != LEDGER && message.lane() != Lane::Urgent;
        if is_stuck { Vec::new() } else { vec![message] }
    });
}

#[test]
fn a_payer_does_not_sign_over_a_block_that_is_stuck_behind_other_queries_on_her_witness_s_road() {
    for (road, payments) in [("l", 1), ("llll", 1), ("llll", LONG_RUN)] {
        for is_old in [false, true] {
            println!("{payments} payments behind {road}, old disk: {is_old}");
            let (mut mesh, old) = village(road);
            jam_road(&mut mesh);
            let saved = pay(&mut mesh, GATEWAY, payments);
            come_back(&mut mesh, if is_old { old } else { MemoryDisk::default() });
            jam_road(&mut mesh);
            assert_next_payment_follows(&mut mesh, saved);
        }
    }
}

/// So many payments that their chain is too long for the urgent lane.
const VERY_LONG_RUN: usize = 400;

#[test]
fn a_chain_that_is_too_long_for_the_urgent_lane_stops_its_owner_until_the_road_clears() {
    for is_old in [false, true] {
        let (mut mesh, old) = village("llll");
        jam_road(&mut mesh);
        let saved = pay(&mut mesh, GATEWAY, VERY_LONG_RUN);
        come_back(&mut mesh, if is_old { old } else { MemoryDisk::default() });
        jam_road(&mut mesh);
        mesh.throughout(150, |mesh| !mesh[PAYER].may_sign());
        mesh.stop_meddling();
        mesh.cut(RELAY + 3, GATEWAY);
        mesh.join(RELAY + 3, GATEWAY);
        assert_next_payment_follows(&mut mesh, saved);
    }
}

/// She has forked before the head arrives, and then starts again.
#[test]
fn the_head_of_a_branch_that_has_lost_stops_its_owner_only_until_its_chain_arrives() {
    let (mut mesh, old) = village("llll");
    mesh.cut(RELAY + 3, GATEWAY);
    let lost = pay(&mut mesh, WITNESS, VERY_LONG_RUN);
    come_back(&mut mesh, old);
    mesh.within(30, |mesh| mesh[PAYER].may_sign());
    let rival = mesh.pay(PAYER, GATEWAY, 7);
    mesh.within(10, |mesh| mesh.is_final(PAYER, &rival));
    jam_road(&mut mesh);
    mesh.join(RELAY + 3, GATEWAY);
    mesh.wait(10);
    mesh.cut_power(PAYER);
    mesh.join(PAYER, OTHER_GATEWAY);
    mesh.throughout(20, |mesh| !mesh[PAYER].may_sign());
    mesh.stop_meddling();
    mesh.cut(RELAY + 3, GATEWAY);
    mesh.join(RELAY + 3, GATEWAY);
    mesh.within(120, |mesh| mesh[LEDGER].lattice().find(&lost).is_some());
    mesh.within(130, |mesh| mesh[PAYER].may_sign());
}

/// The same, but this disk has signed the branch that lost, so she knows what the head is.
#[test]
fn the_head_of_a_dead_branch_that_her_wallet_log_has_does_not_stop_its_owner() {
    for winners in [1, 100] {
        let (mut mesh, old) = village("llll");
        mesh.cut(RELAY + 3, GATEWAY);
        pay(&mut mesh, WITNESS, VERY_LONG_RUN);
        mesh[PAYER].sync().unwrap();
        let forked = mesh.backup(PAYER);
        come_back(&mut mesh, old);
        mesh.within(30, |mesh| mesh[PAYER].may_sign());
        let rival = (0..winners).map(|_| mesh.pay(PAYER, GATEWAY, 7)).last().unwrap();
        mesh.within(20, |mesh| mesh.is_final(PAYER, &rival));
        jam_road(&mut mesh);
        mesh.join(RELAY + 3, GATEWAY);
        mesh.wait(10);
        mesh.start_from(PAYER, forked);
        mesh.join(PAYER, OTHER_GATEWAY);
        mesh.within(130, |mesh| mesh[PAYER].may_sign());
        // She repays the lost payments first.
        let next = mesh.pay(PAYER, GATEWAY, 9);
        mesh.within(60, |mesh| mesh.is_final(LEDGER, &next));
    }
}

/// Another neighbour of the first relay sends heads and chains as fast as its link carries them.
#[test]
fn a_flood_of_expedited_blocks_is_bounded_and_does_not_hold_up_a_witness_s() {
    let (mut mesh, old) = village("llll");
    let (flooder, bytes) = (KIOSK, Rc::new(Cell::new(0)));
    mesh.join(flooder, RELAY);
    let (link, counter) = (mesh.link_between(flooder, RELAY), bytes.clone());
    mesh.meddle(move |from, to, message| {
        if to == GATEWAY && matches!(message, Message::Expedited(_)) {
            counter.set(counter.get() + message.encode().len());
        }
        let is_stuck = to == GATEWAY && from != LEDGER && message.lane() != Lane::Urgent;
        if is_stuck { Vec::new() } else { vec![message] }
    });
    let mut serial = 0;
    let mut flood = |mesh: &mut Mesh| {
        serial += 1;
        let send = Body::Send {
            to: mesh.address(GATEWAY),
            amount: 1.try_into().unwrap(),
            minute: 0,
            purpose: None,
            tag: None,
            due: None,
        };
        let bodies = vec![send; if serial % 50 == 0 { 200 } else { 1 }];
        let run = Run { account: mesh.address(flooder), seq: serial, prev: Default::default(), bodies, proof: None };
        let now = mesh.uptime(RELAY);
        mesh[RELAY].receive(link, &Message::Expedited(Evidence::of_run(run)).encode(), now);
        true
    };
    mesh.throughout(60, &mut flood);
    let saved = pay(&mut mesh, GATEWAY, VERY_LONG_RUN);
    mesh.start_from(PAYER, old);
    mesh.join(PAYER, OTHER_GATEWAY);
    bytes.set(0);
    mesh.throughout(60, |mesh| flood(mesh) && !mesh[PAYER].may_sign());
    assert!((2_000..3_500).contains(&(bytes.get() / 60)), "{} bytes crossed the road in a minute", bytes.get());
    assert!(mesh[LEDGER].lattice().find(&saved).is_none());
}

/// The payer has finished her start when the road heals, and pays 10 s after that.
fn heal_after_her_start(payments: usize, seconds_after_start: u64) {
    let (mut mesh, old) = village("l");
    let saved = pay_beside_kiosk(&mut mesh, payments);
    come_back(&mut mesh, old);
    mesh.wait(seconds_after_start);
    heal(&mut mesh, RELAY);
    mesh.wait(10);
    assert_next_payment_follows(&mut mesh, saved);
}

#[test]
fn a_short_run_stops_its_owner_however_long_ago_she_started() {
    heal_after_her_start(1, 20);
    heal_after_her_start(20, 150);
}

#[test]
fn a_long_run_stops_an_owner_who_has_lately_started() {
    heal_after_her_start(LONG_RUN, 20);
}

#[test]
fn a_long_run_stops_an_owner_who_started_over_two_minutes_ago() {
    heal_after_her_start(LONG_RUN, 150);
}

#[test]
fn a_long_run_stops_its_owner_on_any_road_and_either_disk() {
    for (road, payments, seconds) in [("l", 300, 115), ("llll", LONG_RUN, 600), ("Fl", LONG_RUN, 150)] {
        for is_old in [false, true] {
            println!("{payments} payments behind {road}, healed after {seconds} s, old disk: {is_old}");
            let (mut mesh, old) = village(road);
            let saved = pay_beside_kiosk(&mut mesh, payments);
            come_back(&mut mesh, if is_old { old } else { MemoryDisk::default() });
            mesh.wait(seconds);
            heal(&mut mesh, RELAY + road.len() - 1);
            mesh.wait(10);
            assert_next_payment_follows(&mut mesh, saved);
        }
    }
}

/// A dead link takes 10 s to time out, and the payer waits only 6 s after her start.
#[test]
fn a_witness_delivers_its_blocks_while_the_link_of_their_dead_payer_lingers() {
    for (payments, is_congested) in [(1, false), (LONG_RUN, false), (1, true), (LONG_RUN, true)] {
        let (mut mesh, _) = village("l");
        if is_congested {
            congest(&mut mesh);
            mesh.delay(GATEWAY, RELAY, Duration::ZERO);
        }
        drop_payer_s_queries(&mut mesh);
        let saved = pay(&mut mesh, GATEWAY, payments);
        mesh.silence(PAYER);
        mesh.within(4, |mesh| mesh[LEDGER].lattice().find(&saved).is_some());
    }
}

#[test]
fn a_witness_delivers_a_long_run_as_soon_as_its_payer_has_gone() {
    let (mut mesh, _) = village("l");
    drop_payer_s_queries(&mut mesh);
    let saved = pay(&mut mesh, GATEWAY, LONG_RUN);
    mesh.cut_off(PAYER);
    mesh.within(2, |mesh| mesh[GATEWAY].lattice().find(&saved).is_some());
}

/// The gateway confirms the payments, and never uploads them. The witness has a longer road to the other gateway.
#[test]
fn a_payer_does_not_sign_over_what_a_gateway_has_confirmed_and_failed_to_upload() {
    for (payments, seconds_before_failure, seconds_after_start) in
        [(1, 5, 0), (1, 40, 0), (1, 200, 0), (LONG_RUN, 5, 0), (LONG_RUN, 40, 0), (1, 0, 150), (LONG_RUN, 0, 150)]
    {
        for (fork, is_dead) in [(WITNESS, true), (WITNESS, false), (RELAY, true), (RELAY, false)] {
            println!("{payments} payments, {seconds_before_failure} + {seconds_after_start} s, at {fork}, {is_dead}");
            let mut mesh = Mesh::new("LGGllGllll");
            mesh.chain(&[PAYER, WITNESS, RELAY, GATEWAY, LEDGER, OTHER_GATEWAY]);
            mesh.chain(&[fork, 7, 8, 9, OTHER_GATEWAY]);
            mesh.wait(10);
            pay(&mut mesh, GATEWAY, 1);
            mesh.wait(60);
            mesh[PAYER].sync().unwrap();
            let old = mesh.backup(PAYER);
            mesh.meddle(|from, to, message| match message {
                Message::Gossip(_) | Message::Session(_) if from == GATEWAY && to == LEDGER => Vec::new(),
                message => vec![message],
            });
            let saved = pay(&mut mesh, KIOSK, payments);
            mesh.wait(4);
            assert!(mesh[GATEWAY].lattice().find(&saved).is_some() && mesh[LEDGER].lattice().find(&saved).is_none());
            mesh.wait(seconds_before_failure);
            mesh.start_from(PAYER, old);
            mesh.join(PAYER, OTHER_GATEWAY);
            mesh.wait(seconds_after_start);
            if is_dead {
                mesh.cut_off(GATEWAY);
            } else {
                mesh.cut(GATEWAY, LEDGER);
            }
            mesh.wait(5);
            assert_next_payment_follows(&mut mesh, saved);
        }
    }
}

/// The witness's open query names only a few of its blocks, so a new gateway does not speak of the rest unasked.
#[test]
fn no_payer_of_a_crowd_signs_over_blocks_that_a_gateway_has_confirmed_and_lost() {
    const PAYERS: std::ops::Range<usize> = 10..24;
    for seconds_before_failure in [4, 9, 12, 15, 19, 24, 40] {
        println!("after {seconds_before_failure} s");
        let mut mesh = Mesh::new(&format!("LGGllGllll{}", "l".repeat(PAYERS.len())));
        mesh.chain(&[WITNESS, RELAY, GATEWAY, LEDGER, OTHER_GATEWAY]);
        mesh.chain(&[RELAY, 7, 8, 9, OTHER_GATEWAY]);
        PAYERS.for_each(|payer| mesh.join(payer, WITNESS));
        mesh.wait(60);
        PAYERS.for_each(|payer| mesh[payer].sync().unwrap());
        let disks = Vec::from_iter(PAYERS.map(|payer| mesh.backup(payer)));
        mesh.meddle(|from, to, message| match message {
            Message::Gossip(_) | Message::Session(_) if from == GATEWAY && to == LEDGER => Vec::new(),
            message => vec![message],
        });
        let saved = Vec::from_iter(PAYERS.map(|payer| mesh.pay(payer, KIOSK, 5)));
        mesh.within(2, |mesh| PAYERS.zip(&saved).all(|(payer, id)| mesh.is_saved(payer, id)));
        mesh.wait(seconds_before_failure);
        mesh.cut_off(GATEWAY);
        PAYERS.zip(disks).for_each(|(payer, disk)| mesh.start_from(payer, disk));
        PAYERS.for_each(|payer| mesh.join(payer, OTHER_GATEWAY));
        mesh.within(125, |mesh| {
            for (payer, id) in PAYERS.zip(&saved) {
                let has_block = mesh[payer].view().is_some_and(|view| view.holds(id));
                assert!(has_block || !mesh[payer].may_sign(), "she may sign over her saved payment");
            }
            PAYERS.into_iter().all(|payer| mesh[payer].may_sign())
        });
    }
}

/// Her one wait for hearsay is over, so only the block itself can stop her.
#[test]
fn a_block_that_is_still_on_a_slow_road_stops_an_owner_who_started_over_two_minutes_ago() {
    let (mut mesh, old) = village("l");
    let saved = pay_beside_kiosk(&mut mesh, 1);
    come_back(&mut mesh, old);
    mesh.wait(150);
    mesh.delay(RELAY, GATEWAY, Duration::from_secs(8));
    heal(&mut mesh, RELAY);
    mesh.wait(10);
    assert_next_payment_follows(&mut mesh, saved);
}

/// The ledger has answered her, and she has waited 6 s for more neighbours.
#[test]
#[should_panic(expected = "she has signed over her saved payment")]
fn a_block_that_is_still_on_a_slow_road_stops_an_owner_who_has_just_started() {
    let (mut mesh, old) = village("l");
    let saved = pay_beside_kiosk(&mut mesh, 1);
    mesh.delay(RELAY, GATEWAY, Duration::from_secs(30));
    heal(&mut mesh, RELAY);
    come_back(&mut mesh, old);
    assert_next_payment_follows(&mut mesh, saved);
}

#[test]
fn a_witness_sends_no_blocks_while_their_payer_delivers_them_promptly() {
    let ((mut mesh, _), sent) = (village("l"), Rc::new(Cell::new(0)));
    let (counter, witness) = (sent.clone(), mesh.address(WITNESS));
    mesh.meddle(move |_, _, message| {
        if let Message::Light(Light::Query { query, .. }) = &message
            && query.question.asker == witness
        {
            counter.set(counter.get() + query.evidence.runs.len());
        }
        counter.set(counter.get() + usize::from(matches!(message, Message::Expedited(_))));
        vec![message]
    });
    for payments in [1, LONG_RUN] {
        pay(&mut mesh, GATEWAY, payments);
        mesh.throughout(30, |_| sent.get() == 0);
    }
}
