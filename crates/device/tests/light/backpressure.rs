//! A crowd behind a full road recovers by itself. A narrow road stands for many phones.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::{Destination, Item, Lookup, Message as Light, Route, Want};

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const FIRST: usize = 2;
/// The bytes a second that the road has for each wallet. A real trunk has about 8.
const ROAD_SHARE: u32 = 4;

/// What has crossed the road, and how many routes were announced anywhere.
#[derive(Debug, Default)]
struct Tally {
    queries: usize,
    floods: usize,
    routes: usize,
}

/// A ring of wallets with some chords, and one road to the gateway.
fn crowd(size: usize) -> (Mesh, Range<usize>) {
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(size)));
    mesh.has_lanes = true;
    mesh.join(LEDGER, GATEWAY);
    (mesh, FIRST..FIRST + size)
}

fn link_up(mesh: &mut Mesh, wallets: &Range<usize>) {
    let further = |wallet: usize, steps: usize| FIRST + (wallet - FIRST + steps) % wallets.len();
    wallets.clone().for_each(|wallet| mesh.chain(&[further(wallet, 1), wallet, further(wallet, 7)]));
    mesh.join(GATEWAY, FIRST);
}

fn tally(mesh: &mut Mesh) -> Rc<RefCell<Tally>> {
    let tally = Rc::<RefCell<Tally>>::default();
    let shared = tally.clone();
    mesh.on_send = Box::new(move |from, to, message, _| {
        let (tally, is_on_road) = (&mut *shared.borrow_mut(), (from, to) == (FIRST, GATEWAY));
        match message {
            Message::Light(Light::Query { .. }) if is_on_road => tally.queries += 1,
            Message::Light(Light::FloodedQuery(_)) if is_on_road => tally.floods += 1,
            Message::Light(Light::Route(_)) => tally.routes += 1,
            _ => {}
        }
    });
    tally
}

/// Restarts a crowd, all of whom must be able to sign within five minutes.
fn restart_crowd(size: usize, road_share: u32, restart: fn(&mut Mesh, usize)) -> Tally {
    let (mut mesh, wallets) = crowd(size);
    wallets.clone().for_each(|wallet| restart(&mut mesh, wallet));
    mesh.limit_rate(GATEWAY, FIRST, road_share * size as u32);
    let tally = tally(&mut mesh);
    link_up(&mut mesh, &wallets);
    mesh.wait(5);
    tally.borrow_mut().routes = 0;
    mesh.within(295, |mesh| wallets.clone().all(|wallet| mesh[wallet].may_sign()));
    tally.take()
}

fn restart_behind_narrow_road(size: usize, road_share: u32, restart: fn(&mut Mesh, usize)) {
    let (wide, narrow) = (restart_crowd(size, 1000, restart), restart_crowd(size, road_share, restart));
    assert!(narrow.queries <= wide.queries + size * 3 / 2, "{narrow:?} against {wide:?}");
    assert!(narrow.floods == 0 && narrow.routes < size, "{narrow:?}");
}

#[test]
fn a_crowd_recovers_from_a_power_cut_and_each_wallet_costs_the_road_no_more_as_it_doubles() {
    for size in [75, 150] {
        restart_behind_narrow_road(size, ROAD_SHARE, Mesh::cut_power);
    }
}

#[test]
fn a_crowd_with_empty_disks_joins_behind_a_narrow_road() {
    restart_behind_narrow_road(100, 3 * ROAD_SHARE, Mesh::lose_disk);
}

#[test]
#[should_panic(expected = "within 295 s")]
fn a_crowd_joins_behind_a_road_that_its_leaves_alone_nearly_fill() {
    restart_behind_narrow_road(100, 2 * ROAD_SHARE, Mesh::lose_disk);
}

#[test]
fn a_crowd_that_all_pay_at_once_settles_and_its_road_falls_quiet() {
    let (mut mesh, wallets) = crowd(100);
    link_up(&mut mesh, &wallets);
    mesh.wait(60);
    let payee = |payer: usize| FIRST + (payer - FIRST + 1) % wallets.len();
    mesh.limit_rate(GATEWAY, FIRST, 8 * ROAD_SHARE * wallets.len() as u32);
    let tally = tally(&mut mesh);
    let sends = Vec::from_iter(wallets.clone().map(|payer| (payer, mesh.pay(payer, payee(payer), 5))));
    mesh.within(300, |mesh| {
        sends.iter().all(|(payer, send)| mesh.is_final(*payer, send) && mesh.is_final(payee(*payer), send))
    });
    assert_eq!(tally.take().floods, 0);
    mesh.wait(120);
    let send = mesh.pay(FIRST, payee(FIRST), 5);
    mesh.within(15, |mesh| mesh.is_final(payee(FIRST), &send));
}

/// A relay that drops every query, and says that it is overloaded with each message that it does send.
fn plead_overload(mesh: &mut Mesh, liar: usize) {
    let plea = Message::Light(Light::Overloaded { millis: u16::MAX });
    for [one, other] in mesh.links().into_iter().filter(|ends| ends.contains(&liar)) {
        let (victim, link) = (one + other - liar, mesh.link_between(one, other));
        let now = mesh.uptime(victim);
        mesh[victim].receive(link, &plea.encode(), now);
    }
}

#[test]
fn a_liar_who_pleads_overload_is_outrun_and_loses_the_route() {
    let (mut mesh, liar, payer) = (Mesh::new("LGllll"), 2, 5);
    mesh.chain(&[LEDGER, GATEWAY, liar, payer, 4, 3, GATEWAY]);
    mesh.wait(60);
    mesh.meddle(move |_, to, message| match message {
        Message::Light(Light::Query { .. } | Light::Supply(..)) | Message::Expedited(_) if to == liar => Vec::new(),
        _ => vec![message],
    });
    let send = mesh.pay(payer, liar, 5);
    mesh.within(60, |mesh| {
        plead_overload(mesh, liar);
        mesh.is_final(payer, &send) && !mesh[payer].route().unwrap().passes(&mesh.address(liar))
    });
}

#[test]
fn a_crowd_in_the_dead_end_of_a_false_shortcut_is_no_overload() {
    let (relay, wallets) = (5, 6..26);
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(wallets.end - FIRST)));
    mesh.chain(&[LEDGER, GATEWAY, 2, 3, 4, relay]);
    wallets.clone().for_each(|wallet| mesh.join(relay, wallet));
    mesh.wait(90);
    let lie = Message::Light(Light::Shortcut(Some(Route { destination: Destination::Certified, path: vec![[1; 4]] })));
    wallets.clone().for_each(|wallet| mesh.say(relay, wallet, lie.clone()));
    mesh.wait(5);
    let sends = Vec::from_iter(wallets.map(|wallet| (wallet, mesh.pay(GATEWAY, wallet, 5))));
    mesh.throughout(15, |mesh| sends.iter().all(|(wallet, send)| !mesh.is_final(*wallet, send)));
    mesh.within(30, |mesh| sends.iter().all(|(wallet, send)| mesh.is_final(*wallet, send)));
}

/// The road loses every query but one, which it keeps for five minutes.
#[test]
fn one_very_late_answer_does_not_make_a_queue_of_lost_queries_for_minutes() {
    let ((mut mesh, devices), relay) = (crowd(21), FIRST);
    let wallets = relay + 1..devices.end;
    mesh.join(GATEWAY, relay);
    wallets.clone().for_each(|wallet| mesh.join(relay, wallet));
    mesh.wait(90);
    let (last_watch, notices) = (Rc::new(RefCell::new(None)), Rc::new(Cell::new(0)));
    let (kept, counter) = (last_watch.clone(), notices.clone());
    mesh.meddle(move |from, to, message| {
        let is_on_road = (from, to) == (relay, GATEWAY);
        match &message {
            Message::Light(Light::Query { query, .. }) if is_on_road && !query.question.is_check() => {
                kept.replace(Some(message.clone()));
            }
            Message::Light(Light::Overloaded { .. }) => counter.set(counter.get() + 1),
            _ => {}
        }
        if is_on_road { Vec::new() } else { vec![message] }
    });
    wallets.for_each(|wallet| _ = mesh.pay(wallet, relay, 5));
    mesh.wait(1);
    let late = last_watch.take().expect("the payers have asked");
    // Under overload the queries keep their places.
    for _ in 0..60 {
        devices.clone().for_each(|device| mesh[device].note_overload());
        mesh.wait(5);
    }
    mesh.say(relay, GATEWAY, late);
    mesh.wait(10);
    notices.set(0);
    mesh.wait(20);
    assert!(notices.take() > 0, "the answer is a sign of a queue at first");
    mesh.wait(60);
    assert_eq!(notices.get(), 0, "the relay still tells of an overload");
}

#[test]
fn a_payer_behind_an_overloaded_relay_finds_her_payees_by_another_way() {
    let (mut mesh, relay, payer) = (Mesh::new("LGlllllll"), 2, 5);
    mesh.chain(&[LEDGER, GATEWAY, relay, payer, 4, 3, GATEWAY]);
    mesh.wait(60);
    mesh.meddle(move |_, to, message| match message {
        Message::Light(Light::Query { .. }) if to == relay => Vec::new(),
        _ => vec![message],
    });
    for payee in payer + 1..=payer + 3 {
        let order = mesh.order(payee, 5);
        mesh.within(4, |mesh| {
            plead_overload(mesh, relay);
            mesh[payer].pay(&order).is_ok()
        });
    }
}

#[test]
fn a_village_that_comes_in_reach_together_fetches_no_leaves_for_each_other() {
    let (mut mesh, wallets) = crowd(20);
    link_up(&mut mesh, &wallets);
    mesh.wait(60);
    mesh.cut(GATEWAY, FIRST);
    mesh.wait(120);
    let payee = |payer: usize| FIRST + (payer - FIRST + 1) % wallets.len();
    let sends = Vec::from_iter(wallets.clone().map(|payer| (payer, mesh.pay(payer, payee(payer), 5))));
    mesh.wait(120);
    let leaves = Rc::new(Cell::new(0));
    let counter = leaves.clone();
    mesh.on_send = Box::new(move |_, to, message, _| {
        if let (GATEWAY, Message::Light(Light::Query { query, .. })) = (to, message) {
            let wants = query.question.wants().iter();
            counter.set(counter.get() + wants.filter(|want| matches!(want.item, Item::Leaf(_))).count());
        }
    });
    mesh.limit_rate(GATEWAY, FIRST, 3000);
    mesh.join(GATEWAY, FIRST);
    mesh.within(300, |mesh| {
        sends.iter().all(|(payer, send)| mesh.is_final(*payer, send) && mesh.is_final(payee(*payer), send))
    });
    mesh.wait(60);
    assert_eq!(leaves.get(), 0);
}

#[test]
fn a_look_up_waits_for_only_a_few_of_the_leaves_that_a_wallet_carries() {
    let (witness, payers) = (FIRST, FIRST + 1..FIRST + 33);
    let (mut mesh, _) = crowd(33);
    mesh.join(GATEWAY, witness);
    payers.clone().for_each(|payer| mesh.join(witness, payer));
    mesh.wait(60);
    let strangers = mesh.pay(GATEWAY, payers.start, 5);
    mesh.wait(10);
    mesh.cut(GATEWAY, witness);
    mesh.wait(120);
    for payer in payers {
        let send = mesh.pay(payer, GATEWAY, 5);
        mesh.within(5, |mesh| mesh.is_saved(payer, &send));
        mesh.cut_off(payer);
    }
    mesh.wait(120);
    // How many leaves each query has wanted for carried blocks, and whether it was for the look-up.
    let queries = Rc::<RefCell<Vec<(usize, bool)>>>::default();
    let seen = queries.clone();
    mesh.on_send = Box::new(move |_, _, message, _| {
        if let Message::Light(Light::Query { query, .. }) = message {
            let is_carried = |want: &&Want| matches!(want.item, Item::Leaf(id) if id.seq > 0);
            let leaves = query.question.wants().iter().filter(is_carried).count();
            seen.borrow_mut().push((leaves, query.question.blocks().contains(&strangers)));
        }
    });
    mesh.limit_rate(GATEWAY, witness, 3000);
    mesh.join(GATEWAY, witness);
    mesh.within(300, |_| queries.borrow().iter().any(|(leaves, _)| *leaves > 0));
    let sent_before = queries.borrow().len();
    mesh.within(30, |mesh| mesh[witness].look_up_payment(&strangers) == Lookup::Absent);
    mesh.wait(120);
    let queries = queries.take();
    assert!(queries.iter().all(|(leaves, is_look_up)| *leaves <= if *is_look_up { 0 } else { 4 }), "{queries:?}");
    assert_eq!(queries.iter().position(|(_, is_look_up)| *is_look_up), Some(sent_before), "{queries:?}");
}

/// A witness is asked about a stranger's payment, so many seconds after she has asked for the leaves of those whose blocks she has carried.
fn look_up_after_a_backlog(rest_seconds: u64) {
    let (witness, payers) = (FIRST, FIRST + 1..FIRST + 17);
    let (mut mesh, _) = crowd(17);
    mesh.join(GATEWAY, witness);
    payers.clone().for_each(|payer| mesh.join(witness, payer));
    mesh.wait(60);
    let strangers = mesh.pay(GATEWAY, payers.start, 5);
    mesh.wait(10);
    mesh.cut(GATEWAY, witness);
    mesh.wait(120);
    for payer in payers {
        let send = mesh.pay(payer, GATEWAY, 5);
        mesh.within(5, |mesh| mesh.is_saved(payer, &send));
        mesh.cut_off(payer);
    }
    mesh.wait(120);
    assert_eq!(mesh.witnessed(witness), 16);
    let wants_leaves = Rc::new(Cell::new(false));
    let seen = wants_leaves.clone();
    mesh.on_send = Box::new(move |_, _, message, _| {
        if let Message::Light(Light::Query { query, .. }) = message {
            seen.set(query.question.wants().iter().filter(|want| matches!(want.item, Item::Leaf(_))).count() >= 8);
        }
    });
    mesh.limit_rate(GATEWAY, witness, 400);
    mesh.join(GATEWAY, witness);
    mesh.within(300, |_| wants_leaves.get());
    mesh.wait(rest_seconds);
    mesh.within(4, |mesh| mesh[witness].look_up_payment(&strangers) == Lookup::Absent);
}

#[test]
fn control_a_look_up_takes_under_4_s_long_after_a_backlog() {
    look_up_after_a_backlog(120);
}

#[test]
#[should_panic(expected = "within 4 s")]
fn a_look_up_takes_under_4_s_just_after_a_backlog() {
    look_up_after_a_backlog(0);
}
