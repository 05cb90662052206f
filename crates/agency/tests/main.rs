//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod audit;
mod backups;
mod books;
mod candidates;
mod cash_out;
mod compensation;
mod erasure;
mod grant_files;
mod offices;
mod ranges;
mod register;
mod rounds;
mod status_cache;
mod uplink;
