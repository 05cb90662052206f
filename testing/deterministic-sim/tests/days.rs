//! The promises hold for the seeds in which sends are dated by the day, and bundles go in slices.

#[test]
fn the_promises_hold_with_batches_and_slices() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    assert_eq!(kestrel_deterministic_sim::sweep(1_000_000_000..1_000_000_200, threads, 10).failures, []);
}
