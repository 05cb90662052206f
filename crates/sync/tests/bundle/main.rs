//! Bundles: what goes in comes out, in few bytes, and nothing else does.

#![allow(clippy::unwrap_used)]

mod hostile;
mod seals;
mod sizes;
mod tangles;
mod world;
