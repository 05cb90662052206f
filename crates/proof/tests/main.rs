//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod cheating;
mod closing;
mod older_roots;
mod optional_fields;
mod partial;
mod tangles;
