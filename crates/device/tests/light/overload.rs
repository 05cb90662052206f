//! A village does not multiply its load on a road that is congested, or has just healed.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lane, Message};
use kestrel_lattice::{BlockId, Keyring, Ref, Run};
use kestrel_light::{Confirmation, Destination, Message as Light, Report, Way};
use kestrel_proof::Evidence;
use kestrel_sync::{feed, gossip};
use kestrel_wallet::Check;

use super::routes::claim_to_be_the_ledger;
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALLETS: Range<usize> = 2..42;

/// A ring of wallets with some chords. Its road is not up yet.
fn village() -> Mesh {
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(WALLETS.len())));
    mesh.join(LEDGER, GATEWAY);
    for wallet in WALLETS {
        mesh.chain(&[further(wallet, 1), wallet, further(wallet, 7)]);
    }
    mesh
}

fn further(wallet: usize, steps: usize) -> usize {
    WALLETS.start + (wallet - WALLETS.start + steps) % WALLETS.len()
}

fn everybody_pays(mesh: &mut Mesh) -> Vec<BlockId> {
    WALLETS.map(|payer| mesh.pay(payer, further(payer, 1), 5)).collect()
}

fn holders(mesh: &Mesh, id: &BlockId) -> usize {
    WALLETS.filter(|wallet| mesh[*wallet].light_wallet().unwrap().held().holds(id)).count()
}

#[test]
fn few_wallets_take_a_block_to_carry_while_heartbeats_cross_a_jammed_road() {
    let mut mesh = village();
    mesh.join(GATEWAY, WALLETS.start);
    mesh.wait(60);
    mesh.meddle(|from, to, message| {
        let is_floor = matches!(message, Message::Light(Light::FloodedQuery(_)));
        let is_stuck = to == GATEWAY && from != LEDGER && (message.lane() != Lane::Urgent || is_floor);
        if is_stuck || matches!(message, Message::Expedited(_)) { Vec::new() } else { vec![message] }
    });
    let sends = everybody_pays(&mut mesh);
    mesh.wait(120);
    let copies: usize = sends.iter().map(|send| holders(&mesh, send)).sum();
    assert!(copies < sends.len() * WALLETS.len() / 3, "{copies} copies of {} sends", sends.len());
}

#[test]
fn carriers_leave_a_backlog_to_its_owners_and_witnesses_when_the_road_heals() {
    let mut mesh = village();
    mesh.wait(20);
    let sends = everybody_pays(&mut mesh);
    mesh.within(60, |mesh| sends.iter().all(|send| holders(mesh, send) == WALLETS.len()));
    mesh.wait(20);
    let bytes = Rc::new(Cell::new(0));
    let counter = bytes.clone();
    mesh.meddle(move |from, to, message| {
        if [from, to].contains(&GATEWAY) && ![from, to].contains(&LEDGER) {
            counter.set(counter.get() + message.encode().len());
        }
        vec![message]
    });
    mesh.join(GATEWAY, WALLETS.start);
    mesh.within(15, |mesh| WALLETS.zip(&sends).all(|(payer, send)| mesh.is_final(payer, send)));
    mesh.wait(60);
    assert!(bytes.get() < 20_000 * WALLETS.len(), "{} bytes crossed the road", bytes.get());
}

#[test]
fn a_carrier_delivers_at_once_if_the_payer_and_her_witnesses_have_gone() {
    let mut mesh = village();
    mesh.wait(20);
    let payer = further(WALLETS.start, 20);
    let send = mesh.pay(payer, further(payer, 1), 5);
    mesh.within(60, |mesh| holders(mesh, &send) == WALLETS.len());
    let gone = Vec::from_iter(WALLETS.filter(|wallet| *wallet == payer || mesh.witnessed(*wallet) > 0));
    gone.into_iter().for_each(|wallet| mesh.cut_off(wallet));
    mesh.join(GATEWAY, WALLETS.start);
    mesh.within(10, |mesh| mesh.is_final(LEDGER, &send));
}

#[test]
fn the_checks_of_an_outage_are_not_flooded_again_when_it_ends() {
    let (payer, relay, stall) = (2, 3, 4);
    let (mut mesh, floods) = (Mesh::new("LGlll"), Rc::new(Cell::new(0)));
    mesh.chain(&[GATEWAY, relay, stall, payer]);
    mesh.wait(30);
    let counter = floods.clone();
    mesh.meddle(move |_, to, message| match &message {
        Message::Light(Light::Query { .. }) if to == GATEWAY => Vec::new(),
        Message::Light(Light::FloodedQuery(flooded)) if flooded.query.question.is_check() => {
            counter.set(counter.get() + 1);
            vec![message]
        }
        _ => vec![message],
    });
    let paid = mesh.pay(payer, stall, 5);
    mesh.within(60, |mesh| mesh.is_claimed(stall, &paid));
    mesh.wait(61);
    assert!(floods.take() > 0);
    mesh.join(LEDGER, payer);
    mesh.within(30, |mesh| mesh.is_final(stall, &paid));
    assert_eq!(floods.get(), 0);
}

/// For a minute each device takes three seconds to pass a message on.
#[test]
fn a_village_that_is_short_of_processor_time_neither_floods_nor_changes_its_routes() {
    let mut mesh = village();
    mesh.join(GATEWAY, WALLETS.start);
    mesh.wait(60);
    let needless = Rc::new(Cell::new(0));
    let counter = needless.clone();
    mesh.on_send = Box::new(move |_, _, message, _| {
        if matches!(message, Message::Light(Light::FloodedQuery(_) | Light::Route(_))) {
            counter.set(counter.get() + 1);
        }
    });
    let delay_all = |mesh: &mut Mesh, seconds| {
        for [one, other] in mesh.links() {
            mesh.delay(one, other, Duration::from_secs(seconds));
            mesh.delay(other, one, Duration::from_secs(seconds));
        }
    };
    let sends = everybody_pays(&mut mesh);
    // The delay falls no faster than time passes, so no message overtakes another.
    for left in (0..60).rev() {
        delay_all(&mut mesh, left.min(3));
        (0..WALLETS.end).for_each(|device| mesh[device].note_overload());
        mesh.wait(1);
    }
    mesh.within(30, |mesh| WALLETS.zip(&sends).all(|(payer, send)| mesh.is_final(further(payer, 1), send)));
    assert_eq!(needless.get(), 0);
}

#[test]
fn a_wallet_that_is_always_overloaded_still_gets_round_a_false_route() {
    let (mut mesh, payer, liar) = (Mesh::new("LGlll"), 3, 4);
    claim_to_be_the_ledger(&mut mesh, liar);
    mesh.chain(&[LEDGER, GATEWAY, 2, payer, liar]);
    mesh[payer].note_overload();
    mesh.wait(5);
    let send = mesh.pay(payer, 2, 7);
    mesh.within(60, |mesh| {
        mesh[payer].note_overload();
        mesh.is_final(payer, &send)
    });
}

#[test]
fn a_village_does_not_ask_for_its_heads_again_when_its_gateway_has_been_cut_off() {
    let mut mesh = village();
    mesh.join(GATEWAY, WALLETS.start);
    mesh.wait(60);
    mesh.cut(LEDGER, GATEWAY);
    mesh.wait(60);
    let asked = Rc::new(Cell::new(0));
    let counter = asked.clone();
    mesh.on_send = Box::new(move |_, to, message, _| {
        if to == GATEWAY
            && matches!(message, Message::Light(Light::Query { query, .. }) if query.question.is_head_query())
        {
            counter.set(counter.get() + 1);
        }
    });
    mesh.delay(LEDGER, GATEWAY, Duration::from_millis(350));
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(30);
    assert_eq!(asked.get(), 0);
}

#[test]
fn nothing_is_flooded_and_little_expedited_while_a_lost_distance_slowly_counts_to_infinity() {
    let mut mesh = village();
    mesh.join(GATEWAY, WALLETS.start);
    mesh.wait(60);
    for [one, other] in mesh.links() {
        mesh.delay(one, other, Duration::from_secs(1));
        mesh.delay(other, one, Duration::from_secs(1));
    }
    let counts = Rc::new(Cell::new((0, 0)));
    let counter = counts.clone();
    mesh.on_send = Box::new(move |_, _, message, _| {
        let (flooded, expedited) = counter.get();
        match message {
            Message::Light(Light::FloodedQuery(_)) => counter.set((flooded + 1, expedited)),
            Message::Expedited(_) => counter.set((flooded, expedited + 1)),
            _ => {}
        }
    });
    mesh.cut(GATEWAY, WALLETS.start);
    let sends = everybody_pays(&mut mesh);
    mesh.within(90, |mesh| WALLETS.zip(&sends).all(|(payer, send)| mesh.is_claimed(further(payer, 1), send)));
    let (flooded, expedited) = counts.get();
    assert!(flooded == 0 && expedited < 15 * sends.len(), "{flooded} flooded, {expedited} expedited");
}

#[test]
#[should_panic(expected = "messages from each wallet")]
fn a_lost_uplink_costs_each_wallet_few_messages() {
    let mut mesh = village();
    mesh.join(GATEWAY, WALLETS.start);
    mesh.wait(60);
    let sent = Rc::new(Cell::new(0));
    let counter = sent.clone();
    mesh.on_send = Box::new(move |_, _, _, _| counter.set(counter.get() + 1));
    mesh.cut(LEDGER, GATEWAY);
    mesh.wait(10);
    let each = sent.get() / WALLETS.len();
    assert!(each < 50, "{each} messages from each wallet");
}

/// Counts the messages of one kind that the last device of a road sends in 150 s. No report and no cell comes back to it.
fn count_behind_silence(kind: char, each_second: impl Fn(&mut Mesh), is_counted: fn(&Light) -> bool) -> usize {
    let (mut mesh, count) = (Mesh::new(&format!("LGll{kind}")), Rc::new(Cell::new(0)));
    mesh.chain(&[LEDGER, GATEWAY, 2, 3]);
    mesh.wait(30);
    let counter = count.clone();
    mesh.meddle(move |from, to, message| match &message {
        Message::Light(Light::Report(..) | Light::Circuit(..)) if to == 4 => Vec::new(),
        Message::Light(light) => {
            counter.set(counter.get() + usize::from(from == 4 && is_counted(light)));
            vec![message]
        }
        _ => vec![message],
    });
    mesh.join(3, 4);
    for _ in 0..150 {
        each_second(&mut mesh);
        mesh.wait(1);
    }
    count.get()
}

#[test]
fn a_wallet_floods_nothing_while_its_query_waits_for_a_congested_link() {
    let [congested, free] = [true, false].map(|is_congested| {
        let review = |mesh: &mut Mesh| mesh[4].review_link_queues(|_| is_congested);
        count_behind_silence('l', review, |message| matches!(message, Light::FloodedQuery(_)))
    });
    assert!(congested == 0 && free > 0, "{congested} floods, and {free} on a free link");
}

#[test]
fn an_overloaded_node_gives_its_circuit_longer_to_open() {
    let is_join = |message: &Light| matches!(message, Light::Circuit(_, kestrel_light::circuit::Cell::Join(_)));
    let overloaded = count_behind_silence('F', |mesh| mesh[4].note_overload(), is_join);
    let usual = count_behind_silence('F', |_| {}, is_join);
    assert!(overloaded <= 2 && usual >= 4, "{overloaded} circuits, and usually {usual}");
}

/// Runs a mesh in which every device is overloaded.
fn overload_for(mesh: &mut Mesh, devices: usize, seconds: u64, mut holds: impl FnMut(&mut Mesh) -> bool) {
    for _ in 0..seconds / 5 {
        (GATEWAY..devices).for_each(|device| mesh[device].note_overload());
        mesh.wait(5);
        assert!(holds(mesh));
    }
}

/// Each flood crosses every link of a catchment, so a few hundred would keep it overloaded for good.
#[test]
fn stalls_far_from_the_ledger_do_not_flood_in_five_minutes_of_overload_but_do_in_the_end() {
    let (mut mesh, stalls) = (Mesh::new(&format!("LG{}", "l".repeat(20))), 12..22);
    mesh.chain(&Vec::from_iter(0..stalls.end));
    mesh.wait(60);
    let floods = Rc::new(Cell::new(0));
    let counter = floods.clone();
    mesh.meddle(move |_, to, message| match &message {
        Message::Light(Light::FloodedQuery(_)) => {
            counter.set(counter.get() + 1);
            vec![message]
        }
        _ if to == GATEWAY && matches!(message, Message::Light(Light::Query { .. }) | Message::Expedited(_)) => {
            Vec::new()
        }
        Message::Light(Light::Offer(_)) => Vec::new(),
        _ => vec![message],
    });
    let sends = Vec::from_iter(stalls.clone().map(|stall| (stall, mesh.pay(stall - 1, stall, 5))));
    overload_for(&mut mesh, stalls.end, 300, |mesh| {
        floods.get() == 0 && sends.iter().all(|(stall, send)| !mesh.is_claimed(*stall, send))
    });
    overload_for(&mut mesh, stalls.end, 750, |_| true);
    assert!(sends.iter().all(|(stall, send)| mesh.is_claimed(*stall, send)));
}

#[test]
fn under_overload_a_check_is_unanswered_after_a_minute_and_a_later_answer_counts() {
    let (mut mesh, payer, stall) = (Mesh::new("LGlll"), 3, 4);
    mesh.chain(&[LEDGER, GATEWAY, 2, payer, stall]);
    mesh.wait(60);
    let is_silent = Rc::new(Cell::new(true));
    let silent = is_silent.clone();
    mesh.meddle(move |_, to, message| match message {
        Message::Light(Light::Query { .. } | Light::Supply(..)) | Message::Expedited(_)
            if to == GATEWAY && silent.get() =>
        {
            Vec::new()
        }
        Message::Light(Light::Offer(_)) if to == GATEWAY && silent.get() => Vec::new(),
        _ => vec![message],
    });
    let send = mesh.pay(payer, stall, 5);
    overload_for(&mut mesh, stall + 1, 55, |mesh| mesh.check(stall, &send) == Check::Pending);
    overload_for(&mut mesh, stall + 1, 10, |_| true);
    overload_for(&mut mesh, stall + 1, 30, |mesh| {
        mesh.check(stall, &send) == Check::Unanswered && !mesh.is_claimed(stall, &send)
    });
    is_silent.set(false);
    mesh.within(300, |mesh| mesh.is_claimed(stall, &send));
}

#[test]
fn under_overload_an_idle_watch_stays_with_a_silent_kiosk_and_one_with_a_payment_does_not() {
    let (mut mesh, kiosk, wallet) = (Mesh::new("LGllGl"), 4, 5);
    mesh.chain(&[LEDGER, GATEWAY, 2, 3, kiosk, wallet]);
    mesh.wait(90);
    let routed = Rc::new(Cell::new(0));
    let counter = routed.clone();
    mesh.meddle(move |from, to, message| match &message {
        Message::Light(Light::Report(..) | Light::Renewal(..)) if to == wallet && counter.get() == 0 => Vec::new(),
        Message::Light(Light::Query { query, .. }) if from == wallet && query.way == Way::Route => {
            counter.set(counter.get() + 1);
            vec![message]
        }
        _ => vec![message],
    });
    overload_for(&mut mesh, wallet + 1, 450, |_| routed.get() == 0);
    let send = mesh.pay(wallet, kiosk, 5);
    overload_for(&mut mesh, wallet + 1, 10, |_| true);
    assert!(routed.get() > 0 && mesh.is_final(wallet, &send));
}

#[test]
fn a_relay_does_not_wake_for_each_query_that_waits_at_it() {
    let (mut mesh, relay, payers) = (Mesh::new(&format!("LG{}", "l".repeat(12))), 2, 4..14);
    mesh.chain(&[LEDGER, GATEWAY, relay, 3]);
    payers.clone().for_each(|payer| mesh.join(3, payer));
    mesh.wait(60);
    mesh.drop_routed_queries_from(relay);
    for payer in payers.clone() {
        mesh.pay(payer, 3, 5);
        (0..13).for_each(|_| mesh.step());
    }
    overload_for(&mut mesh, payers.end, 40, |_| true);
    let mut wake_ups = std::collections::BTreeSet::new();
    for _ in 0..6 {
        (GATEWAY..payers.end).for_each(|device| mesh[device].note_overload());
        mesh.throughout(5, |mesh| {
            wake_ups.insert(mesh[relay].wake_at());
            true
        });
    }
    assert!(wake_ups.len() < 30, "{} wake-ups in 30 s", wake_ups.len());
}

/// A gateway that has just begun to lag answers in its own name, though its route still leads to the ledger.
#[test]
fn an_overloaded_relay_asks_again_after_a_lesser_answer() {
    let (mut mesh, payer) = (Mesh::new("LGll"), 3);
    mesh.chain(&[LEDGER, GATEWAY, 2, payer]);
    mesh.wait(60);
    let (network, key) = (mesh.town.fixture.network.clone(), mesh.town.keys[GATEWAY].clone());
    let (certificate, has_lagged) = (mesh.certificate(GATEWAY, u32::MAX), Rc::new(Cell::new(false)));
    let (payers_address, lagged) = (mesh.address(payer), has_lagged.clone());
    mesh.meddle(move |from, _, message| match message {
        Message::Light(Light::Report(label, report)) if from == GATEWAY && !lagged.get() => {
            let said = &report.signed.confirmation;
            if said.counter > 1 || said.head.is_none_or(|head| head.account != payers_address) {
                return vec![Light::Report(label, report).into()];
            }
            lagged.set(true);
            let lesser = Confirmation { destination: Destination::Certified, ..said.clone() };
            let report = Report::sign(&network, &key, Some(certificate), lesser, report.evidence);
            vec![Light::Report(label, Box::new(report)).into()]
        }
        _ => vec![message],
    });
    (GATEWAY..=payer).for_each(|device| mesh[device].note_overload());
    let send = mesh.pay(payer, 2, 5);
    overload_for(&mut mesh, payer + 1, 10, |_| true);
    assert!(has_lagged.get() && mesh.is_final(payer, &send));
}

/// Its two neighbours take turns to have the route, and answer nothing.
#[test]
fn a_relay_that_is_short_of_time_sends_nothing_again_while_its_route_keeps_changing() {
    let (mut mesh, relay, payer) = (Mesh::new("LGllll"), 4, 5);
    mesh.chain(&[LEDGER, GATEWAY, 2, relay, 3, GATEWAY]);
    mesh.join(relay, payer);
    mesh.wait(60);
    let head = Evidence { runs: vec![Run::ending_at(&mesh.town.lattice, Ref(0), 0)], ..Evidence::default() };
    let (heads, queries) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (counted, asker, heads_sent, queries_sent) =
        (head.clone(), mesh.address(payer), heads.clone(), queries.clone());
    mesh.meddle(move |from, to, message| {
        if from != relay || to == payer {
            return vec![message];
        }
        match message {
            Message::Expedited(evidence) if evidence == counted => heads_sent.update(|count| count + 1),
            Message::Light(Light::Query { query, .. }) if query.question.asker == asker => {
                queries_sent.update(|count| count + 1);
            }
            _ => {}
        }
        Vec::new()
    });
    mesh[relay].note_overload();
    mesh.read_voucher(payer, mesh.address(GATEWAY));
    mesh.pay(payer, GATEWAY, 5);
    mesh.say(payer, relay, Message::Expedited(head));
    mesh.wait(4);
    assert_eq!((heads.get(), queries.get()), (1, 1));
    for (gains, loses) in [(2, 3), (3, 2)].repeat(5) {
        let route = mesh[gains].route().cloned();
        mesh.say(gains, relay, Light::Route(route));
        mesh.say(loses, relay, Light::Route(None));
        mesh[relay].note_overload();
        mesh.wait(1);
    }
    assert_eq!((heads.get(), queries.get()), (1, 1));
}

/// Each push is padded to the size of a backlog's, and takes the uplink ten seconds.
#[test]
fn a_gateway_does_not_take_the_time_of_a_large_push_for_silence() {
    let (mut mesh, elsewhere) = (Mesh::new("LGG"), 2);
    mesh.chain(&[GATEWAY, LEDGER, elsewhere]);
    mesh.wait(20);
    mesh.has_lanes = true;
    mesh.limit_rate(LEDGER, GATEWAY, 3_000);
    let subscriptions = Rc::new(Cell::new(0));
    let counter = subscriptions.clone();
    mesh.meddle(move |from, to, mut message| {
        match &mut message {
            Message::Feed(feed::Message::Delta(_, bytes)) if to == GATEWAY => bytes.resize(30_000, 0),
            Message::Feed(feed::Message::Subscribe(_)) if from == GATEWAY => counter.set(counter.get() + 1),
            Message::Gossip(gossip::Message::Checkpoints(_)) | Message::Session(_) if to == GATEWAY => {
                return Vec::new();
            }
            _ => {}
        }
        vec![message]
    });
    let trade_for = |mesh: &mut Mesh, seconds| {
        for _ in 0..seconds {
            mesh.pay(elsewhere, 3, 1);
            mesh.wait(1);
        }
    };
    trade_for(&mut mesh, 15);
    let (counted, _) = mesh[GATEWAY].lattice().last_checkpoint();
    subscriptions.set(0);
    trade_for(&mut mesh, 40);
    assert!(mesh[GATEWAY].lattice().last_checkpoint().0 >= counted + 3, "the pushes have not been taken");
    assert_eq!(subscriptions.get(), 0);
}

/// The gateway lags, and the answers to the queries that it passes on are stuck behind the checkpoints.
#[test]
fn a_gateway_keeps_its_route_while_the_ledgers_heartbeats_come() {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, 2, 3]);
    mesh.wait(60);
    mesh.meddle(
        |from, _, message| if from == LEDGER && message.lane() != Lane::Urgent { Vec::new() } else { vec![message] },
    );
    for _ in 0..5 {
        mesh.pay(3, 2, 5);
        mesh.throughout(30, |mesh| mesh.route(GATEWAY) == Some((Destination::Ledger, 1)));
    }
}
