//! A file that has just been paid under another programme's name, or by an earlier version, whose payments name no programme.
//!
//! It may as well be the next round of a weekly programme. Only a person can tell, so the rows that match are held back.
//! A round that is paid ahead counts as paid on its due date.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, Amount, BlockStore};
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, Series};
use kestrel_wallet::succession::{OrderedClosings, Succession};

use super::{Fault, Grant, Kind, Round};

/// A payment counts as recent for so many minutes.
const RECENT_MINUTES: u32 = 7 * 24 * 60;
/// So many rows are compared with each other programme's payments.
const SAMPLE: usize = 100;

/// Those who have recently made most of a file's payments.
#[derive(Debug, Clone, Default)]
pub struct Repeated {
    /// None stands for an earlier version.
    payers: Vec<Option<Series>>,
    minute: u32,
    due: Option<u32>,
}

impl Repeated {
    /// The payees and amounts that stand for a file in [`Self::find`]. The rows that the register leaves out of every round do not.
    pub fn sample(grants: &[Grant], held_back: &BTreeMap<Address, Fault>) -> Vec<(Address, Amount)> {
        let rows = Vec::from_iter(grants.iter().filter(|row| !held_back.contains_key(&row.to)));
        rows.iter().step_by(1 + rows.len() / SAMPLE).map(|row| (row.to, row.amount)).collect()
    }

    /// The rows that the round's programme has paid count too, so paying some of a file ends no hold on the others.
    pub fn find(record: &AgencyRecord<impl BlockStore>, round: &Round, sample: &[(Address, Amount)]) -> Self {
        let mut repeated = Self { payers: Vec::new(), minute: round.minute, due: round.due };
        let sample = Vec::from_iter(sample.iter().filter(|(to, _)| record.lattice.enrolled(to).is_some()));
        let mut others = record.totals();
        others.retain(|series, total| {
            Kind::Programme.includes(series)
                && (total.last_due.is_some() || repeated.is_recent(total.last_minute, None))
        });
        others.remove(&round.programme.series());
        for payer in others.into_keys().map(Some).chain([None]) {
            let matches =
                sample.iter().filter(|(to, amount)| repeated.has_paid(record, &round.closings, payer, to, *amount));
            if 2 * matches.count() > sample.len() {
                repeated.payers.push(payer);
            }
        }
        repeated
    }

    /// Whether one of them has made this payment, to its payee or to an account that closings join to that.
    pub fn includes(
        &self,
        record: &AgencyRecord<impl BlockStore>,
        closings: &OrderedClosings,
        to: &Address,
        amount: Amount,
    ) -> bool {
        self.payers.iter().any(|payer| self.has_paid(record, closings, *payer, to, amount))
    }

    fn has_paid(
        &self,
        record: &AgencyRecord<impl BlockStore>,
        closings: &OrderedClosings,
        payer: Option<Series>,
        to: &Address,
        amount: Amount,
    ) -> bool {
        let is_alike = |paid: AgencyPayment| paid.amount == amount && self.is_recent(paid.minute, paid.due);
        Succession::of(record.lattice, closings, to).others.iter().chain([to]).any(|account| match payer {
            Some(series) => record.payments(&series, account).into_values().any(is_alike),
            None => record.unnamed_payments(account).any(is_alike),
        })
    }

    fn is_recent(&self, minute: Option<u32>, due: Option<u32>) -> bool {
        let ours = self.due.unwrap_or(self.minute);
        match due {
            Some(due) => ours.abs_diff(due) < RECENT_MINUTES,
            None => minute.is_some_and(|minute| ours.saturating_sub(minute) < RECENT_MINUTES),
        }
    }
}
