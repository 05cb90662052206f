//! Starting and keeping a link over a slow radio, in simulated time.

use kestrel_link::Lane;

use crate::rig::*;

/// A full datagram takes 4 s.
const LORA: Profile = Profile { rate: 300.0, delay: 0.2, loss: 0.0, jitter: 0.002, queue: 1.0 };

/// The seconds from the first probe until each end has had ten messages of 200 bytes, and the most bytes that either has sent.
fn exchange(profile: Profile, seed: u64) -> (Rig, f64, usize) {
    let mut rig = Rig::new(profile, seed);
    let mut sent_on = [None; 2];
    while rig.now < 600.0 && rig.sides.iter().any(|side| side.inbox.len() < 10) {
        for (side, sent_on) in sent_on.iter_mut().enumerate() {
            if rig.sides[side].link != *sent_on {
                *sent_on = rig.sides[side].link;
                (0..10).for_each(|_| rig.send(side, Lane::News, &[0; 200]));
            }
        }
        rig.run(0.1);
    }
    let (seconds, bytes) = (rig.now, rig.ways[0].carried.max(rig.ways[1].carried));
    (rig, seconds, bytes)
}

#[test]
fn a_link_of_300_bytes_a_second_starts_with_no_datagram_sent_twice() {
    for queue in [1.0, 10.0] {
        let (rig, seconds, bytes) = exchange(Profile { queue, ..LORA }, 0);
        assert!(seconds < 25.0 && bytes < 6000, "{seconds:.0} s and {bytes} bytes");
        assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
    }
}

#[test]
fn a_link_of_300_bytes_a_second_starts_under_heavy_loss_and_stays_up() {
    for seed in 0..20 {
        let (mut rig, seconds, _) = exchange(Profile { loss: 0.2, queue: 10.0, ..LORA }, seed);
        assert!(seconds < 150.0, "{seconds:.0} s for seed {seed}");
        let downs = rig.sides[0].downs;
        rig.send(0, Lane::Bulk, &[0; 10_000]);
        assert!(rig.until(300.0, |rig| rig.sides[1].inbox.iter().any(|it| it.len() == 10_000)).is_some());
        assert_eq!(rig.sides[0].downs, downs);
    }
}

#[test]
fn a_cut_in_it_is_noticed_within_30_s() {
    let (mut rig, ..) = exchange(LORA, 0);
    rig.set_up(false);
    assert!(rig.until(30.1, |rig| rig.sides.iter().all(|side| side.downs == 1)).is_some());
}

#[test]
fn a_listener_that_restarts_during_a_handshake_is_found_again() {
    for tenths in 1..10 {
        let mut rig = Rig::new(Profile { loss: 0.0, ..STANDARD }, 0);
        rig.run(f64::from(tenths) / 10.0);
        rig.restart(1, Badge(1, FIRST));
        assert!(rig.until(12.0, Rig::is_up).is_some(), "after {tenths} tenths of a second");
    }
}

#[test]
fn urgent_messages_that_fill_a_slow_radio_hold_up_another_lane_only_for_seconds() {
    let waits = (0..21).map(|seed| {
        let mut rig = Rig::connected(Profile { rate: 2000.0, loss: 0.2, ..LORA }, seed);
        (0..200).for_each(|_| rig.send(0, Lane::Urgent, &[0; 1000]));
        rig.run(10.0);
        rig.send(0, Lane::Circuits, &[1; 300]);
        rig.until(150.0, |rig| rig.sides[1].inbox.iter().any(|it| it.len() == 300)).unwrap_or(f64::INFINITY)
    });
    let mut waits = Vec::from_iter(waits);
    assert!(waits[0] < 15.0, "{waits:.0?}");
    waits.sort_by(f64::total_cmp);
    assert!(waits[10] < 8.0 && waits[20].is_finite(), "{waits:.0?}");
}
