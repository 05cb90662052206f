//! What a neighbour can make a device hold or do.

use std::time::Duration;

use kestrel_mesh::wire::{Frame, Item, Stream};
use kestrel_mesh::{Ask, Distances, Heartbeat, Kind, Tier};
use rand::Rng;

use crate::puppet::{Puppet, signed, signed_for};
use crate::sim::maps::{GATEWAY, LEDGER};
use crate::sim::{Conduct, EPOCH, Sim, body};

const RELAY: usize = 2;
const STALL: usize = 3;
const PUPPET: usize = 4;

fn beside_a_relay() -> (Sim, Puppet) {
    let mut sim = Sim::new("LGlll");
    sim.chain(&[LEDGER, GATEWAY, RELAY, STALL]);
    let puppet = Puppet::beside(&mut sim, PUPPET, RELAY);
    sim.wait(5);
    (sim, puppet)
}

fn assert_stall_is_served(sim: &mut Sim, seconds: u64) {
    sim.ask_as_at_start(STALL, false);
    sim.ask(STALL, Kind::Check);
    sim.within(seconds, |sim| sim.is_answered(STALL));
}

#[test]
fn a_neighbour_that_sends_more_asks_than_it_has_room_for_is_hung_up_on() {
    for (kind, bytes) in [(Kind::Watch, 80), (Kind::Check, 16 << 10), (Kind::Page, 288 << 10)] {
        let (mut sim, mut puppet) = beside_a_relay();
        sim.limit_rate(GATEWAY, RELAY, 20_000);
        for key in 1000..21_000 {
            if puppet.is_linked(&sim) {
                let ask = signed_for(key, kind, EPOCH + sim.now, body(bytes, 100));
                puppet.ask(&mut sim, ask);
                sim.run_until(sim.now + Duration::from_micros(100));
            }
        }
        assert_eq!(sim.offences, 1);
        assert!(sim[RELAY].most_bytes < 20 << 20, "{kind:?}: {}", sim[RELAY].most_bytes);
        assert_stall_is_served(&mut sim, 5);
    }
}

#[test]
fn a_neighbour_that_takes_no_answers_fills_no_memory_and_holds_up_nobody() {
    let (mut sim, mut puppet) = beside_a_relay();
    sim.set_conduct(PUPPET, Conduct::DeafPuppet);
    for key in 1000..1032 {
        let ask = signed_for(key, Kind::Page, EPOCH + sim.now, body(80, 288 << 10));
        puppet.ask(&mut sim, ask);
    }
    sim.wait(60);
    assert!(
        sim.traffic(GATEWAY, RELAY).bytes > 8 << 20 && sim[RELAY].most_bytes < 5 << 20,
        "{}",
        sim[RELAY].most_bytes
    );
    sim.ask_for(STALL, Kind::Page, Tier::Full, 80, 288 << 10);
    assert_stall_is_served(&mut sim, 5);
}

#[test]
fn forged_asks_and_heartbeats_cost_few_checks_and_displace_nothing() {
    let (mut sim, mut puppet) = beside_a_relay();
    assert_stall_is_served(&mut sim, 5);
    let before = sim.mesh(RELAY).costs();
    for serial in 0..2000 {
        let forged = Ask { seal: vec![1; 256], ..signed(STALL, Kind::Watch, sim.now + Duration::from_secs(1)) };
        puppet.ask(&mut sim, forged);
        let heartbeat = Heartbeat { minute: EPOCH.as_secs() / 60 + 1, serial, body: vec![0; 68] };
        sim.say(PUPPET, RELAY, Frame { heartbeat: Some(heartbeat), ..Frame::default() });
    }
    sim.wait(1);
    let after = sim.mesh(RELAY).costs();
    assert!(after.asks_checked + after.answers_checked < before.asks_checked + before.answers_checked + 40);
    let asks = sim.traffic(STALL, RELAY).asks;
    sim.change_account(STALL);
    sim.within(1, |sim| sim.asked(STALL, Kind::Watch).version == 1);
    assert_eq!(sim.traffic(STALL, RELAY).asks, asks);
}

#[test]
fn one_key_that_floods_for_an_hour_costs_a_link_under_100_kb() {
    let (mut sim, mut puppet) = beside_a_relay();
    sim.chain(&[GATEWAY, STALL]);
    for _ in 0..3600 {
        let ask = signed(1000, Kind::Check, sim.now);
        puppet.flood(&mut sim, ask);
        sim.wait(1);
    }
    let traffic = sim.traffic(RELAY, STALL);
    assert!(traffic.asks >= 32 && traffic.bytes < 100_000, "{traffic:?}");
}

/// Items that are well formed and make no sense, and the same with bits flipped.
#[test]
fn no_bytes_from_a_neighbour_stop_a_relay() {
    let (mut sim, mut puppet) = beside_a_relay();
    let kinds = [Kind::Watch, Kind::Head, Kind::Check, Kind::Payee, Kind::Page, Kind::LostChain];
    for _ in 0..20_000 {
        if !puppet.is_linked(&sim) {
            puppet = Puppet::beside(&mut sim, PUPPET, RELAY);
        }
        let (label, kind, key) =
            (sim.rng.random_range(0..8), kinds[sim.rng.random_range(0..6)], sim.rng.random_range(1000..1003));
        let ask = signed(key, kind, Duration::from_secs(sim.now.as_secs()));
        let search = kestrel_mesh::wire::Search {
            round: sim.rng.random_range(0..40),
            key: ask.anchor,
            radius: sim.rng.random(),
        };
        let item = match sim.rng.random_range(0..7) {
            0 => {
                Item::Ask { label, links: sim.rng.random(), idle_seconds: sim.rng.random(), ask, search: Some(search) }
            }
            1 => Item::Widen(label, search),
            2 => Item::Cancel(label),
            3 => Item::Closed(label),
            4 => Item::Answer {
                follows: 0,
                label,
                is_last: sim.rng.random(),
                is_held: sim.rng.random(),
                signer: None,
                body: vec![0; 40],
            },
            5 => {
                let frame = Frame {
                    distances: Some(Distances { links: sim.rng.random(), end: [0; 4] }),
                    credit: u32::from(label == 0),
                    ..Frame::default()
                };
                sim.say(PUPPET, RELAY, frame);
                continue;
            }
            _ => {
                sim.ask(STALL, kind);
                continue;
            }
        };
        let mut bytes = item.to_bytes();
        if sim.rng.random_ratio(1, 30) {
            let place = sim.rng.random_range(0..bytes.len());
            bytes[place] ^= 1 << sim.rng.random_range(0..8);
        }
        let stream = if sim.rng.random_ratio(1, 30) { Stream::Bulk } else { kind.stream() };
        puppet.say(&mut sim, stream, &bytes);
        sim.run_until(sim.now + Duration::from_millis(15));
    }
    assert!(sim.offences > 100);
    sim.cut(PUPPET, RELAY);
    assert_stall_is_served(&mut sim, 10);
}

/// Neighbours in a loop keep an ask wanted after its asker has gone. If each relay began its time afresh, it would never end.
#[test]
fn an_ask_that_is_not_renewed_is_forgotten_at_the_same_time_wherever_it_has_gone() {
    let (mut sim, [first, second, hole]) = (Sim::new("llll"), [1, 2, 3]);
    sim.set_conduct(hole, Conduct::BlackHole);
    sim.chain(&[second, hole]);
    Puppet::beside(&mut sim, 0, first).ask(&mut sim, signed(1000, Kind::Check, Duration::ZERO));
    sim.wait(500);
    sim.chain(&[first, second]);
    sim.within(1, |sim| sim.mesh(second).usage().asks == 1);
    sim.set_conduct(first, Conduct::Puppet);
    sim.within(170, |sim| sim.mesh(second).usage().asks == 0);
}

#[test]
fn a_neighbour_that_announces_too_fast_or_names_too_large_a_signer_is_hung_up_on() {
    let (mut sim, _) = beside_a_relay();
    for links in (0..2).cycle().take(1000) {
        sim.say(
            PUPPET,
            RELAY,
            Frame { distances: Some(Distances { links: [links; 3], end: [0; 4] }), ..Frame::default() },
        );
    }
    sim.wait(1);
    assert_eq!(sim.offences, 1);
    let item = Item::Answer {
        label: 0,
        is_last: false,
        is_held: false,
        follows: 0,
        signer: Some(vec![0; 2000]),
        body: Vec::new(),
    };
    Puppet::beside(&mut sim, PUPPET, RELAY).say(&mut sim, Stream::Bulk, &item.to_bytes());
    sim.wait(1);
    assert_eq!(sim.offences, 2);
}
