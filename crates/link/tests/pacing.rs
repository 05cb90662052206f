//! The pacer fills links that it is told nothing about, without filling their queues. Time is simulated.

use crate::rig::*;
use kestrel_link::Lane;

/// Runs bulk both ways, and requires most of what the slower direction can carry, and a short queue.
#[track_caller]
fn require(rig: &mut Rig, load: &mut Load, seconds: f64, share: f64, urgent_p50: f64) {
    let outcome = load.run(rig, 2, seconds);
    let best = rig.ways.iter().map(|way| way.profile.rate * (1.0 - way.profile.loss)).fold(f64::INFINITY, f64::min);
    let (got, urgent) = (outcome.goodput / best, outcome.urgent_at(0.5));
    assert!(got >= share && urgent <= urgent_p50, "a share of {got:.3}, and urgent messages take {urgent:.2} s");
    assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
}

fn change(rig: &mut Rig, to: Profile) {
    rig.ways.iter_mut().for_each(|way| way.profile = to);
}

#[test]
fn the_standard_link_meets_its_targets() {
    let outcome = Load::default().run(&mut Rig::connected(STANDARD, 100), 2, 1400.0);
    assert!(outcome.goodput >= 18_500.0 && outcome.urgent_at(0.95) <= 0.5);
    let outcome = Load::default().run(&mut Rig::connected(Profile { loss: 0.2, ..STANDARD }, 101), 2, 1400.0);
    assert!(outcome.goodput >= 14_500.0);
}

#[test]
fn slow_far_and_fast_links_are_filled() {
    let fast = Profile { rate: 5e6, delay: 0.005, jitter: 0.0005, ..STANDARD };
    for (profile, seconds, urgent) in [(CRAWL, 600.0, 1.7), (SATELLITE, 300.0, 1.2), (fast, 10.0, 0.05)] {
        require(&mut Rig::connected(profile, 102), &mut Load::default(), seconds, 0.9, urgent);
    }
}

#[test]
fn the_directions_may_differ() {
    let mut rig = Rig::connected(STANDARD, 103);
    rig.ways[1].profile.rate = 200_000.0;
    require(&mut rig, &mut Load::default(), 100.0, 0.9, 0.4);
}

#[test]
fn a_change_of_rate_or_route_is_followed() {
    let (mut rig, mut load) = (Rig::connected(STANDARD, 104), Load::default());
    for (rate, delay, settle, urgent) in [
        (20e3, 0.15, 10.0, 0.4),
        (100e3, 0.15, 5.0, 0.25),
        (8e3, 0.15, 15.0, 0.7),
        (20e3, 0.15, 5.0, 0.4),
        (20e3, 0.6, 35.0, 0.9),
        (20e3, 0.05, 5.0, 0.3),
    ] {
        change(&mut rig, Profile { rate, delay, ..STANDARD });
        load.run(&mut rig, 2, settle);
        require(&mut rig, &mut load, 60.0, 0.88, urgent);
    }
}

#[test]
fn drifting_clocks_neither_starve_the_link_nor_fill_its_queue() {
    let (mut rig, mut load) = (Rig::new(STANDARD, 105), Load::default());
    rig.sides[0].drift = 300e-6;
    rig.until(10.0, Rig::is_up).unwrap();
    load.run(&mut rig, 2, 3600.0);
    // This also runs past the point at which the reports' clock wraps.
    require(&mut rig, &mut load, 1000.0, 0.94, 0.4);
}

#[test]
fn stalls_and_short_cuts_cost_little_more_than_their_length() {
    let (mut rig, mut load) = (Rig::connected(STANDARD, 106), Load::default());
    for round in 0..20 {
        if round % 2 == 0 {
            change(&mut rig, Profile { delay: 0.7, ..STANDARD });
        } else {
            rig.set_up(false);
        }
        load.run(&mut rig, 2, 0.1 + 0.1 * f64::from(round % 2 * round));
        change(&mut rig, STANDARD);
        rig.set_up(true);
        load.run(&mut rig, 2, 3.0);
        require(&mut rig, &mut load, 20.0, 0.85, 0.45);
    }
}

#[test]
fn light_traffic_does_not_spoil_the_rate() {
    let (mut rig, mut load) = (Rig::connected(STANDARD, 107), Load::default());
    for _ in 0..5 {
        load.run(&mut rig, 0, 120.0);
        require(&mut rig, &mut load, 20.0, 0.85, 0.4);
    }
}

/// Side 1 sends as fast as it can. Returns the share of the link that it got, and the share of that which went back.
fn download(rig: &mut Rig, seconds: u32) -> (f64, f64) {
    let (before, mut got) = (rig.ways[0].carried, 0);
    (0..8).for_each(|_| rig.send(1, Lane::Bulk, &[0; BULK]));
    for _ in 0..seconds {
        rig.run(1.0);
        while rig.sides[0].inbox.pop_front().is_some() {
            got += BULK;
            rig.send(1, Lane::Bulk, &[0; BULK]);
        }
    }
    (got as f64 / f64::from(seconds) / SATELLITE.rate, (rig.ways[0].carried - before) as f64 / got as f64)
}

#[test]
fn a_long_download_over_a_satellite_is_seldom_answered_and_outlives_heavy_loss() {
    let mut rig = Rig::connected(SATELLITE, 110);
    let (share, back) = download(&mut rig, 1000);
    assert!(share > 0.9 && back < 0.005, "a share of {share:.3}, and {back:.4} of it back");
    rig.send(0, Lane::Urgent, b"a payment");
    assert!(rig.until(4.0, |rig| !rig.sides[1].inbox.is_empty()).is_some());
    change(&mut rig, Profile { loss: 0.2, ..SATELLITE });
    download(&mut rig, 1000);
    assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
}

#[test]
fn little_is_sent_to_a_peer_that_has_died() {
    let mut rig = Rig::connected(STANDARD, 107);
    Load::default().run(&mut rig, 2, 20.0);
    (0..8).for_each(|_| rig.send(0, Lane::Bulk, &[0; 16_000]));
    change(&mut rig, Profile { loss: 1.0, ..STANDARD });
    let before = rig.ways[0].carried;
    rig.run(12.0);
    assert!(rig.ways[0].carried - before < 50_000, "{} bytes", rig.ways[0].carried - before);
}
