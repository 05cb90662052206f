//! The owner of a cut-off full node judges a traveller's money from leaves, in a wallet that her own lattice serves.

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_light::Message as Light;
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;
use kestrel_wallet::note::RequestName;

use super::behind::advice;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const TRAVELLER: usize = 3;
const VILLAGER: usize = 4;
const NEIGHBOUR: usize = 5;
const FROM_TOWN: u64 = 3000;

/// The stall is a full node of this kind. The traveller spends all her old money in town, and is paid there.
fn village(kind: char, traveller_loses_disk: bool) -> Mesh {
    let mut mesh = Mesh::new(&format!("LG{kind}lll"));
    mesh.chain(&[LEDGER, GATEWAY, TRAVELLER]);
    mesh.chain(&[STALL, VILLAGER]);
    mesh.wait(10);
    for _ in 0..100 {
        mesh.pay(TRAVELLER, GATEWAY, BALANCE / 100);
    }
    mesh.pay(GATEWAY, TRAVELLER, FROM_TOWN);
    mesh.wait(20);
    if traveller_loses_disk {
        mesh.lose_disk(TRAVELLER);
        mesh.join(GATEWAY, TRAVELLER);
        mesh.wait(30);
    }
    mesh.cut_off(TRAVELLER);
    mesh.wait(10);
    mesh
}

fn meet(mesh: &mut Mesh, one: usize, other: usize) {
    mesh.join(one, other);
    mesh.wait(10);
}

#[track_caller]
fn sell(mesh: &mut Mesh, payer: usize, stall: usize, cents: u64) -> BlockId {
    let send = mesh.pay(payer, stall, cents);
    mesh.within(15, |mesh| {
        assert_ne!(advice(mesh, stall, &send), Some(Advice::Risky), "{:?}", mesh[stall].view().unwrap().trace(&send));
        advice(mesh, stall, &send) == Some(Advice::Accept) && mesh.is_claimed(stall, &send)
    });
    send
}

fn village_after_a_sale(kind: char) -> Mesh {
    let mut mesh = village(kind, false);
    meet(&mut mesh, TRAVELLER, STALL);
    sell(&mut mesh, TRAVELLER, STALL, 1000);
    mesh
}

#[test]
fn full_stall_takes_money_from_town_spends_it_and_goes_back_to_its_lattice_when_the_road_opens() {
    for (kind, traveller_loses_disk) in [('G', false), ('F', false), ('G', true), ('F', true)] {
        println!("{kind}, {traveller_loses_disk}");
        let mut mesh = village(kind, traveller_loses_disk);
        let earlier = sell(&mut mesh, VILLAGER, STALL, 100);
        meet(&mut mesh, TRAVELLER, STALL);
        let sale = sell(&mut mesh, TRAVELLER, STALL, FROM_TOWN);
        assert_eq!(mesh.check(STALL, &sale), Check::Unchecked);

        mesh.cut_power(STALL);
        mesh.chain(&[TRAVELLER, STALL, VILLAGER]);
        mesh.wait(20);
        let later = sell(&mut mesh, VILLAGER, STALL, 200);
        let all = mesh.pay(STALL, VILLAGER, BALANCE + FROM_TOWN + 300);
        mesh.within(15, |mesh| mesh.is_claimed(VILLAGER, &all));

        mesh.join(GATEWAY, STALL);
        let sends = [earlier, sale, later, all];
        mesh.within(120, |mesh| !mesh[STALL].runs_stand_in() && sends.iter().all(|send| mesh.is_final(STALL, send)));
        assert_eq!(mesh.balance(STALL), 0);
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn travellers_payment_answers_the_request_that_was_open_before_the_stall_turned_to_leaves() {
    let mut mesh = village('G', false);
    meet(&mut mesh, TRAVELLER, STALL);
    let earlier = sell(&mut mesh, VILLAGER, STALL, 1000);
    let key = RequestName::of_key(b"rice");
    mesh[STALL].open_request(key);
    let sale = sell(&mut mesh, TRAVELLER, STALL, 1000);
    assert_eq!([earlier, sale].map(|send| mesh[STALL].answer_request(key, &send)), [false, true]);
}

#[test]
fn own_lattice_is_no_second_copy_of_the_stalls_payment() {
    let mut mesh = village_after_a_sale('G');
    mesh.cut_off(STALL);
    mesh.wait(10);
    let send = mesh.pay(STALL, VILLAGER, 7);
    mesh.throughout(30, |mesh| !mesh.is_saved(STALL, &send));
}

/// Only the stall's lattice has seen the first payment.
#[test]
fn stall_that_goes_by_leaves_accepts_no_money_that_was_spent_elsewhere_in_its_village() {
    for (kind, cheat) in [('G', NEIGHBOUR), ('F', NEIGHBOUR), ('G', TRAVELLER), ('F', TRAVELLER)] {
        println!("{kind}, {cheat}");
        let mut mesh = village(kind, true);
        meet(&mut mesh, TRAVELLER, STALL);
        sell(&mut mesh, TRAVELLER, STALL, 1000);
        mesh.cut_off(TRAVELLER);
        let backup = mesh.backup(cheat);
        mesh.meddle(|from, to, message| match message {
            Message::Light(Light::Supply(..)) if (from, to) == (VILLAGER, STALL) => Vec::new(),
            _ => vec![message],
        });
        meet(&mut mesh, cheat, VILLAGER);
        sell(&mut mesh, cheat, VILLAGER, 2000);
        mesh.wait(10);

        // He signs on a copy of his phone, beside a node that knows nothing of that payment.
        mesh.start_from(cheat, backup);
        mesh.cut_off(GATEWAY);
        meet(&mut mesh, cheat, GATEWAY);
        mesh.within(130, |mesh| mesh[cheat].may_sign());
        mesh.cut_off(cheat);
        mesh.wait(10);
        let second = mesh.pay(cheat, STALL, 2000);
        mesh.join(cheat, STALL);
        mesh.throughout(70, |mesh| {
            advice(mesh, STALL, &second) != Some(Advice::Accept) && !mesh.is_claimed(STALL, &second)
        });
        assert!(matches!(advice(&mut mesh, STALL, &second), Some(Advice::Risky | Advice::Refuse)));
    }
}

#[test]
fn stall_that_goes_by_leaves_still_takes_village_money_whose_proof_fits_no_message() {
    let mut mesh = village_after_a_sale('G');
    let (shopper, wholesaler) = (6, 7);
    for _ in 0..5000 {
        mesh.town.send(shopper, wholesaler, 1);
    }
    let send = mesh.town.send(shopper, STALL, 500);
    mesh.publish_to(STALL);
    mesh.within(15, |mesh| advice(mesh, STALL, &send) == Some(Advice::Accept));
}

#[test]
fn send_that_nobody_can_prove_leaves_the_owner_with_her_lattice() {
    let mut mesh = village('G', false);
    let send = mesh.pay(TRAVELLER, STALL, 1000);
    mesh.meddle(|_, _, message| match message {
        Message::Light(Light::Supply(item, evidence)) => vec![Light::Supply(item, evidence.for_full_node()).into()],
        _ => vec![message],
    });
    mesh.join(TRAVELLER, STALL);
    mesh.throughout(300, |mesh| !mesh[STALL].has_stand_in());
    assert_eq!((mesh.verdict(STALL, &send), mesh[STALL].runs_stand_in()), (Some(Verdict::Waiting), false));
}
