//! What wallets put on a route, and how they fare on one that is full. Each test is for one way in which `road` got congested.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lane, Message};
use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_light::{Message as Light, Query};
use kestrel_wallet::{Order, Refusal};

use crate::rig::{Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const OFFICER: usize = 2;
/// The sends in a long run, and less than their bytes.
const RUN: usize = 200;
const RUN_BYTES: usize = 7000;

/// Counts the bytes of blocks in the queries that reach the gateway. Only the messages that `passes` are delivered.
fn count_delivered(mesh: &mut Mesh, passes: fn(usize, &Message) -> bool) -> Rc<Cell<usize>> {
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    mesh.meddle(move |_, to, message| {
        if let Message::Light(Light::Query { query, .. }) = &message
            && to == GATEWAY
        {
            counted.set(counted.get() + query.evidence.bytes());
        }
        if passes(to, &message) { vec![message] } else { Vec::new() }
    });
    bytes
}

/// Leaves queries as the only way for blocks to travel.
fn is_no_other_way(_: usize, message: &Message) -> bool {
    use kestrel_wallet::Message::Keep;
    !matches!(message, Message::Owner(Keep(_)) | Message::Light(Light::Offer(_) | Light::Circuit(..)))
}

/// Returns the last send.
fn pay_many(mesh: &mut Mesh, payee: usize, sends: usize) -> BlockId {
    (0..sends).map(|_| mesh.pay(OFFICER, payee, 1)).max().unwrap()
}

fn holds(mesh: &Mesh, wallet: usize, id: &BlockId) -> bool {
    mesh[wallet].light_wallet().unwrap().held().holds(id)
}

#[test]
fn a_payee_is_looked_up_at_once_on_a_route_that_other_queries_fill() {
    const PAYER: usize = 7;
    let mut mesh = Mesh::new("LGllllll");
    mesh.chain(&Vec::from_iter(LEDGER..=PAYER));
    mesh.wait(10);
    mesh.meddle(|_, _, message| if message.lane() == Lane::Urgent { vec![message] } else { Vec::new() });
    // Her own query is among those that wait.
    mesh.pay(PAYER, PAYER - 1, 7);
    mesh.wait(1);
    let stranger = mesh.order(PAYER + 1, 7);
    mesh.submit_within(1, PAYER, &stranger).unwrap();
    assert!(mesh[PAYER].is_payee_checked(&stranger.to));
    let nobody = Order { to: mesh.town.fixture.address(999), ..mesh.order(GATEWAY, 7) };
    assert_eq!(mesh.submit_within(1, PAYER, &nobody), Err(Refusal::UnknownPayee));
}

#[test]
fn a_flood_of_payee_queries_takes_little_of_the_urgent_lane_and_stops_no_look_up() {
    const RELAY: usize = 2;
    const FLOODER: usize = 3;
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, FLOODER]);
    mesh.join(RELAY, 4);
    mesh.wait(10);
    let urgent = Rc::new(Cell::new(0));
    let counted = urgent.clone();
    mesh.meddle(move |from, _, message| match &message {
        Message::Light(Light::Query { label, hops_left, query }) if from == FLOODER => {
            let copy = |number: u32| {
                let mut query = query.clone();
                query.question.challenge[..4].copy_from_slice(&number.to_le_bytes());
                Light::Query { label: label + number, hops_left: *hops_left, query }.into()
            };
            (0..1000).map(copy).collect()
        }
        Message::Light(Light::Query { .. }) if from == RELAY && message.lane() == Lane::Urgent => {
            counted.set(counted.get() + 1);
            vec![message]
        }
        _ => vec![message],
    });
    let stranger = mesh.address(5);
    mesh[FLOODER].look_up_payee(stranger);
    (0..5).for_each(|_| mesh.step());
    let order = mesh.order(5, 7);
    mesh.submit_within(1, 4, &order).unwrap();
    mesh.wait(1);
    assert!((1..50).contains(&urgent.get()), "{} were urgent", urgent.get());
}

#[test]
fn a_busy_payer_delivers_a_page_of_blocks_in_one_round_trip() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, OFFICER]);
    mesh.wait(10);
    count_delivered(&mut mesh, is_no_other_way);
    mesh.delay(GATEWAY, OFFICER, Duration::from_secs(3));
    let mut last = mesh.pay(OFFICER, GATEWAY, 1);
    for _ in 0..250 {
        last = pay_many(&mut mesh, GATEWAY, 2);
        mesh.step();
    }
    mesh.within(2, |mesh| mesh[GATEWAY].payment(&last).is_some());
}

#[test]
fn another_node_s_answer_does_not_make_a_payer_deliver_her_chain_again() {
    const KIOSK: usize = 3;
    let mut mesh = Mesh::new("LGlG");
    mesh.is_settling = false;
    let delivered = count_delivered(&mut mesh, |to, message| match message {
        Message::Light(Light::Query { query, .. }) if to == GATEWAY => !query.question.is_check(),
        Message::Light(Light::Query { query, .. }) => query.question.is_check(),
        _ => is_no_other_way(to, message),
    });
    mesh.chain(&[GATEWAY, OFFICER]);
    mesh.wait(10);
    mesh.pay(OFFICER, GATEWAY, 1);
    mesh.join(OFFICER, KIOSK);
    mesh.wait(1);
    let last = pay_many(&mut mesh, GATEWAY, RUN);
    mesh.within(10, |mesh| mesh[GATEWAY].payment(&last).is_some());
    mesh.wait(1);

    // The look-up is slow, so she asks the kiosk too, which has none of those blocks and answers last.
    mesh.delay(GATEWAY, OFFICER, Duration::from_millis(100));
    mesh.delay(KIOSK, OFFICER, Duration::from_millis(600));
    let nobody = Order { to: mesh.town.fixture.address(999), ..mesh.order(GATEWAY, 7) };
    assert_eq!(mesh.submit(OFFICER, &nobody), Err(Refusal::UnknownPayee));
    (0..70).for_each(|_| mesh.step());
    delivered.set(0);
    let send = mesh.pay(OFFICER, GATEWAY, 1);
    mesh.within(1, |mesh| mesh[GATEWAY].payment(&send).is_some());
    assert!(delivered.get() < 1000, "{} bytes", delivered.get());
}

#[test]
fn a_payee_does_not_send_her_payer_s_chain_unasked_with_blocks_that_do_not_need_its_money() {
    const STALL: usize = 3;
    let mut mesh = Mesh::new("LGll");
    mesh.join(OFFICER, STALL);
    mesh.wait(10);
    pay_many(&mut mesh, 4, RUN);
    let send = mesh.pay(OFFICER, STALL, 5);
    mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    mesh.cut_off(STALL);
    mesh.join(GATEWAY, OFFICER);
    mesh.within(10, |mesh| mesh[GATEWAY].payment(&send).is_some());
    mesh.cut_off(OFFICER);
    mesh.wait(10);

    let own = mesh.pay(STALL, 4, 7);
    let delivered = count_delivered(&mut mesh, is_no_other_way);
    mesh.join(GATEWAY, STALL);
    mesh.within(5, |mesh| mesh.is_applied(GATEWAY, &own));
    assert!(delivered.get() < RUN_BYTES, "{} bytes", delivered.get());
}

/// The carrier has only the last signature of the run, so the payment at its start comes with all of it.
#[test]
fn a_check_does_not_bring_a_long_run_to_a_node_that_may_hold_it() {
    const CARRIER: usize = 3;
    const STALL: usize = 4;
    let mut mesh = Mesh::new("LGlll");
    mesh.wait(10);
    let send = mesh.pay(OFFICER, STALL, 5);
    let last = pay_many(&mut mesh, 5, RUN);
    mesh.join(OFFICER, CARRIER);
    mesh.within(30, |mesh| holds(mesh, CARRIER, &last));
    mesh.cut_off(CARRIER);

    // The gateway is slow to tell the stall of the payment.
    mesh.join(GATEWAY, STALL);
    mesh.wait(10);
    mesh.delay(GATEWAY, STALL, Duration::from_secs(1));
    mesh.join(GATEWAY, OFFICER);
    mesh.within(10, |mesh| mesh[GATEWAY].payment(&last).is_some());
    mesh.cut_off(OFFICER);
    let delivered = count_delivered(&mut mesh, |_, _| true);
    mesh.join(CARRIER, STALL);
    mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    assert!(delivered.get() < RUN_BYTES, "{} bytes", delivered.get());
}

/// A village in which everybody carries a long run of the officer's, and whose hub then gets a link to a gateway. Returns the
/// run's last block.
fn village_with_long_run() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGllllllllll");
    (OFFICER..12).filter(|wallet| *wallet != HUB).for_each(|wallet| mesh.join(HUB, wallet));
    mesh.wait(60);
    let last = pay_many(&mut mesh, 12, RUN);
    mesh.within(30, |mesh| (OFFICER..12).all(|wallet| holds(mesh, wallet, &last)));
    mesh.wait(10);
    mesh.delay(HUB, GATEWAY, Duration::from_secs(1));
    (mesh, last)
}

const HUB: usize = 3;

#[test]
fn a_village_that_carries_one_long_run_does_not_deliver_it_from_every_wallet() {
    let (mut mesh, last) = village_with_long_run();
    let delivered = count_delivered(&mut mesh, is_no_other_way);
    mesh.delay(OFFICER, HUB, Duration::from_secs(3));
    mesh.chain(&[LEDGER, GATEWAY, HUB]);
    mesh.within(30, |mesh| mesh.is_final(OFFICER, &last));
    assert!(delivered.get() < 4 * RUN_BYTES, "{} bytes", delivered.get());
}

#[test]
fn a_long_run_whose_owner_has_gone_is_delivered_all_the_same() {
    let (mut mesh, last) = village_with_long_run();
    count_delivered(&mut mesh, is_no_other_way);
    mesh.cut_off(OFFICER);
    // The hub's new link would make it deliver at once, so it must not hold the run.
    mesh.lose_disk(HUB);
    (HUB + 1..12).for_each(|wallet| mesh.join(HUB, wallet));
    mesh.wait(60);
    mesh.chain(&[LEDGER, GATEWAY, HUB]);
    mesh.within(60, |mesh| mesh.is_final(LEDGER, &last));
}

#[test]
fn the_lists_of_errands_in_a_large_mesh_cost_little_in_a_short_outage() {
    const WALLETS: std::ops::Range<usize> = 2..152;
    let (mut mesh, mut dice) = (Mesh::new(&format!("LG{}", "l".repeat(WALLETS.len()))), Dice::new(1));
    for wallet in WALLETS.skip(2) {
        mesh.join(wallet, wallet - 1);
        mesh.join(wallet, dice.roll(wallet.saturating_sub(25).max(WALLETS.start)..wallet - 1));
    }
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    mesh.meddle(move |_, _, message| {
        if matches!(message, Message::Light(Light::Errands(..))) {
            counted.set(counted.get() + message.encode().len());
        }
        vec![message]
    });
    mesh.wait(90);
    let each = bytes.get() / WALLETS.len();
    println!("{each} bytes a wallet");
    assert!((1000..80_000).contains(&each), "{each} bytes a wallet");
}

/// Each leaf shows only some of them, and the next comes when her claims have been anchored.
#[test]
fn a_stall_claims_a_heap_of_final_payments_in_a_few_round_trips() {
    const STALL: usize = 3;
    let mut mesh = Mesh::new("LGll");
    for _ in 0..700 {
        mesh.town.send(4, STALL, 1);
    }
    mesh.town.anchor();
    mesh.publish();
    mesh.delay(GATEWAY, LEDGER, Duration::from_secs(5));
    mesh.chain(&[LEDGER, GATEWAY, 2, STALL]);
    mesh.within(70, |mesh| mesh[STALL].view().unwrap().head().is_some_and(|head| head.seq > 700));
}

const FAR_STALL: usize = 3;

/// A stall at the end of nine slow links from a gateway. The last of those is not up yet.
fn slow_road() -> Mesh {
    let mut mesh = Mesh::new("LGllllllllll");
    let road = [GATEWAY, 4, 5, 6, 7, 8, 9, 10, 11, FAR_STALL];
    mesh.chain(&[LEDGER, GATEWAY]);
    mesh.chain(&road[..9]);
    road.windows(2).for_each(|pair| mesh.limit_rate(pair[0], pair[1], 14_000));
    mesh
}

/// Shows `note` each query that the far stall sends on its route.
fn watch_far_stall(mesh: &mut Mesh, mut note: impl FnMut(&Query) + 'static) {
    mesh.meddle(move |from, _, message| {
        if let Message::Light(Light::Query { query, .. }) = &message
            && from == FAR_STALL
            && !query.question.is_check()
        {
            note(query);
        }
        vec![message]
    });
}

fn blocks_of(query: &Query, account: Address) -> usize {
    query.evidence.runs.iter().filter(|run| run.account == account).map(|run| run.bodies.len()).sum()
}

/// Her query must have all the claims of the last leaf, and the next leaf must not show those again.
#[test]
fn each_round_trip_of_a_far_stall_claims_a_whole_leaf_of_final_payments() {
    let mut mesh = slow_road();
    for _ in 0..768 {
        mesh.town.send(OFFICER, FAR_STALL, 1);
    }
    mesh.town.anchor();
    mesh.publish();
    let (claims, stall) = (Rc::new(RefCell::new(Vec::new())), mesh.address(FAR_STALL));
    let counted = claims.clone();
    watch_far_stall(&mut mesh, move |query| counted.borrow_mut().push(blocks_of(query, stall)));
    mesh.join(11, FAR_STALL);
    mesh.within(200, |_| claims.borrow().iter().sum::<usize>() >= 768);
    claims.borrow_mut().retain(|count| *count > 0);
    assert_eq!(claims.borrow().len(), 3, "{claims:?}");
}

/// The far stall gets so many payments from her neighbour the officer, with their proofs, and cannot check them yet. They are
/// then anchored, and her answers come again. Returns the last.
fn heap_of_unchecked_payments(mesh: &mut Mesh, payments: usize) -> BlockId {
    mesh.chain(&[11, FAR_STALL, OFFICER]);
    mesh.wait(60);
    mesh.delay(FAR_STALL, 11, Duration::from_secs(20));
    let mut last = mesh.pay(OFFICER, FAR_STALL, 1);
    for _ in 0..payments / 8 {
        last = pay_many(mesh, FAR_STALL, 8);
        (0..5).for_each(|_| mesh.step());
    }
    mesh.within(5, |mesh| mesh.is_applied(FAR_STALL, &last));
    mesh.cut_off(OFFICER);
    mesh.join(GATEWAY, OFFICER);
    mesh.within(10, |mesh| mesh.is_final(LEDGER, &last));
    mesh.cut_off(OFFICER);
    mesh.delay(FAR_STALL, 11, Duration::ZERO);
    last
}

/// Her own leaf shows 256 a round trip, and each trip is slow, since every relay takes a whole message before it sends any of it on.
#[test]
fn a_far_stall_claims_a_heap_of_a_thousand_payments_within_a_minute() {
    let mut mesh = slow_road();
    heap_of_unchecked_payments(&mut mesh, 1000);
    let began = mesh.now;
    mesh.within(400, |mesh| mesh[FAR_STALL].view().unwrap().head().is_some_and(|head| head.seq > 1001));
    assert!(mesh.now - began < Duration::from_secs(60), "the heap took {:?}", mesh.now - began);
}

/// The stall's account sorts after the officer's or before it, and the due blocks are in that order.
#[test]
fn a_stall_s_own_payment_does_not_wait_for_the_checks_of_a_heap() {
    for (payer, stall) in [(2, 3), (3, 2)] {
        let mut mesh = Mesh::new("LGll");
        mesh.is_settling = false;
        mesh.join(payer, stall);
        mesh.wait(10);
        let last = (0..500).map(|_| mesh.pay(payer, stall, 1)).max().unwrap();
        mesh.within(30, |mesh| mesh.is_claimed(stall, &last));
        let own = mesh.pay(stall, payer, 1);
        mesh.cut_off(payer);
        let first = Rc::new(Cell::new(None));
        let noted = first.clone();
        mesh.meddle(move |_, _, message| {
            if let Message::Light(Light::Query { query, .. }) = &message
                && query.question.blocks().len() == 64
                && !query.question.is_check()
            {
                noted.set(noted.get().or(Some(query.question.blocks().contains(&own))));
            }
            vec![message]
        });
        mesh.join(GATEWAY, stall);
        mesh.within(10, |_| first.get().is_some());
        assert_eq!(first.get(), Some(true));
    }
}

#[test]
fn a_busy_payer_s_chain_is_not_supplied_again_with_each_of_her_payments() {
    const STALL: usize = 3;
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[OFFICER, 4, STALL]);
    mesh.wait(10);
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    mesh.meddle(move |_, to, message| {
        if let Message::Light(Light::Supply(_, evidence)) = &message
            && to == STALL
        {
            counted.set(counted.get() + evidence.bytes());
        }
        vec![message]
    });
    for _ in 0..25 {
        let last = pay_many(&mut mesh, STALL, 8);
        mesh.within(60, |mesh| mesh.is_applied(STALL, &last));
    }
    println!("supplied {}", bytes.get());
    assert!(bytes.get() < 30 * RUN_BYTES, "{} bytes", bytes.get());
}

/// A trickle of payments has used up the early sessions. Full nodes used to catch up only in steps of 30 s after that.
#[test]
fn full_nodes_behind_circuits_agree_soon_after_the_last_of_a_trickle_of_payments() {
    const FAR: usize = 5;
    for payments in [40, 46, 52] {
        let mut mesh = Mesh::new("LGlFlFl");
        mesh.chain(&Vec::from_iter(LEDGER..=FAR));
        mesh.join(GATEWAY, 6);
        mesh.wait(30);
        for _ in 0..payments {
            mesh.pay(6, 7, 1);
            mesh.wait(2);
        }
        let last = mesh.pay(6, 7, 1);
        mesh.within(23, |mesh| mesh.is_final(FAR, &last));
    }
}

/// The ledger answers its head query, and the gateway, which has yet to get the newest root, its other query.
#[test]
fn a_restarted_wallet_tells_its_balance_soon_after_its_gateway_has_the_ledger_s_root() {
    const OWNER: usize = 3;
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, OFFICER]);
    mesh.wait(10);
    mesh.delay(LEDGER, GATEWAY, Duration::from_secs(2));
    let send = mesh.pay(OFFICER, 4, 1);
    mesh.within(5, |mesh| mesh.is_final(LEDGER, &send));
    mesh.cut_power(OWNER);
    mesh.join(GATEWAY, OWNER);
    mesh.within(20, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
}

#[test]
fn a_payer_who_has_read_her_payee_s_voucher_waits_for_no_look_up() {
    let (payer, payee, stranger) = (2, 3, 4);
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[LEDGER, 1, payer]);
    mesh.wait(10);
    let enrolment = mesh[payee].identity().enrolment.clone().unwrap();
    for to in [payee, stranger] {
        let address = mesh.address(to);
        mesh[payer].note_voucher(address, enrolment.registrar.as_ref(), &enrolment.voucher);
    }
    let orders = [mesh.order(payee, 5), mesh.order(stranger, 5)];
    assert!(mesh[payer].pay(&orders[0]).is_ok() && !mesh[payer].is_paid_unchecked(&orders[0]));
    assert_eq!(mesh[payer].pay(&orders[1]), Err(kestrel_wallet::Refusal::CheckingPayee));
}
