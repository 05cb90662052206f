//! A payer's requests to her witness share the urgent lane with her look-ups of payees, and must not fill it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::{Message, TagMessage};
use kestrel_lattice::BlockId;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const WITNESS: usize = 2;
const PAYER: usize = 3;
const PAYEE: usize = 4;

fn payer_behind_link(bytes_a_second: u32) -> Mesh {
    let mut mesh = Mesh::new("LGllll");
    mesh.has_lanes = true;
    mesh.chain(&[LEDGER, GATEWAY, WITNESS, PAYER]);
    mesh.wait(60);
    mesh.limit_rate(WITNESS, PAYER, bytes_a_second);
    mesh
}

/// Makes ten payments a second, and returns the last.
fn pay_in_a_burst(mesh: &mut Mesh, payments: usize) -> BlockId {
    let mut sends = Vec::new();
    for _ in 0..payments {
        let next_at = mesh.uptime(PAYER) + Duration::from_millis(100);
        sends.push(mesh.pay(PAYER, PAYEE, 1));
        while mesh.uptime(PAYER) < next_at {
            mesh.step();
        }
    }
    sends[payments - 1]
}

#[test]
fn a_slow_witness_gets_each_tag_once() {
    let (mut mesh, tags) = (payer_behind_link(20_000), Rc::new(Cell::new(0)));
    mesh.delay(WITNESS, PAYER, Duration::from_secs(1));
    let counted = tags.clone();
    mesh.on_send = Box::new(move |_, _, message, _| {
        if let Message::Tags(TagMessage::Keep(sent)) = message {
            counted.set(counted.get() + sent.len());
        }
    });
    let last = pay_in_a_burst(&mut mesh, 30);
    mesh.within(10, |mesh| mesh.is_saved(PAYER, &last));
    assert_eq!(tags.get(), 2 * 30, "each payment has a tag for its payer and one for its payee");
}

#[test]
fn a_burst_on_a_narrow_link_leaves_no_queue_ahead_of_the_next_look_up() {
    const STRANGER: usize = 5;
    let mut mesh = payer_behind_link(4_000);
    let last = pay_in_a_burst(&mut mesh, 300);
    let order = mesh.order(STRANGER, 1);
    mesh.within(4, |mesh| mesh[PAYER].pay(&order).is_ok());
    mesh.within(4, |mesh| mesh.is_saved(PAYER, &last));
}
