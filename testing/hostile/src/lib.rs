//! An enemy to test against. Nothing that ships depends on it. `docs/threat-model.md` says what it stands for.
//!
//! | File | Idea |
//! |---|---|
//! | `targets` | every reader of other people's bytes, as a function for a fuzzer |
//! | `world`, `dice` | the small network that they read against, and how a fuzzer's bytes become choices |
//! | `flood` | a cheat with an enrolled key, on real links |
//! | `bomb` | the false bundles that take most memory |
//! | `valley`, `siege` | real processes, and honest payments among them while a flood lasts |
#![allow(clippy::unwrap_used, reason = "all of it is a test")]

pub mod bomb;
mod dice;
pub mod flood;
pub mod siege;
pub mod targets;
pub mod valley;
mod world;
