//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod agency;
mod attacks;
mod bad_input;
mod carried_attacks;
mod certified;
mod floods_and_disks;
mod fraud;
mod full_node_attacks;
mod hosts;
mod ledger;
mod ledger_faults;
mod light_attacks;
mod merge;
mod nearby;
mod rig;
mod sim;
mod versions;
mod wallet;
