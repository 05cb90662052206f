//! A crowd's head queries end at the nearest certified node, which answers in the ledger's name on a stamp.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{AgeMessage, Message};
use kestrel_lattice::{BlockId, Hash};
use kestrel_light::{Destination, Message as Light};
use kestrel_store::MemoryDisk;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
/// The near end of the road, and an uncertified full node at its far end.
const ROAD: usize = 2;
const PARENT: usize = 4;
const KIOSK: usize = 5;
const OWNER: usize = 6;
const NEIGHBOUR: usize = 7;
/// A payee who is out of everybody's reach.
const WALKER: usize = 8;

fn village_with(more_wallets: usize) -> Mesh {
    let mut mesh = Mesh::new(&format!("LGllFGlll{}", "l".repeat(more_wallets)));
    mesh.chain(&[LEDGER, GATEWAY, ROAD, 3, PARENT, KIOSK]);
    mesh.wait(30);
    mesh
}

/// The owner starts on this disk, beside a neighbour who has just started too.
fn start_in_crowd(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.cut_power(NEIGHBOUR);
    start_alone(mesh, disk);
    mesh.join(OWNER, NEIGHBOUR);
}

fn start_alone(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.start_from(OWNER, disk);
    mesh.join(KIOSK, OWNER);
}

/// The owner pays the walker. Returns that payment, and her disk from before it.
fn pay_walker(mesh: &mut Mesh) -> (BlockId, MemoryDisk) {
    let old = mesh.backup(OWNER);
    mesh.join(OWNER, WALKER);
    let paid = mesh.pay(OWNER, WALKER, 5);
    mesh.within(5, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.wait(5);
    mesh.cut_off(OWNER);
    (paid, old)
}

#[derive(Default)]
struct Seen {
    /// The kiosk's answers in the ledger's name, and the head queries that have crossed the road.
    stamped: Cell<usize>,
    routed: Cell<usize>,
}

/// Counts what is [`Seen`] of the messages that `change` lets through.
fn watch(mesh: &mut Mesh, change: impl Fn(usize, usize, Message) -> Option<Message> + 'static) -> Rc<Seen> {
    let (seen, kiosk) = (Rc::<Seen>::default(), mesh.address(KIOSK));
    let counts = seen.clone();
    mesh.meddle(move |from, to, message| {
        let Some(message) = change(from, to, message) else { return Vec::new() };
        match &message {
            Message::Light(Light::Query { query, .. }) if to == GATEWAY && query.question.is_head_query() => {
                counts.routed.update(|count| count + 1);
            }
            Message::Light(Light::Report(_, report)) if from == KIOSK && report.signed.key.address() == kiosk => {
                let is_stamped = report.signed.confirmation.destination == Destination::Ledger;
                counts.stamped.update(|count| count + usize::from(is_stamped));
            }
            _ => {}
        }
        vec![message]
    });
    seen
}

fn brings_blocks(message: &Message) -> bool {
    matches!(message, Message::Gossip(_) | Message::Feed(_) | Message::Session(_) | Message::Expedited(_))
}

fn keep_blocks_from_kiosk(_: usize, to: usize, message: Message) -> Option<Message> {
    if to == KIOSK && brings_blocks(&message) { None } else { Some(message) }
}

/// The walker hands the payment to this node.
fn deliver(mesh: &mut Mesh, paid: &BlockId, node: usize) {
    mesh.join(WALKER, node);
    mesh.within(20, |mesh| mesh[node].lattice().find(paid).is_some());
}

fn holds(mesh: &Mesh, id: &BlockId) -> bool {
    kestrel_wallet::View::holds(&*mesh[OWNER].view().unwrap(), id)
}

#[test]
fn the_kiosk_answers_an_owner_who_starts_in_a_crowd_and_the_gateway_one_who_starts_alone() {
    let mut mesh = village_with(0);
    for disk in [mesh.backup(OWNER), MemoryDisk::default()] {
        let seen = watch(&mut mesh, |_, _, message| Some(message));
        start_in_crowd(&mut mesh, disk);
        mesh.within(13, |mesh| mesh[OWNER].may_sign() && mesh[NEIGHBOUR].may_sign());
        assert_eq!((seen.stamped.get(), seen.routed.get()), (2, 0));
        assert_eq!(mesh.balance(OWNER), BALANCE);
    }
    let (seen, disk) = (watch(&mut mesh, |_, _, message| Some(message)), mesh.backup(OWNER));
    start_alone(&mut mesh, disk);
    mesh.within(7, |mesh| mesh[OWNER].may_sign());
    assert_eq!((seen.stamped.get(), seen.routed.get()), (0, 1));
}

#[test]
fn an_old_disk_does_not_sign_over_a_block_that_the_kiosk_lacks() {
    for (holder, is_anchored) in [(LEDGER, true), (LEDGER, false), (GATEWAY, false), (PARENT, false)] {
        let mut mesh = village_with(0);
        let (paid, old) = pay_walker(&mut mesh);
        mesh.is_settling = is_anchored;
        let is_between_holder_and_others = move |from, message: &Message| {
            let is_circuit = matches!(message, Message::Light(Light::Circuit(..)));
            from == holder && (brings_blocks(message) || is_circuit && holder == PARENT)
        };
        watch(&mut mesh, move |from, to, message| {
            if is_between_holder_and_others(from, &message) { None } else { keep_blocks_from_kiosk(from, to, message) }
        });
        deliver(&mut mesh, &paid, holder);
        mesh.cut_off(WALKER);
        mesh.wait(2);
        start_in_crowd(&mut mesh, old);
        mesh.throughout(100, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
        mesh.stop_meddling();
        mesh.within(120, |mesh| mesh[OWNER].may_sign() && holds(mesh, &paid));
    }
}

/// The ledger's notice has no signature, but its stamp names her too.
#[test]
fn a_node_that_drops_notices_cannot_hide_a_block_that_the_ledger_had() {
    let mut mesh = village_with(0);
    let (paid, old) = pay_walker(&mut mesh);
    mesh.is_settling = false;
    let seen = watch(&mut mesh, |from, to, message| {
        let is_notice = matches!(message, Message::Age(AgeMessage::Outdated(_)));
        if is_notice { None } else { keep_blocks_from_kiosk(from, to, message) }
    });
    deliver(&mut mesh, &paid, LEDGER);
    mesh.cut_off(WALKER);
    start_in_crowd(&mut mesh, old);
    mesh.throughout(60, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
    assert_eq!(seen.stamped.get(), 1, "only the neighbour's");
}

/// How long an owner on an old disk may still sign, once her forgotten block has reached the ledger.
fn window(start: fn(&mut Mesh, MemoryDisk), meanwhile: fn(&mut Mesh), stamped: usize) -> Duration {
    let mut mesh = village_with(0);
    let (paid, old) = pay_walker(&mut mesh);
    mesh.is_settling = false;
    let seen = watch(&mut mesh, keep_blocks_from_kiosk);
    start(&mut mesh, old);
    mesh.within(7, |mesh| mesh[OWNER].may_sign());
    assert_eq!(seen.stamped.get(), stamped);
    meanwhile(&mut mesh);
    deliver(&mut mesh, &paid, LEDGER);
    let delivered_at = mesh.now;
    mesh.within(2, |mesh| !mesh[OWNER].may_sign());
    let window = mesh.now - delivered_at;
    mesh.throughout(60, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
    window
}

#[test]
fn a_later_block_revokes_the_answer_as_soon_as_it_would_on_the_route() {
    let wait: fn(&mut Mesh) = |mesh| mesh.wait(240);
    let (stamped, routed) = (window(start_in_crowd, wait, 2), window(start_alone, wait, 0));
    assert!(stamped <= routed, "{stamped:?} by a stamp, and {routed:?} on the route");
}

#[test]
fn the_answer_is_still_revoked_after_a_node_on_the_way_has_restarted() {
    let restart_gateway: fn(&mut Mesh) = |mesh| {
        mesh.cut_power(GATEWAY);
        mesh.chain(&[LEDGER, GATEWAY, ROAD]);
        mesh.wait(30);
        assert!(mesh[OWNER].may_sign());
    };
    window(start_in_crowd, restart_gateway, 2);
}

#[test]
fn a_kiosk_speaks_for_the_ledger_only_on_a_stamp_for_its_own_ask() {
    let drop_challenges: fn(Message) -> Option<Message> = |_| None;
    // Two tags, the digest, and no accounts. The asks follow.
    let drop_asks: fn(Message) -> Option<Message> = |it| Message::decode(&[&it.encode()[..19], &[0]].concat());
    let name_others: fn(Message) -> Option<Message> = |challenge| {
        let mut bytes = challenge.encode();
        bytes.iter_mut().skip(21).take(1).for_each(|byte| *byte ^= 1);
        Message::decode(&bytes)
    };
    for change in [drop_challenges, drop_asks, name_others] {
        let mut mesh = village_with(0);
        let seen = watch(&mut mesh, move |from, _, message| match message {
            Message::Age(AgeMessage::Challenge(_)) if from == KIOSK => change(message),
            _ => Some(message),
        });
        start_in_crowd(&mut mesh, MemoryDisk::default());
        mesh.within(35, |mesh| mesh[OWNER].may_sign());
        assert_eq!(seen.stamped.get(), 0);
    }
}

/// The root in its answer tells an old disk how much had been settled.
#[test]
fn a_kiosk_waits_for_the_checkpoint_of_its_stamp() {
    let mut mesh = village_with(0);
    let seen = watch(&mut mesh, keep_blocks_from_kiosk);
    let paid = mesh.pay(GATEWAY, ROAD, 5);
    mesh.within(5, |mesh| mesh.is_final(GATEWAY, &paid));
    let disk = mesh.backup(OWNER);
    start_in_crowd(&mut mesh, disk);
    mesh.within(35, |mesh| mesh[OWNER].may_sign());
    assert_eq!(seen.stamped.get(), 0);
}

/// The ledger's heartbeat may come long after the route, and the route's answer would have come at once.
#[test]
fn an_owner_who_was_ready_while_cut_off_waits_for_the_kiosk_s_answer() {
    let mut mesh = village_with(0);
    let (paid, old) = pay_walker(&mut mesh);
    mesh.cut(PARENT, KIOSK);
    deliver(&mut mesh, &paid, LEDGER);
    start_in_crowd(&mut mesh, old);
    mesh.wait(200);
    assert!(mesh[OWNER].may_sign());
    watch(&mut mesh, |from, to, message| match message {
        Message::Age(_) | Message::Light(Light::Heartbeat(_)) if to == KIOSK => None,
        _ => keep_blocks_from_kiosk(from, to, message),
    });
    mesh.join(PARENT, KIOSK);
    mesh.within(1, |mesh| !mesh[OWNER].may_sign());
    mesh.throughout(100, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
}

/// Their reports alone would take over a minute of this road. None of their heads is anchored.
#[test]
fn three_hundred_wallets_behind_a_narrow_road_can_all_pay_soon_after_a_power_cut() {
    let (mut mesh, crowd) = (village_with(300), WALKER + 1..WALKER + 301);
    let link_up = |mesh: &mut Mesh| {
        for row in Vec::from_iter(crowd.clone()).chunks(5) {
            mesh.chain(&[&[KIOSK], row].concat());
        }
    };
    mesh.is_settling = false;
    link_up(&mut mesh);
    mesh.wait(10);
    let paid = Vec::from_iter(crowd.clone().map(|payer| mesh.pay(payer, WALKER, 1)));
    mesh.within(60, |mesh| paid.iter().all(|id| mesh[LEDGER].lattice().find(id).is_some()));
    mesh.is_settling = false;

    mesh.limit_rate(ROAD, 3, 1000);
    let seen = watch(&mut mesh, |_, _, message| Some(message));
    crowd.clone().for_each(|wallet| mesh.cut_power(wallet));
    link_up(&mut mesh);
    mesh.within(15, |mesh| crowd.clone().all(|wallet| mesh[wallet].may_sign()));
    assert_eq!((seen.stamped.get(), seen.routed.get()), (300, 0));
}

const CROWD: std::ops::Range<usize> = WALKER + 1..WALKER + 6;

/// The crowd and then the owner start one after another, each in range of all before it, while the road is cut.
fn start_staggered(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.cut(GATEWAY, ROAD);
    mesh.wait(30);
    for wallet in CROWD {
        mesh.cut_power(wallet);
        (CROWD.start..wallet).chain([KIOSK]).for_each(|earlier| mesh.join(wallet, earlier));
        mesh.wait(3);
    }
    start_alone(mesh, disk);
    CROWD.for_each(|wallet| mesh.join(OWNER, wallet));
    mesh.wait(10);
}

fn keep_stamps_from_kiosk(_: usize, to: usize, message: Message) -> Option<Message> {
    if to == KIOSK && matches!(message, Message::Age(_)) { None } else { Some(message) }
}

#[test]
fn a_staggered_crowd_stays_with_a_kiosk_whose_stamp_is_late_and_sends_each_idle_watch_once() {
    let mut mesh = village_with(CROWD.len());
    for wallet in CROWD.chain([OWNER]) {
        mesh.join(KIOSK, wallet);
    }
    mesh.wait(10);
    let disk = mesh.backup(OWNER);
    start_staggered(&mut mesh, disk);
    let (watches, is_late) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(true)));
    let (counter, holds_back) = (watches.clone(), is_late.clone());
    let seen = watch(&mut mesh, move |from, to, message| {
        if let Message::Light(Light::Query { query, .. }) = &message {
            counter.update(|count| count + usize::from(from == OWNER && !query.question.is_head_query()));
        }
        if holds_back.get() { keep_stamps_from_kiosk(from, to, message) } else { Some(message) }
    });
    mesh.join(GATEWAY, ROAD);
    mesh.wait(38);
    assert_eq!((seen.routed.get(), watches.get()), (0, 0));
    is_late.set(false);
    mesh.within(10, |mesh| CROWD.chain([OWNER]).all(|wallet| mesh[wallet].may_sign() && mesh[wallet].has_compared()));
    mesh.wait(5);
    assert_eq!((seen.stamped.get(), seen.routed.get(), watches.get()), (CROWD.len() + 1, 0, 1));
}

#[test]
fn an_old_disk_in_a_staggered_crowd_gets_past_a_silent_kiosk_and_does_not_sign_meanwhile() {
    let mut mesh = village_with(CROWD.len());
    let (paid, old) = pay_walker(&mut mesh);
    start_staggered(&mut mesh, old);
    deliver(&mut mesh, &paid, LEDGER);
    mesh.cut_off(WALKER);
    watch(&mut mesh, |from, to, message| match message {
        Message::Light(Light::Heartbeat(_) | Light::Shortcut(None)) if from == KIOSK => None,
        _ => keep_blocks_from_kiosk(from, to, keep_stamps_from_kiosk(from, to, message)?),
    });
    mesh.join(GATEWAY, ROAD);
    mesh.within(2, |mesh| !mesh[OWNER].may_sign());
    mesh.throughout(100, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
    assert!(mesh[OWNER].may_sign());
}

#[test]
fn a_wallet_with_many_links_spares_its_pings_until_its_village_has_started() {
    let mut mesh = village_with(CROWD.len());
    let disk = mesh.backup(OWNER);
    start_staggered(&mut mesh, disk);
    assert!(mesh[OWNER].should_spare_pings() && !mesh[KIOSK].should_spare_pings());
    mesh.within(25, |mesh| !mesh[OWNER].should_spare_pings());
    mesh[OWNER].note_overload();
    assert!(mesh[OWNER].should_spare_pings());
    CROWD.for_each(|wallet| mesh.cut(OWNER, wallet));
    assert!(!mesh[OWNER].should_spare_pings());
}

#[test]
fn kiosk_that_has_become_a_gateway_does_not_answer_an_outdated_asker_by_itself() {
    let mut mesh = village_with(0);
    let (paid, _) = pay_walker(&mut mesh);
    mesh.is_settling = false;
    watch(&mut mesh, |from, to, message| {
        let is_stamp_from_road = (from, to) == (PARENT, KIOSK) && matches!(message, Message::Age(_));
        if is_stamp_from_road || from == LEDGER && brings_blocks(&message) { None } else { Some(message) }
    });
    deliver(&mut mesh, &paid, LEDGER);
    mesh.cut_off(WALKER);
    mesh.wait(2);
    start_in_crowd(&mut mesh, MemoryDisk::default());
    mesh.wait(1);
    mesh.join(LEDGER, KIOSK);
    mesh.throughout(60, |mesh| !mesh[OWNER].may_sign() || holds(mesh, &paid));
    mesh.stop_meddling();
    mesh.within(120, |mesh| mesh[OWNER].may_sign() && holds(mesh, &paid));
}

/// The challenge of a cheat, with 1,024 askers that it has made up.
fn challenge_with_invented_askers(round: u8) -> Message {
    // Two tags, the digest, no accounts and four asks.
    let mut bytes = [&[9, 0][..], &[round; 16], &[0, 4]].concat();
    for ask in 0..4 {
        bytes.extend([0x80, 2]);
        (0..=u8::MAX).for_each(|asker| bytes.extend([round, ask, asker, 1, 2, 3, 0]));
    }
    Message::decode(&bytes).filter(|it| matches!(it, Message::Age(AgeMessage::Challenge(_)))).unwrap()
}

#[test]
fn one_neighbours_challenges_fill_neither_the_uplink_nor_the_leases() {
    for (kind, most_bytes) in [('F', 200_000), ('l', 5_000)] {
        let (mut mesh, cheat) = (Mesh::new(&format!("LGllFGlll{kind}")), WALKER + 1);
        mesh.chain(&[LEDGER, GATEWAY, ROAD, 3, PARENT, KIOSK]);
        mesh.join(GATEWAY, cheat);
        mesh.wait(30);
        let bytes = Rc::new(Cell::new(0));
        let counter = bytes.clone();
        mesh.on_send = Box::new(move |_, to, message, bytes| {
            if to == LEDGER && matches!(message, Message::Age(_)) {
                counter.update(|count| count + bytes);
            }
        });
        for round in 0..120 {
            mesh.say(cheat, GATEWAY, challenge_with_invented_askers(round));
            mesh.wait(1);
        }
        assert!(bytes.get() < most_bytes, "{} bytes on the uplink", bytes.get());
        let seen = watch(&mut mesh, |_, _, message| Some(message));
        start_in_crowd(&mut mesh, MemoryDisk::default());
        mesh.within(13, |mesh| mesh[OWNER].may_sign() && mesh[NEIGHBOUR].may_sign());
        assert_eq!((seen.stamped.get(), seen.routed.get()), (2, 0));
    }
}

/// The query comes while the gateway has no route. A full disk holds its answer back until the route has returned.
#[test]
fn a_gateway_that_gets_its_route_back_asks_the_ledger_before_it_answers_in_its_name() {
    let mut mesh = village_with(0);
    let (paid, old) = pay_walker(&mut mesh);
    mesh.is_settling = false;
    let (query, heads) = (Rc::new(RefCell::new(None)), Rc::new(RefCell::new(Vec::new())));
    let is_kept_from_gateway = Rc::new(Cell::new(true));
    let (caught, named, is_kept) = (query.clone(), heads.clone(), is_kept_from_gateway.clone());
    let (network, digest) = (mesh.town.fixture.network.clone(), Cell::new(Hash::default()));
    mesh.meddle(move |from, to, message| {
        match &message {
            Message::Light(Light::Query { query, .. }) if from == ROAD && query.question.is_head_query() => {
                if digest.get() == Hash::default() {
                    digest.set(query.digest(&network));
                    caught.replace(Some(message));
                }
                return Vec::new();
            }
            Message::Light(Light::Report(_, report)) if from == GATEWAY => {
                let confirmation = &report.signed.confirmation;
                if confirmation.destination == Destination::Ledger && confirmation.query == digest.get() {
                    named.borrow_mut().extend(confirmation.head);
                }
            }
            Message::Light(Light::Cancel(_)) if from == ROAD => return Vec::new(),
            _ if to == GATEWAY && brings_blocks(&message) && is_kept.get() => return Vec::new(),
            _ => {}
        }
        vec![message]
    });
    deliver(&mut mesh, &paid, LEDGER);
    mesh.cut_off(WALKER);
    mesh.start_from(OWNER, old);
    mesh.join(ROAD, OWNER);
    mesh.within(30, |_| query.borrow().is_some());

    mesh.say(LEDGER, GATEWAY, Light::Route(None));
    mesh.within(5, |mesh| mesh.route(GATEWAY) == Some((Destination::Certified, 0)));
    mesh.disk(GATEWAY).set_room(Some(0));
    mesh.pay(ROAD, KIOSK, 1);
    mesh.within(5, |mesh| mesh[GATEWAY].is_storage_full());
    mesh.say(ROAD, GATEWAY, query.take().unwrap());
    let route = mesh[LEDGER].route().cloned();
    mesh.say(LEDGER, GATEWAY, Light::Route(route));
    mesh.wait(2);
    mesh.disk(GATEWAY).set_room(None);
    is_kept_from_gateway.set(false);
    mesh.within(30, |_| !heads.borrow().is_empty());
    assert_eq!(*heads.borrow(), [paid]);
}
