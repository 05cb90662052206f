//! Broken promises that have no cure offline. Each test asserts what a user
//! would want, and is expected to fail. `journal/no-cure-offline.md` has the arguments.

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_wallet::Order;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;
const OTHER: usize = 4;

/// The payer meets one phone, pays, and is told that the payment is saved.
fn pay_in_passing(mesh: &mut Mesh, witness: usize, payee: usize, cents: u64) -> BlockId {
    mesh.join(PAYER, witness);
    mesh.within(60, |mesh| mesh[PAYER].may_sign());
    let send = mesh.pay(PAYER, payee, cents);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));
    mesh.wait(10);
    mesh.cut_off(PAYER);
    send
}

fn reconnect(mesh: &mut Mesh) {
    mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL, OTHER]);
    mesh.wait(300);
}

#[test]
#[should_panic(expected = "a stall took money that was spent")]
fn a_cheat_gets_no_sale_from_a_stall_that_is_cut_off() {
    let mut mesh = Mesh::new("LGlll");
    let second_phone = mesh.backup(PAYER);
    let first = pay_in_passing(&mut mesh, STALL, STALL, BALANCE);
    mesh.start_from(PAYER, second_phone);
    let second = pay_in_passing(&mut mesh, OTHER, OTHER, BALANCE);
    let both_took_it = mesh.is_claimed(STALL, &first) && mesh.is_claimed(OTHER, &second);
    reconnect(&mut mesh);
    assert!([first, second].iter().any(|send| mesh.verdict(LEDGER, send) == Some(Verdict::Lost)));
    assert!(!both_took_it, "a stall took money that was spent");
}

#[test]
#[should_panic(expected = "the saved payment is gone")]
fn a_saved_payment_outlives_its_payer_s_disk_though_its_witness_lies() {
    let mut mesh = Mesh::new("LGlll");
    let send = pay_in_passing(&mut mesh, OTHER, STALL, 700);
    mesh.meddle(|from, _, message: Message| if from == OTHER { Vec::new() } else { vec![message] });
    mesh.lose_disk(PAYER);
    reconnect(&mut mesh);
    assert!(mesh.is_final(LEDGER, &send), "the saved payment is gone");
}

#[test]
#[should_panic(expected = "the saved payment is gone")]
fn a_saved_payment_outlives_the_loss_of_both_its_disks() {
    let mut mesh = Mesh::new("LGlll");
    let send = pay_in_passing(&mut mesh, OTHER, STALL, 700);
    mesh.lose_disk(PAYER);
    mesh.lose_disk(OTHER);
    reconnect(&mut mesh);
    assert!(mesh.is_final(LEDGER, &send), "the saved payment is gone");
}

#[test]
fn control_a_saved_payment_outlives_its_payer_s_disk() {
    let mut mesh = Mesh::new("LGlll");
    let send = pay_in_passing(&mut mesh, OTHER, STALL, 700);
    mesh.lose_disk(PAYER);
    reconnect(&mut mesh);
    assert!(mesh.is_final(LEDGER, &send));
}

#[test]
fn a_wallet_that_can_ask_nobody_refuses_a_payee_who_is_not_enrolled() {
    let mut mesh = Mesh::new("LGlll");
    let order = Order { to: mesh.town.fixture.address(1000), ..mesh.order(STALL, 700) };
    assert!(mesh.submit(PAYER, &order).is_err(), "it paid an address that nobody has enrolled");
}

/// P58. The wallet log has every block that the owner has signed, however often it is compacted.
#[test]
#[should_panic(expected = "her wallet log has grown")]
fn a_light_wallet_s_disk_does_not_grow_with_her_settled_claims() {
    let mut mesh = Mesh::new("LGll");
    mesh.configure(STALL, kestrel_sync::Config { light_slack_bytes: 0, ..kestrel_sync::Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    let mut sizes = Vec::new();
    for _ in 0..3 {
        for _ in 0..30 {
            let send = mesh.pay(GATEWAY, STALL, 1);
            mesh.within(30, |mesh| mesh.is_claimed(STALL, &send) && mesh.is_final(STALL, &send));
        }
        mesh.wait(60);
        let (name, mut size) = (format!("wallet-{}.log", mesh.address(STALL)), 0);
        mesh.disk(STALL).tamper(|file, bytes, _| size += if file == name { bytes.len() } else { 0 });
        sizes.push(size);
    }
    assert!(sizes[0] > 0);
    assert!(sizes[2] < 2 * sizes[0], "her wallet log has grown: {sizes:?}");
}
