//! The promises hold for the seeds in which the agency's node compensates the payees of closed cheats.

use kestrel_deterministic_sim::{AGENCY_SEEDS, Event, plan, sweep};

#[test]
fn a_closed_cheat_s_payees_are_compensated_once() {
    let sweep = sweep(AGENCY_SEEDS.filter(|seed| plan(*seed).contains("agency_node: Some")).take(60), 4, 10);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    assert!(sweep.coverage.count(Event::Compensated) > 0);
}
