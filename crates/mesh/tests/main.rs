//! The transport alone, in a deterministic simulation that checks its invariants after every step.

mod answers;
mod bounds;
mod crowds;
mod liars;
mod links;
mod planted;
mod puppet;
mod reach;
mod seeds;
mod sim;
