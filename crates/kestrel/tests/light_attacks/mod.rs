//! Enrolled keys attack light wallets, and the nodes that serve them, on real processes.
//!
//! Each module holds one kind of attack. A test's name begins with the attack's, under which
//! `journal/light-wallet-attacks.md` says what it once did.

mod changing_routes;
mod circuits;
mod delivery;
mod eclipse;
mod exhaustion;
mod false_answers;
mod false_routes;
mod forged_proofs;
mod hedges;
mod nodes;
mod relay_load;
mod replay;
mod rig;
mod server_load;
