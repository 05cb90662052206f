//! While the ledger is in reach, or was in the last minute, "Hand it over" waits for finality.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Hash};
use kestrel_light::{Destination, Message as Light};
use kestrel_store::MemoryDisk;
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;

use super::behind::{advice, is_accepted};
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const PAYER: usize = 3;
const OTHER: usize = 4;

/// A light stall and a full one, each beside a gateway.
fn towns() -> [Mesh; 2] {
    ["LGll", "LGFl"].map(|kinds| {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.wait(10);
        mesh
    })
}

fn pay_stall(mesh: &mut Mesh) -> BlockId {
    mesh.join(PAYER, STALL);
    mesh.pay(PAYER, STALL, 49)
}

#[test]
fn a_connected_stall_accepts_a_payment_as_soon_as_it_is_final() {
    for mut mesh in towns() {
        let send = pay_stall(&mut mesh);
        mesh.within(5, |mesh| {
            assert_eq!(is_accepted(mesh, STALL, &send), mesh.is_final(STALL, &send));
            mesh.is_final(STALL, &send)
        });
    }
}

#[test]
fn the_checks_decide_after_a_minute_if_the_ledger_signs_nothing() {
    for mut mesh in towns() {
        mesh.is_settling = false;
        let send = pay_stall(&mut mesh);
        mesh.within(1, |mesh| mesh.is_claimed(STALL, &send));
        mesh.throughout(59, |mesh| advice(mesh, STALL, &send) == Some(Advice::Wait));
        mesh.within(2, |mesh| is_accepted(mesh, STALL, &send));
    }
}

#[test]
fn a_stall_whose_link_drops_for_under_a_minute_does_not_accept_spent_money() {
    for mut mesh in towns() {
        mesh.cut(GATEWAY, STALL);
        mesh.town.pay(PAYER, 4, BALANCE);
        mesh.publish_to(LEDGER);
        let send = pay_stall(&mut mesh);
        mesh.throughout(50, |mesh| !is_accepted(mesh, STALL, &send));
        mesh.join(GATEWAY, STALL);
        mesh.within(10, |mesh| {
            assert!(!is_accepted(mesh, STALL, &send));
            advice(mesh, STALL, &send) == Some(Advice::Refuse)
        });
    }
}

/// The check ends while the road is cut, and the gateway's answer takes 8 s once it is back.
#[test]
fn a_stall_whose_road_returns_late_in_her_wait_does_not_accept_spent_money() {
    for (mut mesh, back_after) in [45, 52, 55, 57].into_iter().flat_map(|after| towns().map(|mesh| (mesh, after))) {
        mesh.cut(GATEWAY, STALL);
        mesh.town.pay(PAYER, 4, BALANCE);
        mesh.publish_to(LEDGER);
        let send = pay_stall(&mut mesh);
        mesh.throughout(back_after, |mesh| !is_accepted(mesh, STALL, &send));
        mesh.join(GATEWAY, STALL);
        while mesh[STALL].route().is_none_or(|route| route.destination != Destination::Ledger) {
            mesh.step();
        }
        mesh.delay(GATEWAY, STALL, Duration::from_secs(8));
        mesh.throughout(8, |mesh| !is_accepted(mesh, STALL, &send));
        mesh.delay(GATEWAY, STALL, Duration::ZERO);
        mesh.within(30, |mesh| {
            assert!(!is_accepted(mesh, STALL, &send), "the road is back after {back_after} s");
            advice(mesh, STALL, &send) == Some(Advice::Refuse)
        });
    }
}

#[test]
fn a_road_that_comes_and_goes_makes_a_payment_wait_for_two_minutes_at_most() {
    for mut mesh in towns() {
        mesh.is_settling = false;
        let send = pay_stall(&mut mesh);
        for _ in 0..4 {
            mesh.wait(25);
            mesh.cut(GATEWAY, STALL);
            mesh.wait(2);
            mesh.join(GATEWAY, STALL);
        }
        mesh.within(12, |mesh| is_accepted(mesh, STALL, &send));
    }
}

#[test]
fn a_stall_that_has_been_cut_off_for_a_minute_does_not_wait_even_once_the_road_is_back() {
    for mut mesh in towns() {
        mesh.cut(GATEWAY, STALL);
        mesh.wait(61);
        let send = pay_stall(&mut mesh);
        mesh.within(1, |mesh| is_accepted(mesh, STALL, &send));
        mesh.wait(60);
        let served = mesh.pay(PAYER, STALL, 48);
        mesh.within(1, |mesh| is_accepted(mesh, STALL, &served));
        mesh[STALL].serve(&[served], None, Hash::default(), false).unwrap();
        mesh.is_settling = false;
        mesh.join(GATEWAY, STALL);
        mesh.wait(1);
        mesh.throughout(10, |mesh| is_accepted(mesh, STALL, &send) && is_accepted(mesh, STALL, &served));
    }
}

/// The gateway's route comes at once, and the rest of what it knows takes 8 s.
#[test]
fn a_sale_that_no_screen_has_served_is_checked_again_when_the_road_returns() {
    for mut mesh in towns() {
        mesh.cut(GATEWAY, STALL);
        mesh.town.pay(PAYER, 4, BALANCE);
        mesh.publish_to(LEDGER);
        mesh.wait(61);
        let send = pay_stall(&mut mesh);
        mesh.within(1, |mesh| is_accepted(mesh, STALL, &send));
        mesh.wait(2);
        mesh.meddle(|from, _, message| match message {
            Message::Light(Light::Hello(..) | Light::Route(..)) => vec![message],
            _ if from == GATEWAY => Vec::new(),
            _ => vec![message],
        });
        mesh.join(GATEWAY, STALL);
        mesh.wait(2);
        mesh.throughout(8, |mesh| advice(mesh, STALL, &send) == Some(Advice::Wait));
        mesh.stop_meddling();
        mesh.cut(GATEWAY, STALL);
        mesh.join(GATEWAY, STALL);
        mesh.within(30, |mesh| {
            assert!(!is_accepted(mesh, STALL, &send));
            advice(mesh, STALL, &send) == Some(Advice::Refuse)
        });
    }
}

#[test]
fn stalls_behind_two_gateways_do_not_each_accept_half_of_a_double_spend() {
    spend_twice_behind_two_gateways(0);
}

/// The ledger tells each gateway of the fork, whichever half has come first.
#[test]
fn a_rival_that_the_ledger_has_by_another_gateway_stops_a_sale_though_it_signs_nothing() {
    for (kinds, is_winner_first) in [("LGlllG", true), ("LGlllG", false), ("LGFlFG", true), ("LGFlFG", false)] {
        let (mut mesh, mut halves) = double_spend_behind_two_gateways(kinds);
        let (loser, stall) = (halves[1].0, halves[1].1);
        if !is_winner_first {
            halves.reverse();
        }
        for (send, payee, phone) in halves {
            mesh.start_from(PAYER, phone);
            mesh.join(PAYER, payee);
            mesh.within(30, |mesh| mesh.verdict(LEDGER, &send).is_some());
            mesh.cut_off(PAYER);
            mesh.throughout(20, |mesh| !is_accepted(mesh, stall, &loser));
        }
        mesh.throughout(130, |mesh| !is_accepted(mesh, stall, &loser));
        assert_eq!(advice(&mut mesh, stall, &loser), Some(Advice::Refuse), "{kinds}");
    }
}

/// The rival comes after the wait, as it may to a stall that is cut off. See docs/limits.md.
#[test]
#[should_panic(expected = "the half that loses is accepted")]
fn stalls_do_not_each_accept_half_of_a_double_spend_while_the_ledger_signs_nothing_for_over_a_minute() {
    spend_twice_behind_two_gateways(61);
}

/// One half of a double spend: its send, its stall, and the disk of the phone that has signed it.
type Half = (BlockId, usize, MemoryDisk);

/// The winner and the loser are each for a stall behind a gateway of its own. Neither has left its phone, and the ledger signs nothing.
fn double_spend_behind_two_gateways(kinds: &str) -> (Mesh, [Half; 2]) {
    let (mut mesh, other_gateway) = (Mesh::new(kinds), 5);
    let old = mesh.backup(PAYER);
    let mut halves = [STALL, OTHER].map(|stall| {
        mesh.start_from(PAYER, old.copy());
        mesh.join(PAYER, stall);
        mesh.within(60, |mesh| mesh[PAYER].may_sign());
        let send = mesh.pay(PAYER, stall, BALANCE);
        mesh.cut_off(PAYER);
        mesh.step();
        (send, stall, mesh.backup(PAYER))
    });
    halves.sort_by_key(|(send, ..)| send.hash);
    mesh.chain(&[STALL, GATEWAY, LEDGER, other_gateway, OTHER]);
    for gateway in [GATEWAY, other_gateway] {
        mesh.delay(gateway, LEDGER, Duration::from_millis(350));
        mesh.delay(LEDGER, gateway, Duration::from_millis(350));
    }
    mesh.wait(30);
    mesh.is_settling = false;
    (mesh, halves)
}

/// For so many seconds the ledger holds the first half and no rival, and that half still loses.
fn spend_twice_behind_two_gateways(seconds_between: u64) {
    let (mut mesh, halves) = double_spend_behind_two_gateways("LGlllG");
    let [(winner, second_stall, second_phone), (loser, first_stall, first_phone)] = halves;
    mesh.start_from(PAYER, first_phone);
    mesh.join(PAYER, first_stall);
    mesh.within(5, |mesh| mesh.is_applied(LEDGER, &loser) && mesh.check(first_stall, &loser) == Check::Passed);
    mesh.wait(seconds_between);
    assert!(!is_accepted(&mut mesh, first_stall, &loser), "the half that loses is accepted");
    mesh.start_from(PAYER, second_phone);
    mesh.join(PAYER, second_stall);
    mesh.throughout(5, |mesh| !is_accepted(mesh, first_stall, &loser));
    mesh.is_settling = true;
    mesh.within(10, |mesh| is_accepted(mesh, second_stall, &winner));
    assert_eq!(advice(&mut mesh, first_stall, &loser), Some(Advice::Refuse));
}

#[test]
fn a_restart_does_not_end_the_wait_for_finality() {
    for mut mesh in towns() {
        mesh.cut(GATEWAY, STALL);
        let send = pay_stall(&mut mesh);
        mesh.within(20, |mesh| mesh.is_claimed(STALL, &send));
        mesh.cut_power(STALL);
        mesh.join(PAYER, STALL);
        mesh.throughout(50, |mesh| !is_accepted(mesh, STALL, &send));
        mesh.within(11, |mesh| is_accepted(mesh, STALL, &send));
    }
}

#[test]
fn a_restart_does_not_end_the_check_of_a_kiosk_that_is_cut_off() {
    let mut mesh = Mesh::new("LGll");
    mesh.join(GATEWAY, STALL);
    mesh.wait(10);
    mesh.silence(GATEWAY);
    let send = pay_stall(&mut mesh);
    mesh.within(2, |mesh| mesh.is_applied(STALL, &send) && advice(mesh, STALL, &send) == Some(Advice::Wait));
    mesh.cut_power(STALL);
    mesh.join(PAYER, STALL);
    mesh.throughout(55, |mesh| !is_accepted(mesh, STALL, &send) && !mesh.is_claimed(STALL, &send));
    mesh.within(7, |mesh| is_accepted(mesh, STALL, &send));
}

/// Her only neighbour passes on the ledger's heartbeats and no answer, and then nothing.
#[test]
fn a_check_that_the_ledger_has_left_unanswered_stays_so_with_no_link_and_after_a_restart_or_a_claim() {
    let [mut mesh, _] = towns();
    mesh.wait(60);
    mesh.meddle(|from, to, message| match message {
        Message::Light(kestrel_light::Message::Heartbeat(_)) => vec![message],
        _ if [(GATEWAY, STALL), (STALL, GATEWAY)].contains(&(from, to)) => Vec::new(),
        _ => vec![message],
    });
    let send = pay_stall(&mut mesh);
    mesh.within(130, |mesh| advice(mesh, STALL, &send) == Some(Advice::Risky));
    mesh.cut(GATEWAY, STALL);
    mesh.throughout(130, |mesh| advice(mesh, STALL, &send) == Some(Advice::Risky));
    mesh.cut_power(STALL);
    mesh.join(PAYER, STALL);
    mesh.throughout(70, |mesh| !is_accepted(mesh, STALL, &send));
    mesh[STALL].claim_anyway(send).unwrap();
    mesh.throughout(10, |mesh| advice(mesh, STALL, &send) == Some(Advice::Risky));
    mesh.stop_meddling();
    mesh.join(GATEWAY, STALL);
    mesh.within(30, |mesh| is_accepted(mesh, STALL, &send));
}

#[test]
fn a_phone_that_wakes_after_hours_with_no_ledger_in_reach_waits_only_20_s() {
    for mut mesh in towns() {
        mesh.pause(STALL, 3700);
        let send = pay_stall(&mut mesh);
        mesh.throughout(15, |mesh| !is_accepted(mesh, STALL, &send));
        mesh.within(6, |mesh| is_accepted(mesh, STALL, &send));
    }
}

/// No node's word passes its own payment. The gateway's second payment brings a leaf that has passed its first,
/// and overtakes the report that ends the check.
#[test]
fn a_payment_that_a_leaf_has_passed_is_not_risky_while_its_finality_is_on_the_way() {
    let [mut mesh, _] = towns();
    mesh.is_settling = false;
    let (held_back, reports) = std::sync::mpsc::channel();
    mesh.meddle(move |_, to, message| match message {
        Message::Light(Light::Report(..) | Light::ShortReport(_) | Light::FloodedReport(..)) if to == STALL => {
            held_back.send(message).unwrap();
            Vec::new()
        }
        _ => vec![message],
    });
    let first = mesh.pay(GATEWAY, STALL, 7);
    mesh.wait(1);
    let early_reports = Vec::from_iter(reports.try_iter());
    mesh.pay(GATEWAY, OTHER, 1);
    mesh.is_settling = true;
    mesh.wait(3);
    let second = mesh.pay(GATEWAY, STALL, 8);
    mesh.within(2, |mesh| mesh.is_applied(STALL, &second));
    early_reports.into_iter().for_each(|report| mesh.say(GATEWAY, STALL, report));
    mesh.within(5, |mesh| mesh.check(STALL, &first) == Check::Outdated);
    assert_eq!(advice(&mut mesh, STALL, &first), Some(Advice::Wait));
    mesh.cut_off(STALL);
    mesh.within(60, |mesh| advice(mesh, STALL, &first) == Some(Advice::Risky));
    mesh.stop_meddling();
    mesh.join(GATEWAY, STALL);
    mesh.within(60, |mesh| is_accepted(mesh, STALL, &first));
}
