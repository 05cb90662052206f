//! Weeks with no path to the ledger, in which blocks move only with people who walk. Nobody cheats, no disk fails, and
//! every limit has its default. Each test that fails has a control beside it, which passes.

mod cost;
mod full_nodes;
mod hostile;
mod journeys;
mod lost_chains;
mod signing;
mod valley;
mod wallets;
