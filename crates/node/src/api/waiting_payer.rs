//! A payer whose money has not reached the ledger, as the ledger's overview and its console both list one.

use kestrel_device::WaitingPayer;
use serde::Serialize;
use utoipa::ToSchema;

/// An account with sends that wait for their money.
#[derive(Serialize, ToSchema)]
pub struct WaitingPayerView {
    address: String,
    /// How many such sends it has.
    sends: usize,
    /// Their sum.
    cents: u64,
    /// How long the oldest has waited.
    waited_seconds: u64,
}

impl From<&WaitingPayer> for WaitingPayerView {
    fn from(&WaitingPayer { address, sends, cents, longest_wait }: &WaitingPayer) -> Self {
        Self { address: address.to_string(), sends, cents, waited_seconds: longest_wait.as_secs() }
    }
}
