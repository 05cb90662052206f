//! Bundles: what goes in comes out, in few bytes, and nothing else does.

#![allow(clippy::unwrap_used)]

mod aggregates;
mod cheats;
mod golden;
mod hidden_proofs;
mod hostile;
mod sizes;
mod tangles;
mod world;
