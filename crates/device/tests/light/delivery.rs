//! A block that a full node has witnessed does not wait for the batches of the circuits between that and the ledger.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_light::Message as Light;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const TRADER: usize = 3;
const WITNESS: usize = 4;

/// The witness is at the end of a road of these kinds of device, and trade has used up the early sessions of its circuits.
fn busy_road(owner: char, road: &str) -> Mesh {
    let mut mesh = Mesh::new(&format!("LG{owner}FF{road}"));
    let road = (WITNESS + 1..).take(road.len());
    mesh.chain(&Vec::from_iter([TRADER, WITNESS].into_iter().chain(road).chain([GATEWAY, LEDGER])));
    mesh.join(OWNER, WITNESS);
    mesh.wait(20);
    for _ in 0..40 {
        mesh.pay(TRADER, WITNESS, 1);
        mesh.wait(2);
    }
    mesh
}

#[test]
fn a_payer_who_loses_her_disk_and_comes_back_elsewhere_does_not_sign_over_what_a_full_node_has_witnessed() {
    for (owner, road) in [('F', "ll"), ('F', "Fll"), ('F', "lFl"), ('F', "lFFl"), ('l', "ll")] {
        for is_old in [false, true] {
            println!("{owner} behind {road}, old disk: {is_old}");
            let mut mesh = busy_road(owner, road);
            // A light wallet's own query may still be waiting for the answer to her last.
            mesh.meddle(|from, _, message| match message {
                Message::Light(Light::Query { .. }) if from == OWNER => Vec::new(),
                message => vec![message],
            });
            mesh[OWNER].sync().unwrap();
            let disk = if is_old { mesh.backup(OWNER) } else { Default::default() };
            let paid = mesh.pay(OWNER, WITNESS, 500);
            mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
            mesh.start_from(OWNER, disk);
            mesh.stop_meddling();
            mesh.join(OWNER, GATEWAY);
            mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
            mesh.within(60, |mesh| mesh[OWNER].may_sign());
            assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, paid.seq + 1);
        }
    }
}

#[test]
fn nothing_is_sent_for_that_among_full_nodes_alone_or_for_a_light_payer_whose_query_has_left() {
    for (owner, road) in [('F', "FF"), ('l', "Fll")] {
        let (mut mesh, sent) = (busy_road(owner, road), Rc::new(Cell::new(0)));
        let counter = sent.clone();
        mesh.meddle(move |_, _, message| {
            let is_delivery = matches!(message, Message::Owner(kestrel_wallet::Message::Witnessed(_)));
            counter.set(counter.get() + u32::from(is_delivery));
            vec![message]
        });
        // The payee is not behind the circuit, since its receive would be sent ahead.
        let paid = mesh.pay(OWNER, GATEWAY, 500);
        mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&paid).is_some());
        mesh.throughout(10, |_| sent.get() == 0);
    }
}

/// A receive gets no receipt. She would claim the same payments again, in another order.
#[test]
fn nor_does_a_full_stall_sign_over_her_receives() {
    for (road, sales, pause) in [("ll", 3, 1), ("lFl", 3, 1), ("ll", 12, 0)] {
        println!("{sales} sales behind {road}");
        let mut mesh = busy_road('F', road);
        mesh[OWNER].sync().unwrap();
        let disk = mesh.backup(OWNER);
        let mut paid = Vec::new();
        for payer in [TRADER, WITNESS].into_iter().cycle().take(sales) {
            mesh.wait(pause);
            paid.push(mesh.pay(payer, OWNER, 5));
        }
        mesh.within(5, |mesh| paid.iter().all(|id| mesh.is_claimed(OWNER, id)));
        let last = mesh[OWNER].view().unwrap().head().unwrap();
        mesh.within(5, |mesh| mesh[WITNESS].lattice().find(&last).is_some());
        mesh.start_from(OWNER, disk);
        mesh.join(OWNER, GATEWAY);
        mesh.within(5, |mesh| mesh[LEDGER].lattice().find(&last).is_some());
        mesh.within(60, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.pay(OWNER, GATEWAY, 7).seq, last.seq + 1);
    }
}

/// B3: her block waits its turn behind those of all the others.
#[test]
#[should_panic(expected = "she has signed over her saved payment")]
fn nor_does_a_payer_behind_a_crowd_of_others() {
    const CROWD: usize = 128;
    let (relays, first) = ([WITNESS + 1, WITNESS + 2], WITNESS + 3);
    let mut mesh = Mesh::new(&format!("LGFFFll{}", "F".repeat(CROWD)));
    mesh.chain(&[TRADER, WITNESS, relays[0], relays[1], GATEWAY, LEDGER]);
    (first..first + CROWD).chain([OWNER]).for_each(|payer| mesh.join(payer, WITNESS));
    mesh.wait(20);
    let mut traded = Vec::new();
    for _ in 0..40 {
        traded.push(mesh.pay(WITNESS, mesh.town.heads.len() - 1, 1));
        mesh.wait(2);
    }
    mesh.within(60, |mesh| traded.iter().all(|id| mesh[LEDGER].lattice().find(id).is_some()));
    mesh[OWNER].sync().unwrap();
    let disk = mesh.backup(OWNER);
    let crowd = Vec::from_iter((first..first + CROWD).map(|payer| (payer, mesh.pay(payer, TRADER, 1))));
    mesh.within(2, |mesh| crowd.iter().all(|(payer, id)| mesh.is_saved(*payer, id)));
    let paid = mesh.pay(OWNER, WITNESS, 500);
    mesh.within(1, |mesh| mesh.is_saved(OWNER, &paid));
    mesh.start_from(OWNER, disk);
    mesh.join(OWNER, GATEWAY);
    mesh.within(60, |mesh| mesh[OWNER].may_sign());
    assert!(mesh.pay(OWNER, GATEWAY, 7).seq > paid.seq, "she has signed over her saved payment");
}
