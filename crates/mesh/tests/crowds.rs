//! A crowd behind a full road recovers by itself. The sizes, rates and limits are those of the device's `backpressure.rs`.

use std::ops::Range;
use std::time::Duration;

use kestrel_mesh::wire::CREDIT;
use kestrel_mesh::{Kind, Tier};

use crate::sim::maps::{GATEWAY, LEDGER, Map};
use crate::sim::{LEAF_BYTES, REPORT_BYTES, Sim};

const FIRST: usize = 2;
/// The bytes a second that the road has for each wallet. A real trunk has about 8.
const ROAD_SHARE: u32 = 4;

/// A ring of wallets with some chords, and one road to the gateway.
pub fn crowd(size: usize, road_rate: u32) -> (Sim, Range<usize>) {
    let (mut sim, wallets) = (Sim::new(&format!("LG{}", "l".repeat(size))), FIRST..FIRST + size);
    let further = |wallet: usize, steps: usize| FIRST + (wallet - FIRST + steps) % size;
    wallets.clone().for_each(|wallet| sim.chain(&[further(wallet, 1), wallet, further(wallet, 7)]));
    sim.chain(&[LEDGER, GATEWAY, FIRST]);
    sim.limit_rate(GATEWAY, FIRST, road_rate);
    (sim, wallets)
}

/// All must be able to sign within five minutes. The road carries hardly an ask twice, and the distances stay as they are.
fn restart_behind_narrow_road(size: usize, road_share: u32, have_disks: bool) {
    let (mut sim, wallets) = crowd(size, road_share * size as u32);
    wallets.clone().for_each(|wallet| sim.ask_as_at_start(wallet, have_disks));
    sim.wait(5);
    let announced = sim.total(|device| device.announcements);
    let took = sim.within(295, |sim| wallets.clone().all(|wallet| sim.is_answered(wallet)));
    let (inward, outward) = (sim.traffic(FIRST, GATEWAY), sim.traffic(GATEWAY, FIRST));
    let (bytes, frames) = (
        sim.total(|it| it.sent_bytes),
        sim.total(|it| it.mesh.as_ref().map_or(0, |mesh| mesh.costs().frames_sent as usize)),
    );
    println!(
        "{took:?} more; the road carried {} and {} bytes; each sent {} bytes in {} frames",
        inward.bytes,
        outward.bytes,
        bytes / size,
        frames / size
    );
    assert!(inward.asks <= 2 * size + size / 10, "{inward:?}");
    assert!(sim.total(|device| device.announcements) - announced < size);
}

#[test]
fn a_crowd_recovers_from_a_power_cut_and_each_wallet_costs_the_road_no_more_as_it_doubles() {
    for size in [75, 150] {
        restart_behind_narrow_road(size, ROAD_SHARE, true);
    }
}

#[test]
fn a_crowd_with_empty_disks_joins_behind_a_narrow_road() {
    restart_behind_narrow_road(100, 3 * ROAD_SHARE, false);
}

#[test]
fn a_crowd_with_empty_disks_joins_when_its_leaves_alone_take_most_of_the_time() {
    restart_behind_narrow_road(100, 2 * ROAD_SHARE, false);
}

/// A payment is a look-up of the payee, a watch that carries the send, the payee's check, and a new leaf for both when it is final.
fn pay(sim: &mut Sim, payer: usize, payee: usize) {
    sim.ask(payer, Kind::Payee);
    sim.ask_for(payer, Kind::Watch, Tier::Certified, 1000, LEAF_BYTES);
    sim.ask_for(payee, Kind::Check, Tier::Ledger, 1000, REPORT_BYTES);
}

#[test]
fn a_crowd_that_all_pay_at_once_settles_and_its_road_falls_quiet() {
    let (mut sim, wallets) = crowd(100, 8 * ROAD_SHARE * 100);
    wallets.clone().for_each(|wallet| sim.ask_as_at_start(wallet, true));
    sim.wait(60);
    let asks = sim.traffic(FIRST, GATEWAY).asks;
    wallets.clone().for_each(|payer| pay(&mut sim, payer, FIRST + (payer - FIRST + 1) % wallets.len()));
    let mut unsettled = Vec::from_iter(wallets.clone());
    sim.within(300, |sim| {
        let answered = Vec::from_iter(unsettled.extract_if(.., |wallet| sim.is_answered(*wallet)));
        answered.into_iter().for_each(|wallet| sim.change_account(wallet));
        wallets.clone().all(|wallet| sim.asked(wallet, Kind::Watch).version == 1)
    });
    println!("settled at {:?}; each sent {} bytes", sim.now, sim.total(|it| it.sent_bytes) / 100);
    assert!(sim.traffic(FIRST, GATEWAY).asks - asks <= 3 * wallets.len() + wallets.len() / 10);
    sim.wait(60);
    let bytes = sim.traffic(FIRST, GATEWAY).bytes + sim.traffic(GATEWAY, FIRST).bytes;
    sim.wait(60);
    let quiet = sim.traffic(FIRST, GATEWAY).bytes + sim.traffic(GATEWAY, FIRST).bytes - bytes;
    assert!(quiet < 300, "the road carried {quiet} bytes in a minute, and three heartbeats take less than 300");
    pay(&mut sim, FIRST, FIRST + 1);
    sim.within(15, |sim| sim.is_answered(FIRST) && sim.is_answered(FIRST + 1));
}

/// Ten times the askers of the largest crowd, behind the same road. They stand in 15 rings, since one would be over 64 links wide.
#[test]
fn ten_times_the_askers_fill_neither_a_relay_nor_a_link() {
    let (rings, ring) = (15, 100);
    let mut sim = Sim::new(&format!("LGll{}", "l".repeat(rings * ring)));
    let (relay, hub, wallets) = (2, 3, 4..4 + rings * ring);
    for wallet in wallets.clone() {
        let further = |steps: usize| wallet - (wallet - 4) % ring + (wallet - 4 + steps) % ring;
        sim.chain(&[further(1), wallet, further(7)]);
    }
    wallets.clone().step_by(ring).for_each(|wallet| sim.chain(&[hub, wallet]));
    sim.chain(&[LEDGER, GATEWAY, relay, hub]);
    sim.limit_rate(GATEWAY, relay, 150 * ROAD_SHARE);
    wallets.clone().for_each(|wallet| sim.ask_as_at_start(wallet, true));
    sim.wait(60);
    let crossed = sim.traffic(relay, GATEWAY).asks;
    println!(
        "{crossed} crossed; relay {} asks {} bytes; hub {} {}",
        sim[relay].most_asks, sim[relay].most_bytes, sim[hub].most_asks, sim[hub].most_bytes
    );
    // An ask has about 420 bytes. The relay has those that have crossed, a window of 256, and the few copies that fit their ration.
    assert!(crossed * 420 > 60 * 600 * 9 / 10, "the road stood idle: {crossed} asks crossed it");
    assert!(sim[relay].most_asks < crossed + 400, "the relay held {} of 3,000 asks", sim[relay].most_asks);
    assert!(sim.devices.iter().all(|device| device.most_bytes < 5 << 20));
    for (from, to) in [(relay, GATEWAY), (GATEWAY, relay), (hub, relay)] {
        assert!(sim.traffic(from, to).longest_queue < CREDIT + 1024, "{:?}", sim.traffic(from, to));
    }
    sim.limit_rate(GATEWAY, relay, 20_000);
    sim.within(70, |sim| wallets.clone().all(|wallet| sim.is_answered(wallet)));
    assert!(sim.traffic(relay, GATEWAY).asks <= 2 * wallets.len() + wallets.len() / 10);
}

#[test]
fn a_look_up_takes_under_4_s_long_after_a_backlog() {
    let (mut sim, witness) = (Sim::new("LGl"), FIRST);
    sim.chain(&[LEDGER, GATEWAY, witness]);
    sim.limit_rate(GATEWAY, witness, 400);
    sim.ask_for(witness, Kind::Page, Tier::Full, 600, 16 * LEAF_BYTES);
    sim.wait(120);
    sim.ask(witness, Kind::Check);
    sim.within(4, |sim| sim.is_answered(witness));
}

/// If every ask widens on the urgent schedule and ration, each phone sends 645 KB here, and 264 still wait after a minute.
#[test]
fn a_thousand_phones_on_two_cores_recover_from_a_power_cut_without_flooding_themselves() {
    let map = Map::new(1, 1000, 100, 25);
    let (mut sim, wallets) = (Sim::switched_off(1, &map.kinds), map.wallets());
    sim.free_cores = Some(2);
    map.start_all(&mut sim, Duration::from_secs(67), true);
    sim.within(40, |sim| wallets.iter().all(|wallet| sim.is_answered(*wallet)));
    let bytes = sim.total(|device| device.sent_bytes) / 1000;
    assert!(bytes < 80_000, "each phone sent {bytes} bytes");
}
