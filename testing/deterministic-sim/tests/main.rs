//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod agency;
mod days;
mod guards;
mod notaries;
mod roll_ups;
mod seeds;
