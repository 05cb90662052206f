//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod codes;
mod embedding;
mod joining;
#[path = "../examples/two_phones/village.rs"]
mod village;
