//! Large answers, later answers and renewals.

use std::time::Duration;

use kestrel_mesh::{Kind, Tier, TooLarge};

use crate::puppet::{Puppet, signed};
use crate::sim::maps::{GATEWAY, LEDGER};
use crate::sim::{Conduct, LEAF_BYTES, REPORT_BYTES, Radio, Sim, keys};

const WALLET: usize = 3;

fn over_a_road() -> Sim {
    let mut sim = Sim::new("LGlll");
    sim.chain(&[LEDGER, GATEWAY, 2, 4]);
    sim.connect(2, WALLET, Radio::ROAD);
    sim.wait(5);
    sim
}

#[test]
fn the_largest_page_crosses_a_road_both_ways_and_holds_up_no_look_up() {
    let (mut sim, most) = (over_a_road(), Kind::Page.most_bytes());
    sim.ask_for(WALLET, Kind::Page, Tier::Full, most, most);
    let took = sim.within(80, |sim| {
        sim.ask(WALLET, Kind::Payee);
        sim.within(2, |sim| sim.asked(WALLET, Kind::Payee).answered_at.is_some());
        sim.is_answered(WALLET)
    });
    println!("it took {took:?}");
    assert_eq!(sim.asked(WALLET, Kind::Page).bytes, most);
    assert_eq!(sim.call(WALLET, |mesh, now| mesh.ask(now, Kind::Page, Tier::Full, vec![0; most + 1])), Err(TooLarge));
}

#[test]
fn a_later_answer_replaces_one_that_still_waits() {
    let mut sim = over_a_road();
    sim.ask_for(WALLET, Kind::Watch, Tier::Certified, 80, LEAF_BYTES);
    sim.within(2, |sim| sim.is_answered(WALLET));
    sim.limit_rate(2, WALLET, 1000);
    for _ in 0..100 {
        sim.change_account(WALLET);
        sim.run_until(sim.now + Duration::from_millis(30));
    }
    sim.within(12, |sim| sim.asked(WALLET, Kind::Watch).version == 100);
    assert!(sim.traffic(2, WALLET).bytes < 10 * LEAF_BYTES);
}

#[test]
fn a_watch_stands_for_hours_and_a_withdrawn_one_leaves_nothing_behind() {
    let mut sim = over_a_road();
    sim.ask(WALLET, Kind::Watch);
    for version in 1..=20 {
        sim.wait(500);
        sim.change_account(WALLET);
        sim.within(2, |sim| sim.asked(WALLET, Kind::Watch).version == version);
    }
    assert!(sim.traffic(WALLET, 2).asks <= 12);
    sim.call(WALLET, |mesh, now| mesh.withdraw(now, Kind::Watch));
    sim.within(180, |sim| (0..5).all(|device| sim.mesh(device).usage().bytes == 0));
    assert!(sim[GATEWAY].server.open.is_empty());
}

#[test]
fn a_renewal_goes_once_along_the_watches_of_its_signer_and_a_forged_one_stops() {
    let mut sim = over_a_road();
    sim.ask(WALLET, Kind::Watch);
    sim.ask(2, Kind::Watch);
    sim.wait(5);
    let mut forged = keys::renewal(GATEWAY, Tier::Ledger, 3);
    forged.body[0] += 1;
    let [own, anothers] = [GATEWAY, LEDGER].map(|node| keys::renewal(node, Tier::Ledger, 1));
    for renewal in [own.clone(), own, anothers, forged] {
        sim.call(GATEWAY, |mesh, _| mesh.renew(renewal)).unwrap();
        sim.wait(2);
    }
    assert_eq!([2, WALLET, 4].map(|wallet| sim[wallet].renewals), [1, 1, 0]);
}

#[test]
fn a_widened_watch_is_left_with_one_path() {
    let mut sim = crate::liars::ring(Conduct::Honest);
    sim.call(5, |mesh, now| mesh.withdraw(now, Kind::Head));
    sim.limit_rate(GATEWAY, 2, 100);
    sim.limit_rate(GATEWAY, 3, 100);
    sim.ask(5, Kind::Watch);
    sim.wait(120);
    assert!(sim.is_answered(5) && sim.traffic(4, 3).asks > 0);
    let before = [2, 4].map(|relay| sim.traffic(relay, 5).bytes);
    sim.change_account(5);
    sim.within(5, |sim| sim.asked(5, Kind::Watch).version == 1);
    sim.wait(5);
    let carriers = [2, 4].into_iter().zip(before).filter(|(relay, before)| sim.traffic(*relay, 5).bytes > before + 250);
    assert_eq!(carriers.count(), 1);
}

#[test]
fn a_payment_at_a_stall_costs_a_relay_two_wake_ups_and_two_checks() {
    let (mut sim, relay, stall) = (Sim::new("Kll"), 1, 2);
    sim.chain(&[0, relay, stall]);
    sim.wait(5);
    let before = sim.mesh(relay).costs();
    sim.ask(stall, Kind::Check);
    sim.wait(5);
    let after = sim.mesh(relay).costs();
    assert!(sim.is_answered(stall));
    assert_eq!((after.polls - before.polls, after.asks_checked, after.answers_checked), (2, 1, 1));
}

/// A relay that asked for a standing answer again could be given it by those behind it, who would then hear of no change.
#[test]
fn a_late_copy_of_a_watch_is_answered_by_the_relay_and_leaves_its_path_alone() {
    let mut sim = over_a_road();
    let ask = signed(1000, Kind::Watch, sim.now);
    Puppet::beside(&mut sim, WALLET, 2).ask(&mut sim, ask.clone());
    sim.wait(200);
    Puppet::beside(&mut sim, 4, 2).ask(&mut sim, ask);
    sim.wait(1);
    assert!(sim.traffic(2, 4).bytes > REPORT_BYTES);
    assert_eq!(sim.traffic(2, GATEWAY).asks, 1);
}
