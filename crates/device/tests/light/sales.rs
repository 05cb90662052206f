//! A sale at a till goes straight along the route, and does not wait for the tree of circuits.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_light::Message as Light;
use kestrel_wallet::note::RequestName;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const ROAD: [usize; 3] = [2, 3, 4];
const KIOSK: usize = 5;
const STALL: usize = 6;
const PAYER: usize = 7;

/// The kiosk serves the stall and the payer, and is not on their route.
fn village() -> Mesh {
    let mut mesh = Mesh::new("LGlllGll");
    mesh.chain(&[&[LEDGER, GATEWAY], &ROAD[..], &[STALL, KIOSK]].concat());
    mesh.chain(&[STALL, PAYER]);
    mesh.wait(70);
    mesh
}

fn pay_request(mesh: &mut Mesh, payee: usize) -> BlockId {
    let order = mesh.order(payee, 5);
    mesh.read_voucher(PAYER, order.to);
    mesh[PAYER].pay_request(&order, None, Some(RequestName::of_key(b"sale"))).unwrap()
}

fn stall_circuits(mesh: &mut Mesh) {
    mesh.meddle(
        |_, _, message| if let Message::Light(Light::Circuit(..)) = message { Vec::new() } else { vec![message] },
    );
}

#[test]
fn the_gateway_proves_finality_to_a_stall_with_an_open_request_and_to_no_other() {
    for is_at_till in [true, false] {
        let mut mesh = village();
        stall_circuits(&mut mesh);
        if is_at_till {
            mesh[STALL].open_request(RequestName::of_key(b"sale")).unwrap();
        }
        let send = pay_request(&mut mesh, STALL);
        mesh.wait(3);
        assert!(mesh.is_final(GATEWAY, &send) && !mesh.is_final(KIOSK, &send));
        assert_eq!(mesh.is_final(STALL, &send), is_at_till);
    }
}

#[test]
fn the_check_of_a_sale_gets_two_reports_however_much_else_changes() {
    let (mut mesh, reports) = (village(), Rc::new(Cell::new(0)));
    let counter = reports.clone();
    mesh.meddle(move |from, _, message| {
        if let (GATEWAY, Message::Light(Light::Report(_, report))) = (from, &message) {
            let blocks = &report.signed.confirmation.blocks;
            counter.set(counter.get() + usize::from(!blocks.is_empty()));
        }
        vec![message]
    });
    mesh[STALL].open_request(RequestName::of_key(b"sale")).unwrap();
    let send = pay_request(&mut mesh, STALL);
    for _ in 0..10 {
        mesh.pay(GATEWAY, KIOSK, 1);
        mesh.wait(1);
    }
    assert!(mesh.is_final(STALL, &send));
    assert_eq!(reports.get(), 2);
}

/// No check takes the send there, since the payee is the gateway itself.
#[test]
fn a_send_that_pays_a_request_reaches_the_gateway_at_once_with_no_circuit() {
    let mut mesh = village();
    stall_circuits(&mut mesh);
    let send = pay_request(&mut mesh, GATEWAY);
    mesh.within(1, |mesh| mesh.is_applied(GATEWAY, &send));
}
