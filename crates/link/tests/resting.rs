//! Links of which one end rests, or both, in simulated time. Side 0 dials.

use kestrel_link::Lane;

use crate::rig::*;

const CLEAN: Profile = Profile { loss: 0.0, ..STANDARD };
/// Moments all over the period of the slow ping.
const PHASES: [f64; 6] = [0.0, 3.0, 9.0, 15.0, 21.0, 24.5];

fn resting(profile: Profile, sides: &[usize], phase: f64) -> Rig {
    let mut rig = Rig::connected(profile, phase as u64);
    for &side in sides {
        let now = rig.clock(side);
        rig.sides[side].hub.rest(now);
    }
    rig.run(100.0 + phase);
    rig
}

fn wake(rig: &mut Rig, side: usize) {
    let now = rig.clock(side);
    rig.sides[side].hub.wake(now);
}

fn is_waking(rig: &Rig, side: usize) -> bool {
    let later = rig.clock(side) + std::time::Duration::from_secs(1);
    rig.sides[side].hub.waking_at(later) == Some(later)
}

fn is_relinked(rig: &Rig) -> bool {
    rig.is_up() && rig.sides[0].ups == 2
}

#[test]
fn a_resting_link_costs_about_half_a_megabyte_a_day_and_delays_no_message() {
    let mut rig = resting(STANDARD, &[0, 1], 0.0);
    let carried = |rig: &Rig| rig.ways[0].carried + rig.ways[1].carried;
    let before = carried(&rig);
    rig.run(86_400.0);
    assert!(carried(&rig) - before < 550_000, "{} bytes", carried(&rig) - before);
    rig.ways.iter_mut().for_each(|way| way.profile.loss = 0.0);
    for side in 0..2 {
        rig.run(11.0);
        rig.send(side, Lane::Urgent, b"hello");
        assert!(rig.until(0.2, |rig| !rig.sides[1 - side].inbox.is_empty()).is_some());
    }
    assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
}

#[test]
fn a_resting_link_that_carries_heartbeats_is_not_pinged() {
    for side in 0..2 {
        let mut rig = resting(CLEAN, &[0, 1], 0.0);
        let mut costs = Vec::new();
        for _ in 0..20 {
            let before = rig.ways[0].carried + rig.ways[1].carried;
            rig.send(side, Lane::Urgent, &[0; 69]);
            rig.run(25.0);
            costs.push(rig.ways[0].carried + rig.ways[1].carried - before);
        }
        costs.sort_unstable();
        // A heartbeat and its acknowledgement take 192 bytes, and a ping and its answer would add 115.
        assert!(costs[15] < 300, "{costs:?}");
    }
}

#[test]
fn heavy_loss_does_not_end_a_resting_link() {
    for sides in [&[0, 1][..], &[0], &[1]] {
        let mut rig = resting(STANDARD, sides, 0.0);
        rig.ways.iter_mut().for_each(|way| way.profile.loss = 0.3);
        rig.run(7200.0);
        assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0, "{sides:?}");
    }
}

#[test]
fn a_cut_is_noticed_as_ever_by_an_end_that_is_awake_or_sends() {
    for (side, phase) in [0, 1].into_iter().flat_map(|side| PHASES.map(|phase| (side, phase))) {
        let is_down = |rig: &Rig| rig.sides[side].downs == 1;
        let mut rig = resting(CLEAN, &[1 - side], phase);
        rig.set_up(false);
        assert!(rig.until(10.1, is_down).is_some());

        let mut rig = resting(CLEAN, &[0, 1], phase);
        rig.set_up(false);
        rig.send(side, Lane::News, b"hello");
        assert!(rig.until(10.1, is_down).is_some());

        let mut rig = resting(CLEAN, &[0, 1], phase);
        rig.set_up(false);
        assert!(rig.until(43.1, is_down).is_some());
    }
}

#[test]
fn a_link_that_is_kept_awake_finds_a_restarted_peer_by_itself() {
    for phase in PHASES {
        let mut rig = resting(CLEAN, &[0], 0.0);
        let (now, link) = (rig.clock(0), rig.sides[0].link.unwrap());
        rig.sides[0].hub.keep_awake(now, link);
        rig.run(60.0 + phase);
        rig.restart(1, Badge(1, FIRST));
        assert!(rig.until(4.5, is_relinked).is_some());
    }
}

#[test]
fn an_end_is_waking_until_its_link_has_answered_or_ended() {
    for side in 0..2 {
        let mut rig = resting(CLEAN, &[0, 1], 10.0);
        wake(&mut rig, side);
        rig.run(0.25);
        assert!(is_waking(&rig, side));
        rig.run(0.3);
        assert!(!is_waking(&rig, side));

        let mut rig = resting(CLEAN, &[0, 1], 10.0);
        rig.set_up(false);
        wake(&mut rig, side);
        assert!(rig.until(8.1, |rig| !is_waking(rig, side)).is_some());
        assert_eq!(rig.sides[side].downs, 1);
    }
}

/// After 12 s only the end that is awake may know that the link was cut.
#[test]
fn a_restored_link_is_found_within_5_s_if_either_end_is_awake() {
    for (awake, phase) in [0, 1].into_iter().flat_map(|side| PHASES.map(|phase| (side, phase))) {
        for cut in [12.0, 30.0, 45.0, 600.0] {
            let mut rig = resting(CLEAN, &[1 - awake], phase);
            rig.set_up(false);
            rig.run(cut);
            rig.set_up(true);
            assert!(rig.until(5.0, is_relinked).is_some(), "side {awake}, at {phase} s, for {cut} s");
        }
    }
}

#[test]
fn a_restarted_listener_is_found_within_5_s_only_if_it_knocks() {
    let is_found = |phase: f64, knocks: bool| {
        let mut rig = resting(CLEAN, &[0, 1], phase);
        let callers = rig.sides[1].hub.callers();
        rig.restart(1, Badge(1, FIRST));
        for caller in callers.into_iter().filter(|_| knocks) {
            let now = rig.clock(1);
            rig.sides[1].hub.knock(now, caller);
        }
        let is_found = rig.until(5.0, is_relinked).is_some();
        assert!(rig.until(30.0, is_relinked).is_some());
        is_found
    };
    assert!(PHASES.iter().all(|phase| is_found(*phase, true)));
    assert!(!is_found(3.0, false));
}

#[test]
fn an_end_that_is_awake_pings_all_its_idle_links_at_one_wake_up() {
    let mut rig = Rig::connected(Profile { delay: 0.02, ..CLEAN }, 0);
    for _ in 0..5 {
        rig.run(0.7);
        let now = rig.clock(0);
        let dial = rig.sides[0].hub.dial(now);
        rig.sides[0].hub.resolved(dial, vec![route_to(1).remote]);
    }
    rig.run(120.0);
    assert_eq!(rig.sides[0].ups, 6);
    let mut busy_tenths = [0; 2];
    for _ in 0..200 {
        let before = rig.ways.each_ref().map(|way| way.carried);
        rig.run(0.1);
        (0..2).for_each(|side| busy_tenths[side] += usize::from(rig.ways[side].carried > before[side]));
    }
    assert!(busy_tenths.iter().all(|tenths| (10..=20).contains(tenths)), "{busy_tenths:?}");
}

/// After a power cut most phones have a neighbour that is still off.
#[test]
fn a_resting_end_probes_a_peer_that_has_never_answered_only_every_2_s() {
    let mut rig = Rig::new(CLEAN, 0);
    rig.ways[1].up = false;
    let now = rig.clock(0);
    rig.sides[0].hub.rest(now);
    rig.run(5.0);
    let mut probes = 0;
    for _ in 0..200 {
        let before = rig.ways[0].carried;
        rig.run(0.1);
        probes += usize::from(rig.ways[0].carried > before);
    }
    assert_eq!(probes, 10);
    rig.set_up(true);
    assert!(rig.until(5.0, Rig::is_up).is_some());
}
