//! What links promise, checked in simulated time.

use std::time::Instant;

use crate::rig::*;
use kestrel_link::{Gate, Hub, Lane, MAX_MESSAGE, Route, Versions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LANES: [Lane; 3] = [Lane::Urgent, Lane::News, Lane::Bulk];
const CLEAN: Profile = Profile { loss: 0.0, ..STANDARD };
const FAST: Profile = Profile { rate: 20e6, delay: 0.002, loss: 0.0, jitter: 0.0, queue: 0.1 };

/// How long until a message has crossed each way.
fn time_to_talk(rig: &mut Rig) -> f64 {
    let began = rig.now;
    rig.sides.iter_mut().for_each(|side| side.inbox.clear());
    while rig.sides.iter().any(|side| side.inbox.is_empty()) && rig.now < began + 60.0 {
        (0..2).for_each(|side| rig.send(side, Lane::Urgent, b"hello"));
        rig.run(0.05);
    }
    rig.now - began
}

#[test]
fn each_lane_is_whole_and_in_order_under_loss() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut rig = Rig::connected(Profile { loss: 0.25, rate: 200_000.0, ..STANDARD }, 1);
    let mut sent = Vec::new();
    for _ in 0..300 {
        let lane = LANES[random.random_range(0..3)];
        let mut message = vec![lane as u8; 1 + (random.random_range(0..20_000) >> random.random_range(0..12))];
        random.fill(&mut message[1..]);
        (0..2).for_each(|side| rig.send(side, lane, &message));
        sent.push(message);
        rig.run(random.random_range(0.0..0.02));
    }
    rig.until(300.0, |rig| rig.sides.iter().all(|side| side.inbox.len() == sent.len())).unwrap();
    sent.sort_by_key(|message| message[0]);
    for side in &mut rig.sides {
        side.inbox.make_contiguous().sort_by_key(|message| message[0]);
        assert!(side.inbox == sent);
    }
}

#[test]
fn urgent_and_news_overtake_a_large_message() {
    let mut rig = Rig::connected(CLEAN, 0);
    rig.send(1, Lane::Bulk, &[0; 500_000]);
    rig.run(5.0);
    rig.send(1, Lane::News, &[1; 100_000]);
    rig.run(1.0);
    rig.send(1, Lane::Urgent, &[]);
    assert!(rig.until(0.5, |rig| !rig.sides[0].inbox.is_empty()).is_some());
    rig.run(5.5);
    assert_eq!(rig.sides[0].inbox.iter().map(Vec::len).collect::<Vec<_>>(), [0, 100_000]);
}

/// A gateway that is behind passes its wallets' queries on. Their reports fill its uplink until its bundle has come.
#[test]
fn a_bundle_crosses_an_uplink_that_reports_keep_full() {
    let mut rig = Rig::connected(SATELLITE, 0);
    (0..3000).for_each(|_| rig.send(1, Lane::News, &[0; 1500]));
    rig.run(20.0);
    (0..10).for_each(|_| rig.send(1, Lane::Bulk, &[0; BULK]));
    let pieces = |rig: &Rig| rig.sides[0].inbox.iter().filter(|message| message.len() == BULK).count();
    rig.run(60.0);
    assert_eq!(pieces(&rig), 10);
}

#[test]
fn busy_lanes_share_a_link_four_to_two_to_one() {
    let mut rig = Rig::connected(STANDARD, 0);
    for lane in LANES {
        (0..2000).for_each(|_| rig.send(1, lane, &[lane as u8; 1000]));
    }
    rig.run(100.0);
    assert_shares(rig.sides[0].inbox.make_contiguous());
}

#[test]
fn a_reader_that_has_fallen_behind_reads_the_lanes_in_the_same_shares() {
    let mut rig = Rig::connected(FAST, 0);
    rig.sides[0].reading = false;
    for lane in LANES {
        (0..1000).for_each(|_| rig.send(1, lane, &[lane as u8; 1000]));
    }
    rig.run(10.0);
    rig.sides[0].reading = true;
    rig.run(1.0);
    assert_shares(&rig.sides[0].inbox.make_contiguous()[..1400]);
}

/// Each message begins with the number of its lane. The first 500 cover the lanes' head starts.
#[track_caller]
fn assert_shares(messages: &[Vec<u8>]) {
    let messages = &messages[500..];
    for (lane, sevenths) in LANES.into_iter().zip([4.0, 2.0, 1.0]) {
        let count = messages.iter().filter(|message| message[0] == lane as u8).count();
        let share = count as f64 / messages.len() as f64;
        assert!((share - sevenths / 7.0).abs() < 0.02, "{lane:?} got a share of {share:.2}");
    }
}

#[test]
fn a_stranger_gets_no_link_whichever_end_it_is() {
    for stranger in 0..2 {
        let mut rig = Rig::new(CLEAN, 0);
        rig.restart(stranger, STRANGER);
        time_to_talk(&mut rig);
        let honest = &rig.sides[1 - stranger];
        assert_eq!((honest.ups, honest.downs, honest.inbox.len()), (0, 0, 0));
        assert!(rig.ways[0].carried < 60 * 1000, "refusals are not retried in a tight loop");
    }
}

#[test]
fn a_link_has_the_newest_version_that_both_ends_speak() {
    let mut rig = Rig::new(CLEAN, 0);
    rig.restart(0, Badge(0, Versions { oldest: 1, newest: 3 }));
    rig.restart(1, Badge(1, Versions { oldest: 2, newest: 5 }));
    assert!(time_to_talk(&mut rig) < 2.0);
    assert_eq!(rig.sides.each_ref().map(|side| side.version), [Some(3); 2]);
}

#[test]
fn ends_with_no_version_in_common_are_both_told_and_link_up_after_an_update() {
    for seed in 0..20 {
        let (newer, second) = (seed as usize % 2, Versions::only(2));
        let mut rig = Rig::new(Profile { loss: 0.2, ..STANDARD }, seed);
        rig.restart(newer, Badge(newer as u8, second));
        rig.run(300.0);
        for (side, theirs) in [(newer, FIRST), (1 - newer, second)] {
            let Side { ups, downs, incompatible, .. } = &rig.sides[side];
            assert!((1..=10).contains(&incompatible.len()) && incompatible.iter().all(|told| *told == theirs));
            assert_eq!((*ups, *downs), (0, 0));
        }
        rig.restart(1 - newer, Badge(7, Versions { oldest: 1, newest: 2 }));
        assert!(rig.until(60.0, Rig::is_up).is_some());
    }
}

#[test]
fn a_stranger_cannot_say_that_we_are_out_of_date() {
    let mut rig = Rig::new(CLEAN, 0);
    rig.restart(0, Badge(STRANGER.0, Versions::only(9)));
    rig.run(60.0);
    assert_eq!(rig.sides[1].incompatible, []);
}

#[test]
fn handshakes_and_idling_are_cheap() {
    let mut rig = Rig::connected(CLEAN, 0);
    assert!(rig.now < 1.1);
    rig.run(5.0);
    let before = rig.ways.each_ref().map(|way| way.carried);
    assert!(before.iter().all(|&bytes| bytes < 4000), "{before:?}");
    rig.run(1000.0);
    assert!(rig.ways.iter().zip(before).all(|(way, before)| way.carried - before < 30 * 1000));
    assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
}

#[test]
fn a_cut_link_is_reported_and_found_again() {
    for cut in [1.0, 4.0, 8.0, 9.9, 40.0, 600.0] {
        let mut rig = Rig::connected(CLEAN, 0);
        Load::default().run(&mut rig, 2, 5.0);
        rig.set_up(false);
        rig.run(f64::min(cut, 10.1));
        assert!(cut < 10.1 || rig.sides.iter().all(|side| side.downs == 1));
        rig.run(cut - 10.1);
        rig.set_up(true);
        let took = time_to_talk(&mut rig);
        assert!(took < 2.5, "{took} s after a cut of {cut} s");
    }
}

#[test]
fn a_restarted_peer_is_found_again_even_by_an_idle_link() {
    for side in 0..2 {
        let mut rig = Rig::connected(CLEAN, 0);
        rig.run(20.0);
        rig.restart(side, Badge(side as u8, FIRST));
        let found = |rig: &Rig| rig.is_up() && rig.sides[1 - side].ups == 2 && rig.sides[1 - side].downs == 1;
        assert!(rig.until(4.5, found).is_some());
        assert!(time_to_talk(&mut rig) < 1.0);
    }
}

#[test]
fn an_endpoint_with_the_same_key_and_another_salt_cannot_reset_a_link() {
    struct Salted(Badge, &'static [u8]);

    impl Gate for Salted {
        type Peer = u8;

        fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
            self.0.prove(link_key)
        }

        fn reset_salt(&self) -> &[u8] {
            self.1
        }

        fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<u8> {
            self.0.check(link_key, proof)
        }

        fn versions(&self) -> Versions {
            self.0.versions()
        }
    }

    for (salt, resets) in [(&b""[..], 1), (b"another", 0)] {
        let mut rig = Rig::connected(CLEAN, 0);
        rig.run(20.0);
        rig.sides[1].hub = Hub::new(&Salted(Badge(1, FIRST), salt)).unwrap();
        rig.run(4.5);
        assert_eq!(rig.sides[0].downs, resets);
    }
}

#[test]
fn heavy_loss_does_not_end_a_link() {
    for profile in [STANDARD, SATELLITE] {
        let mut rig = Rig::connected(profile, 3);
        rig.run(10.0);
        rig.ways.iter_mut().for_each(|way| way.profile.loss = 0.3);
        rig.run(3600.0);
        Load::default().run(&mut rig, 2, 300.0);
        assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
    }
}

#[test]
fn a_slow_reader_holds_the_sender_back_until_its_queue_is_full() {
    let mut rig = Rig::connected(FAST, 0);
    let largest = vec![7; MAX_MESSAGE];
    rig.sides[1].reading = false;
    (0..3).for_each(|_| rig.send(0, Lane::Bulk, &largest));
    rig.run(30.0);
    assert!(rig.ways[0].carried < 2 << 20);
    rig.sides[1].reading = true;
    rig.run(30.0);
    assert!(rig.sides[1].inbox == vec![largest.clone(); 3]);

    (0..5).for_each(|_| rig.send(0, Lane::Bulk, &largest));
    rig.run(0.1);
    assert_eq!((rig.sides[0].downs, rig.sides[1].downs), (1, 1));
    assert!(time_to_talk(&mut rig) < 2.0);
}

#[test]
fn noise_does_no_harm() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut rig = Rig::connected(CLEAN, 0);
    for _ in 0..20_000 {
        let mut noise = vec![0; random.random_range(0..1473) >> random.random_range(0..8)];
        random.fill(&mut noise[..]);
        let (side, from) = (random.random_range(0..2), random.random_range(0..4));
        let now = rig.clock(side);
        rig.sides[side].hub.receive(now, route_to(from), &noise);
    }
    assert!(time_to_talk(&mut rig) < 2.0);
    assert_eq!(rig.sides[0].downs + rig.sides[1].downs, 0);
}

#[test]
fn handshakes_from_forged_addresses_do_not_keep_a_peer_out() {
    let mut rig = Rig::new(CLEAN, 0);
    let (now, listener) = (rig.clock(1), &mut rig.sides[1].hub);
    let (mut forger, mut datagram, mut flights) = (Side::new(STRANGER).hub, Vec::new(), 0);
    for victim in 10..500 {
        let dial = forger.dial(now);
        forger.resolved(dial, vec![route_to(1).remote]);
        while forger.transmit(now, &mut datagram).is_some() {
            listener.receive(now, route_to(victim), &datagram);
            // The forger hears the answers to its probes, but nothing that is sent to its victims.
            while listener.transmit(now, &mut datagram).is_some() {
                flights += usize::from(datagram.len() > 1000);
                if datagram.len() < 10 {
                    forger.receive(now, route_to(1), &datagram);
                }
            }
        }
    }
    assert!((1..=64).contains(&flights), "{flights} handshakes were begun");
    assert!(rig.until(2.0, Rig::is_up).is_some());
}

#[test]
fn a_stranger_who_finishes_no_handshake_does_not_keep_a_peer_out() {
    let other_host = kestrel_link::Route { remote: ([127, 0, 0, 2], 1000).into(), local: None };
    for from in [other_host, route_to(9)] {
        let mut rig = Rig::new(CLEAN, 0);
        let (now, listener) = (rig.clock(1), &mut rig.sides[1].hub);
        let (mut stranger, mut datagram) = (Side::new(STRANGER).hub, Vec::new());
        for _ in 0..100 {
            let dial = stranger.dial(now);
            stranger.resolved(dial, vec![route_to(1).remote]);
            while stranger.transmit(now, &mut datagram).is_some() {
                listener.receive(now, from, &datagram);
                // It proves its address when it is asked to, and ignores the handshake itself.
                while listener.transmit(now, &mut datagram).is_some() {
                    if datagram.len() < 10 || datagram[0] & 0xf0 == 0xf0 {
                        stranger.receive(now, route_to(1), &datagram);
                    }
                }
            }
        }
        assert!(rig.until(2.0, Rig::is_up).is_some());
    }
}

/// Every second, a stranger begins a handshake from each of the 100 hosts that `hosts(second)` numbers, and finishes none.
fn links_beside_stranger(hosts: impl Fn(u16) -> std::ops::Range<u16>) -> bool {
    let mut rig = Rig::new(CLEAN, 0);
    for second in 0..40 {
        let (now, listener) = (rig.clock(1), &mut rig.sides[1].hub);
        for [high, low] in hosts(second).map(u16::to_be_bytes) {
            let from = kestrel_link::Route { remote: ([127, 1, high, low], 1000).into(), local: None };
            begin_handshake(listener, now, from);
        }
        // This stranger retakes the places that time out only at its next round, so the peer may not use that gap.
        rig.ways[0].up = second % 10 != 0 && second % 10 != 9;
        if rig.until(1.001, Rig::is_up).is_some() {
            return true;
        }
    }
    false
}

#[test]
fn a_stranger_with_more_addresses_than_there_are_places_does_not_keep_a_peer_out() {
    assert!(links_beside_stranger(|_| 0..100));
}

#[test]
fn a_stranger_with_a_new_address_for_every_handshake_does_not_keep_a_peer_out() {
    assert!(links_beside_stranger(|_| 0..10));
    assert!(links_beside_stranger(|second| 100 * second..100 * (second + 1)), "the peer is kept out");
}

/// The caller proves its address when it is asked to, and ignores the handshake itself.
fn begin_handshake(listener: &mut kestrel_link::Hub, now: std::time::Instant, from: kestrel_link::Route) {
    let (mut stranger, mut datagram) = (Side::new(STRANGER).hub, Vec::new());
    let dial = stranger.dial(now);
    stranger.resolved(dial, vec![route_to(1).remote]);
    while stranger.transmit(now, &mut datagram).is_some() {
        listener.receive(now, from, &datagram);
        while listener.transmit(now, &mut datagram).is_some() {
            if datagram.len() < 10 || datagram[0] & 0xf0 == 0xf0 {
                stranger.receive(now, route_to(1), &datagram);
            }
        }
    }
}

/// A caller at `from` does all that a dialler does, but never hears the handshake itself. Returns what it has sent, and
/// whether a handshake was begun.
fn call(listener: &mut Side, now: Instant, badge: Badge, from: Route) -> (Vec<Vec<u8>>, bool) {
    let (mut caller, mut sent, mut is_begun) = (Side::new(badge).hub, Vec::new(), false);
    let (dial, mut datagram) = (caller.dial(now), Vec::new());
    caller.resolved(dial, vec![route_to(1).remote]);
    while caller.event(now, &badge).is_none() && caller.transmit(now, &mut datagram).is_some() {
        sent.push(datagram.clone());
        listener.hub.receive(now, from, &datagram);
        assert!(listener.hub.event(now, &listener.badge).is_none());
        while let Some(to) = listener.hub.transmit(now, &mut datagram) {
            if to == from && datagram.len() < 1000 {
                caller.receive(now, route_to(1), &datagram);
            }
            is_begun |= to == from && datagram.len() >= 1000;
        }
    }
    (sent, is_begun)
}

fn host(number: u16) -> Route {
    let [high, low] = number.to_be_bytes();
    Route { remote: ([127, 1, high, low], 1000).into(), local: None }
}

/// A rig in which callers with this badge, each from a new host, have asked for 200 handshakes. Also says how many they got.
fn crowded(profile: Profile, seed: u64, badge: Badge) -> (Rig, usize) {
    let mut rig = Rig::new(profile, seed);
    let now = rig.clock(1);
    let begun = (0..200).filter(|&number| call(&mut rig.sides[1], now, badge, host(number)).1).count();
    (rig, begun)
}

#[test]
fn a_peer_links_while_a_stranger_holds_every_place_and_responds_to_challenges() {
    for (profile, seconds) in [(CLEAN, 2.0), (Profile { loss: 0.0, ..SATELLITE }, 7.5)] {
        let (mut rig, begun) = crowded(profile, 0, STRANGER);
        assert_eq!(begun, 64);
        println!("{:.2} s", rig.until(seconds, Rig::is_up).expect("a link"));
    }
    for seed in 0..10 {
        let (mut rig, _) = crowded(Profile { loss: 0.1, ..STANDARD }, seed, STRANGER);
        assert!(rig.until(9.0, Rig::is_up).is_some(), "seed {seed}");
    }
}

#[test]
fn one_enrolled_key_with_many_addresses_does_not_keep_a_peer_out() {
    let (mut rig, begun) = crowded(CLEAN, 0, Badge(7, FIRST));
    assert_eq!(begun, 128);
    assert!(rig.until(2.0, Rig::is_up).is_some());
}

#[test]
fn an_overheard_response_is_no_use_at_another_address() {
    let (mut rig, _) = crowded(CLEAN, 0, STRANGER);
    let (now, listener) = (rig.clock(1), &mut rig.sides[1]);
    let (sent, is_begun) = call(listener, now, Badge(7, FIRST), host(200));
    assert!(is_begun);
    for response in sent.iter().filter(|datagram| datagram[0] == 4) {
        listener.hub.receive(now, host(201), response);
    }
    assert!(!call(listener, now, STRANGER, host(201)).1);
}

/// The stranger has the caller's address, as one behind the same router may. It replays the response so many seconds later.
fn is_replay_of_use(seconds: u64) -> bool {
    let (mut rig, _) = crowded(CLEAN, 0, STRANGER);
    let (now, listener) = (rig.clock(1), &mut rig.sides[1]);
    let (sent, is_begun) = call(listener, now, Badge(7, FIRST), host(200));
    assert!(is_begun && !call(listener, now, STRANGER, host(200)).1);
    let later = now + std::time::Duration::from_secs(seconds);
    for response in sent.iter().filter(|datagram| datagram[0] == 4) {
        listener.hub.receive(later, host(200), response);
    }
    let is_of_use = call(listener, later, STRANGER, host(200)).1;
    assert!(call(listener, later, Badge(7, FIRST), host(200)).1, "the caller itself gets no second pass");
    is_of_use
}

#[test]
fn an_overheard_response_is_no_use_at_the_same_address_either() {
    assert!(!is_replay_of_use(0) && !is_replay_of_use(3600), "a replay has begun a handshake");
}

/// Two and a half round trips take 3.5 s, and an idle link first takes up to 2 s to ping. See `journal/link-start.md`.
#[test]
#[should_panic(expected = "over 5 s")]
fn a_restarted_peer_is_found_within_5_s_by_satellite() {
    let slowest = (0..20).map(|seed| {
        let mut rig = Rig::connected(SATELLITE, seed);
        rig.run(20.0 + seed as f64 / 10.0);
        rig.restart(1, Badge(1, FIRST));
        rig.until(60.0, |rig| rig.is_up() && rig.sides[0].ups == 2).expect("a link")
    });
    let slowest = slowest.fold(0.0, f64::max);
    assert!(slowest <= 5.0, "it took {slowest:.1} s, which is over 5 s");
}

/// QUIC pads a handshake to 1,200 bytes, and forbids fragmenting it.
#[test]
#[should_panic(expected = "no link at 1,227 bytes")]
fn a_link_comes_up_over_a_path_that_is_narrower_than_quic_allows() {
    let links_at = |mtu| {
        let mut rig = Rig::new(CLEAN, 0);
        rig.ways.iter_mut().for_each(|way| way.mtu = mtu);
        rig.until(60.0, Rig::is_up).is_some()
    };
    assert!(links_at(1228));
    assert!(links_at(1227), "no link at 1,227 bytes");
}

#[test]
fn a_restarted_listener_resets_500_stale_links_within_a_second() {
    let (mut hub, start) = (Hub::new(&Badge(0, FIRST)).unwrap(), Instant::now());
    let mut resets = 0;
    for peer in 0..500u16 {
        let now = start + std::time::Duration::from_millis(2) * u32::from(peer);
        let stale = [&[0x40][..], &peer.to_le_bytes(), &[7; 60]].concat();
        hub.receive(now, Route { remote: ([192, 0, 2, 1], 1000 + peer).into(), local: None }, &stale);
        resets += std::iter::from_fn(|| hub.transmit(now, &mut Vec::new())).count();
    }
    assert_eq!(resets, 500);
}
