//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

#[path = "../examples/meeting/bluetooth.rs"]
mod bluetooth;
mod codes;
mod embedding;
mod guard_folder;
mod joining;
mod meeting;
#[path = "../examples/two_phones/village.rs"]
mod village;
