//! Adversarial tests and fuzz targets. Nothing that ships depends on this crate. `docs/threat-model.md` says what it
//! stands for.
//!
//! | Module | Holds |
//! |---|---|
//! | `cluster` | real `kestrel` processes on loopback |
//! | `cheat` | an enrolled key that signs what it likes, and sends that to a process |
//! | `wire` | such a key's link to a process, with the messages of the light protocol |
//! | `flood`, `flood_test` | a cheat that sends as fast as it can, and honest payments while it does |
//! | `bomb` | the false bundles that take most memory |
//! | `drip` | a false bundle that never finishes arriving |
//! | `fuzz_targets` | every reader of other people's bytes, as a function for a fuzzer |
//! | `known_bugs` | the last assertion of a test that is listed as expected to fail |
//! | `world`, `input` | the small network that those read against, and how a fuzzer's bytes become choices |
#![allow(clippy::unwrap_used, reason = "all of it is a test")]

pub mod bomb;
pub mod cheat;
pub mod cluster;
pub mod drip;
pub mod flood;
pub mod flood_test;
pub mod fuzz_targets;
pub mod guards;
mod input;
pub mod known_bugs;
pub mod notaries;
pub mod wire;
mod world;
