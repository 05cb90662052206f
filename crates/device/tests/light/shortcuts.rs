//! The nearest full node serves a wallet in the gateway's place. If it lies or falls behind, that costs only time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Lookup, Message};
use kestrel_light::{Message as Light, Report, Request, Route, Way};
use kestrel_sync::Config;
use kestrel_wallet::Check;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
/// The near end of the road, a junction in the village, and a full node beside the route.
const ROAD: usize = 2;
const JUNCTION: usize = 5;
const KIOSK: usize = 6;
const PAYER: usize = 7;
const STALL: usize = 8;

fn village(kiosk: char) -> Mesh {
    let mut mesh = Mesh::new(&format!("LGllll{kiosk}ll"));
    mesh.chain(&[LEDGER, GATEWAY, ROAD, 3, 4, JUNCTION]);
    [KIOSK, PAYER, STALL].into_iter().for_each(|node| mesh.join(node, JUNCTION));
    mesh.wait(130);
    mesh
}

/// Lists the requests of the payer and the stall that reach the gateway, and drops the messages that are `is_lost`.
fn watch_road(mesh: &mut Mesh, is_lost: fn(usize, usize, &Message) -> bool) -> Rc<RefCell<Vec<Request>>> {
    let (requests, askers) = (Rc::<RefCell<Vec<Request>>>::default(), [PAYER, STALL].map(|it| mesh.address(it)));
    let list = requests.clone();
    mesh.meddle(move |from, to, message| {
        if let Message::Light(Light::Query { query, .. }) = &message
            && to == GATEWAY
            && askers.contains(&query.question.asker)
        {
            list.borrow_mut().push(query.question.request.clone());
        }
        if is_lost(from, to, &message) { Vec::new() } else { vec![message] }
    });
    requests
}

fn is_final(mesh: &Mesh, paid: &kestrel_lattice::BlockId) -> bool {
    mesh.is_final(PAYER, paid) && mesh.is_final(STALL, paid)
}

#[test]
fn a_payment_is_final_and_no_watch_crosses_the_road() {
    for kiosk in ['G', 'F'] {
        let mut mesh = village(kiosk);
        // The stall's next periodic query, which only a certified node can spare the gateway, is now far off.
        let warm_up = mesh.pay(STALL, PAYER, 1);
        mesh.within(5, |mesh| is_final(mesh, &warm_up));
        mesh.wait(5);
        let requests = watch_road(&mut mesh, |_, _, _| false);
        let paid = mesh.pay(PAYER, STALL, 5);
        mesh.within(3, |mesh| is_final(mesh, &paid) && mesh.balance(STALL) == BALANCE + 4);
        mesh.wait(10);
        assert!(requests.borrow().iter().all(|request| matches!(request, Request::Check { .. })), "{kiosk}");
    }
}

#[test]
fn only_the_gateway_passes_a_check() {
    let mut mesh = village('G');
    mesh.is_settling = false;
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.within(2, |mesh| mesh.check(STALL, &paid) == Check::Passed);

    let mut mesh = village('G');
    mesh.is_settling = false;
    watch_road(&mut mesh, |_, to, it| {
        to == GATEWAY && matches!(it, Message::Light(Light::Query { .. } | Light::FloodedQuery(_)))
    });
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.within(2, |mesh| mesh.is_applied(STALL, &paid));
    mesh.throughout(120, |mesh| !mesh.is_claimed(STALL, &paid));
}

#[test]
fn the_nearest_node_shows_that_a_payment_is_to_somebody_else() {
    let mut mesh = village('G');
    let paid = mesh.pay(GATEWAY, ROAD, 5);
    mesh.wait(10);
    let requests = watch_road(&mut mesh, |_, _, _| false);
    mesh.within(1, |mesh| mesh[STALL].look_up_payment(&paid) == Lookup::Absent);
    assert_eq!(requests.take(), []);
}

/// That holds even once the relays have given up the gateway.
#[test]
fn only_the_end_of_the_route_denies_that_a_payment_exists() {
    let mut mesh = village('G');
    let never_signed = kestrel_lattice::BlockId { seq: 9, ..mesh.town.heads[ROAD] };
    mesh.within(2, |mesh| mesh[PAYER].look_up_payment(&never_signed) == Lookup::Absent);

    watch_road(&mut mesh, |_, to, it| {
        to == GATEWAY && matches!(it, Message::Light(Light::Query { .. } | Light::FloodedQuery(_)))
    });
    mesh.throughout(30, |mesh| mesh[STALL].look_up_payment(&never_signed) == Lookup::Pending);
}

#[test]
fn a_node_that_withholds_pages_does_not_stop_a_look_up() {
    let mut mesh = Mesh::new("LGllllFll");
    mesh.configure(STALL, Config { light_history: 8, light_slack_bytes: 0, ..Config::DEFAULT });
    let stranger = mesh.town.heads.len() - 1;
    let sends = Vec::from_iter((0..1100).map(|_| mesh.town.send(stranger, STALL, 1)));
    mesh.publish();
    mesh.chain(&[LEDGER, GATEWAY, ROAD, 3, 4, JUNCTION]);
    mesh.chain(&[KIOSK, JUNCTION, STALL]);
    mesh.wait(300);

    let (network, key, stall) = (mesh.town.fixture.network.clone(), mesh.town.keys[KIOSK].clone(), mesh.address(STALL));
    let withheld = Rc::new(RefCell::new(0));
    let counter = withheld.clone();
    mesh.meddle(move |from, _, mut message| {
        if let Message::Light(Light::Report(_, report)) = &mut message
            && from == KIOSK
            && report.evidence.runs.iter().any(|run| run.account == stall)
        {
            *counter.borrow_mut() += 1;
            **report = Report::sign(&network, &key, None, report.signed.confirmation.clone(), Default::default());
        }
        vec![message]
    });
    mesh.within(30, |mesh| matches!(mesh[STALL].look_up_payment(&sends[0]), Lookup::Found(_)));
    assert!(withheld.take() > 0);
}

#[test]
fn a_node_that_passes_no_block_up_delays_finality_by_under_a_minute() {
    for kiosk in ['G', 'F'] {
        let mut mesh = village(kiosk);
        let warm_up = mesh.pay(PAYER, 3, 1);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &warm_up));
        watch_road(&mut mesh, |from, _, message| {
            from == KIOSK && matches!(message, Message::Light(Light::Circuit(..)))
        });
        let paid = mesh.pay(PAYER, STALL, 5);
        mesh.within(60, |mesh| is_final(mesh, &paid));
    }
}

#[test]
fn an_uncertified_node_that_hides_a_payment_delays_it_by_one_periodic_query() {
    let mut mesh = village('F');
    let warm_up = mesh.pay(STALL, PAYER, 1);
    mesh.within(5, |mesh| is_final(mesh, &warm_up));
    mesh.wait(10);
    // It goes on answering from the state that it has now.
    watch_road(&mut mesh, |_, to, it| to == KIOSK && !matches!(it, Message::Light(Light::Query { .. })));
    let paid = mesh.pay(GATEWAY, STALL, 5);
    mesh.within(125, |mesh| mesh.is_final(STALL, &paid));
}

#[test]
fn a_false_shortcut_delays_one_payment_and_not_the_next() {
    let (mut mesh, drawn) = (Mesh::new("LGlllllll"), Rc::new(RefCell::new(0)));
    mesh.chain(&[LEDGER, GATEWAY, ROAD, 3, 4, JUNCTION, STALL, PAYER]);
    mesh.wait(60);
    let (lie, counter) = (Route { destination: kestrel_light::Destination::Ledger, path: vec![[7; 4]] }, drawn.clone());
    mesh.meddle(move |from, to, message| match message {
        Message::Light(Light::Hello(_)) if from == KIOSK => vec![message, Light::Shortcut(Some(lie.clone())).into()],
        Message::Light(Light::Query { .. }) if to == KIOSK => {
            *counter.borrow_mut() += 1;
            Vec::new()
        }
        _ if from == KIOSK || to == KIOSK => Vec::new(),
        _ => vec![message],
    });
    mesh.join(PAYER, KIOSK);
    mesh.wait(1);
    for seconds in [35, 3, 3] {
        let paid = mesh.pay(PAYER, STALL, 5);
        mesh.within(seconds, |mesh| is_final(mesh, &paid));
    }
    assert!(drawn.take() > 0);
}

#[test]
fn when_a_road_heals_the_backlog_crosses_it_and_the_watches_do_not() {
    let mut mesh = village('G');
    mesh.cut(ROAD, 3);
    mesh.wait(60);
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.wait(10);
    let requests = watch_road(&mut mesh, |_, _, _| false);
    mesh.join(ROAD, 3);
    mesh.within(10, |mesh| is_final(mesh, &paid));
    assert_eq!(requests.take(), []);
}

#[test]
fn a_relay_that_restarts_makes_nobody_behind_it_ask_for_her_head_again() {
    let mut mesh = village('G');
    let requests = watch_road(&mut mesh, |_, _, _| false);
    mesh.cut_power(3);
    mesh.chain(&[ROAD, 3, 4]);
    mesh.wait(60);
    assert!(!requests.borrow().iter().any(|request| matches!(request, Request::Head { .. })));
}

#[test]
fn an_empty_disk_is_not_restored_by_the_shortcut_alone() {
    let mut mesh = village('G');
    let is_on_route =
        |it: &Message| matches!(it, Message::Light(Light::Query { query, .. }) if query.way == Way::Route);
    mesh.meddle(move |_, to, it| {
        let is_flooded = matches!(it, Message::Light(Light::FloodedQuery(_)));
        if to == GATEWAY && (is_flooded || is_on_route(&it)) { Vec::new() } else { vec![it] }
    });
    mesh.lose_disk(PAYER);
    mesh.join(PAYER, JUNCTION);
    mesh.throughout(300, |mesh| !mesh[PAYER].may_sign());
}

#[test]
fn renewals_spare_an_idle_wallet_her_periodic_queries() {
    let (mut mesh, watches) = (village('G'), Rc::new(RefCell::new(0)));
    let counter = watches.clone();
    mesh.meddle(move |from, _, message| {
        *counter.borrow_mut() += u32::from(from == STALL && matches!(message, Message::Light(Light::Query { .. })));
        vec![message]
    });
    mesh.wait(1200);
    assert!(watches.take() <= 2);
    let paid = mesh.pay(GATEWAY, STALL, 5);
    mesh.within(5, |mesh| mesh.is_final(STALL, &paid));
}

#[test]
fn a_heartbeat_crosses_a_link_once_though_both_ends_get_it_together() {
    let (mut mesh, crossings) = (village('G'), Rc::new(RefCell::new(0)));
    mesh.join(PAYER, STALL);
    mesh.wait(60);
    let counter = crossings.clone();
    mesh.meddle(move |from, to, message| {
        let is_heartbeat = matches!(message, Message::Light(Light::Heartbeat(_)));
        *counter.borrow_mut() += u32::from(is_heartbeat && from >= PAYER && to >= PAYER);
        vec![message]
    });
    mesh.wait(250);
    assert_eq!(crossings.take(), 10);
}

#[test]
fn a_restored_wallet_asks_the_gateway_one_head_query_and_nothing_else() {
    let mut mesh = village('G');
    let paid = mesh.pay(PAYER, STALL, 5);
    mesh.within(10, |mesh| mesh.is_final(PAYER, &paid));
    mesh.wait(30);
    let requests = watch_road(&mut mesh, |_, _, _| false);
    mesh.lose_disk(PAYER);
    mesh.join(PAYER, STALL);
    mesh.within(20, |mesh| mesh[PAYER].may_sign());
    assert!(matches!(requests.take()[..], [Request::Head { .. }]));
}

/// The junction keeps one report from the stall, and treats the renewals that would show that in one of three ways.
#[test]
fn a_relay_cannot_hide_a_report_behind_renewals() {
    for (skipped, is_late) in [(0, false), (1, false), (0, true)] {
        let mut mesh = village('G');
        mesh.wait(600);
        let (mut has_hidden, mut renewals, mut held) = (false, 0, Vec::new());
        mesh.meddle(move |_, to, message| match message {
            Message::Light(Light::Query { .. }) if to == JUNCTION => {
                has_hidden = true;
                vec![message]
            }
            Message::Light(Light::Report(..)) if to == STALL && !has_hidden => Vec::new(),
            Message::Light(Light::Renewal(..)) if to == STALL => {
                renewals += 1;
                let earlier = if is_late { std::mem::replace(&mut held, vec![message]) } else { vec![message] };
                if renewals > skipped { earlier } else { Vec::new() }
            }
            _ => vec![message],
        });
        let paid = mesh.pay(GATEWAY, STALL, 5);
        mesh.throughout(5, |mesh| !mesh.is_final(STALL, &paid));
        mesh.within(120, |mesh| mesh.is_final(STALL, &paid));
    }
}

/// A shortcut that changes can lead a watch back to a relay that it has passed. Its first copy is then going nowhere.
#[test]
fn a_watch_that_comes_back_to_a_relay_does_not_wait_for_itself() {
    let (mut mesh, copies) = (village('G'), Rc::new(RefCell::new(Vec::new())));
    let (list, payer) = (copies.clone(), mesh.address(PAYER));
    mesh.meddle(move |_, to, message| match &message {
        Message::Light(Light::Query { query, .. }) if to == KIOSK && query.question.asker == payer => {
            list.borrow_mut().push(message);
            Vec::new()
        }
        _ => vec![message],
    });
    mesh.pay(PAYER, JUNCTION, 5);
    mesh.wait(1);
    let [watch] = copies.take().try_into().unwrap();
    mesh.say(STALL, JUNCTION, watch);
    mesh.within(1, |_| !copies.borrow().is_empty());
}

/// The ledger answers her head query under a newer root than the gateway had when it answered her watch.
#[test]
fn a_new_wallet_does_not_ask_an_uncertified_node_for_the_root_that_it_awaits() {
    let mut mesh = village('F');
    mesh.delay(GATEWAY, LEDGER, Duration::from_secs(3));
    mesh.pay(GATEWAY, ROAD, 5);
    mesh.wait(2);
    mesh.lose_disk(PAYER);
    mesh.join(PAYER, JUNCTION);
    mesh.within(20, |mesh| mesh[PAYER].has_compared());
}

#[test]
fn a_payee_at_another_node_has_the_proof_before_finality_and_without_asking() {
    let (mut mesh, payer, payee) = (Mesh::new("LGllGlllGl"), 5, 9);
    mesh.chain(&[LEDGER, GATEWAY, 2, 3, 4, payer]);
    mesh.chain(&[GATEWAY, 6, 7, 8, payee]);
    mesh.wait(130);
    // Gossip would take the payment everywhere if no checkpoints came.
    let warm_up = mesh.pay(GATEWAY, 2, 1);
    mesh.within(3, |mesh| mesh.is_final(8, &warm_up));
    mesh.is_settling = false;
    mesh.drop_routed_queries_from(payee);
    let paid = mesh.pay(payer, payee, 5);
    mesh.within(1, |mesh| mesh.is_applied(payee, &paid));
}
