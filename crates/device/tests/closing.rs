//! What a key can no longer do once its account is closed.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::{Message, StandingMessage};
use kestrel_lattice::debts::{LiabilityKind, reimbursement_name};
use kestrel_lattice::{BlockId, Body, Purpose, Verdict};
use kestrel_light::{Destination, Message as Light, Route};
use kestrel_proof::{AccountStanding, Finding, Flag};
use kestrel_wallet::{Check, Readiness, Refusal};

use crate::light::behind::is_accepted;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STOLEN: usize = 2;
const HEIR: usize = 3;
const STALL: usize = 4;

/// The ledger closes the stolen key's account, and the heir and the stall hear of that.
fn close(mesh: &mut Mesh) {
    mesh.redials = true;
    mesh.town.close(STOLEN, HEIR);
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, HEIR, STALL]);
    mesh.within(30, |mesh| mesh[STALL].is_closed(&mesh.address(STOLEN)) && mesh.balance(HEIR) == 2 * BALANCE);
    mesh.wait(3);
}

#[test]
fn a_stolen_key_can_be_stopped_from_spending() {
    for kinds in ["LGlll", "LGFFF", "LGFll", "LGlFF"] {
        let mut mesh = Mesh::new(kinds);
        let theft = mesh.pay(STOLEN, STALL, BALANCE - 1);
        close(&mut mesh);
        mesh[STALL].sync().unwrap();
        mesh.cut_power(STALL);
        mesh.chain(&[GATEWAY, STALL, STOLEN]);
        mesh.throughout(25, |mesh| mesh[STALL].peers().len() == 1 && !mesh.is_applied(STALL, &theft));
        assert!(!mesh.is_saved(STOLEN, &theft), "{kinds}");

        mesh.cut_power(STOLEN);
        let order = mesh.order(STALL, 1);
        assert_eq!((mesh[STOLEN].pay(&order), mesh[STOLEN].may_sign()), (Err(Refusal::Closed), false), "{kinds}");
        let purchase = mesh.pay(HEIR, STALL, 2 * BALANCE);
        mesh.within(30, |mesh| mesh.is_final(STALL, &purchase));
    }
}

#[test]
fn a_link_that_is_up_ends_and_the_closed_wallet_is_told_why() {
    for kinds in ["LGlll", "LGFFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(STOLEN, STALL);
        mesh.wait(1);
        close(&mut mesh);
        assert_eq!(
            (mesh[STALL].peers().len(), mesh[STOLEN].view().unwrap().own_flag()),
            (1, Some(Flag::Closed)),
            "{kinds}"
        );
    }
}

#[test]
fn an_heir_is_asked_about_a_late_send_of_the_old_key_and_pays_it_once() {
    for kinds in ["LGlll", "LGFFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(STOLEN, STALL);
        mesh.wait(1);
        let late = mesh.pay(STOLEN, STALL, 700);
        mesh.within(90, |mesh| mesh.is_claimed(STALL, &late));
        mesh.cut_off(STOLEN);
        close(&mut mesh);
        mesh.within(120, |mesh| {
            mesh[HEIR].owner().unwrap().debts().any(|debt| debt.send == late && debt.is_question())
        });
        assert_eq!((mesh.verdict(GATEWAY, &late), mesh.balance(HEIR)), (Some(Verdict::Lost), 2 * BALANCE));
        while !mesh[HEIR].review_history() {}
        mesh[HEIR].repay(&late).unwrap();
        mesh.wait(30);
        while !mesh[HEIR].review_history() {}
        assert_eq!(mesh[HEIR].repay(&late), Err(Refusal::NothingOwed));
        assert_eq!([HEIR, STALL].map(|node| mesh.balance(node)), [2 * BALANCE - 700, BALANCE + 700], "{kinds}");
    }
}

/// The old account has sent the stall 700 cents more than it had, and has then been paid 200.
fn inherit_a_short_debt(mesh: &mut Mesh) -> BlockId {
    let short = mesh.town.send(STOLEN, STALL, BALANCE + 700);
    mesh.town.pay(mesh.town.heads.len() - 1, STOLEN, 200);
    mesh.town.anchor();
    mesh.town.close(STOLEN, HEIR);
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, HEIR, STALL]);
    mesh.wait(60);
    short
}

#[test]
fn a_light_heirs_taps_pay_no_more_than_she_has_inherited() {
    let mut mesh = Mesh::new("LGlll");
    let short = inherit_a_short_debt(&mut mesh);
    let listed = |mesh: &Mesh| Vec::from_iter(mesh[HEIR].owner().unwrap().debts().map(|it| (it.kind, it.optional)));
    assert_eq!(listed(&mesh), [(LiabilityKind::InheritedDue, 200)]);
    for is_first in [true, false] {
        while !mesh[HEIR].review_history() {}
        assert_eq!(mesh[HEIR].repay(&short).is_ok(), is_first);
    }
    mesh.wait(30);
    assert_eq!([HEIR, STALL].map(|node| mesh.balance(node)), [BALANCE, 2 * BALANCE + 200]);
    assert_eq!(mesh[LEDGER].flag(&mesh.address(HEIR)), None);
    assert_eq!(listed(&mesh), [(LiabilityKind::InheritedShort, 500)], "she may still pay the rest");
}

#[test]
fn a_light_heir_who_has_spent_her_inheritance_pays_what_she_can() {
    let mut mesh = Mesh::new("LGlll");
    let short = inherit_a_short_debt(&mut mesh);
    let purchase = mesh.pay(HEIR, GATEWAY, BALANCE + 150);
    mesh.within(30, |mesh| mesh.is_final(HEIR, &purchase));
    while !mesh[HEIR].review_history() {}
    mesh[HEIR].repay(&short).unwrap();
    mesh.wait(30);
    assert_eq!([HEIR, STALL].map(|node| mesh.balance(node)), [0, 2 * BALANCE + 50]);
}

/// The thief keeps the news from his node, and from a relay that would otherwise drop its answers.
#[test]
fn a_closed_nodes_certificate_passes_no_check_even_through_a_relay() {
    const RELAY: usize = 5;
    const PAYER: usize = 6;
    for is_closed in [false, true] {
        let mut mesh = Mesh::new("LGGllll");
        if is_closed {
            close(&mut mesh);
            mesh.cut_off(STALL);
        }
        mesh.meddle(|_, _, message| if matches!(message, Message::Standings(_)) { Vec::new() } else { vec![message] });
        mesh.chain(&[STOLEN, RELAY, STALL, PAYER]);
        mesh.wait(10);
        let send = mesh.pay(PAYER, STALL, 700);
        mesh.within(5, |mesh| mesh.is_applied(STALL, &send));
        mesh.wait(70);
        assert_eq!(mesh.check(STALL, &send) == Check::Passed, !is_closed, "{:?}", mesh.check(STALL, &send));
    }
}

#[test]
fn a_closed_keys_queries_go_no_further_than_the_first_device_that_has_heard() {
    const RELAY: usize = 5;
    let (mut mesh, furthest) = (Mesh::new("LGllll"), Rc::new(Cell::new(RELAY)));
    close(&mut mesh);
    let (stolen, seen) = (mesh.address(STOLEN), furthest.clone());
    mesh.meddle(move |_, to, message| {
        let asker = match &message {
            Message::Standings(_) => return Vec::new(),
            Message::Light(Light::Query { query, .. }) => Some(query.question.asker),
            Message::Light(Light::FloodedQuery(flooded)) => Some(flooded.query.question.asker),
            _ => None,
        };
        if asker == Some(stolen) {
            seen.set(seen.get().min(to));
        }
        vec![message]
    });
    mesh.chain(&[STOLEN, RELAY, STALL]);
    mesh.wait(200);
    assert_eq!(furthest.get(), STALL);
}

#[test]
fn a_late_send_that_the_agency_approves_is_paid_once_whenever_the_heir_answers() {
    for (kinds, pays_first) in ["LGlll", "LGFFF"].into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let mut mesh = Mesh::new(kinds);
        mesh.join(STOLEN, STALL);
        mesh.wait(1);
        let late = mesh.pay(STOLEN, STALL, 700);
        mesh.within(90, |mesh| mesh.is_claimed(STALL, &late));
        mesh.cut_off(STOLEN);
        close(&mut mesh);
        mesh.within(120, |mesh| mesh[HEIR].owner().unwrap().debts().any(|debt| debt.send == late));
        while !mesh[HEIR].review_history() {}
        if pays_first {
            mesh[HEIR].repay(&late).unwrap();
        } else {
            mesh[HEIR].decline_debt(&late).unwrap();
        }

        let (to, amount) = (mesh.address(HEIR), 700.try_into().unwrap());
        let purpose = Some(Box::new(Purpose::Name(reimbursement_name(&mesh.town.fixture.network, &late))));
        mesh.town.sign(0, Body::Mint { amount, purpose: None });
        mesh.town.sign(0, Body::Send { to, amount, minute: 0, purpose, tag: None, due: None });
        mesh.publish_to(GATEWAY);
        mesh.wait(20);
        mesh.publish_to(LEDGER);
        mesh.wait(60);
        while !mesh[HEIR].review_history() {}
        let needs_tap = mesh[HEIR].owner().unwrap().debts().any(|debt| debt.send == late && debt.owed() == 700);
        assert_eq!(needs_tap, kinds == "LGlll" && !pays_first, "{kinds}");
        assert_eq!(mesh[HEIR].repay(&late).err(), (!needs_tap).then_some(Refusal::NothingOwed), "{kinds}");
        mesh.wait(30);
        assert_eq!([HEIR, STALL].map(|node| mesh.balance(node)), [2 * BALANCE, BALANCE + 700], "{kinds}");
    }
}

#[test]
fn a_thief_of_the_ledgers_key_cannot_end_anybodys_links() {
    let mut mesh = Mesh::new("LGlll");
    mesh.redials = true;
    let (network, head) = (mesh.town.fixture.network.clone(), mesh.town.heads[GATEWAY]);
    let lie = Finding::new(head, 9, Some(Flag::Closed));
    let lie = StandingMessage::of(&network, vec![AccountStanding::sign(&network, &mesh.town.fixture.ledger, lie)]);
    mesh.meddle(move |from, _, message| if from == STOLEN { vec![lie.clone().into()] } else { vec![message] });
    mesh.chain(&[GATEWAY, STALL, STOLEN]);
    mesh.throughout(5, |mesh| !mesh[STALL].is_closed(&mesh.address(GATEWAY)));
}

#[test]
fn a_phone_whose_only_relay_is_closed_still_reaches_the_ledger() {
    for kinds in ["LGlll", "LGFll", "LGlFF", "LGFFF"] {
        let mut mesh = Mesh::new(kinds);
        close(&mut mesh);
        mesh.cut_off(HEIR);
        mesh.chain(&[GATEWAY, STOLEN, HEIR, STALL]);
        mesh.wait(10);
        let purchase = mesh.pay(HEIR, STALL, 1);
        mesh.wait(300);
        assert!(mesh.is_saved(HEIR, &purchase));
        assert!(mesh.is_final(STALL, &purchase), "{kinds}: the heir is cut off");
    }
}

#[test]
fn the_phones_behind_a_closed_gateway_still_reach_the_ledger() {
    for kinds in ["LGGll", "LGGFF", "LGGFl", "LGlll", "LGlFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.redials = true;
        mesh.chain(&[LEDGER, STOLEN, HEIR, STALL]);
        mesh.wait(10);
        mesh.town.close(STOLEN, HEIR);
        mesh.publish_to(LEDGER);
        mesh.wait(120);
        assert_eq!(mesh.balance(HEIR), 2 * BALANCE, "{kinds}");
        for idle_seconds in [0, 1500] {
            mesh.wait(idle_seconds);
            let purchase = mesh.pay(HEIR, STALL, 1);
            mesh.wait(15);
            assert!(mesh.is_final(STALL, &purchase), "{kinds}: cut off after {idle_seconds} s");
        }
        assert_eq!(mesh[LEDGER].peers().len(), 0, "{kinds}: it is a neighbour again");
    }
}

#[test]
fn an_heir_behind_her_old_phone_gets_her_money_and_goes_on_paying_after_a_restart() {
    let mut mesh = Mesh::new("LGlll");
    mesh.redials = true;
    mesh.chain(&[LEDGER, GATEWAY, STOLEN, HEIR, STALL]);
    mesh.wait(10);
    mesh.town.close(STOLEN, HEIR);
    mesh.publish_to(LEDGER);
    mesh.within(60, |mesh| mesh[STALL].is_closed(&mesh.address(STOLEN)) && mesh.balance(HEIR) == 2 * BALANCE);
    for idle_seconds in [30, 1500] {
        mesh.wait(idle_seconds);
        let purchase = mesh.pay(HEIR, STALL, 1);
        mesh.within(10, |mesh| mesh.is_final(STALL, &purchase));
    }
    mesh.lose_disk(HEIR);
    mesh.join(STOLEN, HEIR);
    mesh.within(30, |mesh| mesh[HEIR].may_sign() && mesh.balance(HEIR) == 2 * BALANCE - 2);
}

#[test]
fn a_stall_behind_a_closed_relay_asks_a_certified_node_that_is_cut_off() {
    const CHEAT: usize = 5;
    for (kinds, seconds_cut_off) in [("LGllll", 60), ("LGFlll", 1500), ("LGllFl", 60), ("LGGlll", 60)] {
        let mut mesh = Mesh::new(kinds);
        close(&mut mesh);
        mesh.cut_off(HEIR);
        mesh.chain(&[GATEWAY, STOLEN, STALL, HEIR]);
        mesh.wait(400);
        mesh.cut_off(LEDGER);
        mesh.wait(seconds_cut_off);
        assert_eq!(mesh.route(STALL), Some((Destination::Certified, 2)), "{kinds}");
        mesh.town.pay(CHEAT, GATEWAY, BALANCE);
        mesh.publish_to(GATEWAY);
        mesh.wait(20);

        let [spent, honest] = [CHEAT, HEIR].map(|payer| mesh.pay(payer, STALL, 49));
        mesh.join(CHEAT, STALL);
        mesh.throughout(90, |mesh| !is_accepted(mesh, STALL, &spent));
        assert!(mesh.verdict(STALL, &spent).is_some() && is_accepted(&mut mesh, STALL, &honest), "{kinds}");
    }
}

#[test]
fn a_closed_relay_is_not_used_while_there_is_a_longer_way_round() {
    let mut mesh = Mesh::new("LGlllll");
    close(&mut mesh);
    mesh.cut_off(STALL);
    mesh.chain(&[HEIR, 5, 6, STALL]);
    mesh.wait(10);
    mesh.chain(&[GATEWAY, STOLEN, STALL]);
    mesh.throughout(100, |mesh| !mesh[STALL].route().unwrap().passes(&mesh.address(STOLEN)));
}

#[test]
fn a_closed_key_s_false_route_is_soon_ignored_even_on_a_new_link() {
    let mut mesh = Mesh::new("LGlll");
    close(&mut mesh);
    mesh.cut_off(LEDGER);
    mesh.wait(400);
    let lie = Light::Route(Some(Route { destination: Destination::Ledger, path: vec![[1; 4], [2; 4], [3; 4]] }));
    mesh.meddle(move |from, _, message| if from == STOLEN { vec![lie.clone().into()] } else { vec![message] });
    mesh.join(STOLEN, STALL);
    mesh.within(5, |mesh| mesh.route(STALL) == Some((Destination::Ledger, 3)));
    mesh.wait(100);
    mesh.cut_off(STOLEN);
    mesh.join(STOLEN, STALL);
    mesh.throughout(240, |mesh| mesh.route(STALL) == Some((Destination::Certified, 2)));
    let purchase = mesh.pay(HEIR, STALL, 1);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &purchase) && mesh.check(STALL, &purchase) == Check::Passed);
}

/// The heir has started again, and her only link is to her old phone. She waits, and overrules as soon as she can.
fn overrule_behind_a_closed_relay(mesh: &mut Mesh) {
    mesh.join(HEIR, STOLEN);
    mesh.throughout(119, |mesh| !mesh[HEIR].can_overrule() && !mesh[HEIR].overrule_wait().unwrap());
    mesh.throughout(200, |mesh| mesh[HEIR].readiness() == Some(Readiness::Asking));
    assert!(mesh[HEIR].can_overrule() && mesh[HEIR].overrule_wait().unwrap());
    assert!(!mesh[HEIR].can_overrule());
}

#[test]
fn a_kiosk_that_restarts_behind_a_closed_relay_pays_once_its_owner_overrules() {
    for kinds in ["LGlGl", "LGFGl"] {
        let mut mesh = Mesh::new(kinds);
        close(&mut mesh);
        mesh.join(STOLEN, STALL);
        for _ in 0..2 {
            assert!(mesh[HEIR].keep_all());
            mesh.cut_power(HEIR);
            overrule_behind_a_closed_relay(&mut mesh);
            mesh.within(7, |mesh| mesh[HEIR].may_sign());
            let purchase = mesh.pay(HEIR, STALL, 7);
            mesh.within(60, |mesh| mesh.is_applied(STALL, &purchase));
        }
        assert!(!mesh[HEIR].has_met_peer());
        mesh.chain(&[GATEWAY, HEIR, STALL]);
        mesh.within(5, |mesh| mesh[HEIR].has_met_peer());
        mesh.wait(60);
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn an_overrule_behind_a_closed_relay_does_not_end_the_wait_for_a_block_that_a_neighbour_then_proves() {
    for kinds in ["LGlGl", "LGlll"] {
        let mut mesh = Mesh::new(kinds);
        close(&mut mesh);
        assert!(mesh[HEIR].keep_all());
        let old = mesh.backup(HEIR);
        mesh.cut(GATEWAY, HEIR);
        let forgotten = mesh.pay(HEIR, STALL, 7);
        mesh.within(5, |mesh| mesh.is_saved(HEIR, &forgotten));
        mesh.start_from(HEIR, old);
        overrule_behind_a_closed_relay(&mut mesh);
        mesh.wait(10);
        mesh.join(HEIR, STALL);
        let order = mesh.order(STALL, 8);
        assert!(mesh[HEIR].pay(&order).is_err(), "{kinds}");
        mesh.wait(30);
        assert_eq!(mesh.pay(HEIR, STALL, 8).seq, forgotten.seq + 1, "{kinds}");
    }
}
