//! The owner's takings. The client names the periods, since only it knows her time zone.

use kestrel_wallet::takings::Takings;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Error, Phone};

/// Enough for a month of days.
pub(crate) const MOST_BOUNDS: usize = 32;

/// What customers have paid the owner, and what she has refunded.
#[derive(Debug, Clone, Serialize, ToSchema)]
#[schema(as = Takings)]
pub struct TakingsReport {
    /// Earliest first.
    pub periods: Vec<PeriodTakings>,
    /// Whether some of those payments may be missing or in another period: a light wallet is still fetching them or has had no room,
    /// or a calendar has been wrong.
    pub incomplete: bool,
}

/// One period's trade. Sums are in cents, and a payment is dated by `arrived`, else by when it was served, and else by its payer's clock.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct PeriodTakings {
    /// Its start, in seconds since 1970.
    pub from: u64,
    /// How many purchases have gone through.
    pub sales: u32,
    /// What customers' payments have brought, with repayments and what was recovered. The agency's payments are left out.
    pub taken: u64,
    /// The part of `taken` that can still flip.
    pub provisional: u64,
    /// How many refunds the owner has made.
    pub refunds: u32,
    /// Their sum, which is not deducted from `taken`.
    pub refunded: u64,
}

impl Phone {
    /// The takings from each of these times to the next. They are whole minutes, in seconds since 1970.
    pub async fn takings(&self, bounds: Vec<u64>) -> Result<TakingsReport, Error> {
        let minutes = minutes_of(&bounds).ok_or(Error::BadPeriods)?;
        let is_date_in_doubt = self.date().await?.contradicted_by.is_some();
        let report = self.look(move |view| {
            if !view.has_compared() {
                return Err(Error::NotCaughtUp);
            }
            let period = |(from, takings)| {
                let Takings { sales, taken, provisional, refunds, refunded } = takings;
                PeriodTakings { from, sales, taken, provisional, refunds, refunded }
            };
            let periods = bounds.into_iter().zip(view.page.takings(&minutes)).map(period).collect();
            let may_be_misdated = is_date_in_doubt || view.page.may_misdate_trade(&minutes);
            Ok(TakingsReport { periods, incomplete: may_be_misdated || view.may_lack_incomes_from(minutes[0]) })
        });
        report.await?
    }
}

fn minutes_of(bounds: &[u64]) -> Option<Vec<u32>> {
    let is_rising = bounds.is_sorted_by(|earlier, later| earlier < later);
    if !(2..=MOST_BOUNDS).contains(&bounds.len()) || !is_rising || bounds.iter().any(|seconds| seconds % 60 != 0) {
        return None;
    }
    bounds.iter().map(|seconds| u32::try_from(seconds / 60).ok()).collect()
}
