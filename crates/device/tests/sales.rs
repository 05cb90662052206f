//! A wallet pays no request beyond its amount.

use kestrel_lattice::BlockId;
use kestrel_wallet::Refusal;
use kestrel_wallet::note::{Note, RequestName, Sale};

use crate::rig::{BALANCE, Mesh};

const PAYER: usize = 2;
const STALL: usize = 3;
const KINDS: [&str; 2] = ["LGFF", "LGll"];

fn village(kinds: &str) -> (Mesh, Sale) {
    let mut mesh = Mesh::new(kinds);
    meet(&mut mesh);
    let sale = Sale { payee: mesh.address(STALL), request: RequestName::of_key(b"rice") };
    (mesh, sale)
}

fn meet(mesh: &mut Mesh) {
    mesh.join(PAYER, STALL);
    mesh.within(60, |mesh| mesh[PAYER].may_sign());
    mesh.wait(5);
}

/// Each call has a new idempotency key.
fn pay(mesh: &mut Mesh, sale: Sale, cents: u64) -> Result<BlockId, Refusal> {
    let order = mesh.order(STALL, cents);
    mesh[PAYER].pay_request(&order, None, Some(sale.request))
}

#[test]
fn parts_add_up_to_the_amount_and_no_more_across_power_cuts() {
    for kinds in KINDS {
        let (mut mesh, sale) = village(kinds);
        mesh[PAYER].note_asked(sale, 20.try_into().unwrap()).unwrap();
        assert_eq!(pay(&mut mesh, sale, 21), Err(Refusal::OverRequest { left: 20, earlier: None }));
        let first = pay(&mut mesh, sale, 5).unwrap();
        mesh.wait(1);
        mesh.cut_power(PAYER);
        meet(&mut mesh);
        assert_eq!(pay(&mut mesh, sale, 20), Err(Refusal::OverRequest { left: 15, earlier: Some(first) }));
        let second = pay(&mut mesh, sale, 15).unwrap();
        assert_eq!(pay(&mut mesh, sale, 1), Err(Refusal::RequestPaid(second)));
        pay(&mut mesh, Sale { request: RequestName::of_key(b"oil"), ..sale }, 15).unwrap();
        mesh.wait(5);
        assert_eq!(mesh.balance(PAYER), BALANCE - 35);
    }
}

#[test]
fn a_request_with_no_amount_is_paid_once() {
    for kinds in KINDS {
        let (mut mesh, sale) = village(kinds);
        mesh[PAYER].note_asked_any(sale).unwrap();
        let first = pay(&mut mesh, sale, 5).unwrap();
        assert_eq!(pay(&mut mesh, sale, 7), Err(Refusal::RequestPaid(first)));
        mesh.wait(1);
        mesh.cut_power(PAYER);
        meet(&mut mesh);
        assert_eq!(pay(&mut mesh, sale, 7), Err(Refusal::RequestPaid(first)));
    }
}

#[test]
fn a_send_counts_if_only_its_note_names_the_request() {
    for kinds in KINDS {
        let (mut mesh, sale) = village(kinds);
        let send = mesh.pay(PAYER, STALL, 5);
        let (payee, request) = (sale.payee, Some(sale.request));
        mesh[PAYER].send_note(Note { send, payee, request, time: 0, words: Default::default() });
        assert_eq!(pay(&mut mesh, sale, 5), Err(Refusal::RequestUnread(send)));
        mesh[PAYER].note_asked(sale, 5.try_into().unwrap()).unwrap();
        assert_eq!(pay(&mut mesh, sale, 5), Err(Refusal::RequestPaid(send)));
    }
}

#[test]
fn a_request_that_only_a_lost_disk_has_read_is_not_called_paid_and_is_paid_once_it_is_read_again() {
    let (mut mesh, sale) = village("LGFF");
    let (old, asked) = (mesh.backup(PAYER), 10.try_into().unwrap());
    mesh[PAYER].note_asked(sale, asked).unwrap();
    mesh.start_from(PAYER, old);
    meet(&mut mesh);
    let first = pay(&mut mesh, sale, 3).unwrap();
    assert_eq!(pay(&mut mesh, sale, 4), Err(Refusal::RequestUnread(first)));

    mesh[PAYER].note_asked(sale, asked).unwrap();
    let second = pay(&mut mesh, sale, 7).expect("she has read it again");
    assert_eq!(pay(&mut mesh, sale, 1), Err(Refusal::RequestPaid(second)));
}

#[test]
fn a_power_cut_does_not_take_the_amount_of_a_request_that_was_read() {
    for kinds in KINDS {
        let (mut mesh, sale) = village(kinds);
        mesh[PAYER].note_asked(sale, 5.try_into().unwrap()).unwrap();
        // A client is answered after a flush.
        let now = mesh.uptime(PAYER);
        mesh[PAYER].flush(now).unwrap();
        mesh.cut_power(PAYER);
        meet(&mut mesh);
        assert!(pay(&mut mesh, sale, 50).is_err(), "{kinds}");
        pay(&mut mesh, sale, 5).unwrap();
    }
}
