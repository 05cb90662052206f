//! The promises hold for every seed, the seeds reach every kind of event, and a seed replays exactly.

use kestrel_deterministic_sim::{run, sweep};

/// `KESTREL_SEEDS` asks for another number. With fewer, the rarest events may be missed.
const SEEDS: u64 = 1000;

#[test]
fn the_promises_hold_whatever_the_seed_draws() {
    let seeds = std::env::var("KESTREL_SEEDS").map_or(SEEDS, |seeds| seeds.parse().expect("a number of seeds"));
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(0..seeds, threads, 10);
    println!("{}", sweep.coverage);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    assert!(seeds < SEEDS || sweep.coverage.missing().is_empty(), "never seen: {:?}", sweep.coverage.missing());
}

/// In these, compaction drops the carried block that a witness had offered in place of its own.
#[test]
fn a_witnessed_block_is_offered_when_the_block_after_it_is_dropped() {
    assert_eq!([12323, 17718].map(|seed| run(seed, false).violation), [None, None]);
}

#[test]
fn an_owner_s_waits_do_not_add_up_to_five_minutes() {
    replay(22490);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run(seed, false), run(seed, false));
    }
    assert_ne!(run(0, false).fingerprint, run(1, false).fingerprint);
}

/// The seeds of open bugs. A change in what devices say can give a seed another meaning: sweep for the same message then.
fn replay(seed: u64) {
    assert_eq!(run(seed, false).violation, None);
}

#[test]
fn a_loser_stays_lost_though_the_ledger_loses_its_disk_and_its_database_goes_back() {
    replay(32742);
}

#[test]
fn a_witness_with_no_route_offers_its_block_on_every_new_link() {
    replay(35538);
}
