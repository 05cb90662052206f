//! The promises hold for nodes that count roll-ups, across kills, an equivocation and a new ledger key.

use kestrel_deterministic_sim::{Event, ROLL_UP_SEEDS, sweep};

#[test]
fn nodes_that_count_roll_ups_agree_with_those_that_count_checkpoints() {
    let sweep = sweep(ROLL_UP_SEEDS.take(24), 4, 10);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    for kind in [Event::RolledUp, Event::NewKeyAfterRollUp, Event::Equivocation] {
        assert!(sweep.coverage.count(kind) > 0, "no seed has reached {kind:?}");
    }
}
