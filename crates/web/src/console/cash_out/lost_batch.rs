//! A copy of a batch that the books have no record of. The chain has its sums, and not its bank accounts.
//!
//! The register's accounts may have changed since the original, so they need the same approval as a new batch.

use std::cmp::Reverse;

use axum::http::HeaderMap;
use kestrel_agency::books::{Error, Household};
use kestrel_node::api::Problem;

use super::{BatchDryRun, OwedStall};
use crate::console::{Console, books, refuse, shown};

pub(super) struct LostBatch {
    tag: u32,
    /// Each with its cents, the largest first.
    stalls: Vec<(Household, u64)>,
}

impl LostBatch {
    pub async fn of(console: &Console, number: u32) -> Result<Self, Problem> {
        let (batch, payouts) = console.final_batch(number).await?;
        if console.office.books(move |books, _| books.has_batch(batch.tag)).await? {
            return Err(refuse("the books have that batch, so its copy needs no approval", "has-record"));
        }
        let mut households = console.checked_households(payouts.keys().copied().collect()).await?;
        let mut stalls = Vec::new();
        for (stall, payout) in payouts {
            let household = households.remove(&stall).filter(Household::can_cash_out);
            stalls.push((household.ok_or_else(|| books::problem(Error::NoBank(stall)))?, payout.retired));
        }
        stalls.sort_by_key(|(_, cents)| Reverse(*cents));
        Ok(Self { tag: batch.tag, stalls })
    }

    pub fn dry_run(&self) -> BatchDryRun {
        let listed = |(Household { address, details, .. }, cents): &(Household, u64)| OwedStall {
            address: address.clone(),
            name: Some(details.name.clone()),
            bank: Some(details.bank.clone()),
            cents: *cents,
            payable: true,
            ..OwedStall::default()
        };
        BatchDryRun { shown: self.digest(), stalls: self.stalls.iter().map(listed).collect() }
    }

    /// Records the accounts, unless a person was shown others.
    pub async fn approve(self, console: &Console, headers: &HeaderMap, shown: Option<&str>) -> Result<(), Problem> {
        let digest = self.digest();
        shown::check(headers, &digest)?;
        if shown.is_some_and(|shown| shown != digest) {
            return Err(shown::changed());
        }
        let stalls = Vec::from_iter(self.stalls.into_iter().map(|(stall, _)| stall));
        console.office.books(move |books, _| books.record_lost_batch(self.tag, &stalls)).await
    }

    fn digest(&self) -> String {
        shown::digest(self.stalls.iter().map(|(stall, cents)| (self.tag, &stall.address, &stall.details.bank, cents)))
    }
}
