//! An ordinary day on an uplink, where every datagram is paid for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_light::Message as Light;
use kestrel_sync::gossip;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const SATELLITE: Duration = Duration::from_millis(700);

fn join_by_satellite(mesh: &mut Mesh, gateway: usize) {
    mesh.join(LEDGER, gateway);
    mesh.delay(LEDGER, gateway, SATELLITE);
    mesh.delay(gateway, LEDGER, SATELLITE);
}

/// The ledger gets ten payments each second from a valley that has no devices here.
fn trade_elsewhere(mesh: &mut Mesh, seconds: u64) {
    for _ in 0..seconds {
        (0..10).for_each(|_| _ = mesh.town.send(4, 0, 1));
        mesh.publish_to(LEDGER);
        mesh.wait(1);
    }
}

/// Counts the messages to and from the ledger, by what `kind` makes of them.
fn count(
    mesh: &mut Mesh,
    kind: fn(&Message) -> Option<(&'static str, usize)>,
) -> Rc<RefCell<BTreeMap<&'static str, usize>>> {
    let counts = Rc::new(RefCell::new(BTreeMap::new()));
    let counter = Rc::clone(&counts);
    mesh.meddle(move |from, to, message| {
        if let Some((kind, count)) = kind(&message).filter(|_| [from, to].contains(&LEDGER)) {
            *counter.borrow_mut().entry(kind).or_default() += count;
        }
        vec![message]
    });
    counts
}

#[test]
fn checkpoints_come_five_at_a_time_unless_a_payment_waits_which_is_then_final_on_both_phones_in_3_s() {
    let (mut mesh, payer, payee) = (Mesh::new("LGll"), 2, 3);
    join_by_satellite(&mut mesh, GATEWAY);
    mesh.chain(&[GATEWAY, payer, payee]);
    trade_elsewhere(&mut mesh, 80);
    for cents in 20..28 {
        mesh.pay(payer, payee, cents);
        trade_elsewhere(&mut mesh, 2);
    }
    trade_elsewhere(&mut mesh, 20);
    let counts = count(&mut mesh, |message| match message {
        Message::Feed(_) => Some(("pushes", 1)),
        Message::Light(kestrel_light::Message::Root(_)) => Some(("roots", 1)),
        Message::Gossip(gossip::Message::Tip { .. }) | Message::Session(_) => Some(("tips and statuses", 1)),
        Message::Gossip(gossip::Message::Runs(_)) | Message::Age(_) => None,
        Message::Light(kestrel_light::Message::Heartbeat(_)) => None,
        _ => Some(("others", 1)),
    });
    for cents in 2..12 {
        let paid = mesh.pay(payer, payee, cents);
        trade_elsewhere(&mut mesh, 3);
        assert!(mesh.is_final(payer, &paid) && mesh.is_final(payee, &paid), "payment {cents}");
        trade_elsewhere(&mut mesh, 8);
    }
    // Here the ledger signs twice a second, so in 110 s a push is due every 4.5 s. Each payment may add one.
    let (counts, most) = (counts.borrow(), 25 + 10);
    assert!(counts["pushes"] <= most && counts["roots"] <= most && counts["tips and statuses"] <= 5 * 25, "{counts:?}");
    assert!(!counts.contains_key("others"), "{counts:?}");
}

#[test]
fn two_gateways_in_one_mesh_do_not_both_upload_every_block() {
    let (mut mesh, phones) = (Mesh::new("LGGFF"), [3, 4]);
    [1, 2].into_iter().for_each(|gateway| join_by_satellite(&mut mesh, gateway));
    mesh.chain(&[3, 1, 2, 4]);
    mesh.wait(20);
    let counts = count(&mut mesh, |message| match message {
        Message::Gossip(gossip::Message::Runs(runs)) => Some(("runs", runs.len())),
        _ => None,
    });
    for turn in 0..200 {
        mesh.pay(phones[turn % 2], 5, 1);
        mesh.wait(1);
    }
    let runs = counts.borrow()["runs"];
    assert!((200..=260).contains(&runs), "{runs} runs for 200 payments");
}

/// No checkpoint gets through here. If the gateway passed every query on at once, they would wait behind the reports.
#[test]
fn a_gateway_that_is_catching_up_leaves_most_of_its_uplink_to_that() {
    let wallets = Vec::from_iter(2..42);
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(wallets.len())));
    mesh.chain(&[LEDGER, GATEWAY, wallets[0]]);
    wallets[1..].iter().for_each(|wallet| mesh.join(wallets[0], *wallet));
    mesh.wait(60);
    mesh.cut(LEDGER, GATEWAY);
    mesh.wait(30);
    let sends = Vec::from_iter(wallets.iter().map(|payer| mesh.pay(*payer, payer ^ 1, 5)));
    mesh.wait(30);
    let passed = Rc::new(Cell::new(0));
    let counter = passed.clone();
    mesh.meddle(move |from, to, message| {
        if to == LEDGER && matches!(message, Message::Light(Light::Query { .. })) {
            counter.set(counter.get() + 1);
        }
        let brings_checkpoints = from == LEDGER && matches!(message.purpose(), "feed" | "session" | "runs" | "news");
        if brings_checkpoints { Vec::new() } else { vec![message] }
    });
    mesh.join(LEDGER, GATEWAY);
    for _ in 0..90 {
        mesh.wait(1);
        let queries = passed.take();
        assert!(queries < wallets.len() / 2, "{queries} queries crossed the uplink in a second");
    }
    assert!(wallets.into_iter().zip(&sends).all(|(payer, send)| mesh.is_final(payer, send)));
    assert!(!mesh.is_final(GATEWAY, &sends[0]));
}

/// At the peak, the ledger signs more than a push can carry while one bundle is agreed, packed and sent.
#[test]
fn a_gateway_that_was_cut_off_for_a_minute_catches_up_with_no_bundle() {
    let mut mesh = Mesh::new("LGll");
    join_by_satellite(&mut mesh, GATEWAY);
    trade_elsewhere(&mut mesh, 10);
    mesh.cut(LEDGER, GATEWAY);
    trade_elsewhere(&mut mesh, 80);
    mesh.meddle(
        |_, _, message| {
            if message.purpose() == "feed" || message.encode().len() < 200 { vec![message] } else { Vec::new() }
        },
    );
    let missed = mesh[LEDGER].lattice().last_checkpoint().0;
    join_by_satellite(&mut mesh, GATEWAY);
    trade_elsewhere(&mut mesh, 8);
    assert!(mesh[GATEWAY].lattice().last_checkpoint().0 >= missed);
}
