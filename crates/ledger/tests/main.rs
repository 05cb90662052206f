//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod closing;
mod database;
mod deadline;
mod golden;
mod handover;
mod listening;
mod lost_database;
mod notaries;
mod rig;
mod settlement;
