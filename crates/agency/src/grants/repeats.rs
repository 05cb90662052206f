//! A file that has just been paid under other programmes' names, or by an earlier version, whose payments name no programme.
//!
//! It may as well be the next round of a weekly programme. Only a person can tell, so the rows that match are held back.
//! So are those of a file that has as many rows and cents as an earlier round, however old, unless it is paid ahead for a day of its own.
//! A round that is paid ahead counts as paid on its due date.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Amount, BlockStore};
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, Series};
use kestrel_wallet::succession::{OrderedClosings, Succession};

use super::{Grant, Kind, Round};

/// A payment counts as recent for so many minutes.
const RECENT_MINUTES: u32 = 7 * 24 * 60;

/// The recent payers that a file may repeat. There are none unless, together, they have made most of its payments.
#[derive(Debug, Clone, Default)]
pub struct Repeated {
    /// None stands for an earlier version.
    payers: Vec<Option<Series>>,
    /// The programmes whose payments count at any age, once they are due.
    equal: BTreeSet<Series>,
    minute: u32,
    due: Option<u32>,
}

/// Compares every row of a file with the recent payments, a slice at a time.
pub struct RepeatSearch {
    candidates: Repeated,
    unread: Vec<(Address, Amount)>,
    repeats: usize,
    others: usize,
}

impl RepeatSearch {
    /// The rows that the register leaves out of every round do not count. Those that the round's programme has paid do,
    /// so paying some of a file ends no hold on the others. `equal` are the programmes that have had a file of the same size and sum.
    pub fn new(round: &Round, grants: &[Grant], equal: BTreeSet<Series>) -> Self {
        let rows = grants.iter().filter(|row| !round.held_back.contains_key(&row.to));
        let equal = if round.due.is_some() { BTreeSet::new() } else { equal };
        let candidates = Repeated { payers: Vec::new(), equal, minute: round.minute, due: round.due };
        Self { candidates, unread: rows.map(|row| (row.to, row.amount)).collect(), repeats: 0, others: 0 }
    }

    /// Reads up to so many more rows. Returns the outcome once the rest cannot change it.
    pub fn step(&mut self, record: &AgencyRecord<impl BlockStore>, round: &Round, most: usize) -> Option<Repeated> {
        self.candidates.find_payers(record, &round.programme.series());
        if self.candidates.payers.is_empty() {
            return Some(Repeated::default());
        }
        for (to, amount) in self.unread.split_off(self.unread.len().saturating_sub(most)) {
            if self.candidates.includes(record, &round.closings, &to, amount) {
                self.repeats += 1;
            } else if record.lattice.enrolled(&to).is_some() {
                self.others += 1;
            }
        }
        if self.repeats > self.others + self.unread.len() {
            return Some(self.candidates.clone());
        }
        if self.repeats + self.unread.len() <= self.others {
            return Some(Repeated::default());
        }
        None
    }
}

impl Repeated {
    fn find_payers(&mut self, record: &AgencyRecord<impl BlockStore>, own: &Series) {
        let mut others = record.totals();
        others.retain(|series, total| {
            let latest = total.last_minute.max(total.last_due);
            series != own
                && Kind::Programme.includes(series)
                && (self.equal.contains(series) || self.is_recent(latest, None))
        });
        self.payers = others.into_keys().map(Some).collect();
        if record.unnamed_count() > 0 {
            self.payers.push(None);
        }
    }

    /// Whether one of them has made this payment, to its payee or to an account that closings join to that.
    pub fn includes(
        &self,
        record: &AgencyRecord<impl BlockStore>,
        closings: &OrderedClosings,
        to: &Address,
        amount: Amount,
    ) -> bool {
        if self.payers.is_empty() {
            return false;
        }
        let mut accounts = Succession::of(record.lattice, closings, to).others;
        accounts.insert(*to);
        let is_alike = |paid: AgencyPayment| paid.amount == amount && self.is_recent(paid.minute, paid.due);
        accounts.iter().any(|account| {
            self.payers.iter().any(|payer| match payer {
                Some(series) if self.equal.contains(series) => {
                    let is_past = |paid: AgencyPayment| paid.amount == amount && paid.due <= Some(self.minute);
                    record.payments(series, account).into_values().any(|paid| is_past(paid) || is_alike(paid))
                }
                Some(series) => record.payments(series, account).into_values().any(is_alike),
                None => record.unnamed_payments(account).any(is_alike),
            })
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
