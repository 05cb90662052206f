//! What gateways tell a ledger that listens.

use kestrel_device::{EncodedRoster, GatewayAnswer, GatewayList, Message, SettlementReport, SettlementState};
use kestrel_lattice::Address;

use super::ledger_key::replace_ledger;
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const PHONE: usize = 2;

/// The ledger starts to listen with an empty list, and this node links to it and answers.
fn answer_of(mesh: &mut Mesh, node: usize) -> GatewayAnswer {
    mesh.is_settling = false;
    mesh.cut_off(LEDGER);
    mesh[LEDGER].set_settlement(SettlementState::Listening);
    mesh.join(LEDGER, node);
    let answer = |mesh: &mut Mesh| mesh[LEDGER].linked_gateways().find_map(|(_, answer)| answer);
    mesh.within(30, |mesh| answer(mesh).is_some());
    answer(mesh).unwrap()
}

fn tell(mesh: &mut Mesh, gateways: &GatewayList) {
    mesh[LEDGER].set_settlement(SettlementReport { gateways: gateways.clone(), ..SettlementState::Signing.into() });
    mesh.wait(2);
}

#[test]
fn a_gateway_keeps_the_latest_roster_across_a_restart() {
    for kinds in ["LG", "Ll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        mesh.join(LEDGER, GATEWAY);
        let roster = |serial| EncodedRoster { serial, bytes: vec![serial as u8; 300] };
        for serial in [1, 3, 2] {
            let report = SettlementReport { roster: Some(roster(serial).into()), ..SettlementState::Signing.into() };
            mesh[LEDGER].set_settlement(report);
            mesh.wait(2);
        }
        let disk = mesh.disk(GATEWAY).clone();
        mesh.start_from(GATEWAY, disk);
        mesh[LEDGER].take_kept_rosters();
        answer_of(&mut mesh, GATEWAY);
        assert_eq!(mesh[LEDGER].take_kept_rosters(), [roster(3)]);
    }
}

#[test]
fn a_gateway_shows_its_roster_to_a_ledger_that_signs_and_keeps_it_until_the_settlement_has_seen_it() {
    for kinds in ["LG", "Ll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        let roster = |serial| EncodedRoster { serial, bytes: vec![serial as u8; 300] };
        let link_to_ledger_with = |mesh: &mut Mesh, serial| {
            mesh.cut_off(LEDGER);
            let report = SettlementReport { roster: Some(roster(serial).into()), ..SettlementState::Signing.into() };
            mesh[LEDGER].set_settlement(report);
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(2);
        };
        for serial in [1, 2, 2] {
            link_to_ledger_with(&mut mesh, serial);
        }
        assert_eq!(mesh[LEDGER].take_kept_rosters(), [roster(1), roster(1)], "{kinds}");
    }
}

#[test]
fn gateway_whose_roster_is_damaged_gives_no_answer_until_it_has_one_again() {
    for kinds in ["LG", "Ll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        let give_roster = |mesh: &mut Mesh| {
            let roster = Some(EncodedRoster { serial: 1, bytes: vec![1; 300] }.into());
            mesh[LEDGER].set_settlement(SettlementReport { roster, ..SettlementState::Signing.into() });
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(2);
            mesh.cut_off(LEDGER);
        };
        give_roster(&mut mesh);
        let disk = mesh.backup(GATEWAY);
        disk.tamper(|name, bytes, _| bytes.truncate(if name == "roster.log" { 100 } else { usize::MAX }));
        mesh.start_from(GATEWAY, disk);
        mesh[LEDGER].set_settlement(SettlementState::Listening);
        mesh.join(LEDGER, GATEWAY);
        mesh.throughout(30, |mesh| mesh[LEDGER].linked_gateways().all(|(_, answer)| answer.is_none()));
        mesh.cut_off(LEDGER);
        give_roster(&mut mesh);
        answer_of(&mut mesh, GATEWAY);
    }
}

#[test]
fn only_a_certified_gateway_answers_as_one() {
    for (kinds, is_certified) in [("LG", true), ("LF", false), ("Ll", false)] {
        assert_eq!(answer_of(&mut Mesh::new(kinds), GATEWAY).is_certified, is_certified, "{kinds}");
    }
}

/// The gateway is new, or the operator has given it up.
#[test]
fn a_gateway_that_comes_and_goes_between_two_looks_of_the_settlement_counts_until_it_is_listed() {
    for (kinds, is_given_up) in [("LG", false), ("LG", true), ("Ll", false)] {
        let mut mesh = Mesh::new(kinds);
        let gateway = mesh.address(GATEWAY);
        let shown = |mesh: &mut Mesh| Vec::from_iter(mesh[LEDGER].linked_gateways().map(|(address, _)| address));
        let list = if is_given_up { [(gateway, 1)].into() } else { GatewayList::new() };
        mesh.is_settling = false;
        tell(&mut mesh, &[(gateway, 0)].into());
        tell(&mut mesh, &list);
        assert_eq!(shown(&mut mesh), []);
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(1);
        mesh.cut_off(LEDGER);
        tell(&mut mesh, &list);
        assert_eq!(shown(&mut mesh), [gateway], "{kinds}");
        tell(&mut mesh, &[(gateway, 2)].into());
        assert_eq!(shown(&mut mesh), []);
    }
}

/// A liar has named thousands, and the operator has given them up. The gateway may have been linked meanwhile, or not.
#[test]
fn addresses_that_were_given_up_do_not_crowd_a_new_gateway_out_of_a_copy_of_the_list() {
    for (invented, was_linked) in [(10, true), (5000_u16, true), (5000, false)] {
        let mut mesh = Mesh::new("LG");
        let address = |index: u16| {
            let mut address = Address::default();
            address.0[1..3].copy_from_slice(&index.to_be_bytes());
            address
        };
        let mut list: GatewayList = (0..invented).map(|index| (address(index), 0)).collect();
        let (early, late) = (mesh.address(PHONE), mesh.address(0));
        list.insert(early, 0);
        if was_linked {
            mesh.join(LEDGER, GATEWAY);
            tell(&mut mesh, &list);
        }
        list.extend((0..invented).map(|index| (address(index), 1)));
        tell(&mut mesh, &list);
        list.insert(late, 0);
        if !was_linked {
            mesh.join(LEDGER, GATEWAY);
        }
        tell(&mut mesh, &list);
        mesh.cut_power(GATEWAY);
        let copy = answer_of(&mut mesh, GATEWAY).list;
        assert_eq!([copy.get(&early), copy.get(&late)], [Some(&0); 2], "{invented}, {was_linked}");
    }
}

/// Otherwise the new ledger would wait for ever for a number that nobody can bring.
#[test]
fn a_number_that_a_new_ledger_key_has_voided_is_not_in_the_answer() {
    for kinds in ["LGl", "Lll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        for cents in 1..=5 {
            let send = mesh.pay(GATEWAY, PHONE, cents);
            mesh.within(30, |mesh| mesh.is_final(GATEWAY, &send));
        }
        let old = answer_of(&mut mesh, GATEWAY).highest;
        replace_ledger(&mut mesh);
        let new = mesh[LEDGER].lattice().last_checkpoint().0;
        assert!(old > new && answer_of(&mut mesh, GATEWAY).highest <= new, "{kinds}");
    }
}

/// One power cut may both stop the gateway and make the operator put the ledger's snapshot back.
#[test]
fn a_gateway_answers_after_a_power_cut_for_every_checkpoint_that_it_has_passed_on() {
    for (kinds, gets_only_the_root) in [("LGl", true), ("LGl", false), ("LGF", false)] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.wait(30);
        mesh.meddle(move |from, _, message| match message {
            Message::Feed(_) | Message::Gossip(_) | Message::Session(_) if from == LEDGER && gets_only_the_root => {
                Vec::new()
            }
            _ => vec![message],
        });
        let held = |mesh: &mut Mesh| {
            let counted = mesh[PHONE].lattice_if_full().map_or(0, |lattice| lattice.last_checkpoint().0);
            counted.max(mesh[PHONE].state_root().map_or(0, |root| root.number))
        };
        let before = held(&mut mesh);
        // Nobody in the valley has any part in this payment.
        mesh.town.send(3, 0, 1);
        mesh.publish_to(LEDGER);
        mesh.within(600, |mesh| held(mesh) > before);
        mesh.cut_power(GATEWAY);
        mesh.lose_disk(LEDGER);
        assert!(answer_of(&mut mesh, GATEWAY).highest >= held(&mut mesh), "{kinds}, {gets_only_the_root}");
    }
}

/// The light wallet is the only gateway, and holds no checkpoint. The phone behind it gets them over a circuit.
#[test]
fn a_light_gateway_answers_for_every_checkpoint_that_has_crossed_it_on_a_circuit() {
    for loses_records in [false, true] {
        let mut mesh = Mesh::new("LlF");
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        for cents in 1..=3 {
            let paid = mesh.pay(PHONE, 3, cents);
            mesh.within(90, |mesh| mesh.is_final(PHONE, &paid));
        }
        mesh.meddle(move |_, _, message| match message {
            Message::Gateway(_) if loses_records => Vec::new(),
            _ => vec![message],
        });
        mesh.pay(PHONE, 3, 4);
        mesh.wait(60);
        let counted = mesh[PHONE].lattice().last_checkpoint().0;
        mesh.cut_power(GATEWAY);
        mesh.stop_meddling();
        // The ledger is on a snapshot, so the wallet learns no newer root from it.
        mesh.meddle(|_, _, message| {
            if let Message::Light(kestrel_light::Message::Hello(_)) | Message::Gateway(_) = message {
                vec![message]
            } else {
                Vec::new()
            }
        });
        assert!(answer_of(&mut mesh, GATEWAY).highest >= counted, "a snapshot would sign number {counted} again");
    }
}

#[test]
fn a_light_gateway_relays_circuits_though_its_record_of_checkpoints_is_damaged() {
    for place in [0, 5, 12, 30] {
        let mut mesh = Mesh::new("LlF");
        for cents in 1..=2 {
            mesh.chain(&[LEDGER, GATEWAY, PHONE]);
            let paid = mesh.pay(PHONE, 3, cents);
            mesh.within(90, |mesh| mesh.is_final(PHONE, &paid));
            let disk = mesh.backup(GATEWAY);
            disk.tamper(|name, bytes, _| {
                if name == "relayed-checkpoint.log" {
                    bytes[place] ^= 1;
                }
            });
            mesh.start_from(GATEWAY, disk);
        }
    }
}

/// The restart ends the circuit, and the number that the gateway has recorded is the old key's.
#[test]
fn a_light_gateway_records_a_new_ledger_key_s_checkpoints_afresh() {
    let mut mesh = Mesh::new("LlF");
    mesh.chain(&[LEDGER, GATEWAY, PHONE]);
    for cents in 1..=6 {
        let paid = mesh.pay(PHONE, 3, cents);
        mesh.within(90, |mesh| mesh.is_final(PHONE, &paid));
    }
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    let settled = |mesh: &mut Mesh, node: usize| mesh[node].lattice().last_checkpoint();
    mesh.within(200, |mesh| settled(mesh, LEDGER).0 > 2 && settled(mesh, PHONE) == settled(mesh, LEDGER));
    mesh.cut_power(GATEWAY);
    assert_eq!(answer_of(&mut mesh, GATEWAY).highest, settled(&mut mesh, LEDGER).0);
}
