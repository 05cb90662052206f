//! The transport alone, in a deterministic simulation.

mod crowds;
mod sim;
