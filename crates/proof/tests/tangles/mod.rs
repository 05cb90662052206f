//! Light wallets against a full node, among forks, second receives, invented sources, forced sends and aggregates.
//!
//! `PROPTEST_CASES` sets the number of cases for a long run.

mod admission;
mod cheats;
mod long_chains;
mod mesh;
mod properties;
mod world;

use proptest::prelude::ProptestConfig;

/// So many cases, unless `PROPTEST_CASES` asks for another number.
fn cases(usual: u32) -> ProptestConfig {
    match std::env::var_os("PROPTEST_CASES") {
        Some(_) => ProptestConfig::default(),
        None => ProptestConfig::with_cases(usual),
    }
}
