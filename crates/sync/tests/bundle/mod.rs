//! Bundles: what goes in comes out, in few bytes, and nothing else does.

mod aggregates;
mod cheats;
mod golden;
mod hidden_proofs;
mod hostile;
mod roll_ups;
mod sizes;
mod tangles;
mod world;
