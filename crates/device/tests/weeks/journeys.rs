//! Journeys that are long, or are cut short, or on which phones lose power, or that take several walkers.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_sync::transfer::{self, PieceStore};
use kestrel_sync::{Config, session};

use super::valley::{GATEWAY, Valley, WALKER};
use crate::rig::{BALANCE, Dice, LEDGER};

const STALL: usize = 3;
const ALICE: usize = 4;
const BOB: usize = 5;

/// The stall's phone is of this kind, and Alice pays it. `others` are further devices, with no links.
fn a_sale(stall: char, others: &str) -> (Valley, BlockId) {
    let mut valley = Valley::new(&format!("{stall}ll{others}"));
    valley.mesh.chain(&[STALL, ALICE, BOB]);
    valley.mesh.wait(10);
    let send = valley.mesh.pay(ALICE, STALL, 100);
    valley.mesh.wait(30);
    (valley, send)
}

/// Whether the sale is final for ledger, payer and stall, and the stall's claim of it is final too.
fn is_settled(valley: &Valley, send: &BlockId) -> bool {
    let stall = valley.mesh[STALL].view().unwrap().balance();
    [LEDGER, ALICE, STALL].iter().all(|node| valley.mesh.is_final(*node, send)) && stall.settled == BALANCE + 100
}

/// These phones lose power at the end of each of the walker's visits.
fn power_cuts(stall: char, hours_each_way: u64, phones: &[usize]) {
    let (mut valley, send) = a_sale(stall, "");
    for _ in 0..5 {
        for stop in [BOB, GATEWAY] {
            valley.meet(WALKER, stop);
            phones.iter().for_each(|phone| valley.cut_power(*phone));
            valley.pass_hours(hours_each_way);
        }
    }
    assert!(is_settled(&valley, &send), "with a stall of kind {stall}, and power cuts at {phones:?}");
}

#[test]
fn a_walker_whose_battery_dies_after_every_visit_serves_any_stall() {
    "lFG".chars().for_each(|stall| power_cuts(stall, 12, &[WALKER]));
}

#[test]
fn a_walker_serves_any_stall_though_every_phone_loses_power_after_every_visit() {
    "lFG".chars().for_each(|stall| power_cuts(stall, 12, &[GATEWAY, WALKER, STALL, ALICE, BOB]));
}

#[test]
fn a_walker_whose_round_trip_takes_twenty_days_serves_a_full_phone() {
    "FG".chars().for_each(|stall| power_cuts(stall, 240, &[]));
}

#[test]
fn three_walkers_in_a_row_serve_any_stall() {
    let (first, second) = (6, 7);
    for stall in "lFG".chars() {
        let (mut valley, send) = a_sale(stall, "ll");
        for _ in 0..12 {
            for (one, other) in [(first, BOB), (first, second), (second, WALKER), (WALKER, GATEWAY)] {
                valley.meet(one, other);
                valley.cut_power(one);
                valley.pass_hours(6);
            }
        }
        assert!(is_settled(&valley, &send), "with a stall of kind {stall}");
    }
}

/// No advertisement crosses so many wallets, so no bundle is carried.
#[test]
fn a_confirmed_payment_spreads_to_the_far_end_of_a_long_village_and_finality_spreads_back() {
    let (mut valley, send) = a_sale('G', "lllllll");
    valley.mesh.chain(&Vec::from_iter(BOB..=12));
    valley.pass_hours(12);
    (0..2).for_each(|_| valley.round_trip(&[12], 12));
    assert_eq!([LEDGER, ALICE].map(|node| valley.mesh.is_final(node, &send)), [true; 2]);
}

#[test]
fn a_block_is_offered_again_if_the_gateway_that_took_it_is_lost_before_it_is_settled() {
    let (mut valley, other_gateway) = (Valley::new("lllG"), 6);
    valley.mesh.is_settling = false;
    valley.mesh.chain(&[BOB, ALICE, other_gateway, LEDGER]);
    valley.mesh.wait(10);
    valley.mesh.meddle(move |from, to, it| if (from, to) == (other_gateway, LEDGER) { vec![] } else { vec![it] });
    let send = valley.mesh.pay(ALICE, BOB, 100);
    valley.mesh.wait(2);
    valley.mesh.cut_off(other_gateway);
    valley.mesh.is_settling = true;
    valley.pass_hours(1);
    assert_eq!(valley.mesh.verdict(LEDGER, &send), None);
    valley.round_trip(&[BOB], 1);
    assert!(valley.mesh.is_final(LEDGER, &send));
}

#[test]
fn a_witness_that_is_short_of_room_keeps_what_only_a_cut_off_certified_phone_has_confirmed() {
    let mut valley = Valley::new("Gll");
    let small =
        Config { light_witnessed_bytes: 16 << 10, light_carried_bytes: 0, light_slack_bytes: 0, ..Config::DEFAULT };
    valley.mesh.configure(BOB, small);
    valley.mesh.join(ALICE, BOB);
    valley.mesh.wait(5);
    let send = valley.mesh.pay(ALICE, GATEWAY, 1);
    valley.mesh.within(5, |mesh| mesh.is_saved(ALICE, &send));
    valley.mesh.cut_off(ALICE);

    // The certified phone confirms that payment, and its own then take all the room that they may.
    valley.mesh.join(STALL, BOB);
    valley.mesh.wait(30);
    for _ in 0..30 {
        valley.mesh.pay(STALL, GATEWAY, 1);
        valley.mesh.wait(1);
    }
    valley.mesh.cut_off(STALL);
    valley.round_trip(&[BOB], 1);
    assert!(valley.mesh.is_final(LEDGER, &send));
}

/// Lets only so many more of the walker's messages with blocks through. Returns how many are left.
fn allow_messages_with_blocks(valley: &mut Valley, count: usize) -> Rc<Cell<usize>> {
    let left = Rc::new(Cell::new(count));
    let allowance = left.clone();
    valley.mesh.meddle(move |from, to, message| {
        let has_blocks = match &message {
            Message::Light(kestrel_light::Message::Supply(..)) => [from, to].contains(&WALKER),
            Message::Light(kestrel_light::Message::Query { query, .. }) => !query.evidence.is_empty(),
            _ => false,
        };
        if has_blocks && allowance.get() == 0 {
            return Vec::new();
        }
        allowance.set(allowance.get() - usize::from(has_blocks));
        vec![message]
    });
    left
}

/// Money goes down a line of wallets, each of which passes on all that it has. The walker then meets the last, and each
/// of her contacts ends after so many messages with blocks.
fn short_contacts(supplies: usize, deliveries: usize) {
    const LINE: std::ops::Range<usize> = 3..18;
    let mut valley = Valley::new(&"l".repeat(LINE.len()));
    valley.mesh.chain(&Vec::from_iter(LINE));
    valley.mesh.wait(10);
    for payer in LINE.start..LINE.end - 1 {
        // A query has room for only a few chains of this length.
        (0..80).for_each(|_| _ = valley.mesh.pay(payer, GATEWAY, 1));
        let cents = valley.mesh.balance(payer);
        let send = valley.mesh.pay(payer, payer + 1, cents);
        valley.mesh.within(20, |mesh| mesh.is_claimed(payer + 1, &send));
        valley.mesh.wait(1);
    }
    valley.mesh.wait(60);

    let left = allow_messages_with_blocks(&mut valley, supplies);
    valley.meet(WALKER, LINE.end - 1);
    valley.restart(WALKER);
    left.set(deliveries);
    valley.meet(WALKER, GATEWAY);

    let lattice = valley.mesh[LEDGER].lattice();
    let arrived = LINE.filter(|node| lattice.winners(lattice.account(&valley.mesh.address(*node)).unwrap()).len() > 9);
    assert!((2..14).contains(&arrived.count()), "the contacts are meant to be too short for all");
    assert_eq!(lattice.waiting().len(), 0, "blocks are waiting at the ledger for their sources");
}

#[test]
fn a_walker_who_cannot_take_all_takes_sources_first() {
    short_contacts(7, usize::MAX);
}

#[test]
fn a_walker_who_cannot_deliver_all_delivers_sources_first() {
    short_contacts(usize::MAX, 1);
}

/// Alice and Bob have each spent what the other paid, so each chain has a source of the other. The walker's first contact
/// with the gateway may end after one message with blocks. Returns how many blocks then wait at the ledger.
fn two_accounts_have_paid_each_other(deliveries: usize) -> usize {
    let mut valley = Valley::new("lll");
    valley.mesh.join(ALICE, BOB);
    valley.mesh.wait(10);
    let mut sends = Vec::new();
    for (payer, payee) in [(ALICE, BOB), (BOB, ALICE), (ALICE, BOB)] {
        // A query has room for only one chain of this length.
        (0..500).for_each(|_| _ = valley.mesh.pay(payer, GATEWAY, 1));
        let send = valley.mesh.pay(payer, payee, valley.mesh.balance(payer));
        valley.mesh.within(20, |mesh| mesh.is_claimed(payee, &send));
        sends.push(send);
    }
    valley.meet(WALKER, BOB);

    allow_messages_with_blocks(&mut valley, deliveries);
    valley.meet(WALKER, GATEWAY);
    let waiting = valley.mesh[LEDGER].lattice().waiting_sends().count();

    valley.mesh.stop_meddling();
    valley.pass_hours(24);
    valley.meet(WALKER, GATEWAY);
    assert!(sends.iter().all(|send| valley.mesh.is_final(LEDGER, send)), "the next contact has not settled them");
    waiting
}

#[test]
fn a_short_contact_delivers_sources_first_though_two_accounts_have_paid_each_other() {
    assert_eq!(two_accounts_have_paid_each_other(1), 0, "a send has reached the ledger before its source");
}

#[test]
fn control_a_long_contact_delivers_both_of_two_accounts_that_have_paid_each_other() {
    assert_eq!(two_accounts_have_paid_each_other(usize::MAX), 0);
}

/// The stall's full phone has the chains of four people whose money has gone twice round a ring. A bundle leaves a signature
/// only at the end of each. Says whether a send waits at the gateway after so many of the walker's messages with blocks.
fn a_send_of_the_ring_waits(deliveries: usize) -> bool {
    let mut valley = Valley::new("Fllll");
    let town = &mut valley.mesh.town;
    let first_new = town.lattice.len();
    for pair in [4, 5, 6, 7, 4].windows(2).cycle().take(8) {
        (0..400).for_each(|_| _ = town.send(pair[0], GATEWAY, 1));
        town.pay(pair[0], pair[1], town.lattice.balance(town.account(pair[0])));
    }
    // The walker gets all the chains as the proof of this payment.
    let source = town.send(ALICE, WALKER, town.lattice.balance(town.account(ALICE)));
    let blocks = Vec::from_iter(town.lattice.refs(first_new..town.lattice.len()).map(|at| {
        let id = town.lattice.id(at);
        (id, town.lattice.block(at), town.lattice.stored_proof(at).filter(|_| town.heads.contains(&id)))
    }));
    valley.mesh[STALL].admit(|lattice| {
        blocks.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref()));
    });
    (0..5).for_each(|_| valley.meet(WALKER, STALL));
    assert!(valley.mesh.is_applied(WALKER, &source), "the walker has not got the chains");

    allow_messages_with_blocks(&mut valley, deliveries);
    valley.meet(WALKER, GATEWAY);
    let waiting = valley.mesh[GATEWAY].lattice().waiting_sends().count();
    valley.mesh.stop_meddling();
    valley.meet(WALKER, GATEWAY);
    assert!(valley.mesh.is_final(LEDGER, &source), "the next contact has not settled it");
    waiting > 0
}

#[test]
#[should_panic(expected = "a send has reached the gateway before its source")]
fn no_send_waits_though_accounts_that_have_paid_each_other_have_no_signatures_to_cut_at() {
    assert!(!a_send_of_the_ring_waits(usize::MAX), "the control");
    assert!(!(1..=5).any(a_send_of_the_ring_waits), "a send has reached the gateway before its source");
}

/// Alice pays the walker after so many other unsettled payments. The stall's full phone has them as a bundle leaves them, with
/// only the last one's signature. Says whether the walker gets her payment proved there.
fn a_payment_with_one_signature_is_proved(earlier: usize) -> bool {
    let mut valley = Valley::new("Fl");
    let town = &mut valley.mesh.town;
    let first_new = town.lattice.len();
    (0..earlier).for_each(|_| _ = town.send(ALICE, GATEWAY, 1));
    let paid = town.send(ALICE, WALKER, 1);
    let blocks = Vec::from_iter(town.lattice.refs(first_new..town.lattice.len()).map(|at| {
        let id = town.lattice.id(at);
        (id, town.lattice.block(at), town.lattice.stored_proof(at).filter(|_| id == paid))
    }));
    valley.mesh[STALL].admit(|lattice| {
        blocks.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref()));
    });
    (0..5).for_each(|_| valley.meet(WALKER, STALL));
    let is_proved = valley.mesh.is_applied(WALKER, &paid);

    valley.meet(STALL, GATEWAY);
    valley.meet(WALKER, GATEWAY);
    assert!(valley.mesh.is_final(WALKER, &paid), "the ledger has not settled it for the payee");
    is_proved
}

#[test]
#[should_panic(expected = "the payee has no proof")]
fn a_light_payee_gets_the_proof_of_a_long_chain_with_one_signature() {
    assert!(a_payment_with_one_signature_is_proved(1000), "the control");
    assert!(a_payment_with_one_signature_is_proved(1400), "the payee has no proof");
}

/// So many wallets hand all their money round a ring, so many times, and each signs `padding` other blocks in its turn.
fn a_ring(wallets: usize, laps: usize, padding: usize) -> (Valley, Vec<BlockId>) {
    let mut valley = Valley::new(&"l".repeat(wallets));
    let ring = Vec::from_iter((STALL..STALL + wallets).chain([STALL]));
    valley.mesh.chain(&ring);
    valley.mesh.wait(10);
    let mut sends = Vec::new();
    for pair in ring.windows(2).cycle().take(wallets * laps) {
        (0..padding).for_each(|_| _ = valley.mesh.pay(pair[0], GATEWAY, 1));
        let send = valley.mesh.pay(pair[0], pair[1], valley.mesh.balance(pair[0]));
        valley.mesh.within(20, |mesh| mesh.is_claimed(pair[1], &send));
        sends.push(send);
    }
    valley.mesh.wait(60);
    (valley, sends)
}

/// A contact with the gateway, during which no send may ever wait there.
#[track_caller]
fn deliver_in_order(valley: &mut Valley, carrier: usize) {
    valley.mesh.join(carrier, GATEWAY);
    valley.mesh.throughout(40, |mesh| mesh[GATEWAY].lattice().waiting_sends().count() == 0);
    valley.mesh.cut(carrier, GATEWAY);
}

#[test]
fn no_send_waits_at_any_moment_while_a_walker_delivers_money_that_has_gone_round_a_ring() {
    // The last is more than one message can take.
    for (wallets, laps, padding) in [(2, 3, 0), (5, 4, 0), (3, 3, 200), (3, 6, 200)] {
        let (mut valley, sends) = a_ring(wallets, laps, padding);
        valley.meet(WALKER, STALL);
        valley.restart(WALKER);
        deliver_in_order(&mut valley, WALKER);
        assert!(sends.iter().all(|send| valley.mesh.is_final(LEDGER, send)));
    }
}

#[test]
fn no_send_waits_while_one_of_the_ring_delivers_it_herself() {
    for is_restarted in [false, true] {
        let (mut valley, sends) = a_ring(3, 3, 200);
        valley.mesh.cut_off(ALICE);
        if is_restarted {
            valley.restart(ALICE);
        }
        deliver_in_order(&mut valley, ALICE);
        assert!(sends.iter().all(|send| valley.mesh.is_final(LEDGER, send)));
    }
}

#[test]
fn a_walker_whose_visit_to_the_ring_is_cut_short_has_no_send_without_its_source() {
    for supplies in 1..9 {
        let (mut valley, _) = a_ring(3, 3, 0);
        allow_messages_with_blocks(&mut valley, supplies);
        valley.meet(WALKER, STALL);
        valley.mesh.stop_meddling();
        deliver_in_order(&mut valley, WALKER);
    }
}

/// The walker gets only the first piece of the stall's bundle, and the stall then loses the rest.
#[test]
fn a_walker_with_part_of_a_bundle_that_its_packer_has_lost_takes_another() {
    let (mut valley, send) = a_sale('F', "");
    valley.round_trip(&[STALL], 12);
    valley.mesh.meddle(|_, to, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(_, 1.., _))) if to == WALKER => Vec::new(),
        _ => vec![message],
    });
    valley.meet(WALKER, STALL);
    valley.mesh.stop_meddling();
    for phone in [STALL, ALICE, BOB] {
        let mut disk = valley.mesh.disk(phone).clone();
        disk.ids().into_iter().for_each(|id| PieceStore::remove(&mut disk, id));
        valley.cut_power(phone);
    }
    valley.mesh.wait(15);
    valley.mesh.pay(ALICE, BOB, 1);
    (0..5).for_each(|_| valley.round_trip(&[STALL], 12));
    assert!(is_settled(&valley, &send));
}

/// The gateway's owner pays Bob, who signs nothing. The walker meets this resident, and her battery dies after every visit.
fn a_grant_arrives(resident: usize) {
    let mut valley = Valley::new("lll");
    valley.mesh.chain(&[STALL, ALICE, BOB]);
    let grant = valley.mesh.pay(GATEWAY, BOB, 6000);
    for stop in [resident, GATEWAY, resident] {
        valley.meet(WALKER, stop);
        valley.cut_power(WALKER);
        valley.pass_hours(72);
    }
    let shown = (valley.mesh.is_final(BOB, &grant), valley.mesh.balance(BOB));
    assert_eq!(shown, (true, BALANCE + 6000), "the payee has not heard of the grant");
}

#[test]
fn a_walker_brings_a_grant_in_one_round_trip_though_her_battery_dies() {
    a_grant_arrives(BOB);
}

#[test]
fn a_walker_brings_a_grant_to_a_payee_whom_she_never_meets() {
    a_grant_arrives(STALL);
}

#[test]
fn a_grant_comes_by_two_walkers_in_a_row_to_the_far_end_of_a_village() {
    let (mut valley, first, payee) = (Valley::new("lllllll"), 9, 8);
    valley.mesh.chain(&Vec::from_iter(STALL..=payee));
    valley.mesh.wait(60);
    let grant = valley.mesh.pay(GATEWAY, payee, 6000);
    for (one, other) in [(first, STALL), (first, WALKER), (WALKER, GATEWAY), (WALKER, first), (first, STALL)] {
        valley.meet(one, other);
        [one, other].into_iter().for_each(|phone| valley.cut_power(phone));
        valley.pass_hours(12);
    }
    assert!(valley.mesh.is_final(payee, &grant) && valley.mesh.is_claimed(payee, &grant));
}

#[test]
fn a_village_that_comes_in_reach_of_the_ledger_together_runs_no_errands() {
    let mut valley = Valley::new("llllll");
    valley.mesh.chain(&Vec::from_iter(STALL..=8));
    valley.pass_hours(1);
    let asked = Rc::new(Cell::new(0));
    let counter = asked.clone();
    valley.mesh.meddle(move |_, to, message| {
        if let Message::Light(kestrel_light::Message::Query { query, .. }) = &message {
            counter.set(counter.get() + if to == GATEWAY { query.question.wants().len() } else { 0 });
        }
        vec![message]
    });
    valley.mesh.join(STALL, GATEWAY);
    valley.mesh.wait(120);
    assert_eq!(asked.get(), 0);
}

/// Twenty people have traded at random for long, so everybody has spent everybody's money. The walker takes only part of it.
#[test]
fn a_walker_who_takes_part_of_a_hamlet_s_trade_leaves_no_send_waiting() {
    const PEOPLE: std::ops::Range<usize> = 3..23;
    let (mut valley, mut dice) = (Valley::new(&"l".repeat(PEOPLE.len())), Dice::new(1));
    PEOPLE.skip(1).for_each(|person| valley.mesh.join(STALL, person));
    valley.mesh.wait(10);
    for _ in 0..400 {
        let (payer, payee) = (dice.roll(PEOPLE), dice.roll(PEOPLE));
        let cents = valley.mesh.balance(payer).min(dice.roll(1..6000) as u64);
        if payer != payee && cents > 0 {
            let send = valley.mesh.pay(payer, payee, cents);
            valley.mesh.within(20, |mesh| mesh.is_claimed(payee, &send));
        }
    }
    for _ in 0..4 {
        let left = allow_messages_with_blocks(&mut valley, 15);
        valley.meet(WALKER, STALL);
        assert_eq!(left.get(), 0, "the contacts are meant to be too short for all");
        valley.mesh.stop_meddling();
        deliver_in_order(&mut valley, WALKER);
    }
}
