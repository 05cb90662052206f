//! The promises hold for nodes that count roll-ups, across kills, an equivocation and a new ledger key.

use kestrel_deterministic_sim::{Coverage, Event, ROLL_UP_SEEDS, sweep};

/// About one seed in ten has an equivocation. Until each event has occurred, further seeds are run and checked.
const EVENTS: [Event; 3] = [Event::RolledUp, Event::NewKeyAfterRollUp, Event::Equivocation];
const SEEDS: usize = 24;
const MOST_SEEDS: usize = 240;

#[test]
fn nodes_that_count_roll_ups_agree_with_those_that_count_checkpoints() {
    let mut coverage = Coverage::default();
    for done in (0..MOST_SEEDS).step_by(SEEDS) {
        let sweep = sweep(ROLL_UP_SEEDS.skip(done).take(SEEDS), 4, 10);
        assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
        coverage.add(&sweep.coverage);
        if EVENTS.iter().all(|kind| coverage.count(*kind) > 0) {
            return;
        }
    }
    panic!("one of {EVENTS:?} was never seen:\n{coverage}");
}
