//! No fault of a ledger and one notary releases a number twice, and the ledger always comes back by itself.

use kestrel_deterministic_sim::notaries::sweep;

const SEEDS: u64 = 300;

#[test]
fn no_number_is_released_twice_and_the_ledger_recovers_whatever_the_seed_draws() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let outcome = sweep(&Vec::from_iter(0..SEEDS), threads, 10);
    assert_eq!(outcome.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay --notaries SEED");

    let mut wanted = vec!["peak load through 60 gateways".to_owned(), "a second notary is replaced".to_owned()];
    for ledger_fault in ["a snapshot", "a lost database", "a memory image", "two ledgers"] {
        wanted
            .extend(["sound", "dead", "empty", "old"].map(|notary| format!("{ledger_fault}, with a notary {notary}")));
    }
    wanted.retain(|kind| !outcome.coverage.contains_key(kind));
    assert!(wanted.is_empty(), "never seen: {wanted:?}");
}

/// A second ledger took the answers that it had from before a change of the roster for a quorum of the new one.
/// Directed: `a_quorum_of_stale_answers…` in `ledger/tests/notaries.rs`.
#[test]
fn a_ledger_that_knows_of_a_later_checkpoint_answers_no_head_query() {
    assert_eq!(sweep(&[90778234], 1, 1).failures, []);
}
