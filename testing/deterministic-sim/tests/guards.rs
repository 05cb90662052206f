//! The promises hold for the seeds in which most wallets keep a guard, and those wallets do not fork.

use kestrel_deterministic_sim::{Event, GUARD_SEEDS, sweep};

#[test]
fn a_wallet_that_keeps_its_guard_never_forks_unless_overruled() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(GUARD_SEEDS.take(200), threads, 10);
    assert_eq!(sweep.failures, []);
    assert!(sweep.coverage.count(Event::GuardNamedBlock) > 0);
}
