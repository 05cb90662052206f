//! Each invariant's check catches a bug that breaks it. The other tests run the same steps with no bug.

use kestrel_mesh::{Bug, Kind, Tier};

use crate::liars::{behind_only, ring};
use crate::sim::{Conduct, Sim};

#[test]
#[should_panic(expected = "invariant 1")]
fn an_ask_that_is_sent_again_when_it_is_widened_is_caught() {
    Bug::ResendsAsk.plant();
    behind_only(Conduct::Silent).0.wait(60);
}

#[test]
#[should_panic(expected = "invariant 2")]
fn a_queue_in_a_link_is_caught() {
    Bug::IgnoresCredit.plant();
    let mut sim = ring(Conduct::Honest);
    sim.ask_for(5, Kind::Page, Tier::Full, 80, 20 << 10);
    sim.wait(5);
}

fn relay_between_a_liar_and_a_long_way() -> Sim {
    let (mut sim, relay, wallet) = (Sim::new("Kllllll"), 2, 6);
    sim.set_conduct(1, Conduct::Silent);
    sim.chain(&[0, 1, relay, 3, 4, 0]);
    sim.chain(&[relay, 5, wallet]);
    sim.wait(5);
    sim.ask_for(wallet, Kind::Check, Tier::Certified, 80, 100);
    sim.within(10, |sim| sim.is_answered(wallet));
    sim
}

#[test]
fn control_a_relay_takes_the_long_way_only_when_the_asker_widens() {
    let sim = relay_between_a_liar_and_a_long_way();
    let asked = sim.asked(6, Kind::Check);
    assert!((asked.answered_at.unwrap() - asked.at).as_secs() >= 4);
}

#[test]
#[should_panic(expected = "invariant 3: device 2 copied an ask unasked")]
fn a_relay_that_hedges_is_caught() {
    Bug::Hedges.plant();
    relay_between_a_liar_and_a_long_way();
}

#[test]
#[should_panic(expected = "gave an ask radius of its own")]
fn a_relay_that_adds_radius_is_caught() {
    Bug::KeepsRadius.plant();
    relay_between_a_liar_and_a_long_way();
}

#[test]
#[should_panic(expected = "took a claim for proof")]
fn a_distance_that_passes_for_a_heartbeat_is_caught() {
    Bug::TrustsDistance.plant();
    behind_only(Conduct::BlackHole);
}

#[test]
#[should_panic(expected = "waits without end")]
fn a_wait_that_a_claim_makes_endless_is_caught() {
    Bug::WaitsOnClaim.plant();
    behind_only(Conduct::BlackHole).0.wait(120);
}
