//! One honest path is enough. The limits are those of the device's `backpressure.rs`, `floor_attacks.rs` and `reports.rs`.

use std::time::Duration;

use kestrel_mesh::{Kind, Tier};

use crate::puppet::{Puppet, signed, signed_for};
use crate::sim::maps::{GATEWAY, LEDGER};
use crate::sim::{Conduct, EPOCH, REPORT_BYTES, Sim, body};

const LIAR: usize = 2;
const PAYER: usize = 5;
const DROPPERS: [Conduct; 6] = [
    Conduct::Silent,
    Conduct::BlackHole,
    Conduct::Flaps,
    Conduct::Forges,
    Conduct::Shuns(PAYER),
    Conduct::GivesNoCredit,
];

/// The payer's short way is through a relay that has served her well, and now turns liar.
pub fn ring(conduct: Conduct) -> Sim {
    let mut sim = Sim::new("LGllll");
    sim.chain(&[LEDGER, GATEWAY, LIAR, PAYER, 4, 3, GATEWAY]);
    sim.ask_as_at_start(PAYER, true);
    sim.wait(60);
    sim.set_conduct(LIAR, conduct);
    if conduct == Conduct::GivesNoCredit {
        sim.ask_for(PAYER, Kind::Page, Tier::Certified, 8 << 10, REPORT_BYTES);
        sim.wait(1);
    }
    sim
}

#[test]
fn a_liar_is_outrun_and_loses_the_next_ask() {
    for conduct in DROPPERS {
        let mut sim = ring(conduct);
        sim.ask(PAYER, Kind::Watch);
        let took = sim.within(4, |sim| sim.asked(PAYER, Kind::Watch).answered_at.is_some());
        assert!(took > Duration::from_secs(1) || conduct == Conduct::GivesNoCredit, "{conduct:?} did no harm");
        assert_eq!(sim.mesh(PAYER).next_hop(Tier::Certified, None), Some(sim.link_between(PAYER, 4)), "{conduct:?}");
        sim.ask(PAYER, Kind::Check);
        sim.within(1, |sim| sim.asked(PAYER, Kind::Check).answered_at.is_some());
    }
}

#[test]
fn a_payer_behind_a_liar_finds_each_payee_within_4_s() {
    for conduct in DROPPERS {
        let mut sim = ring(conduct);
        for _ in 0..3 {
            sim.ask(PAYER, Kind::Payee);
            sim.within(4, |sim| sim.asked(PAYER, Kind::Payee).answered_at.is_some());
        }
    }
}

#[test]
fn a_wallet_that_starts_behind_a_liar_is_answered_within_60_s() {
    for conduct in DROPPERS {
        let mut sim = ring(conduct);
        sim.cut_power(PAYER);
        sim.start(PAYER);
        sim.chain(&[LIAR, PAYER, 4]);
        sim.ask_as_at_start(PAYER, false);
        sim.within(60, |sim| sim.is_answered(PAYER));
    }
}

#[test]
fn a_crowd_in_the_dead_end_of_a_false_distance_is_answered_within_45_s() {
    let (relay, liar, wallets) = (5, 6, 7..27);
    let mut sim = Sim::new(&format!("LG{}", "l".repeat(wallets.end - 2)));
    sim.chain(&[LEDGER, GATEWAY, 2, 3, 4, relay, liar]);
    for wallet in wallets.clone() {
        sim.chain(&[relay, wallet]);
        sim.ask_as_at_start(wallet, true);
    }
    sim.wait(90);
    sim.set_conduct(liar, Conduct::BlackHole);
    sim.wait(5);
    assert_eq!(sim.mesh(relay).next_hop(Tier::Certified, None), Some(sim.link_between(relay, liar)));
    wallets.clone().for_each(|wallet| sim.ask(wallet, Kind::Watch));
    sim.within(45, |sim| wallets.clone().all(|wallet| sim.is_answered(wallet)));
}

/// A stall at the end of a row of so many wallets, with a black hole beside every second one. Further wallets stand by.
fn row(length: usize) -> (Sim, usize) {
    let mut sim = Sim::new(&format!("LG{}", "l".repeat(2 * length + 1)));
    let stall = GATEWAY + length;
    sim.chain(&Vec::from_iter(LEDGER..=stall));
    for wallet in (2..=stall).rev().step_by(2) {
        sim.set_conduct(wallet + length, Conduct::BlackHole);
        sim.chain(&[wallet, wallet + length]);
    }
    sim.wait(60);
    (sim, stall)
}

#[test]
fn a_check_passes_a_liar_at_every_second_link_of_a_row_of_60() {
    let (mut sim, stall) = row(60);
    sim.ask(stall, Kind::Check);
    sim.within(35, |sim| sim.is_answered(stall));
    sim.ask(stall, Kind::Check);
    sim.within(2, |sim| sim.is_answered(stall));
}

/// Her only neighbour passes on no ask.
pub fn behind_only(conduct: Conduct) -> (Sim, usize) {
    let (mut sim, stall) = (Sim::new("LGll"), 3);
    sim.set_conduct(LIAR, conduct);
    sim.chain(&[LEDGER, GATEWAY, LIAR, stall]);
    sim.wait(5);
    sim.ask(stall, Kind::Check);
    (sim, stall)
}

#[test]
fn a_check_ends_within_60_s_behind_a_false_distance() {
    for conduct in [Conduct::Silent, Conduct::BlackHole, Conduct::Flaps, Conduct::Forges] {
        let (mut sim, stall) = behind_only(conduct);
        let took = sim.within(60, |sim| sim.asked(stall, Kind::Check).silence_at.is_some());
        assert!(took >= Duration::from_secs(55), "it must outlast a heartbeat, and took {took:?} behind {conduct:?}");
        assert!(!sim.is_answered(stall) && sim.mesh(stall).reach().is_ledger_proved);
    }
}

#[test]
fn a_check_ends_within_6_s_behind_a_neighbour_that_claims_no_distance() {
    let (mut sim, stall) = behind_only(Conduct::Mute);
    sim.within(6, |sim| sim.asked(stall, Kind::Check).silence_at.is_some());
    assert_eq!((sim.mesh(stall).reach().claimed, sim[stall].sent_bytes), (None, 0));
}

#[test]
fn a_relay_that_passes_on_only_that_an_ask_is_held_is_outrun() {
    let mut sim = ring(Conduct::PassesOnlyHeld);
    sim.ask(PAYER, Kind::Head);
    sim.within(1, |sim| sim.asked(PAYER, Kind::Head).held_at.is_some());
    sim.within(50, |sim| sim.is_answered(PAYER));
}

fn behind_a_kiosk_that_only_holds(has_uplink: bool) -> (Sim, usize) {
    let (mut sim, kiosk, stall) = (Sim::new("LGlKll"), 3, 5);
    sim.set_conduct(kiosk, Conduct::NeverAnswers);
    sim.chain(&Vec::from_iter(usize::from(!has_uplink)..=stall));
    sim.wait(60);
    sim.ask(stall, Kind::Check);
    sim.wait(44);
    assert!(sim.asked(stall, Kind::Check).held_at.is_some());
    assert_eq!(sim.traffic(kiosk, 2).asks, 0);
    (sim, stall)
}

#[test]
fn an_ask_passes_a_node_that_holds_it_for_45_s_while_heartbeats_come() {
    let (mut sim, stall) = behind_a_kiosk_that_only_holds(true);
    sim.within(2, |sim| sim.is_answered(stall));
}

#[test]
fn a_held_ask_is_not_widened_while_the_ledger_is_out_of_reach() {
    let (mut sim, _) = behind_a_kiosk_that_only_holds(false);
    sim.wait(1000);
    assert_eq!(sim.traffic(3, 2).asks, 0);
}

/// Some keys beside the gateway's neighbour flood a check and a watch each second, and the stall must widen to be heard.
fn wait_among_flooders(keys: usize, kind: Kind) -> Duration {
    let (mut sim, stall) = row(7);
    sim.ask_as_at_start(stall, true);
    sim.wait(400);
    let mut puppet = Puppet::beside(&mut sim, 2 * 7 + 2, 2);
    let mut flood = |sim: &mut Sim| {
        for (key, kind) in (1000..1000 + keys).flat_map(|key| [(key, Kind::Check), (key, Kind::Watch)]) {
            let ask = signed(key, kind, sim.now);
            puppet.flood(sim, ask);
        }
        sim.wait(1);
    };
    (0..8).for_each(|_| flood(&mut sim));
    sim.ask(stall, kind);
    sim.within(60, |sim| {
        flood(sim);
        sim.is_answered(stall)
    })
}

#[test]
fn eight_keys_that_flood_delay_a_widened_ask_by_seconds() {
    for kind in [Kind::Check, Kind::Watch] {
        let (alone, among) = (wait_among_flooders(0, kind), wait_among_flooders(8, kind));
        assert!(alone > Duration::from_secs(4) && among < alone + Duration::from_secs(3), "{alone:?} {among:?}");
    }
}

#[test]
fn replays_of_600_old_floods_do_not_delay_a_check() {
    let (mut sim, stall) = row(7);
    let mut puppet = Puppet::beside(&mut sim, 2 * 7 + 2, stall);
    for key in (1000..1600).chain([stall]) {
        puppet.flood(&mut sim, signed_for(key, Kind::Check, EPOCH - Duration::from_secs(600), body(80, REPORT_BYTES)));
    }
    sim.wait(2);
    sim.ask(stall, Kind::Check);
    sim.within(11, |sim| sim.is_answered(stall));
    assert!(puppet.is_linked(&sim));
}

#[test]
fn replays_of_an_askers_own_past_spend_nothing_that_she_needs() {
    let (mut sim, stall) = (Sim::new("LGlll"), 3);
    sim.chain(&[LEDGER, GATEWAY, 2, stall]);
    let mut puppet = Puppet::beside(&mut sim, 4, 2);
    sim.wait(60);
    for replay in 0..500 {
        puppet.ask(&mut sim, signed(stall, Kind::Check, Duration::from_secs(replay % 2)));
        puppet.cancel_last(&mut sim, Kind::Check.stream());
    }
    sim.run_until(sim.now + Duration::from_millis(20));
    sim.ask(stall, Kind::Check);
    sim.within(1, |sim| sim.is_answered(stall));
    assert!(sim.mesh(2).costs().asks_checked < 40, "{:?}", sim.mesh(2).costs());
}

#[test]
fn a_wallet_whose_calendar_is_wrong_still_outruns_a_liar() {
    let mut sim = ring(Conduct::BlackHole);
    sim[PAYER].calendar_lag = EPOCH;
    sim.ask(PAYER, Kind::Check);
    sim.within(4, |sim| sim.asked(PAYER, Kind::Check).answered_at.is_some());
}

/// She can believe no heartbeat, but must still look further while they come.
#[test]
fn a_wallet_whose_calendar_is_wrong_outruns_a_relay_that_passes_on_only_that_an_ask_is_held() {
    let mut sim = ring(Conduct::PassesOnlyHeld);
    sim[PAYER].calendar_lag = EPOCH;
    sim.wait(60);
    sim.ask(PAYER, Kind::Head);
    sim.within(50, |sim| sim.is_answered(PAYER));
}
