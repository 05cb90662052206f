//! Distances and heartbeats.

use std::time::Duration;

use kestrel_mesh::{Kind, Role, Tier};

use crate::sim::maps::{GATEWAY, LEDGER, Map};
use crate::sim::{Conduct, Radio, Sim};

fn all_have(sim: &Sim, claimed: Tier) -> bool {
    (GATEWAY..sim.devices.len()).all(|phone| sim.mesh(phone).reach().claimed == Some(claimed))
}

/// Plain counting to infinity takes 267 announcements for each phone of such a map.
#[test]
fn a_lost_uplink_costs_each_phone_a_few_messages_for_each_link() {
    let (phones, map) = (1000, Map::new(7, 1000, 100, 25));
    let mut sim = Sim::switched_off(7, &map.kinds);
    (0..=phones).for_each(|device| map.start(&mut sim, device));
    for _ in 0..3 {
        sim.within(30, |sim| all_have(sim, Tier::Ledger));
        sim.wait(60);
        let before = Vec::from_iter(sim.devices.iter().map(|device| device.announcements));
        sim.cut(LEDGER, GATEWAY);
        sim.set_role(GATEWAY, Role::Node(Tier::Certified));
        let took = sim.within(20, |sim| all_have(sim, Tier::Certified));
        sim.wait(20);
        let sent = Vec::from_iter(sim.devices.iter().zip(before).map(|(device, before)| device.announcements - before));
        let (mean, most) = (sent.iter().sum::<usize>() / phones, sent.iter().max().unwrap());
        println!("all knew after {took:?}; {mean} announcements each, and {most} at most");
        assert!(mean < 30 && *most < 60, "{mean} announcements each, and {most} at most");
        assert!((GATEWAY..=phones).all(|phone| sim.mesh(phone).reach().heartbeat.is_none()));
        sim.connect(LEDGER, GATEWAY, Radio::UPLINK);
        sim.set_role(GATEWAY, Role::Node(Tier::Ledger));
    }
}

#[test]
fn liars_who_flap_hide_no_node_and_cost_a_link_little() {
    let (mut sim, row) = (Sim::new(&format!("LG{}", "l".repeat(24))), 2..22);
    sim.chain(&Vec::from_iter(LEDGER..row.end));
    sim.wait(60);
    for (liar, beside) in [(22, 20), (23, 15), (24, 10), (25, 5)] {
        sim.set_conduct(liar, Conduct::Flaps);
        sim.chain(&[liar, beside]);
        sim.wait(1);
    }
    for _ in 0..36_000 {
        sim.run_until(sim.now + Duration::from_millis(100));
        for reach in row.clone().map(|wallet| sim.mesh(wallet).reach()) {
            assert!(reach.claimed == Some(Tier::Ledger) && reach.is_ledger_proved, "{reach:?} at {:?}", sim.now);
        }
    }
    assert!(sim[18].announcements < 2 * 2000, "{} announcements on two links in an hour", sim[18].announcements);
}

#[test]
fn a_false_distance_proves_nothing_and_does_not_keep_a_heartbeat_alive() {
    let (mut sim, liar, stall) = (Sim::new("LGll"), 2, 3);
    sim.chain(&[LEDGER, GATEWAY, liar, stall]);
    sim.within(30, |sim| sim.mesh(stall).reach().is_ledger_proved);
    sim.set_conduct(liar, Conduct::BlackHole);
    sim.cut(GATEWAY, liar);
    sim.within(56, |sim| sim.mesh(stall).reach().heartbeat.is_none());
    assert_eq!(
        (sim.mesh(stall).reach().claimed, sim.mesh(stall).reach().is_ledger_proved),
        (Some(Tier::Ledger), false)
    );
}

#[test]
fn a_walker_brings_no_heartbeat_into_a_village_that_is_cut_off() {
    let (mut sim, walker, stall) = (Sim::new("LGll"), 2, 3);
    sim.chain(&[LEDGER, GATEWAY, walker]);
    sim.wait(51);
    sim.lose(GATEWAY, walker);
    sim.chain(&[walker, stall]);
    for _ in 0..60 {
        sim.wait(1);
        assert_eq!(sim.mesh(stall).reach().heartbeat, None);
    }
    assert_eq!(sim.mesh(stall).reach().claimed, None);
}

#[test]
fn an_ask_waits_while_no_node_of_its_tier_is_in_reach() {
    let (mut sim, full, kiosk, wallet) = (Sim::new("FKll"), 0, 1, 3);
    sim.chain(&[full, 2, wallet]);
    sim.ask(wallet, Kind::Check);
    sim.ask_for(wallet, Kind::Page, Tier::Full, 80, 3000);
    sim.wait(1000);
    assert!(sim.asked(wallet, Kind::Page).answered_at.is_some());
    assert_eq!((sim.mesh(wallet).reach().claimed, sim.traffic(wallet, 2).asks), (Some(Tier::Full), 1));
    sim.chain(&[kiosk, full]);
    sim.within(1, |sim| sim.is_answered(wallet));
}

#[test]
fn an_ask_for_a_lost_chain_spreads_over_16_links_with_no_node_in_reach() {
    let mut sim = Sim::new(&"l".repeat(20));
    sim.chain(&Vec::from_iter(0..20));
    sim.ask(0, Kind::LostChain);
    for seconds in [1, 1000] {
        sim.wait(seconds);
        let heard = Vec::from_iter((0..20).filter(|wallet| !sim.mesh(*wallet).lost_chains().is_empty()));
        assert_eq!(heard, Vec::from_iter(1..=16));
    }
    assert!(sim.mesh(9).lost_chains().iter().any(|(link, _)| *link == sim.link_between(8, 9)));
}

#[test]
fn an_idle_phone_wakes_only_for_heartbeats() {
    let (mut sim, wallet) = (Sim::new("LGll"), 3);
    sim.chain(&[LEDGER, GATEWAY, 2, wallet]);
    sim.ask(wallet, Kind::Watch);
    sim.wait(100);
    let before = sim.mesh(wallet).costs();
    sim.wait(750);
    let after = sim.mesh(wallet).costs();
    assert_eq!((after.polls - before.polls, after.frames_sent - before.frames_sent), (30, 0));
}
