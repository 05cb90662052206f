//! The crate's integration tests. They are one binary, so that the crate's generic code is compiled and linked once.
#![allow(clippy::unwrap_used)]

mod batches;
mod boat;
mod closing;
mod debts;
mod dispatches;
mod golden;
mod guard;
mod issuing;
mod known_faults;
mod light;
mod light_beliefs;
mod merge;
mod notes;
mod notice;
mod overlapping_syncs;
mod own_chain;
mod paid_ahead;
mod paid_once;
mod power_cut;
mod refunds;
mod rig;
mod roots;
mod sales;
mod serving;
mod small_files;
mod state_roots;
mod stolen_ledger_key;
mod transport;
mod waivers;
mod wallet_log;
mod weeks;
mod witness;
mod witness_disks;
