//! Phones that move, restart or have been closed.

use std::time::Duration;

use kestrel_mesh::{Kind, Role, Tier};

use crate::sim::maps::{GATEWAY, LEDGER};
use crate::sim::{EPOCH, Sim};

/// A wallet with an open watch, a short way through 2, and a long way through 4 and 3.
fn two_ways() -> (Sim, usize) {
    let (mut sim, wallet) = (Sim::new("LGllll"), 5);
    sim.chain(&[LEDGER, GATEWAY, 2, wallet, 4, 3, GATEWAY]);
    sim.wait(5);
    sim.ask(wallet, Kind::Watch);
    sim.within(1, |sim| sim.is_answered(wallet));
    sim.wait(60);
    (sim, wallet)
}

fn assert_watch_works(sim: &mut Sim, wallet: usize, seconds: u64) {
    let version = sim.asked(wallet, Kind::Watch).version;
    sim.change_account(wallet);
    sim.within(seconds, |sim| sim.asked(wallet, Kind::Watch).version > version);
}

#[test]
fn a_new_link_costs_one_ask_and_no_new_challenge() {
    let (mut sim, wallet) = two_ways();
    sim.cut(wallet, 4);
    for (old, new) in [(2, 4), (4, 3), (3, 2)] {
        sim.cut(wallet, old);
        sim.chain(&[wallet, new]);
        assert_watch_works(&mut sim, wallet, 2);
        sim.wait(40);
        assert_eq!(sim.traffic(wallet, new).asks, 1);
    }
    assert_eq!((sim[GATEWAY].server.questions.len(), sim[GATEWAY].server.open.len()), (1, 1));
}

#[test]
fn a_watch_misses_nothing_when_its_relay_loses_power() {
    let (mut sim, wallet) = two_ways();
    sim.cut_power(2);
    assert_watch_works(&mut sim, wallet, 10);
}

#[test]
fn a_watch_misses_nothing_when_its_node_restarts() {
    let (mut sim, wallet) = two_ways();
    sim.cut_power(GATEWAY);
    sim.wait(3);
    sim.start(GATEWAY);
    sim.chain(&[2, GATEWAY, 3]);
    assert_watch_works(&mut sim, wallet, 6);
}

#[test]
fn a_watch_goes_on_to_the_gateway_when_its_kiosk_falls_behind() {
    let (mut sim, kiosk, wallet) = (Sim::new("LGlKl"), 3, 4);
    sim.chain(&[LEDGER, GATEWAY, 2, kiosk, wallet]);
    sim.ask(wallet, Kind::Watch);
    sim.wait(60);
    assert_eq!((sim[kiosk].server.open.len(), sim[GATEWAY].server.open.len()), (1, 0));
    sim.set_role(kiosk, Role::Relay);
    assert_watch_works(&mut sim, wallet, 2);
    assert_eq!((sim[kiosk].server.open.len(), sim[GATEWAY].server.open.len()), (0, 1));
}

#[test]
fn a_wallet_is_answered_after_each_restart_with_its_calendar_at_1970() {
    let (mut sim, wallet) = two_ways();
    for _ in 0..3 {
        sim.cut_power(wallet);
        sim[wallet].calendar_lag = EPOCH + sim.now;
        sim.start(wallet);
        sim.chain(&[2, wallet]);
        sim.ask_as_at_start(wallet, true);
        sim.within(3, |sim| sim.is_answered(wallet));
        sim.wait(10);
        sim.ask(wallet, Kind::Watch);
        sim.wait(1);
    }
}

#[test]
fn a_phone_that_has_moved_relays_only_if_the_other_way_is_much_longer() {
    let (mut sim, wallet) = two_ways();
    sim.call(2, |mesh, _| mesh.set_moving(true));
    sim.wait(2);
    assert_eq!(sim.mesh(wallet).next_hop(Tier::Ledger, None), Some(sim.link_between(wallet, 4)));
    assert_eq!(sim.mesh(wallet).links_towards(Tier::Ledger).len(), 2);
    sim.cut(wallet, 4);
    sim.ask(wallet, Kind::Check);
    assert!(sim.within(1, |sim| sim.is_answered(wallet)) < Duration::from_millis(200));
}

#[test]
fn a_closed_phone_relays_only_as_a_last_resort() {
    let (mut sim, heir) = two_ways();
    sim[2].is_closed = true;
    sim.chain(&[GATEWAY, 2, heir]);
    sim.wait(10);
    sim.ask(heir, Kind::Check);
    sim.within(1, |sim| sim.is_answered(heir));
    assert_eq!(sim.traffic(heir, 2).asks, 0);
    sim.cut(heir, 4);
    sim.ask(heir, Kind::Check);
    sim.within(1, |sim| sim.is_answered(heir));
    assert_watch_works(&mut sim, heir, 3);
    sim.within(60, |sim| sim.mesh(heir).reach().is_ledger_proved);
}
