//! The promises hold for the seeds in which the agency's node compensates the payees of closed cheats.

use kestrel_deterministic_sim::{AGENCY_SEEDS, Event, plan, sweep};

use crate::seeds::OVERTAKEN_HANDOVER;

#[test]
fn a_closed_cheat_s_payees_are_compensated_once() {
    let seeds = AGENCY_SEEDS.filter(|seed| *seed != OVERTAKEN_HANDOVER && plan(*seed).contains("agency_node: Some"));
    let sweep = sweep(seeds.take(60), 4, 10);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    assert!(sweep.coverage.count(Event::Compensated) > 0);
}
