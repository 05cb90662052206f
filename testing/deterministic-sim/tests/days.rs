//! The promises hold for the seeds in which sends are dated by the day, and bundles go in slices.

use kestrel_deterministic_sim::{Event, sweep};

#[test]
fn the_promises_hold_with_batches_and_slices() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep((1_000_000_000..1_000_000_200).chain(1_500_000_000..1_500_000_040), threads, 10);
    assert_eq!(sweep.failures, []);
    assert!(sweep.coverage.count(Event::DatedByDay) > 0 && sweep.coverage.count(Event::Batched) > 0);
}
